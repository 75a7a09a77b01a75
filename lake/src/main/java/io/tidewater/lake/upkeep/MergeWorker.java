package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.lake.commit.Uploader;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.ErasedRowFinder;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.FailureTracker;
import io.tidewater.spi.task.Threads;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Runs merges for any table's committer. Small ones, large ones and long sorts have their own threads, so fresh files never wait long.
 */
public final class MergeWorker implements AutoCloseable {
    private static final long LARGE_ROWS = 20_000_000;
    private static final long LARGE_BYTES = 256 << 20;
    private static final long LONG_SORT_BYTES = 32 << 20;
    private static final long UPLOADED_BYTES_AT_ONCE = 256 << 20;
    private static final long FIRST_FETCH_MILLIS = 30_000;

    /** For each thread: one job at work, one fetching or uploading, and one waiting. */
    private static final int JOBS_PER_THREAD = 3;

    /**
     * @param basis the version at which the job was planned
     * @param onlyErases if so, and the inputs have no erased row, they are themselves the outputs
     */
    record Order(TableDefinition table, long basis, FileMergePolicy.Job job, boolean onlyErases) {}

    /** A merge that fails is answered too, so that a call which fails means a worker that is lost. */
    record Merged(List<FileEntry> outputs, @Nullable Problem failure) {}

    static final Method<Order, Merged> MERGE = Method.of(304, "lake.merge", Method.Lane.BULK, Order.class, Merged.class)
            .withDetours();

    /** Answers at once, by the way that merges take. */
    static final Method<Empty, Empty> PROBE = Method.of(305, "lake.probe", Method.Lane.BULK, Empty.class, Empty.class)
            .withDetours();

    /** Which threads a merge runs on. */
    enum Size {
        SMALL,
        LARGE,
        LONG_SORT;

        static Size of(FileMergePolicy.Job job) {
            if (job.sorting() != null
                    && (job.inputs().size() > 1
                            || !ObjectKeys.isSorted(job.inputs().getFirst().file()))
                    && (job.bytes() >= LONG_SORT_BYTES || job.rows() >= LARGE_ROWS)) {
                return LONG_SORT;
            }
            return job.rows() >= LARGE_ROWS || job.bytes() >= LARGE_BYTES ? LARGE : SMALL;
        }
    }

    private record Lane(Threads threads, Semaphore room) {
        Lane(String name, int threads, int jobs) {
            this(Threads.platform(name, threads), new Semaphore(jobs));
        }
    }

    private final FileCache cache;
    private final ErasingMerge merge;
    private final RunningWrites running;
    private final Uploader uploader;
    private final long targetFileBytes;
    private final Threads threads;
    private final BooleanSupplier sealsBehind;
    private final Lane small;
    private final Lane large;
    private final Lane sorts;
    private final LongAdder rows;
    private final LongAdder bytes;
    private final LongAdder millis;

    public MergeWorker(
            NodeContext node,
            FileCache cache,
            ErasingMerge merge,
            Uploader uploader,
            LakeSettings settings,
            Threads threads,
            RunningWrites running,
            BooleanSupplier sealsBehind) {
        this.running = running;
        this.sealsBehind = sealsBehind;
        this.cache = cache.at(ObjectStore.Priority.BACKGROUND);
        this.merge = merge;
        this.uploader = uploader;
        this.targetFileBytes = settings.targetFileBytes();
        this.threads = threads;
        int count = Math.clamp(node.cores() / 8, 1, 2);
        this.small = new Lane("lake-merge-small", count, count * JOBS_PER_THREAD);
        this.large = new Lane("lake-merge-large", count, count * JOBS_PER_THREAD);
        // The inputs of one can take a third of the file cache.
        this.sorts = new Lane("lake-sort", 1, 1);
        this.rows = node.metrics().counter("lake_merged_rows_total", "Rows written by compaction on this node");
        this.bytes = node.metrics().counter("lake_merged_bytes_total", "Bytes written by compaction on this node");
        this.millis = node.metrics().counter("lake_merge_milliseconds_total", "Time spent writing them");
        node.peers().serve(MERGE, (order, _) -> accept(order));
        node.peers().serve(PROBE, (_, _) -> CompletableFuture.completedFuture(Empty.VALUE));
    }

    private CompletableFuture<Merged> accept(Order order) {
        Lane lane = switch (Size.of(order.job())) {
            case SMALL -> small;
            case LARGE -> large;
            case LONG_SORT -> sorts;
        };
        // A merge would take from the backlog what little bandwidth there is.
        if (sealsBehind.getAsBoolean() || !lane.room().tryAcquire()) {
            return CompletableFuture.failedFuture(
                    new TidewaterException(ErrorCode.OVERLOADED, "This node has no room for another merge"));
        }
        CompletableFuture<Merged> merged = threads.supply(() -> run(order, lane));
        running.add(merged);
        return merged.whenComplete((_, _) -> lane.room().release()).exceptionally(failure -> {
            FailureTracker.report("Merging files of table " + order.table().name(), failure);
            return new Merged(List.of(), TidewaterException.from(failure).problem());
        });
    }

