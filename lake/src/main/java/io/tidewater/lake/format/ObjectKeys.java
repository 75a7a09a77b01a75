package io.tidewater.lake.format;

import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.CopyNote;
import io.tidewater.spi.lake.DataFile;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The names of a table's objects. Apart from the pointer, the reader leases and the directories of keys, each name is used once and starts with a version number, by
 * which garbage collection judges it:
 *
 * <ul>
 *   <li>under {@code metadata/}, the version that the object was written for. No other version can introduce it.
 *   <li>under {@code data/}, {@code edits/} and {@code state/}, its <em>basis</em>: the newest version that its writer knew. A later
 *       commit may introduce it, unless the catalog has condemned that basis.
 * </ul>
 */
public final class ObjectKeys {
    /** Holds an empty object for each dropped table whose objects may remain. */
    public static final String DROPPED = "tables/dropped/";

    private static final HexFormat HEX = HexFormat.of();
    private static final int VERSION_DIGITS = 12;
    private static final String PARQUET = ".parquet";
    private static final String SORTED = "00";
    private static final char RANKS = 'x';
    private static final String CHECKPOINT = ".checkpoint";

    /** Stands before a data file's level. Releases before 0.4.0 put a hyphen there. */
    private static final char ESCAPES_DOTS = '_';

    private static final Pattern PLAIN_NAME = Pattern.compile("[\\w.-]{1,64}");
    private static final Pattern VERSIONED = Pattern.compile(
            "tables/\\p{XDigit}{16}/(metadata|data|data/\\p{XDigit}{2}|edits|state)/\\p{XDigit}{12}-\\p{XDigit}{16}[^/]+");

    private static final Pattern OF_DEFINITION =
            Pattern.compile("tables/\\p{XDigit}{16}/(erasures|deletions)/\\p{XDigit}{12}-\\p{XDigit}{16}");

    private static final Pattern COPY_NOTE = Pattern.compile(
            "tables/(\\p{XDigit}{16})/copies/(\\p{XDigit}{12})-(\\p{XDigit}{16})-(new|into)-(\\p{XDigit}{16})");

    private ObjectKeys() {}

    public static String table(long tableId) {
        return "tables/" + HEX.toHexDigits(tableId) + "/";
    }

    public static String pointer(long tableId) {
        return table(tableId) + "pointer";
    }

    public static String loans(long tableId) {
        return table(tableId) + "loans";
    }

    /** The folder with the {@link KeyDirectory} of each day, which is named by the day's number. */
    public static String keyDirectories(long tableId) {
        return table(tableId) + "keys/";
    }

    /** The folder with the {@link CopyNote}s of a table's rows. */
    public static String copies(long tableId) {
        return table(tableId) + "copies/";
    }

    public static String of(CopyNote note) {
        return copies(note.sourceId())
                + stem(note.erasure(), note.nonce())
                + (note.isNewTable() ? "-new-" : "-into-")
                + HEX.toHexDigits(note.targetId());
    }

    /** Empty for a key of another form. */
    public static Optional<CopyNote> asCopyNote(String key) {
        Matcher parts = COPY_NOTE.matcher(key);
        return !parts.matches()
                ? Optional.empty()
                : Optional.of(new CopyNote(
                        HexFormat.fromHexDigitsToLong(parts.group(1)),
                        (int) HexFormat.fromHexDigitsToLong(parts.group(2)),
                        HexFormat.fromHexDigitsToLong(parts.group(5)),
                        parts.group(4).equals("new"),
                        HexFormat.fromHexDigitsToLong(parts.group(3))));
    }

    /** The folder with the conditions of a table's ERASEs. */
    public static String erasures(long tableId) {
        return table(tableId) + "erasures/";
    }

    /** Its {@link #version} is the schema version. */
    public static String erasure(long tableId, int schemaVersion, long nonce) {
        return erasures(tableId) + stem(schemaVersion, nonce);
    }

    /** The positions of a DELETE. Its {@link #version} is the schema version. */
    public static String deletion(long tableId, int schemaVersion, long nonce) {
        return table(tableId) + "deletions/" + stem(schemaVersion, nonce);
    }

    /** Whether it is an {@link #erasure} or a {@link #deletion}. */
    public static boolean isOfDefinition(String key) {
        return OF_DEFINITION.matcher(key).matches();
    }

    public static String dropped(long tableId) {
        return DROPPED + HEX.toHexDigits(tableId);
    }

    public static long tableOfDropped(String key) {
        return HexFormat.fromHexDigitsToLong(key, DROPPED.length(), key.length());
    }

    public static String root(long tableId, CommitId commit) {
        return ofCommit(tableId, commit, ".root");
    }

    public static String metadata(long tableId, CommitId commit) {
        return ofCommit(tableId, commit, ".metadata.json");
    }

    public static String manifestList(long tableId, CommitId commit) {
        return ofCommit(tableId, commit, ".list.avro");
    }

    public static String manifest(long tableId, CommitId commit, int number) {
        return ofCommit(tableId, commit, ".manifest" + number + ".avro");
    }

    public static String delta(long tableId, CommitId commit) {
        return ofCommit(tableId, commit, ".delta");
    }

