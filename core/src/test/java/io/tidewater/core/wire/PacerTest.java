package io.tidewater.core.wire;

import static io.tidewater.core.wire.Pacer.PERIOD_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
    private final Pacer pacer = new Pacer(0);
    private long nowNanos;

    @Test
    void aLightlyLoadedLoopNeverRests() {
        poll(100, PERIOD_NANOS / 2, 1);
        assertThat(pacer.restNanos(nowNanos, Pacer.MIN_CONNECTIONS)).isZero();
    }

    @Test
    void aBusyLoopRestsForWhatItsWorkLeftOfThePeriod() {
        poll(500, PERIOD_NANOS / 10, 1);
        assertThat(pacer.restNanos(nowNanos + PERIOD_NANOS / 4, Pacer.MIN_CONNECTIONS))
                .isEqualTo(3 * PERIOD_NANOS / 4);
        assertThat(pacer.restNanos(nowNanos + 2 * PERIOD_NANOS, Pacer.MIN_CONNECTIONS))
                .isZero();
    }

    @Test
    void aBusyLoopRestsLongerForACrowdAndNotAtAllForAFew() {
        poll(500, PERIOD_NANOS / 10, 1);
        assertThat(pacer.restNanos(nowNanos, Pacer.CROWD_CONNECTIONS)).isEqualTo(2 * PERIOD_NANOS);
        assertThat(pacer.restNanos(nowNanos, Pacer.MIN_CONNECTIONS - 1)).isZero();
    }

    @Test
    void restingEndsWhenItGathersTooLittle() {
        poll(500, PERIOD_NANOS / 10, 1);
        poll(50, PERIOD_NANOS, 1);
        assertThat(pacer.restNanos(nowNanos, Pacer.MIN_CONNECTIONS)).isZero();
    }

    @Test
    void aLoopInStepPollsOnceJustBeforeEachRound() {
        poll(500, PERIOD_NANOS / 10, 1);
        RoundSchedule rounds = new RoundSchedule(nowNanos + 6 * PERIOD_NANOS, 8 * PERIOD_NANOS);
        poll(1, pacer.restInStepNanos(nowNanos, Pacer.CROWD_CONNECTIONS, rounds), 30);

        assertThat(nowNanos).isEqualTo(rounds.nextNanos() - Pacer.WAKE_NANOS);
        assertThat(pacer.restInStepNanos(nowNanos, Pacer.CROWD_CONNECTIONS, rounds))
                .isEqualTo(Pacer.MAX_REST_NANOS);
        assertThat(pacer.restInStepNanos(nowNanos, Pacer.CROWD_CONNECTIONS, RoundSchedule.NONE))
                .isZero();
    }

    @Test
    void aLoopThatTasksKeepWakingFallsOutOfStep() {
        poll(400, PERIOD_NANOS / 10, 1);
        RoundSchedule rounds = new RoundSchedule(nowNanos + 8 * PERIOD_NANOS, 8 * PERIOD_NANOS);
        for (int rest = 0; rest < 40; rest++) {
            pacer.restInStepNanos(nowNanos, Pacer.MIN_CONNECTIONS, rounds);
            poll(1, PERIOD_NANOS / 10, 1);
        }

        assertThat(pacer.restInStepNanos(nowNanos, Pacer.MIN_CONNECTIONS, rounds))
                .isZero();
    }

    private void poll(int times, long gapNanos, int readySockets) {
        for (int time = 0; time < times; time++) {
            nowNanos += gapNanos;
            pacer.polled(nowNanos, nowNanos, readySockets);
        }
    }
}
