package io.tidewater.derived.resolved;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.spi.table.AddedRanks;
import org.junit.jupiter.api.Test;

class WinnerIndexTest {
    @Test
    void aLowerLimitForgetsTheEarliestTimesAndKeepsEveryWinnerOfTheRest() {
        WinnerIndex index = new WinnerIndex(TimeRange.ALL);
        for (int time = 1; time <= 10_000; time++) {
            PackedRows row = rowAt(time);
            index.makeRoom(row.end, 1 << 20);
            index.offer(row, 0, row.hash(0), AddedRanks.none(1));
        }

        index.makeRoom(0, 32 << 10);

        assertThat(index.rows.words.length * Long.BYTES).isLessThan(32 << 10);
        assertThat(index.holds(9_900)).isTrue();
        for (int time = 10_000; index.holds(time); time--) {
            PackedRows row = rowAt(time);
            assertThat(index.rows.position(index.rowAt(index.find(row, 0, row.hash(0)))))
                    .isEqualTo(time);
        }
    }

    private static PackedRows rowAt(long time) {
        PackedRows row = new PackedRows();
        row.words = new long[] {PackedRows.head(4, 1, 0, false, false), time, 0, time};
        row.end = row.words.length;
        return row;
    }
}
