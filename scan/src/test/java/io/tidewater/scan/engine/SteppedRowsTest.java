package io.tidewater.scan.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.node.MemoryPool;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SteppedRowsTest {
    @Test
    void itsStepsAreCountedAndFitTheShare() {
        HeapBudget budget = MemoryPool.ofNode(384 << 20).newBudget(3 << 20);
        BatchBuilder builder = new BatchBuilder(List.of(Column.POSITION));
        LongStream.range(0, 10_000).forEach(builder.column(0)::addLong);
        List<ColumnBatch> batches = Collections.nCopies(100, builder.build());
        List<ResultColumn> columns = Results.columnsOf(List.of(Column.POSITION));

        BatchStream rows = new SteppedRows(columns, BatchStream.of(columns, batches), budget, (step, _) -> {
            assertThat(budget.usedBytes()).isBetween(4 * 80_000L * step.size(), budget.shareBytes());
            return step;
        });

        assertThat(rows.drain()).isEqualTo(batches);
        assertThat(budget.usedBytes()).isZero();
    }
}
