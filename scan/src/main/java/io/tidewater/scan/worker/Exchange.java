package io.tidewater.scan.worker;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.task.ScanProtocol;
import io.tidewater.scan.task.ScanProtocol.Page;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A worker's end of one task's result. The task's thread fills a page, and then waits until it has been asked for. */
final class Exchange {
    private static final int PAGE_BYTES = 1 << 20;
    private static final int MAX_BATCH_BYTES = 8 << 20;

    private final String coordinator;
    private final Deadline deadline;
    private List<ColumnBatch> batches = new ArrayList<>();
    private long sizeBytes;
    private @Nullable List<ResultColumn> columns;
    private long patienceMillis = Long.MAX_VALUE;

    private @Nullable CompletableFuture<Page> asked;
    private @Nullable TidewaterException failure;
    private @Nullable BatchStream running;

    Exchange(String coordinator, Deadline deadline) {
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

    synchronized void check() {
        if (failure != null) {
            throw failure;
        }
        if (deadline.hasPassed()) {
            throw QueryErrors.timedOut();
        }
    }

    /** Sets how long a full page may wait to be asked for. */
    void bePatientFor(long millis) {
        patienceMillis = millis;
    }

    /** A page is about 1 MiB, or a few when its rows are large, and so fits a frame unless a single row does not. */
    void add(ColumnBatch batch) {
        if (batch.sizeBytes() > MAX_BATCH_BYTES && batch.rowCount() > 1) {
            add(rowsOf(batch, 0, batch.rowCount() / 2));
            add(rowsOf(batch, batch.rowCount() / 2, batch.rowCount()));
            return;
        }
        if (sizeBytes >= PAGE_BYTES) {
            send(null);
        }
        batches.add(batch);
        sizeBytes += batch.sizeBytes();
    }

    private static ColumnBatch rowsOf(ColumnBatch batch, int fromRow, int toRow) {
        BatchBuilder part = new BatchBuilder(Results.storedColumnsOf(batch));
        for (int index = 0; index < batch.columnCount(); index++) {
            part.column(index).addRows(batch.column(index), fromRow, toRow);
        }
        return part.build();
    }

    /** Sends a statement's whole result, and closes it. */
    void addAll(BatchStream result) {
        try (result) {
            setRunning(result);
            columns = result.columns();
            for (ColumnBatch batch = result.next(); batch != null; batch = result.next()) {
                add(batch);
            }
        }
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
                TimeUnit.MILLISECONDS.timedWait(this, patience.remainingMillis());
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
