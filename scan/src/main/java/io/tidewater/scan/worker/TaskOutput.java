package io.tidewater.scan.worker;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.OutputBuffer;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.task.ScanProtocol;
import io.tidewater.scan.task.ScanProtocol.Page;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A worker's end of one task's result. The task's thread fills a page, and then waits until it has been asked for. */
final class TaskOutput {
    private static final int PAGE_BYTES = 1 << 20;
    private static final int MAX_BATCH_BYTES = OutputBuffer.HUGE_BYTES;

    /** A coordinator asks at once, unless it has frozen, or its reader has stopped and it has no room for more. */
    private static final long STANDSTILL_MILLIS = 5_000;

    private final String coordinator;
    private final Deadline deadline;
    private List<ColumnBatch> batches = new ArrayList<>();
    private long sizeBytes;
    private @Nullable List<ResultColumn> columns;
    private long patienceMillis = Long.MAX_VALUE;
    private BooleanSupplier isInTheWay = () -> false;

    private @Nullable CompletableFuture<Page> asked;
    private volatile @Nullable TidewaterException failure;
    private @Nullable BatchStream running;

    TaskOutput(String coordinator, Deadline deadline) {
        this.coordinator = coordinator;
        this.deadline = deadline;
    }

    String coordinator() {
        return coordinator;
    }

    Deadline deadline() {
        return deadline;
    }

    /** Never blocks. */
    synchronized CompletableFuture<Page> ask() {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        asked = new CompletableFuture<>();
        notifyAll();
        return asked;
    }

    /** Never blocks. A running statement is returned, for the caller to close on a thread that may. */
    synchronized @Nullable BatchStream fail(TidewaterException cause) {
        if (failure == null) {
            failure = cause;
            if (asked != null) {
                asked.completeExceptionally(cause);
            }
            notifyAll();
        }
        return running;
    }

    void check() {
        TidewaterException cause = failure;
        if (cause != null) {
            throw cause;
        }
        if (deadline.hasPassed()) {
            throw QueryErrors.timedOut();
        }
    }

    /** Sets how long a full page may wait to be asked for. */
    void bePatientFor(long millis) {
        patienceMillis = millis;
    }

    /** Has the task give up if it stalls while this holds. */
    void giveWayWhile(BooleanSupplier othersWait) {
        isInTheWay = othersWait;
    }

    /** A page is about 1 MiB, or a few when its rows are large. A huge row goes alone, after an empty page that announces it. */
    void add(ColumnBatch batch) {
        Results.slices(batch, MAX_BATCH_BYTES).forEach(slice -> {
            boolean isHuge = slice.sizeBytes() > MAX_BATCH_BYTES;
            if (sizeBytes >= (isHuge ? 1 : PAGE_BYTES)) {
                send(null);
            }
            if (isHuge) {
                send(null);
            }
            batches.add(slice);
            sizeBytes += slice.sizeBytes();
            if (isHuge) {
                send(null);
            }
        });
    }

    /** Sends a statement's whole result, and closes it. Returns how many rows it had. */
    long addAll(BatchStream result) {
        long rows = 0;
        try (result) {
            setRunning(result);
            columns = result.columns();
            for (ColumnBatch batch = result.next(); batch != null; batch = result.next()) {
                rows += batch.rowCount();
                add(batch);
            }
        }
        return rows;
    }

    void send(ScanProtocol.@Nullable End end) {
        awaitRequest().complete(new Page(columns, batches, end, false));
        batches = new ArrayList<>();
        sizeBytes = 0;
    }

    /** Tells the coordinator, if it is waiting for a page, that this will take a while. Any thread may call. */
    void sendFetching() {
        CompletableFuture<Page> request;
        synchronized (this) {
            request = asked;
            asked = null;
        }
        if (request != null) {
            request.complete(Page.FETCHING);
        }
    }

    /** Tells the coordinator why the task failed, as soon as it asks. */
    void sendFailure(TidewaterException cause) {
        try {
            awaitRequest().completeExceptionally(cause);
        } catch (TidewaterException e) {
            fail(e);
        }
    }

    private synchronized void setRunning(BatchStream result) {
        running = result;
        check();
    }

    private synchronized CompletableFuture<Page> awaitRequest() {
        Deadline patience = deadline.atMostMillis(patienceMillis);
        try {
            while (asked == null && failure == null && !patience.hasPassed()) {
                Deadline standstill = patience.atMostMillis(STANDSTILL_MILLIS);
                TimeUnit.MILLISECONDS.timedWait(this, standstill.remainingMillis() + 1L);
                if (asked == null && standstill.hasPassed() && isInTheWay.getAsBoolean()) {
                    break;
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            fail(QueryErrors.cancelled());
        }
        CompletableFuture<Page> request = asked;
        if (request == null || failure != null) {
            fail(new TidewaterException(ErrorCode.TIMEOUT, "The result was not read in time"));
            throw Objects.requireNonNull(failure);
        }
        asked = null;
        return request;
    }
}
