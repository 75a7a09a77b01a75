package io.tidewater.derived.resolved;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.table.TableDefinition;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeySlicesTest {
    private static final int ROWS = 100_000;
    private static final int ROWS_EACH = 5_000;

    /** One row in 10,000 lies years from the others, where no sample is likely to be. */
    @ParameterizedTest
    @CsvSource({"false, 1", "false, 3", "false, 200", "true, 1", "true, 7"})
    void everyRowIsInASliceAndNoneIsLarge(boolean isText, int days) {
        Column time = new Column(3, "ts", ColumnType.TIMESTAMP, false);
        Column key = new Column(4, "meter", isText ? ColumnType.TEXT : ColumnType.BIGINT, false);
        TableDefinition table = TableDefinition.builder(1, "t", 1, new Schema(1, List.of(time, key), 4))
                .timeFieldId(3)
                .keyFieldId(4)
                .build();
        Random random = new Random(days);
        KeySlices spread = new KeySlices(table, ROWS_EACH);
        List<HotBatch> all = new ArrayList<>();
        for (int done = 0; done < ROWS; done += 500) {
            BatchBuilder rows = new BatchBuilder(spread.columns());
            for (int row = 0; row < 500; row++) {
                long seconds = random.nextInt(10_000) == 0 ? random.nextInt() : random.nextLong(-86_400L * days, 0);
                long meter = random.nextLong() >> random.nextInt(40);
                rows.column(0).add(Instant.ofEpochSecond(seconds));
                rows.column(1).add(isText ? "é" + meter : (Object) meter);
            }
            ColumnBatch batch = rows.buildForWrite();
            spread.add(batch);
            all.add(new HotBatch(0, done, batch, 0, 500));
        }

        BitSet seen = new BitSet();
        int total = 0;
        for (KeySlices.Slice slice : spread.slices()) {
            BitSet own = new BitSet();
            RowFilter filter = new RowFilter(List.of(time, key), slice.filters(), List.of(Column.POSITION), batch -> {
                for (int row = 0; row < batch.rowCount(); row++) {
                    own.set((int) batch.column(0).longAt(row));
                }
            });
            filter.addAll(all, () -> {});
            filter.flush();
            assertThat(own.cardinality()).isLessThan(ROWS_EACH * 5 / 4);
            total += own.cardinality();
            seen.or(own);
        }
        assertThat(seen.cardinality()).isEqualTo(ROWS);
        assertThat(total).isLessThanOrEqualTo(isText ? ROWS + 30 : ROWS);
        assertThat(spread.slices()).hasSizeLessThan(2 * ROWS / ROWS_EACH);
    }
}
