package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.catalog.KeyDirectories;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.KeyDirectory;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.KeyPlaces;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Task;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Keeps a {@link KeyDirectory} for each past day of a table whose sorted files are not in the order of their keys, newest day first. A day
 * gets its next one once its sorted files have stayed the same for a pause.
 */
final class KeyDirectoryKeeper implements AutoCloseable {
    private static final long ROUND_MILLIS = 1_000;
    private static final long FILE_MILLIS = 600_000;
    /** In the last object, in the writer's array as that grows, and in the next object. */
    private static final int ENTRY_HEAP_BYTES = 24;

    /** @param sum of the nonces of a day's sorted files */
    private record Waiting(long sum, Deadline ripe) {}

    private final CommitterTerm duty;
    private final long pauseMillis;
    private final Task task;
    private final AtomicLong wantedVersion = new AtomicLong();
    private volatile long cleanVersion;

    // Owned by the task.
    private final DayListing listing = new DayListing();
    /** By day, what the listing said when its directory was last found to be right. */
    private final Map<Integer, Long> done = new HashMap<>();

    private final Map<Integer, Waiting> waiting = new HashMap<>();
    /** The days that have an object which has not been looked at since {@link #listedVersion} was wanted. */
    private final Set<Integer> doubted = new HashSet<>();

    private long listedVersion = -1;

    KeyDirectoryKeeper(CommitterTerm duty) {
        this.duty = duty;
        this.pauseMillis = new FileMergePolicy(duty.settings()).pauseMillis();
        this.task = duty.task("Listing where keys lie", this::countedRound).atMostEvery(ROUND_MILLIS);
        onVersion();
    }

    void onVersion() {
        if (isNeeded()) {
            task.wake();
        }
    }

    /** Whether no directory names a file that was gone by this version, and so no hash of an erased key is left. If not, it sees to that. */
    boolean isCleanSince(long version) {
        wantedVersion.accumulateAndGet(version, Math::max);
        onVersion();
        return !isNeeded() || cleanVersion >= version;
    }

    private boolean isNeeded() {
        TablePlacement table = duty.cluster().state().tables().get(duty.tableId());
        return table != null && KeyPlaces.areKept(table.definition());
    }

    /**
     * A round goes on when its term has ended, with the keys of an earlier version. So an ERASE waits for it as for a merge. One that
     * begins after that wait has seen the cluster's state since the files were rewritten, and with it the end of such a term.
     */
    private long countedRound() throws IOException {
        CompletableFuture<?> ended = new CompletableFuture<>();
        duty.keys().writes().add(ended);
        try {
            TablePlacement table = duty.cluster().state().tables().get(duty.tableId());
            boolean isInTerm = table != null
                    && table.committer().equals(duty.node().nodeId())
                    && table.committerTerm() == duty.term();
            return isInTerm ? duty.pinned(this::round).run() : Task.SLEEP;
        } finally {
            ended.complete(null);
        }
    }

    private long round(KnownVersion version) {
        long wanted = wantedVersion.get();
        if (version.version() < wanted) {
            return ROUND_MILLIS;
        }
        if (listedVersion < wanted) {
            listStored();
            listedVersion = wanted;
        }
        Function<ManifestRef, List<FileEntry>> reader = ref -> version.entries(ref, soon());
        Map<Integer, Long> listed = listing.update(version.root().manifests(), reader);
        NavigableSet<Integer> days = new TreeSet<>(listed.keySet());
        if (listing.isComplete()) {
            days.addAll(doubted);
            days.addAll(done.keySet());
            waiting.keySet().retainAll(days);
        }
        long today = TimeUnit.MILLISECONDS.toDays(System.currentTimeMillis());
        // The version stays pinned for as long as a round lasts.
        Deadline enough = Deadline.afterMillis(10 * ROUND_MILLIS);
        for (int day : days.reversed()) {
            Long sum = listed.get(day);
            boolean isUrgent = sum == null || doubted.contains(day);
            if (!isUrgent && (day >= today || Objects.equals(sum, done.get(day)))) {
                continue;
            }
            if (enough.hasPassed()) {
                return 0;
            }
            List<DataFile> all =
                    listing.filesOf(day, reader).stream().map(FileEntry::file).toList();
            List<DataFile> files =
                    KeyDirectories.byDay(version.root().table(), all).getOrDefault(day, List.of());
            if (isUrgent || isRipe(day, files)) {
                update(version.root().table(), day, files);
                doubted.remove(day);
                waiting.remove(day);
                done.compute(day, (_, _) -> sum);
            }
        }
        if (doubted.isEmpty()) {
            cleanVersion = listedVersion;
        }
        // Today's files get theirs tomorrow, whether or not the table changes.
        return !waiting.isEmpty() || !listing.isComplete()
                ? ROUND_MILLIS
                : days.ceiling((int) today) == null ? Task.SLEEP : FILE_MILLIS;
    }

