package io.tidewater.derived.resolved;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LookupPaceTest {
    private static final long MAX_ROWS = 10_000_000;

    private final LookupPace pace = new LookupPace();

    @Test
    void aBurstGathersUntilItPauses() {
        assertThat(pace.waits(100_000, MAX_ROWS, 0)).isFalse();
        pace.lookedUp(100_000, 0, 1_000);
        assertThat(pace.waits(200_000, MAX_ROWS, 1_000)).isTrue();
        assertThat(pace.waits(900_000, MAX_ROWS, 5_000)).isTrue();
        assertThat(pace.waits(900_000, MAX_ROWS, 6_000)).isFalse();
    }

    @Test
    void aBurstThatGoesOnIsLookedUpInHalfAMinuteOrOnceItIsLarge() {
        pace.lookedUp(100_000, 0, 60_000);
        assertThat(pace.waits(MAX_ROWS / 4, MAX_ROWS, 89_000)).isTrue();
        assertThat(pace.waits(MAX_ROWS / 2, MAX_ROWS, 90_000)).isFalse();
        pace.lookedUp(100_000, 90_000, 100_000);
        assertThat(pace.waits(MAX_ROWS, MAX_ROWS, 100_000)).isFalse();
    }

    @Test
    void aFewLateRowsDoNotWait() {
        pace.lookedUp(100_000, 0, 1_000);
        assertThat(pace.waits(4_000, MAX_ROWS, 1_000)).isFalse();
        pace.lookedUp(4_000, 1_000, 2_000);
        assertThat(pace.waits(1_000_000, MAX_ROWS, 2_000)).isFalse();
    }
}
