package io.tidewater.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The tests of scans, views and compaction take their expected rows from these methods, and so cannot check them. */
class FloorsTest {
    private static final Floors SHORT = Floors.of(100, new long[] {10, 0});
    private static final Floors LENGTHENED = SHORT.plus(Floors.of(50, new long[] {20, 5}));

    @ParameterizedTest
    @CsvSource({
        "0, 10, 99, true",
        "0, 10, 100, false",
        "0, 11, 99, false",
        "0, 11, 50, false",
        "0, 20, 49, true",
        "0, 21, 49, false",
        "1, 1, 99, false",
        "1, 5, 49, true",
        "1, 6, 49, false"
    })
    void aRowGoesIfOneFloorIsBeyondItInBothTimeAndPosition(int partition, long position, long time, boolean removed) {
        assertThat(LENGTHENED.removes(partition, position, time)).isEqualTo(removed);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 10, false", "0, 0, 11, true", "0, 20, 30, false", "1, 4, 5, true", "1, 5, 9, false"})
    void aLaterFloorTakesOnlyFromRowsThatTheEarlierLeft(int partition, long after, long through, boolean takes) {
        assertThat(LENGTHENED.highestBeyond(SHORT, PositionRanges.of(partition, after, through)))
                .isEqualTo(takes ? 50 : Floors.NO_TIME);
    }
}
