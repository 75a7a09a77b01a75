package io.tidewater.scan.coordinator;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.QueryWait;
import io.tidewater.scan.ScanStatistics;
import io.tidewater.scan.ScanStatistics.Tier;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.BufferedPage;
import io.tidewater.scan.engine.DeliveredRows;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.OutputBuffer;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.engine.RetryBuffer;
import io.tidewater.scan.task.ScanProtocol;
import io.tidewater.scan.task.ScanSpec;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Where the pages of a scan's tasks come together for its reader. */
final class ScanResult implements Scans.Result {
    private final Engine engine;
    private final ScanSpec job;
    private final Deadline deadline;
    private final OutputBuffer buffer;
    private final Set<RemoteTask> tasks = ConcurrentHashMap.newKeySet();
    /** Empty if the scan has ended without running a fragment. */
    private final CompletableFuture<List<ResultColumn>> columns = new CompletableFuture<>();

    private final AtomicReference<ScanStatistics> statistics = new AtomicReference<>(ScanStatistics.NONE);

    private final CompletableFuture<Void> fetching = new CompletableFuture<>();

    ScanResult(Engine engine, ScanSpec job, Deadline deadline) {
        this.engine = engine;
        this.job = job;
        this.deadline = deadline;
        this.buffer = engine.newOutputBuffer(deadline);
        if (job.sql() == null) {
            columns.complete(Results.columnsOf(job.columns()));
        }
    }

    @Override
    public List<ResultColumn> columns() {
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
        try {
            return buffer.take();
        } catch (TidewaterException e) {
            fail(e);
            throw e;
        }
    }

    @Override
    public void letGo() {
        buffer.letGo();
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
    ScanProtocol.End read(RemoteTask task, RetryBuffer rows, DeliveredRows given) {
        tasks.add(task);
        try (OutputBuffer.Arrivals arrivals = buffer.new Arrivals()) {
            check();
            ScanProtocol.End end = task.read(page -> {
                if (page.fetching()) {
                    fetching.complete(null);
                }
                if (page.columns() != null) {
                    columns.complete(page.columns());
                }
                List<ColumnBatch> fresh = given.newOf(page.batches());
                if (!fresh.isEmpty()) {
                    rows.add(arrivals.pack(fresh, rows.addedBytes()));
                    // Nothing is run again after its last page.
                    given.add(page.end() == null ? fresh : List.of());
                }
                arrivals.close();
                if (page.announcesHugeRow()) {
                    arrivals.awaitRoomForHugeRow(task::check);
                }
            });
            given.requireRepeated();
            count(new ScanStatistics(Tier.NONE, Tier.NONE, 0, 0, end.longestWait(task.node(), task.elapsedMicros())));
            return end;
        } catch (RuntimeException e) {
            task.cancel();
            throw e;
        } finally {
            tasks.remove(task);
        }
    }

    void put(BufferedPage rows) {
        buffer.put(rows);
    }

    /** Blocks while the reader is behind. The caller must have no task under way, since that holds its node's memory. */
    void awaitReader() {
        buffer.awaitReader();
    }

    void countTask(ScanProtocol.End end) {
        count(new ScanStatistics(end.hot(), end.cold(), 0, 0, QueryWait.NONE));
    }

    void countPlanning(long startNanos) {
        long micros = (System.nanoTime() - startNanos) / 1_000;
        count(new ScanStatistics(
                Tier.NONE, Tier.NONE, micros, 0, new QueryWait(QueryWait.Cause.FILE_LIST, "", micros)));
    }

    void countReplan() {
        count(new ScanStatistics(Tier.NONE, Tier.NONE, 0, 1, QueryWait.NONE));
    }

    /** Throws if the scan has failed or been closed. */
    void check() {
        buffer.check();
    }

    /** Whether the scan has failed or been closed. */
    boolean hasFailed() {
        return buffer.hasFailed();
    }

    void end() {
        columns.complete(List.of());
        buffer.end();
    }

    void fail(TidewaterException failure) {
        columns.completeExceptionally(failure);
        buffer.fail(failure);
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
