package io.tidewater.derived.store;

import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names one set of pieces, and their objects in the store. */
public record StageId(long tableId, long storageId) {
    static final String ROOT = "derived/";
    static final String PAGE_SUFFIX = ".page";

    private static final long PATCHES = 0xE7A5EL << 44;
    private static final Pattern FOLDER = Pattern.compile(ROOT + "(\\p{XDigit}{1,16})/(\\p{XDigit}{1,16})/.*");
    private static final Pattern PIECE = Pattern.compile(".*/v(\\d{1,18})-\\p{XDigit}+\\.(?:piece|page)");

    /** The folder for the patched pieces and the heirs of all of a table's stages, for the ERASEs up to one. */
    public static StageId ofPatches(long tableId, int erasure) {
        return new StageId(tableId, PATCHES | erasure);
    }

    /** Where the manifest lies with which this stage starts, if the ERASEs up to this one have brought it about. */
    String heirKey(int erasure) {
        return String.format(
                Locale.ROOT, "%sheir-%x", ofPatches(tableId, erasure).prefix(), storageId);
    }

    /** Whether the object lies in this folder. */
    public boolean holds(String key) {
        return key.startsWith(prefix());
    }

    static Optional<StageId> ofKey(String key) {
        Matcher folder = FOLDER.matcher(key);
        return folder.matches()
                ? Optional.of(new StageId(
                        HexFormat.fromHexDigitsToLong(folder.group(1)), HexFormat.fromHexDigitsToLong(folder.group(2))))
                : Optional.empty();
    }

    /** The manifest version in a piece's key, or -1 if the key is neither a piece's nor a page's. */
    static long birthVersion(String key) {
        Matcher piece = PIECE.matcher(key);
        return piece.matches() ? Long.parseLong(piece.group(1)) : -1;
    }

    String prefix() {
        return String.format(Locale.ROOT, "%s%x/%x/", ROOT, tableId, storageId);
    }

    public String manifestKey() {
        return prefix() + "manifest";
    }

    /** @param manifestVersion the newest that the writer knows; see {@link Manifest#oldestAdmitted} */
    public String newPieceKey(long manifestVersion) {
        return newKey(manifestVersion, ".piece");
    }

    String newPageKey(long manifestVersion) {
        return newKey(manifestVersion, PAGE_SUFFIX);
    }

    private String newKey(long manifestVersion, String suffix) {
        return String.format(
                Locale.ROOT,
                "%sv%s-%016x%s",
                prefix(),
                manifestVersion,
                ThreadLocalRandom.current().nextLong(),
                suffix);
    }
}