    private Merged run(Order order, Lane lane) {
        FileMergePolicy.Job job = order.job();
        int level = 1
                + job.inputs().stream()
                        .mapToInt(input -> input.file().level())
                        .max()
                        .orElseThrow();
        List<ParquetFiles.Written> written = writeFromSoundCopies(order, lane);
        if (written == null) {
            return new Merged(job.inputs(), null);
        }
        try {
            long lostRows = job.rows()
                    - written.stream().mapToLong(ParquetFiles.Written::rowCount).sum();
            if (lostRows < 0
                    || (lostRows > 0
                            && job.floors().isEmpty()
                            && order.table().erasures().inRewrite().isEmpty())) {
                throw new IllegalStateException(
                        "A merge of %s rows wrote %s".formatted(job.rows(), job.rows() - lostRows));
            }
            List<ParquetFiles.Written> withRows =
                    written.stream().filter(file -> file.rowCount() > 0).toList();
            // Each upload may go at the pacer's least rate, so many large ones at once would not be paced at all.
            long atOnce = UPLOADED_BYTES_AT_ONCE * withRows.size() / Math.max(1, job.bytes());
            List<FileEntry> outputs = withRows.stream()
                    .gather(Gatherers.windowFixed(Math.clamp(atOnce, 1, withRows.size() + 1)))
                    .flatMap(some -> Threads.inParallel(some, file -> upload(order, level, file)).stream())
                    .toList();
            return new Merged(outputs, null);
        } finally {
            written.forEach(Uploader::discard);
        }
    }

    private FileEntry upload(Order order, int level, ParquetFiles.Written file) {
        FileMergePolicy.Job job = order.job();
        int day = job.splitByDay() ? Objects.requireNonNullElse(file.day(), FileEntry.NULL_DAY) : job.day();
        DataFile uploaded = upload(order, level, file, true);
        rows.add(file.rowCount());
        bytes.add(file.sizeBytes());
        return new FileEntry(uploaded, day, 0, 0);
    }

    /** A file that is large for the link is sent only if no seals wait for that. */
    private DataFile upload(Order order, int level, ParquetFiles.Written file, boolean isOffer) {
        try {
            return uploader.upload(
                    order.table().id(),
                    order.basis(),
                    level,
                    file,
                    ObjectStore.Priority.BACKGROUND,
                    isOffer,
                    _ -> {},
                    null);
        } catch (TidewaterException e) {
            if (!isOffer || e.code() != ErrorCode.TOO_LARGE) {
                throw e;
            }
            giveWayToSeals();
            return upload(order, level, file, false);
        }
    }

    /** The cache keeps what each try has fetched. */
    private FileCache.Lease fetch(DataFile file, Deadline deadline) {
        for (long millis = FIRST_FETCH_MILLIS; ; millis *= 2) {
            Deadline look = deadline.atMostMillis(millis);
            try {
                return cache.open(file.key(), file.sizeBytes(), look);
            } catch (TidewaterException e) {
                if (!look.hasPassed() || deadline.hasPassed()) {
                    throw e;
                }
                giveWayToSeals();
            }
        }
    }

    private void giveWayToSeals() {
        if (sealsBehind.getAsBoolean()) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE, "The store is slow, and rows that are not durable go first");
        }
    }

    /** A file that cannot be decoded was most likely damaged in the cache, so the inputs are fetched afresh, once. */
    private @Nullable List<ParquetFiles.Written> writeFromSoundCopies(Order order, Lane lane) {
        try {
            return write(order, lane);
        } catch (TidewaterException e) {
            if (!(e.getCause() instanceof UncheckedIOException || e.getCause() instanceof IndexOutOfBoundsException)) {
                throw e;
            }
            order.job()
                    .inputs()
                    .forEach(input -> cache.forget(input.key(), input.file().sizeBytes()));
            return write(order, lane);
        }
    }

    /** Null if the inputs can stay as they are. */
    private @Nullable List<ParquetFiles.Written> write(Order order, Lane lane) {
        FileMergePolicy.Job job = order.job();
        Deadline deadline = Deadline.afterMillis(Uploader.timeoutMillis(job.bytes()));
        Queue<FileCache.Lease> leases = new ConcurrentLinkedQueue<>();
        try {
            List<Path> paths = Threads.inParallel(job.inputs(), input -> {
                // Such a file was written when the cache was larger, and must still be rewritten for retention.
                FileCache.Lease lease = input.file().sizeBytes() > cache.capacityBytes() / 2
                        ? uploader.download(input.file(), deadline)
                        : fetch(input.file(), deadline);
                leases.add(lease);
                return lease.path();
            });
            ErasedRowFinder.Found erased = merge.find(order.table(), paths);
            if (order.onlyErases() && erased.rows().isEmpty()) {
                return null;
            }
            return Deadline.afterMillis(Integer.MAX_VALUE)
                    .await(lane.threads().supply(() -> merge(order, paths, erased)));
        } finally {
            leases.forEach(FileCache.Lease::close);
        }
    }

    private List<ParquetFiles.Written> merge(Order order, List<Path> paths, ErasedRowFinder.Found erased) {
        long startMillis = Threads.nowMillis();
        try {
            return merge.run(
                    order.table(),
                    paths,
                    new ParquetFiles.Merge(
                            order.job().splitByDay(),
                            targetFileBytes,
                            order.job().floors(),
                            PositionRanges.EMPTY,
                            order.job().sorting()),
                    erased);
        } finally {
            millis.add(Threads.nowMillis() - startMillis);
        }
    }

    @Override
    public void close() {
        small.threads().close();
        large.threads().close();
        sorts.threads().close();
    }
}
