package io.tidewater.reads.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.sql.direct.Frame;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowsByKeyTest {
    private static final List<Column> COLUMNS =
            List.of(new Column(3, "k", ColumnType.BIGINT, true), new Column(4, "ts", ColumnType.TIMESTAMP, true));
    private static final Subject WHOLE = new Subject(1, 1, 0, null, COLUMNS, 0, 1, 0, 1);
    private static final int KEYS = 400;

    @Test
    void eachKeyIsInJustTheShardThatItsReadsGoToAndRoundKeysSpread() {
        for (int shard = 0; shard < 4; shard++) {
            RowsByKey rows = filled(WHOLE.inShard(shard, 4));
            int held = 0;
            for (int number = 0; number < KEYS; number++) {
                assertThat(rows.find(key(number)) != null).isEqualTo(Subject.shardOf(key(number), 4) == shard);
                held += rows.find(key(number)) == null ? 0 : 1;
            }
            assertThat(held).isBetween(KEYS / 8, KEYS / 2);
        }
    }

    @Test
    void sweepingFreesOldRowsAndLeavesWhatWasFoundAsItWas() {
        RowsByKey rows = filled(WHOLE);
        KeyRows before = rows.find(key(5));
        long fullBytes = rows.sizeBytes();

        IntStream.range(0, RowsByKey.PARTS).forEach(part -> rows.sweep(part, 47));

        assertThat(times(rows.find(key(5)))).containsExactly(47, 48, 49);
        assertThat(times(before)).hasSize(50);
        assertThat(rows.sizeBytes()).isLessThan(fullBytes / 3);
        IntStream.range(0, RowsByKey.PARTS).forEach(part -> rows.sweep(part, 50));
        assertThat(rows.sizeBytes()).isZero();
    }

    private static long key(int number) {
        return (number - 100) * 1_000L;
    }

    private static long[] times(KeyRows rows) {
        Frame frame = new RowLayout(WHOLE).read(List.of(rows), Subject.ALWAYS, Subject.ALWAYS);
        return Arrays.copyOf(frame.columns().get(1).words, frame.count());
    }

    private static RowsByKey filled(Subject subject) {
        BatchBuilder batch = new BatchBuilder(COLUMNS);
        for (int row = 0; row < 50 * KEYS; row++) {
            batch.column(0).addLong(key(row % KEYS));
            batch.column(1).addLong(row / KEYS);
        }
        RowLayout layout = new RowLayout(subject);
        Bytes entries = new Bytes();
        new EntryExtractor(layout).addMade(batch.build(), Subject.ALWAYS, entries);
        RowsByKey rows = new RowsByKey(layout);
        rows.add(entries.array, entries.at, RowsByKey.PARTS);
        return rows;
    }
}
