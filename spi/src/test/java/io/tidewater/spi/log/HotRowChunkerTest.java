package io.tidewater.spi.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HotRowChunkerTest {
    private static final Column NOTE = new Column(3, "note", ColumnType.TEXT, true);
    private static final Column ABSENT = new Column(4, "absent", ColumnType.BIGINT, true);

    @Test
    void everyRowIsInOneStepAndOnlyASingleRowIsOverTheLimit() {
        Random random = new Random(1);
        List<HotBatch> batches = new ArrayList<>();
        List<Long> positions = new ArrayList<>();
        for (int number = 0; number < 200; number++) {
            BatchBuilder builder = new BatchBuilder(List.of(NOTE));
            int rows = 1 + random.nextInt(300);
            for (int row = 0; row < rows; row++) {
                builder.addRow("x".repeat(random.nextInt(100) == 0 ? 3_000 : random.nextInt(5)));
            }
            HotBatch batch = new HotBatch(0, 1_000L * number, builder.build(), random.nextInt(rows + 1), rows);
            batches.add(batch);
            for (int row = batch.fromRow(); row < rows; row++) {
                positions.add(batch.firstPosition() + row);
            }
        }

        List<Long> seen = new ArrayList<>();
        long lastBytes = 2_000;
        for (HotRowChunker.Step step : HotRowChunker.cut(batches, List.of(NOTE, ABSENT), 6, 2_000)) {
            List<Integer> sizes = new ArrayList<>();
            for (HotBatch batch : step.batches()) {
                for (int row = batch.fromRow(); row < batch.toRow(); row++) {
                    seen.add(batch.firstPosition() + row);
                    sizes.add(5 + 9 + 6 + batch.batch().column(0).textAt(row).length());
                }
            }
            assertThat(step.rowCount()).isEqualTo(sizes.size());
            assertThat(step.sizeBytes())
                    .isEqualTo(sizes.stream().mapToLong(size -> size).sum());
            assertThat(step.sizeBytes() <= 2_000 || step.rowCount() == 1).isTrue();
            assertThat(lastBytes + sizes.getFirst())
                    .as("the step before was full")
                    .isGreaterThan(2_000);
            lastBytes = step.sizeBytes();
        }
        assertThat(seen).isEqualTo(positions);
    }
}
