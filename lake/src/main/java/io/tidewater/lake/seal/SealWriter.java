package io.tidewater.lake.seal;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.commit.Uploader;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.SealSource;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.FailureTracker;
import io.tidewater.spi.task.Threads;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns taken records into uploaded files. It serves all tables on a node. */
public final class SealWriter implements AutoCloseable {
    private static final long RETRY_MILLIS = 500;

    /** Longer than the pauses in which all seals wait for their commits, and none is uploaded. */
    private static final long BEHIND_MILLIS = 60_000;

    /** A hurried seal of a busy table can be this large, and must not wait for the pacer. */
    private static final long URGENT_QUICK_BYTES = 12 << 20;

    /**
     * With the others that are pinned at once, a seal's records stay within about a step of the node's memory. Bulk seals get the
     * larger part, since each cut makes all their files smaller.
     */
    private static final int STEP_BYTES_PER_BULK_RECORD = 640;

    private static final int STEP_BYTES_PER_HURRIED_RECORD = 2_560;

    /** Bounds a seal's time and its footer, when narrow rows share it with wide ones. */
    private static final long MAX_CELLS = 256 << 20;

    /** A permit to pin one seal's records. Any thread may close it, more than once. */
    static final class Permit implements AutoCloseable {
        private final Lane lane;
        private final AtomicBoolean closed = new AtomicBoolean();

        private Permit(Lane lane) {
            this.lane = lane;
        }

        @Override
        public void close() {
            if (!closed.getAndSet(true)) {
                lane.permits().release();
            }
        }
    }

    private record Lane(Threads encoders, Semaphore permits) {
        Lane(String name, int encoderCount) {
            this(Threads.platform(name, encoderCount), new Semaphore(encoderCount + 1, true));
        }
    }

    /** A bulk seal can take a second, so hurried ones do not wait behind those. */
    private final Lane hurried;

    private final Lane bulk;
    private final long stepBytes;
    private final ParquetFiles parquet;
    private final FileCache cache;
    private final Uploader uploader;
    private final RunningUploads uploads;
    private final LongAdder files;
    private final LongAdder rows;
    private final LongAdder bytes;

    /** The threads that are sending a file. Guarded by itself. */
    private final Map<Thread, Owner> sending = new HashMap<>();

    private volatile Deadline behind = Deadline.afterMillis(0);

    public SealWriter(NodeContext node, ParquetFiles parquet, FileCache cache, Uploader uploader) {
        this.parquet = parquet;
        this.cache = cache;
        this.uploader = uploader;
        this.uploads = new RunningUploads(Threads::nowMillis, uploader::fittingFileBytes);
        int encoderCount = Math.clamp(node.cores() / 2, 2, 4);
        this.hurried = new Lane("lake-hurried", encoderCount);
        this.bulk = new Lane("lake-seal", encoderCount);
        this.stepBytes = node.memory().stepBytes();
        this.files = node.metrics().counter("lake_sealed_files_total", "Files sealed and uploaded");
        this.rows = node.metrics().counter("lake_sealed_rows_total", "Rows in those files");
        this.bytes = node.metrics().counter("lake_sealed_bytes_total", "Bytes in those files");
    }

    SealSource.Limit limitOf(TableDefinition table, long maxBytes, IntPredicate partitions, boolean isHurried) {
        long maxRecords =
                Math.max(1, stepBytes / (isHurried ? STEP_BYTES_PER_HURRIED_RECORD : STEP_BYTES_PER_BULK_RECORD));
        return new SealSource.Limit(maxBytes, maxRecords, MAX_CELLS / table.fieldCount(), partitions);
    }

    /** Waits in turn with the node's other tables, whose backlogs stay in the log meanwhile and take no heap. */
    Permit awaitPermit(boolean isHurried) {
        Lane lane = isHurried ? hurried : bulk;
        try {
            lane.permits().acquire();
            return new Permit(lane);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The node is stopping", e);
        }
    }

    /** A seal's files: those that wait on the disk, and those that had to go to the store to make room for the next. */
    record Encoded(List<ParquetFiles.Written> local, List<FileEntry> stored) {}

    /**
     * Writes the rows to files, if there are any. Then it closes them and the permit, whatever the outcome.
     *
     * @param store uploads files and deletes them. It is called on one of {@code threads}, and only for a seal in parts
     */
    CompletableFuture<Encoded> encode(
            Owner owner,
            TableDefinition table,
            HotRows hot,
            @Nullable Permit permit,
            Function<List<ParquetFiles.Written>, List<FileEntry>> store,
            Threads threads) {
        Function<HotRows, CompletableFuture<List<ParquetFiles.Written>>> seal = some -> Objects.requireNonNull(permit)
                .lane
                .encoders()
                .supply(() -> counted(withRoom(() -> parquet.sealByDay(table, some)), rowCountOf(some)));
        CompletableFuture<Encoded> encoded = rowCountOf(hot) == 0
                ? CompletableFuture.completedFuture(new Encoded(List.of(), List.of()))
                : seal.apply(hot)
                        .thenApply(written -> new Encoded(written, List.of()))
                        .exceptionallyCompose(failure -> owner.isDivisible() || !mayLackRoom(failure)
                                ? CompletableFuture.failedFuture(failure)
                                : threads.supply(() -> inParts(owner, hot, failure, seal, store)));
        return encoded.whenComplete((_, _) -> {
            try (permit) {
                hot.close();
            }
        });
    }

