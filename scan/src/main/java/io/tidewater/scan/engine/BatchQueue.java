package io.tidewater.scan.engine;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Carries batches from producers to one reader, and holds the producers back when it is full. Calls block. */
public final class BatchQueue {
    private final Queue<ColumnBatch> batches = new ArrayDeque<>();
    private final long capacityBytes;
    private final Deadline deadline;
    private long sizeBytes;
    private boolean ended;
    private @Nullable TidewaterException failure;

    public BatchQueue(long capacityBytes, Deadline deadline) {
        this.capacityBytes = capacityBytes;
        this.deadline = deadline;
    }

    /** Throws the queue's failure, if it has one. */
    public synchronized void put(ColumnBatch batch) {
        while (failure == null && sizeBytes >= capacityBytes) {
            pause(deadline);
        }
        check();
        batches.add(batch);
        sizeBytes += batch.sizeBytes();
        notifyAll();
    }

    /** Whether {@link #put} would go ahead without waiting, at the latest after this time. */
    public synchronized boolean awaitSpace(long millis) {
        Deadline patience = deadline.atMostMillis(millis);
        while (failure == null && sizeBytes >= capacityBytes) {
            if (patience.hasPassed()) {
                return false;
            }
            pause(patience);
        }
        return true;
    }

    /** Null at the end. A failure is thrown at once, ahead of the batches that wait. */
    public synchronized @Nullable ColumnBatch take() {
        while (failure == null && batches.isEmpty() && !ended) {
            pause(deadline);
        }
        check();
        ColumnBatch batch = batches.poll();
        if (batch != null) {
            sizeBytes -= batch.sizeBytes();
            notifyAll();
        }
        return batch;
    }

    public synchronized void end() {
        ended = true;
        notifyAll();
    }

    /** The first failure stands. */
    public synchronized void fail(TidewaterException cause) {
        if (failure == null) {
            failure = cause;
            batches.clear();
            notifyAll();
        }
    }

    /** Throws the queue's failure, if it has one. */
    public synchronized void check() {
        if (failure != null) {
            throw failure;
        }
    }

    private void pause(Deadline until) {
        try {
            if (deadline.hasPassed()) {
                fail(QueryErrors.timedOut());
            } else {
                TimeUnit.MILLISECONDS.timedWait(this, until.remainingMillis());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            fail(QueryErrors.cancelled());
        }
    }
}
