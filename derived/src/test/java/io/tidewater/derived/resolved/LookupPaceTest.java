package io.tidewater.derived.resolved;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LookupPaceTest {
    private final LookupPace pace = new LookupPace();

    @Test
    void aBurstGathersFromItsFirstRowsUntilItPauses() {
        assertThat(pace.waits(100_000, 0, false, 0)).isTrue();
        assertThat(pace.waits(900_000, 0, false, 800)).isTrue();
        assertThat(pace.waits(900_000, 0, false, 1_800)).isFalse();
    }

    @Test
    void aLongBurstMayPauseForLonger() {
        assertThat(pace.waits(100_000, 0, false, 0)).isTrue();
        assertThat(pace.waits(9_000_000, 0, false, 12_000)).isTrue();
        assertThat(pace.waits(9_000_000, 0, false, 14_000)).isTrue();
        assertThat(pace.waits(9_000_000, 0, false, 15_000)).isFalse();
    }

    @Test
    void aBurstThatGoesOnIsLookedUpInHalfAMinuteOrOnceItIsLarge() {
        assertThat(pace.waits(100_000, 0, false, 0)).isTrue();
        assertThat(pace.waits(1_000_000, 0, false, 29_000)).isTrue();
        assertThat(pace.waits(2_000_000, 0, false, 30_000)).isFalse();
        pace.lookedUp(2_000_000);
        assertThat(pace.waits(3_000_000, 0, false, 40_000)).isTrue();
        assertThat(pace.waits(4_000_000, 0, true, 40_100)).isFalse();
    }

    @Test
    void soMayOneInALargeTable() {
        assertThat(pace.waits(100_000, 100_000_000, false, 0)).isTrue();
        assertThat(pace.waits(100_000, 100_000_000, false, 4_900)).isTrue();
        assertThat(pace.waits(100_000, 100_000_000, false, 5_000)).isFalse();
    }

    @Test
    void aFewLateRowsDoNotWait() {
        for (long lateRows = 20_000; lateRows < 100_000; lateRows += 20_000) {
            assertThat(pace.waits(lateRows, 0, false, lateRows)).isFalse();
            pace.lookedUp(lateRows);
        }
    }
}
