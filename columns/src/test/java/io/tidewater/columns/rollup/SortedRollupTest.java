package io.tidewater.columns.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SortedRollupTest {
    private static final Column KEY = new Column(3, "k", ColumnType.BIGINT, true);
    private static final Column VALUE = new Column(4, "v", ColumnType.BIGINT, true);
    private static final Column COUNT = new Column(5, "n", ColumnType.BIGINT, true);

    @Test
    void runsOfAnyLengthLeaveNothingInTheArraysThatTheNextOneUses() {
        SortedRollup rollup = new SortedRollup(
                new Rollup(
                        List.of(new Rollup.Key(KEY, 1)),
                        List.of(
                                new Rollup.Measure(Rollup.Function.SUM_OF_COUNTS, VALUE),
                                new Rollup.Measure(Rollup.Function.COUNT, VALUE))),
                List.of(KEY, VALUE, COUNT),
                null);
        Random random = new Random();
        for (int rowCount : new int[] {200_000, 150_000, 3_000, 210_000, 10, 190_000}) {
            BatchBuilder rows = new BatchBuilder(List.of(KEY, VALUE));
            TreeMap<Long, long[]> expected = new TreeMap<>();
            for (int row = 0; row < rowCount; row++) {
                long key = random.nextInt(rowCount);
                Long value = random.nextInt(5) == 0 ? null : (Long) random.nextLong(1L << 40);
                rows.addRow(key, value);
                long[] group = expected.computeIfAbsent(key, _ -> new long[] {key, 0, 0});
                group[1] += value == null ? 0 : value;
                group[2] += value == null ? 0 : 1;
            }
            List<ColumnBatch> result = new ArrayList<>();

            assertThat(rollup.run(List.of(KEY, VALUE), List.of(rows.build()), Long.MAX_VALUE, result::add))
                    .isTrue();

            for (ColumnBatch batch : result) {
                for (int row = 0; row < batch.rowCount(); row++) {
                    long[] group = {
                        batch.column(0).longAt(row),
                        batch.column(1).longAt(row),
                        batch.column(2).longAt(row)
                    };
                    assertThat(Arrays.toString(group))
                            .isEqualTo(Arrays.toString(expected.pollFirstEntry().getValue()));
                }
            }
            assertThat(expected).isEmpty();
        }
    }
}
