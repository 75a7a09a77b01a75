package io.tidewater.sql.resolve;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.engine.BatchStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Some of a stream's rows, which are picked a few MiB at a time. */
final class PickedRows implements BatchStream {
    private static final long STEP_BYTES = 4 << 20;

    private final List<ResultColumn> columns;
    private final BatchStream rows;
    private final UnaryOperator<List<ColumnBatch>> pick;
    private final Queue<ColumnBatch> picked = new ArrayDeque<>();
    private boolean hasEnded;

    PickedRows(List<ResultColumn> columns, BatchStream rows, UnaryOperator<List<ColumnBatch>> pick) {
        this.columns = columns;
        this.rows = rows;
        this.pick = pick;
    }

    @Override
    public List<ResultColumn> columns() {
        return columns;
    }

    @Override
    public @Nullable ColumnBatch next() {
        while (picked.isEmpty() && !hasEnded) {
            List<ColumnBatch> step = new ArrayList<>();
            for (long bytes = 0; bytes < STEP_BYTES; bytes += step.getLast().sizeBytes()) {
                ColumnBatch batch = rows.next();
                if (batch == null) {
                    hasEnded = true;
                    break;
                }
                step.add(batch);
            }
            picked.addAll(step.isEmpty() ? step : pick.apply(step));
        }
        return picked.poll();
    }

    @Override
    public void close() {
        rows.close();
    }
}
