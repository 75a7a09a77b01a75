package io.tidewater.lake.catalog;

import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.task.Threads;
import java.io.File;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A late version of one table on this node's disk, so that recent rows can be read when every node has restarted while
 * the store is down. Any committed version gives exact answers or errors, so it may be old.
 */
public final class SavedVersion {
    private static final String FOLDER = "catalog";
    private static final long INTERVAL_MILLIS = 10_000;

    /** @param manifests by key, the entries of those that were in memory */
    record Content(Root root, Map<String, List<FileEntry>> manifests) {}

    private final VersionFile<Content> file;
    private long savedVersion;
    private long savedFloorCount;
    private int unsavedManifests;
    private long dueMillis = Threads.nowMillis();
    private boolean deleted;

    SavedVersion(Path nodeDirectory, long tableId) {
        file = new VersionFile<>(nodeDirectory.resolve(FOLDER).resolve(Long.toString(tableId)), Content.class);
    }

    /** By table ID, the number of each version that can be read. */
    public static Map<Long, Long> numbersIn(Path nodeDirectory) {
        Map<Long, Long> numbers = new HashMap<>();
        for (File saved : Objects.requireNonNullElse(
                nodeDirectory.resolve(FOLDER).toFile().listFiles(), new File[0])) {
            new VersionFile<>(saved.toPath(), Content.class)
                    .read()
                    .map(Content::root)
                    .ifPresent(root -> numbers.put(root.table().id(), root.version()));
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
        long floorCount = known.root().table().floorCount();
        if (deleted || !(now || floorCount != savedFloorCount || Threads.nowMillis() >= dueMillis)) {
            return false;
        }
        int missing = known.missingResidents().size();
        if (known.version() == savedVersion && missing >= unsavedManifests) {
            return false;
        }
        unsavedManifests = missing;
        dueMillis = Threads.nowMillis() + INTERVAL_MILLIS;
        savedVersion = known.version();
        savedFloorCount = floorCount;
        file.write(new Content(known.root(), known.newsSince(0).entries(null, _ -> null)));
        return true;
    }

    /** Gives the catalog the saved version, if there is one. */
    void loadInto(NodeCatalog catalog) {
        file.read().ifPresent(content -> catalog.adopt(content.root(), content.manifests()));
    }

    synchronized void delete() {
        deleted = true;
        file.delete();
    }
}
