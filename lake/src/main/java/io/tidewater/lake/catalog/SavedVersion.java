package io.tidewater.lake.catalog;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Records;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.format.SideFile;
import io.tidewater.spi.task.Threads;
import io.tidewater.spi.task.Trouble;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A late version of one table on this node's disk, so that recent rows can be read when every node has restarted while
 * the store is down. Any committed version gives exact answers or errors, so it may be old, and it is not synced.
 */
public final class SavedVersion {
    private static final String FOLDER = "catalog";
    private static final long INTERVAL_MILLIS = 10_000;

    /** Parsing takes several times the size. Releases before 0.4.0 saved bounds for every column, without any limit. */
    private static final int MAX_HEAP_DIVISOR = 12;

    /** @param manifests by key, the entries of those that were in memory */
    record Content(Root root, Map<String, List<FileEntry>> manifests) {}

    private final Path file;
    private long savedVersion;
    private int unsavedManifests;
    private long dueMillis = Threads.nowMillis();
    private boolean deleted;

    SavedVersion(Path nodeDirectory, long tableId) {
        file = nodeDirectory.resolve(FOLDER).resolve(Long.toString(tableId));
    }

    /** By table ID, the number of each version that can be read. */
    public static Map<Long, Long> numbersIn(Path nodeDirectory) {
        Map<Long, Long> numbers = new HashMap<>();
        for (File saved : Objects.requireNonNullElse(
                nodeDirectory.resolve(FOLDER).toFile().listFiles(), new File[0])) {
            try {
                Root root = read(saved.toPath()).root();
                numbers.put(root.table().id(), root.version());
            } catch (IOException | TidewaterException e) {
                Trouble.report("Reading " + saved, e);
            }
        }
        return numbers;
    }

    private static Content read(Path file) throws IOException {
        return Records.fromBytes(SideFile.VERSION.unwrap(file.toString(), Files.readAllBytes(file)), Content.class);
    }

    /**
     * Saves a version that is new, or more of whose manifests have arrived: a node that has just started hears of a
     * version before it has them. Unless {@code now}, it does so only every few seconds.
     */
    synchronized void save(KnownVersion known, boolean now) {
        if (deleted || !(now || Threads.nowMillis() >= dueMillis)) {
            return;
        }
        int missing = known.missingResidents().size();
        if (known.version() == savedVersion && missing >= unsavedManifests) {
            return;
        }
        unsavedManifests = missing;
        dueMillis = Threads.nowMillis() + INTERVAL_MILLIS;
        savedVersion = known.version();
        try {
            Path next = Files.createDirectories(file.getParent()).resolve(file.getFileName() + ".next");
            Content content = new Content(known.root(), known.newsSince(0).entries(null, _ -> null));
            Files.write(next, SideFile.VERSION.wrap(List.of(Records.toBytes(content))));
            Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            Trouble.report("Saving " + file, e);
        }
    }

    /** Gives the catalog the saved version, if there is one. A damaged one is discarded, and so reported once. */
    void loadInto(NodeCatalog catalog) {
        try {
            if (Files.size(file) > Runtime.getRuntime().maxMemory() / MAX_HEAP_DIVISOR) {
                throw new IOException("It is too large for this node's heap");
            }
            Content content = read(file);
            catalog.adopt(content.root(), content.manifests());
        } catch (NoSuchFileException _) {
            // The node has never known a version.
        } catch (IOException | TidewaterException e) {
            Trouble.report("Reading " + file, e);
            discard();
        }
    }

    synchronized void delete() {
        deleted = true;
        discard();
    }

    private void discard() {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            Trouble.report("Deleting " + file, e);
        }
    }
}
