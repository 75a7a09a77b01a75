package io.tidewater.sql.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import org.junit.jupiter.api.Test;

class FoundRowsTest {
    private static final TableDefinition TABLE =
            new TableDefinition(1, "t", 1, 1, List.of(new Schema(1, List.of(), 0)), 0, 0, 0, List.of(), List.of());

    private final HeapBudget budget = MemoryPool.ofNode(1 << 30).newBudget(2 << 20, 2 << 20);

    @Test
    void theStatementWhosePositionsFindNoMemoryIsToldToRetry() {
        BatchBuilder rows = new BatchBuilder(FoundRows.columnsOf(TABLE));
        for (long row = 0; row < 300_000; row++) {
            rows.addRow(0, 100 * row);
        }
        ColumnBatch scattered = rows.build();
        FoundRows first = empty();
        first.add(scattered);
        assertThat(budget.usedBytes()).isEqualTo(2L * first.requirePositions().toBytes().length);

        TidewaterException refusal = catchThrowableOfType(TidewaterException.class, () -> empty().add(scattered));

        assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(refusal.problem().retryAfterMillis()).isPositive();
    }

    private FoundRows empty() {
        return new FoundRows(TABLE, Floors.NONE, FoundRows.MAX_BYTES, budget.newClaim()::resize);
    }
}
