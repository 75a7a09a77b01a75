package io.tidewater.scan.engine;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Carries batches from producers to one reader, and holds the producers back when it is full. Calls block. */
final class BatchQueue {
    private final Queue<ColumnBatch> batches = new ArrayDeque<>();
    private final long capacityBytes;
    private final Deadline deadline;
    private long sizeBytes;
    private boolean ended;
    private @Nullable TidewaterException failure;

    BatchQueue(long capacityBytes, Deadline deadline) {
        this.capacityBytes = capacityBytes;
        this.deadline = deadline;
    }

    /** Throws the queue's failure, if it has one. */
    synchronized void put(ColumnBatch batch) {
        while (failure == null && sizeBytes >= capacityBytes) {
            pause();
        }
        check();
        batches.add(batch);
        sizeBytes += batch.sizeBytes();
        notifyAll();
    }

    /** Null at the end. A failure is thrown at once, ahead of the batches that wait. */
    synchronized @Nullable ColumnBatch take() {
        while (failure == null && batches.isEmpty() && !ended) {
            pause();
        }
        check();
        ColumnBatch batch = batches.poll();
        if (batch != null) {
            sizeBytes -= batch.sizeBytes();
            notifyAll();
        }
        return batch;
    }

    synchronized void end() {
        ended = true;
        notifyAll();
    }

    /** The first failure stands. */
    synchronized void fail(TidewaterException cause) {
        if (failure == null) {
            failure = cause;
            batches.clear();
            notifyAll();
        }
    }

    /** Throws the queue's failure, if it has one. */
    synchronized void check() {
        if (failure != null) {
            throw failure;
        }
    }

    private void pause() {
        try {
            if (deadline.hasPassed()) {
                fail(QueryErrors.timedOut());
            } else {
                TimeUnit.MILLISECONDS.timedWait(this, deadline.remainingMillis());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            fail(QueryErrors.cancelled());
        }
    }
}
