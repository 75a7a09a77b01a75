package io.tidewater.columns.filter;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.log.HotBatch;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyIndexTest {
    private static final Column NUMBER = new Column(3, "k", ColumnType.BIGINT, true);
    private static final Column TEXT = new Column(3, "k", ColumnType.TEXT, true);

    private final KeyIndex index = new KeyIndex();

    @Test
    void manyKeysInManySpansMakeOneRange() {
        ColumnBatch batch = batchOf(NUMBER, LongStream.range(0, 1_000).boxed().toArray());
        for (int number = 0; number < 500; number++) {
            index.add(NUMBER, new HotBatch(0, 1 + 1_000L * number, batch, 0, 1_000), null, _ -> true);
        }

        assertThat(index.find(
                        NUMBER,
                        filterOf(NUMBER, LongStream.range(0, 1_000).boxed().toArray())))
                .isEqualTo(PositionRanges.of(0, 0, 500_000));
    }

    @Test
    void itListsNoMoreThanSoManyRanges() {
        ColumnBatch batch = batchOf(NUMBER, 7L);
        for (int number = 0; number < 70_000; number++) {
            index.add(NUMBER, new HotBatch(0, 1 + 2L * number, batch, 0, 1), null, _ -> true);
        }

        assertThat(index.find(NUMBER, filterOf(NUMBER, 7L))).isNull();
        assertThat(index.find(NUMBER, filterOf(NUMBER, 8L))).isEqualTo(PositionRanges.EMPTY);
    }

    @Test
    void aGiantKeyIsNotCopiedAndEveryLookupReadsIt() {
        List<String> keys = List.of("a", "x".repeat(4 << 20), "b");
        for (int number = 0; number < keys.size(); number++) {
            index.add(TEXT, new HotBatch(0, 1 + number, batchOf(TEXT, keys.get(number)), 0, 1), null, _ -> true);
        }

        assertThat(index.sizeBytes()).isLessThan(1 << 20);
        assertThat(index.find(TEXT, filterOf(TEXT, "a"))).isEqualTo(PositionRanges.of(0, 0, 2));
        assertThat(index.find(TEXT, filterOf(TEXT, "b"))).isEqualTo(PositionRanges.of(0, 1, 3));
    }

    private static ColumnBatch batchOf(Column column, Object... keys) {
        BatchBuilder rows = new BatchBuilder(List.of(column));
        for (Object key : keys) {
            rows.addRow(key);
        }
        return rows.build();
    }

    private static RowFilter filterOf(Column column, Object... keys) {
        ColumnFilter filter = new ColumnFilter(column.fieldId(), null, null, List.of(keys));
        return new RowFilter(List.of(column), List.of(filter), List.of(column), _ -> {});
    }
}
