package io.tidewater.scan.coordinator;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.ScanStatistics;
import io.tidewater.scan.ScanStatistics.Tier;
import io.tidewater.scan.Scans;
import io.tidewater.scan.Wait;
import io.tidewater.scan.engine.BatchQueue;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.task.Job;
import io.tidewater.scan.task.ScanProtocol;
import io.tidewater.spi.node.MemoryPool;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where the pages of a scan's tasks come together for its reader. */
final class ScanResult implements Scans.Result {
    private static final long IDLE_READER_MILLIS = 500;

    private final Engine engine;
    private final Job job;
    private final Deadline deadline;
    private final BatchQueue batches;
    private final Delivery delivery;
    private final Object releasing = new Object();
    private final Set<RemoteTask> tasks = ConcurrentHashMap.newKeySet();
    /** Empty if the scan has ended without running a fragment. */
    private final CompletableFuture<List<ResultColumn>> columns = new CompletableFuture<>();

    private final AtomicReference<ScanStatistics> statistics = new AtomicReference<>(ScanStatistics.NONE);

    private final CompletableFuture<Void> fetching = new CompletableFuture<>();
    private volatile boolean failed;

    ScanResult(Engine engine, Job job, MemoryPool deliveries, Deadline deadline) {
        this.engine = engine;
        this.job = job;
        this.deadline = deadline;
        this.batches = new BatchQueue(Delivery.QUEUE_BYTES, deadline);
        this.delivery = new Delivery(deliveries, deadline);
        if (job.sql() == null) {
            columns.complete(Results.columnsOf(job.columns()));
        }
    }

    @Override
    public List<ResultColumn> columns() {
        delivery.open();
        if (deadline.await(columns).isEmpty()) {
            Input none = new Input.Batches(Results.columnsOf(job.columns()), List.of());
            try (BatchStream empty =
                    engine.run(Objects.requireNonNull(job.sql()).over(none), deadline)) {
                columns.obtrudeValue(empty.columns());
            }
        }
        return columns.resultNow();
    }

    @Override
    public @Nullable ColumnBatch next() {
        delivery.open();
        try {
            ColumnBatch batch = batches.take();
            if (batch == null) {
                delivery.close();
            }
            return batch;
        } catch (TidewaterException e) {
            fail(e);
            throw e;
        }
    }

    @Override
    public ScanStatistics statistics() {
        return Objects.requireNonNull(statistics.get());
    }

    @Override
    public void whenFetching(Runnable action) {
        fetching.thenRun(action);
    }

    @Override
    public void close() {
        fail(QueryErrors.cancelled());
    }

    Deadline deadline() {
        return deadline;
    }

    /** Cancels the task if the scan fails or is closed before it has been read. */
    void enlist(RemoteTask task) {
        tasks.add(task);
    }

    /** Reads a task to its end, unless the scan fails or is closed first. */
    ScanProtocol.End read(RemoteTask task, Consumer<ColumnBatch> rows) {
        tasks.add(task);
        try {
            check();
            ScanProtocol.End end = task.read(page -> {
                if (page.fetching()) {
                    fetching.complete(null);
                }
                if (page.columns() != null) {
                    columns.complete(page.columns());
                }
                page.batches().forEach(rows);
            });
            count(new ScanStatistics(Tier.NONE, Tier.NONE, 0, 0, end.longestWait(task.node(), task.elapsedMicros())));
            return end;
        } catch (RuntimeException e) {
            task.cancel();
            throw e;
        } finally {
            tasks.remove(task);
        }
    }

    /** Gives rows to the reader. It blocks while the reader is behind. */
    void put(ColumnBatch batch) {
        delivery.admit(batch.sizeBytes());
        if (!batches.awaitSpace(IDLE_READER_MILLIS)) {
            delivery.rest();
        }
        batches.put(batch);
    }

    /** Passes on a task's rows. Those in the spill folder are read back for one task at a time, and only once there is room. */
    void release(Holdback rows) {
        synchronized (releasing) {
            long largestBytes = rows.largestSpooledBytes();
            if (largestBytes > 0) {
                delivery.awaitRoom(largestBytes);
            }
            rows.release();
        }
    }

    void countTask(ScanProtocol.End end) {
        count(new ScanStatistics(end.hot(), end.cold(), 0, 0, Wait.NONE));
    }

    void countPlanning(long startNanos) {
        long micros = (System.nanoTime() - startNanos) / 1_000;
        count(new ScanStatistics(Tier.NONE, Tier.NONE, micros, 0, new Wait(Wait.Cause.FILE_LIST, "", micros)));
    }

    void countReplan() {
        count(new ScanStatistics(Tier.NONE, Tier.NONE, 0, 1, Wait.NONE));
    }

    /** Throws if the scan has failed or been closed. */
    void check() {
        batches.check();
    }

    /** Whether the scan has failed or been closed. */
    boolean hasFailed() {
        return failed;
    }

    Engine.Spool newSpool() {
        return engine.newSpool(List.of());
    }

    void end() {
        columns.complete(List.of());
        batches.end();
        delivery.rest();
    }

    void fail(TidewaterException failure) {
        failed = true;
        batches.fail(failure);
        delivery.close();
        columns.completeExceptionally(failure);
        tasks.forEach(RemoteTask::cancel);
    }

    private void count(ScanStatistics more) {
        statistics.accumulateAndGet(
                more,
                (sum, next) -> new ScanStatistics(
                        sum.hot().plus(next.hot()),
                        sum.cold().plus(next.cold()),
                        sum.planMicros() + next.planMicros(),
                        sum.replans() + next.replans(),
                        sum.longest().longer(next.longest())));
    }
}
