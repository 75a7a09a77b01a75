package io.tidewater.scan.engine;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.task.Threads;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** What a function makes of a stream's rows, which it gets a few MiB at a time. */
public final class SteppedRows implements BatchStream {
    public interface Change {
        /** @param requireOpen fails once the stream is closed. Whoever closes it may wait for this call to end */
        List<ColumnBatch> apply(List<ColumnBatch> step, Runnable requireOpen);
    }

    private static final long MAX_STEP_BYTES = 4 << 20;

    /** A step is joined into one batch, and copied into its result, each time through a builder. */
    private static final int COPIES = 4;

    private static final long MAX_WAIT_MILLIS = 10_000;
    private static final long POLL_MILLIS = 20;

    private final List<ResultColumn> columns;
    private final BatchStream rows;
    private final Change change;
    private final HeapBudget.Claim memory;
    private final long stepBytes;
    private final Queue<ColumnBatch> changed = new ArrayDeque<>();
    private boolean hasEnded;
    private volatile boolean isClosed;

    public SteppedRows(List<ResultColumn> columns, BatchStream rows, HeapBudget budget, Change change) {
        this.memory = budget.newClaim();
        this.stepBytes = Math.min(MAX_STEP_BYTES, budget.shareBytes() / COPIES / 2);
        this.columns = columns;
        this.rows = rows;
        this.change = change;
    }

    @Override
    public List<ResultColumn> columns() {
        return columns;
    }

    @Override
    public @Nullable ColumnBatch next() {
        while (changed.isEmpty() && !hasEnded) {
            memory.resize(0);
            List<ColumnBatch> step = new ArrayList<>();
            for (long bytes = 0; bytes < stepBytes; bytes += step.getLast().sizeBytes()) {
                ColumnBatch batch = rows.next();
                if (batch == null) {
                    hasEnded = true;
                    break;
                }
                step.add(batch);
            }
            awaitMemory(COPIES * sizeBytes(step));
            changed.addAll(step.isEmpty() ? step : change.apply(step, this::requireOpen));
            memory.resize(Math.min(sizeBytes(changed), COPIES * sizeBytes(step)));
        }
        if (changed.isEmpty()) {
            memory.close();
        }
        return changed.poll();
    }

    @Override
    public void close() {
        isClosed = true;
        memory.close();
        rows.close();
    }

    private void awaitMemory(long bytes) {
        for (Deadline patience = Deadline.afterMillis(MAX_WAIT_MILLIS); ; Threads.backOff(POLL_MILLIS)) {
            try {
                memory.resize(bytes);
                return;
            } catch (TidewaterException e) {
                if (e.code() != ErrorCode.OVERLOADED || patience.hasPassed()) {
                    throw e;
                }
            }
        }
    }

    private static long sizeBytes(Collection<ColumnBatch> batches) {
        return batches.stream().mapToLong(ColumnBatch::sizeBytes).sum();
    }

    private void requireOpen() {
        if (isClosed) {
            throw QueryErrors.cancelled();
        }
    }
}