    private void listStored() {
        String folder = ObjectKeys.keyDirectories(duty.tableId());
        new TableStore(duty.backgroundStore())
                .forEachPage(
                        folder,
                        CommitterTerm.STORE_TIMEOUT_MILLIS,
                        keys -> keys.stream()
                                .map(key -> key.substring(folder.length()))
                                .filter(name -> name.matches("-?\\d{1,10}"))
                                .forEach(name -> doubted.add((int) Long.parseLong(name))));
    }

    private boolean isRipe(int day, List<DataFile> files) {
        long sum =
                files.stream().mapToLong(file -> ObjectKeys.nonce(file.key())).sum();
        return waiting.compute(
                        day,
                        (_, known) -> known != null && known.sum == sum
                                ? known
                                : new Waiting(sum, Deadline.afterMillis(pauseMillis)))
                .ripe
                .hasPassed();
    }

    private void update(TableDefinition table, int day, List<DataFile> files) {
        ObjectStore store = duty.backgroundStore();
        String key = ObjectKeys.keyDirectories(duty.tableId()) + day;
        Optional<Set<Long>> named = KeyDirectory.read(store, key, soon())
                .map(directory -> Arrays.stream(directory.files()).boxed().collect(Collectors.toSet()));
        if (files.isEmpty()) {
            if (named.isPresent() || doubted.contains(day)) {
                store.delete(List.of(key), soon()).requireNone();
            }
        } else if (!named.equals(Optional.of(
                files.stream().map(file -> ObjectKeys.nonce(file.key())).collect(Collectors.toSet())))) {
            write(table, key, files, store);
        }
    }

    private void write(TableDefinition table, String key, List<DataFile> files, ObjectStore store) {
        MemoryPool pool = duty.node().memory();
        long rows = files.stream().mapToLong(DataFile::rowCount).sum();
        int maxEntries = Math.clamp(Math.min(rows, pool.stepBytes() / ENTRY_HEAP_BYTES), 1, 1 << 26);
        try (MemoryPool.Reservation _ = pool.forBackground((long) maxEntries * ENTRY_HEAP_BYTES)) {
            Optional<ObjectStore.Versioned> last = store.get(key, soon());
            byte[] next = new KeyDirectoryWriter(maxEntries)
                    .write(
                            files,
                            last.map(ObjectStore.Versioned::bytes).orElse(new byte[0]),
                            (file, visitor) -> read(table, file, visitor));
            if (store.putIf(key, next, last.map(ObjectStore.Versioned::etag).orElse(null), soon())
                    .isEmpty()) {
                throw new TidewaterException(ErrorCode.UNAVAILABLE, "The store did not confirm a change to " + key);
            }
        }
    }

    private void read(TableDefinition table, DataFile file, ParquetFiles.KeyVisitor visitor) {
        duty.keys().parquet().readKeys(table, file, duty.keys().cache(), Deadline.afterMillis(FILE_MILLIS), visitor);
    }

    private static Deadline soon() {
        return Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS);
    }

    @Override
    public void close() {
        task.close();
    }
}
