package io.tidewater.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FloodThrottleTest {
    private static final long MILLI = 1_000_000;
    private static final int PEAK_PER_MILLI = 20;

    private final FloodThrottle throttle = new FloodThrottle(0);
    private long nowNanos;
    private int open;

    @Test
    void aFloodKeepsTheNodesBusyWithoutAStandingQueueAndIsForgottenAfterwards() {
        assertThat(answersIn(10_000, 3 * PEAK_PER_MILLI)).isEqualTo(10_000 * PEAK_PER_MILLI);
        assertThat(open / PEAK_PER_MILLI).as("the wait in ms").isBetween(100, 200);
        assertThat(throttle.isOver(nowNanos)).isFalse();

        answersIn(1_100, PEAK_PER_MILLI / 2);
        assertThat(throttle.isOver(nowNanos)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 200, 500, 900})
    void burstsThatTheNodesKeepUpWithAreWholeSoonAfterAFlood(int periodMillis) {
        int burst = periodMillis * PEAK_PER_MILLI / 4;
        answersIn(5_000, 3 * PEAK_PER_MILLI);
        int answers = 0;
        for (int millis = 0; millis < 10_000 && !throttle.isOver(nowNanos); millis += periodMillis) {
            answers = answersIn(1, burst) + answersIn(periodMillis - 1, 0);
        }
        assertThat(throttle.isOver(nowNanos) ? burst : answers).isEqualTo(burst);
    }

    @Test
    void aFloodStaysThrottledThroughAPauseOfItsCaller() {
        answersIn(5_000, 3 * PEAK_PER_MILLI);
        answersIn(400, 0);
        answersIn(1, 3 * PEAK_PER_MILLI);
        assertThat(throttle.isOver(nowNanos)).isFalse();
    }

    private int answersIn(int millis, int offeredPerMilli) {
        int answers = 0;
        for (long end = nowNanos + millis * MILLI; nowNanos < end; nowNanos += MILLI) {
            for (int read = 0; read < offeredPerMilli; read++) {
                open += throttle.admits(nowNanos) ? 1 : 0;
            }
            for (int read = 0; read < PEAK_PER_MILLI && open > 0; read++, open--, answers++) {
                throttle.ended(true, nowNanos);
            }
        }
        return answers;
    }
}