    /** A packed batch can make a file many times its size, for which the log has kept no room. */
    private static Encoded inParts(
            Owner owner,
            HotRows hot,
            Throwable firstFailure,
            Function<HotRows, CompletableFuture<List<ParquetFiles.Written>>> seal,
            Function<List<ParquetFiles.Written>, List<FileEntry>> store) {
        SealParts parts = new SealParts(hot.batches());
        halve(owner, parts, firstFailure);
        List<FileEntry> stored = new ArrayList<>();
        while (!parts.isDone()) {
            List<ParquetFiles.Written> written;
            try {
                written = seal.apply(parts.next()).join();
            } catch (CompletionException e) {
                halve(owner, parts, e);
                continue;
            }
            stored.addAll(store.apply(written));
            parts.stored();
        }
        return new Encoded(List.of(), stored);
    }

    private static void halve(Owner owner, SealParts parts, Throwable failure) {
        if (!mayLackRoom(failure) || !owner.wanted().getAsBoolean() || !parts.halve()) {
            throw failure instanceof CompletionException same ? same : new CompletionException(failure);
        }
        owner.failureTracker().failed(failure);
    }

    /** A broken invariant would fail in some part too, after the earlier ones had been uploaded in vain. */
    private static boolean mayLackRoom(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof UncheckedIOException || cause instanceof TidewaterException;
    }

    private static long rowCountOf(HotRows hot) {
        return hot.batches().stream().mapToLong(HotBatch::rowCount).sum();
    }

    /** The cache may have taken the room that the log left for this. A later try could find it taken again. */
    private List<ParquetFiles.Written> withRoom(Supplier<List<ParquetFiles.Written>> seal) {
        try {
            return seal.get();
        } catch (RuntimeException e) {
            if (!cache.giveWay()) {
                throw e;
            }
            return seal.get();
        }
    }

    private static List<ParquetFiles.Written> counted(List<ParquetFiles.Written> written, long rowCount) {
        long writtenRows =
                written.stream().mapToLong(ParquetFiles.Written::rowCount).sum();
        if (writtenRows != rowCount) {
            written.forEach(Uploader::discard);
            throw new IllegalStateException("A seal of %s rows wrote %s".formatted(rowCount, writtenRows));
        }
        return written;
    }

    /**
     * The seal that a file belongs to.
     *
     * @param isDivisible whether its rows could go in smaller seals instead
     * @param failureTracker hears of each failed upload that is tried again
     */
    record Owner(
            long tableId,
            LongSupplier basis,
            boolean isDivisible,
            BooleanSupplier wanted,
            FailureTracker failureTracker) {}

    /**
     * Blocks until the file is in the store, however long an outage lasts. It fails if the file is no longer wanted, or should be smaller.
     *
     * @param sealBytes of all the seal's files, which go to the store together
     * @param onStart hears of each attempt's file before it is in the store
     */
    DataFile store(Owner owner, ParquetFiles.Written written, long sealBytes, Consumer<DataFile> onStart) {
        try {
            DataFile file = upload(owner, written, sealBytes, onStart);
            files.increment();
            rows.add(file.rowCount());
            bytes.add(file.sizeBytes());
            return file;
        } finally {
            Uploader.discard(written);
        }
    }

    /** Whether the store takes this node's seals too slowly. */
    public boolean isBehind() {
        return uploads.isNarrow() || !behind.hasPassed();
    }

    /** A seal has left rows in the log so that its file fits the link. */
    void noteRowsWaitForLink() {
        behind = Deadline.afterMillis(BEHIND_MILLIS);
    }

    /** On a narrow link, the file of a lost seal would keep the one that replaces it waiting. */
    void cancelLostUploads() {
        if (uploads.isNarrow()) {
            synchronized (sending) {
                sending.forEach((thread, owner) -> {
                    if (!owner.wanted().getAsBoolean()) {
                        thread.interrupt();
                    }
                });
            }
        }
    }

    private DataFile unlessCancelled(Owner owner, Supplier<DataFile> send) {
        synchronized (sending) {
            if (!owner.wanted().getAsBoolean()) {
                throw new TidewaterException(ErrorCode.UNAVAILABLE, "The seal was lost while it waited for its turn");
            }
            sending.put(Thread.currentThread(), owner);
        }
        try {
            return send.get();
        } finally {
            synchronized (sending) {
                sending.remove(Thread.currentThread());
            }
        }
    }

    private DataFile upload(Owner owner, ParquetFiles.Written written, long sealBytes, Consumer<DataFile> onStart) {
        ObjectStore.Priority priority =
                sealBytes <= URGENT_QUICK_BYTES ? ObjectStore.Priority.URGENT : ObjectStore.Priority.BACKLOG;
        Supplier<DataFile> upload = () -> unlessCancelled(
                owner,
                () -> uploader.upload(
                        owner.tableId(),
                        owner.basis().getAsLong(),
                        0,
                        written,
                        priority,
                        owner.isDivisible(),
                        onStart,
                        null));
        while (true) {
            try {
                return uploads.run(owner.tableId(), written.sizeBytes(), upload);
            } catch (TidewaterException e) {
                if (e.code() == ErrorCode.TOO_LARGE) {
                    noteRowsWaitForLink();
                }
                if (!e.code().isTransient() || !owner.wanted().getAsBoolean()) {
                    throw e;
                }
                owner.failureTracker().failed(e);
                Threads.backOff(RETRY_MILLIS);
            }
        }
    }

    @Override
    public void close() {
        hurried.encoders().close();
        bulk.encoders().close();
    }
}
