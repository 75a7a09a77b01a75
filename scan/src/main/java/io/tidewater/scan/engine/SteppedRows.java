package io.tidewater.scan.engine;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** What a function makes of a stream's rows, which it gets a few MiB at a time. */
public final class SteppedRows implements BatchStream {
    public interface Change {
        /** @param requireOpen fails once the stream is closed. Whoever closes it may wait for this call to end */
        List<ColumnBatch> apply(List<ColumnBatch> step, Runnable requireOpen);
    }

    private static final long STEP_BYTES = 4 << 20;

    private final List<ResultColumn> columns;
    private final BatchStream rows;
    private final Change change;
    private final Queue<ColumnBatch> changed = new ArrayDeque<>();
    private boolean hasEnded;
    private volatile boolean isClosed;

    public SteppedRows(List<ResultColumn> columns, BatchStream rows, Change change) {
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
            List<ColumnBatch> step = new ArrayList<>();
            for (long bytes = 0; bytes < STEP_BYTES; bytes += step.getLast().sizeBytes()) {
                ColumnBatch batch = rows.next();
                if (batch == null) {
                    hasEnded = true;
                    break;
                }
                step.add(batch);
            }
            changed.addAll(step.isEmpty() ? step : change.apply(step, this::requireOpen));
        }
        return changed.poll();
    }

    @Override
    public void close() {
        isClosed = true;
        rows.close();
    }

    private void requireOpen() {
        if (isClosed) {
            throw QueryErrors.cancelled();
        }
    }
}
