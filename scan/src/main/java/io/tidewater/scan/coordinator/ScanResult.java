package io.tidewater.scan.coordinator;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.ScanStatistics;
import io.tidewater.scan.ScanStatistics.Tier;
import io.tidewater.scan.Scans;
import io.tidewater.scan.Wait;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Delivery;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.GivenRows;
import io.tidewater.scan.engine.Holdback;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Parcel;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.task.Job;
import io.tidewater.scan.task.ScanProtocol;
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
    private final Job job;
    private final Deadline deadline;
    private final Delivery delivery;
    private final Set<RemoteTask> tasks = ConcurrentHashMap.newKeySet();
    /** Empty if the scan has ended without running a fragment. */
    private final CompletableFuture<List<ResultColumn>> columns = new CompletableFuture<>();

    private final AtomicReference<ScanStatistics> statistics = new AtomicReference<>(ScanStatistics.NONE);

    private final CompletableFuture<Void> fetching = new CompletableFuture<>();

    ScanResult(Engine engine, Job job, Deadline deadline) {
        this.engine = engine;
        this.job = job;
        this.deadline = deadline;
        this.delivery = engine.newDelivery(deadline);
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
            return delivery.take();
        } catch (TidewaterException e) {
            fail(e);
            throw e;
        }
    }

    @Override
    public void letGo() {
        delivery.letGo();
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
    ScanProtocol.End read(RemoteTask task, Holdback rows, GivenRows given) {
        tasks.add(task);
        try (Delivery.Arrivals arrivals = delivery.new Arrivals()) {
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

    void put(Parcel rows) {
        delivery.put(rows);
    }

    /** Blocks while the reader is behind. The caller must have no task under way, since that holds its node's memory. */
    void awaitReader() {
        delivery.awaitReader();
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
        delivery.check();
    }

    /** Whether the scan has failed or been closed. */
    boolean hasFailed() {
        return delivery.hasFailed();
    }

    void end() {
        columns.complete(List.of());
        delivery.end();
    }

    void fail(TidewaterException failure) {
        columns.completeExceptionally(failure);
        delivery.fail(failure);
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
