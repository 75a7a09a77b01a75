package io.tidewater.derived.store;

import io.tidewater.core.Deadline;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.task.FailureTracker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * This node's copies of the manifests, from which its stages start if it restarts while the store is down. A file's name has the
 * history, since a restore may take rows away from under a manifest.
 */
public final class ManifestFiles {
    private final Path folder;
    private final Cluster cluster;
    /** A manifest with years of pieces has many megabytes. An older copy is as true, so a large one is written less often. */
    private static final long BYTES_PER_MILLI = 100;

    private static final long SMALL_BYTES = 1 << 20;

    private final Map<Path, Deadline> restsUntil = new HashMap<>();

    /** The version in each file that this run has written. */
    private final Map<Path, Long> versions = new HashMap<>();

    public ManifestFiles(Path nodeFolder, Cluster cluster) {
        this.folder = nodeFolder.resolve("manifests");
        this.cluster = cluster;
    }

    /** Empty if there is none, or it is damaged. Any thread may call. */
    Optional<Manifest> read(StageId stage) {
        try {
            return Manifest.parse(Files.readAllBytes(pathOf(stage)));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            FailureTracker.report("Reading " + pathOf(stage), e);
            return Optional.empty();
        }
    }

    /**
     * Writes the manifests that have changed, and deletes the files of other stages than those defined. It returns false if some are put
     * off. One thread at a time calls.
     */
    public boolean update(Collection<StageId> defined, Map<StageId, Manifest> known) throws IOException {
        Set<Path> kept = defined.stream().map(this::pathOf).collect(Collectors.toSet());
        versions.keySet().retainAll(kept);
        restsUntil.keySet().retainAll(kept);
        try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
            for (Path file : files.filter(file -> !kept.contains(file)).toList()) {
                Files.delete(file);
            }
        }
        boolean isComplete = true;
        for (Map.Entry<StageId, Manifest> stage : known.entrySet()) {
            Path file = pathOf(stage.getKey());
            Manifest manifest = stage.getValue();
            if (versions.getOrDefault(file, ManifestLog.UNKNOWN) != manifest.version()) {
                Deadline rest = restsUntil.get(file);
                if (rest != null && !rest.hasPassed()) {
                    isComplete = false;
                    continue;
                }
                byte[] bytes = manifest.toBytes();
                restsUntil.put(file, Deadline.afterMillis(Math.max(0, bytes.length - SMALL_BYTES) / BYTES_PER_MILLI));
                Path next = Files.write(
                        folder.resolve("next"), bytes, StandardOpenOption.CREATE_NEW, StandardOpenOption.DSYNC);
                Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
                versions.put(file, manifest.version());
            }
        }
        return isComplete;
    }

    private Path pathOf(StageId stage) {
        return folder.resolve(String.format(
                Locale.ROOT, "%x-%x-%x", cluster.state().history().id(), stage.tableId(), stage.storageId()));
    }
}
