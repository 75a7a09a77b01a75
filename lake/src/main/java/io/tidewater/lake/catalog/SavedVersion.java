package io.tidewater.lake.catalog;

import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.task.FailureTracker;
import io.tidewater.spi.task.Threads;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A late version of one table on this node's disk, so that recent rows can be read when every node has restarted while
 * the store is down. Any committed version gives exact answers or errors, so it may be old.
 */
public final class SavedVersion {
    static final String FOLDER = "catalog";
    private static final String NUMBERS = "seen";

    /** A file that names no incarnation is known to be of the present one only if there has been no other. */
    private static final long FIRST_INCARNATION = 1;

    private static final long INTERVAL_MILLIS = 10_000;
    private static final long SPARE_INTERVAL_MILLIS = 60_000;

    /**
     * @param manifests by key, the entries of those that were in memory
     * @param incarnation 0 in a file from before release 0.4.0
     */
    record Content(Root root, Map<String, List<FileEntry>> manifests, long incarnation) {}

    private final VersionFile<Content> file;
    private final Path numberFile;
    private final long incarnation;
    private long notedVersion;
    private long savedVersion;
    private long savedFloorCount;
    private int unsavedManifests;
    private long dueMillis = Threads.nowMillis();
    private boolean deleted;
    private boolean spare;

    SavedVersion(Path nodeDirectory, long tableId, long incarnation) {
        this.incarnation = incarnation;
        file = new VersionFile<>(nodeDirectory.resolve(FOLDER).resolve(Long.toString(tableId)), Content.class);
        numberFile = nodeDirectory.resolve(NUMBERS).resolve(Long.toString(tableId));
    }

    /** By table ID, the number of the newest version that this node is known to have seen. */
    public static Map<Long, Long> numbersIn(Path nodeDirectory, long maxBytes) {
        Map<Long, Long> numbers = new HashMap<>();
        for (File saved : Objects.requireNonNullElse(
                nodeDirectory.resolve(FOLDER).toFile().listFiles(), new File[0])) {
            new VersionFile<>(saved.toPath(), Content.class)
                    .read(maxBytes)
                    .map(Content::root)
                    .ifPresent(root -> numbers.put(root.table().id(), root.version()));
        }
        for (File noted : Objects.requireNonNullElse(
                nodeDirectory.resolve(NUMBERS).toFile().listFiles(), new File[0])) {
            try {
                ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(noted.toPath()));
                if (bytes.remaining() == 3 * Long.BYTES && bytes.getLong(8) == ~bytes.getLong(16)) {
                    numbers.merge(bytes.getLong(0), bytes.getLong(8), Math::max);
                }
            } catch (IOException e) {
                FailureTracker.report("Reading " + noted, e);
            }
        }
        return numbers;
    }

    /**
     * Saves a version that is new, or more of whose manifests have arrived: a node that has just started hears of a
     * version before it has them. Unless {@code now}, it does so only every few seconds, or for a new retention floor, without which no read is answered.
     *
     * @return whether it has saved it
     */
    synchronized boolean save(KnownVersion known, boolean now) {
        if (!deleted && known.version() > notedVersion) {
            note(known);
        }
        long floorCount = known.root().table().floorCount();
        if (deleted || !(now || floorCount != savedFloorCount || Threads.nowMillis() >= dueMillis)) {
            return false;
        }
        int missing = known.missingResidents().size();
        if (known.version() == savedVersion && missing >= unsavedManifests) {
            return false;
        }
        unsavedManifests = missing;
        dueMillis = Threads.nowMillis() + (spare ? SPARE_INTERVAL_MILLIS : INTERVAL_MILLIS);
        savedVersion = known.version();
        savedFloorCount = floorCount;
        file.write(new Content(known.root(), known.deltaSince(null).entries(null, _ -> null), incarnation));
        return true;
    }

    /** Each version's number is written at once, in place and without a sync, so that an old copy is noticed after a crash too. */
    private void note(KnownVersion known) {
        notedVersion = known.version();
        ByteBuffer bytes = ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(known.root().table().id())
                .putLong(notedVersion)
                .putLong(~notedVersion);
        try {
            Files.createDirectories(numberFile.getParent());
            Files.write(numberFile, bytes.array(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        } catch (IOException e) {
            FailureTracker.report("Saving " + numberFile, e);
        }
    }

    /** A spare node saves seldom. After a restart it hears of the later versions that others have saved. */
    synchronized void setSpare(boolean isSpare) {
        spare = isSpare;
    }

    /** Gives the catalog the saved version, if there is one. Another incarnation's may have rows that a restore has lost. */
    void loadInto(NodeCatalog catalog, long maxBytes) {
        file.read(maxBytes)
                .filter(content -> Math.max(content.incarnation(), FIRST_INCARNATION) == incarnation)
                .ifPresent(content -> catalog.adopt(content.root(), content.manifests()));
    }

    /** The file is gone, so the same version is worth saving again. */
    synchronized void markLost() {
        savedVersion = 0;
    }

    synchronized void delete() {
        deleted = true;
        file.delete();
        new VersionFile<>(numberFile, Long.class).delete();
    }
}