    public static String checkpoint(long tableId, long basis, long nonce) {
        return table(tableId) + "state/" + stem(basis, nonce) + CHECKPOINT;
    }

    public static boolean isCheckpoint(String key) {
        return key.endsWith(CHECKPOINT);
    }

    /** The positions that some edits removed. */
    public static String editedRows(long tableId, long basis, long nonce) {
        return table(tableId) + "edits/" + stem(basis, nonce) + ".rows";
    }

    /** A page of a table's log of edits. */
    public static String editPage(long tableId, long basis, long nonce) {
        return table(tableId) + "edits/" + stem(basis, nonce) + ".page";
    }

    public static String foldedDeltas(long tableId, long basis, long nonce) {
        return table(tableId) + "state/" + stem(basis, nonce) + ".deltas";
    }

    /**
     * Iceberg's manifests have no place for a file's level and writer, so its name carries them. Stores limit the requests to each
     * range of keys, and names that only rise would all fall in the last, so files are spread over 256 folders.
     */
    public static String dataFile(long tableId, long basis, long nonce, int level, String writer) {
        return dataFile(tableId, basis, nonce, level, false, null, writer);
    }

    /** The level of a merged file whose footer is full has a leading zero, and that of a sorted one has two, and may be followed by its ranks. */
    public static String dataFile(
            long tableId,
            long basis,
            long nonce,
            int level,
            boolean isFull,
            byte @Nullable [] sortedRanks,
            String writer) {
        String plainWriter = PLAIN_NAME.matcher(writer).matches() ? writer : "";
        String ranks = sortedRanks == null || sortedRanks.length == 0 ? "" : RANKS + HEX.formatHex(sortedRanks);
        return table(tableId) + "data/" + HEX.toHexDigits((byte) nonce) + "/" + stem(basis, nonce) + ESCAPES_DOTS
                + (sortedRanks != null ? SORTED : isFull && level > 0 ? "0" : "") + level + ranks + "-" + plainWriter
                + PARQUET;
    }

    public static DataFile describe(String key, long sizeBytes, long rowCount, List<ColumnBounds> bounds) {
        int levelStart = levelStart(key);
        int levelEnd = key.indexOf('-', levelStart);
        int level = Integer.parseInt(key, levelStart, ranksStart(key, levelStart, levelEnd), 10);
        String writer = key.substring(levelEnd + 1, key.length() - PARQUET.length());
        return new DataFile(key, sizeBytes, rowCount, level, writer, bounds);
    }

    private static int ranksStart(String key, int levelStart, int levelEnd) {
        int found = key.indexOf(RANKS, levelStart, levelEnd);
        return found < 0 ? levelEnd : found;
    }

    /** See {@link io.tidewater.spi.lake.ParquetFiles.Written#sortedRanks}. They are empty if it is not sorted. */
    public static byte[] sortedRanks(DataFile file) {
        int levelStart = levelStart(file.key());
        int levelEnd = file.key().indexOf('-', levelStart);
        return HEX.parseHex(file.key(), Math.min(levelEnd, ranksStart(file.key(), levelStart, levelEnd) + 1), levelEnd);
    }

    /** Whether a merge with a {@link io.tidewater.spi.lake.Sorting} wrote it. */
    public static boolean isSorted(DataFile file) {
        return file.key().startsWith(SORTED, levelStart(file.key()));
    }

    /** See {@link io.tidewater.spi.lake.ParquetFiles.Written#isFull}. A sorted file counts as full. */
    public static boolean isFull(DataFile file) {
        return file.level() > 0 && file.key().charAt(levelStart(file.key())) == '0';
    }

    /** Whether the release that wrote the file keeps dots out of its columns' names. */
    public static boolean escapesDots(DataFile file) {
        return file.key().charAt(levelStart(file.key()) - 1) == ESCAPES_DOTS;
    }

    private static int levelStart(String key) {
        return key.lastIndexOf('/') + 1 + VERSION_DIGITS + 1 + 16 + 1;
    }

    /** Whether this class made the name, and it has a version of the catalog. */
    public static boolean isVersioned(String key) {
        return VERSIONED.matcher(key).matches();
    }

    public static boolean isDataFile(String key) {
        return key.endsWith(PARQUET);
    }

    public static boolean belongsToOneCommit(String key) {
        return key.contains("/metadata/");
    }

    /** No version below this one names the object. */
    public static long version(String key) {
        int start = key.lastIndexOf('/') + 1;
        return HexFormat.fromHexDigitsToLong(key, start, start + VERSION_DIGITS);
    }

    /** The random part of a versioned object's name, which tells it from all others. */
    public static long nonce(String key) {
        int start = key.lastIndexOf('/') + 1 + VERSION_DIGITS + 1;
        return HexFormat.fromHexDigitsToLong(key, start, start + 16);
    }

    private static String ofCommit(long tableId, CommitId commit, String suffix) {
        return table(tableId) + "metadata/" + stem(commit.version(), commit.nonce()) + suffix;
    }

    private static String stem(long version, long nonce) {
        return HEX.toHexDigits(version, VERSION_DIGITS) + "-" + HEX.toHexDigits(nonce);
    }
}
