package io.tidewater.derived.build;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StepPaceTest {
    private final StepPace pace = new StepPace();

    @Test
    void heavyWritersAreRefusedFirstAndQuietOnesLast() {
        pace.noteStep(1_000, MILLISECONDS.toNanos(100));
        assertThat(pace.fill(10_000, SECONDS.toNanos(2))).isZero();
        assertThat(pace.fill(20_000, SECONDS.toNanos(2))).isStrictlyBetween(0.8, 0.9);
        assertThat(pace.fill(60_000, SECONDS.toNanos(2))).isGreaterThan(1);
    }

    @Test
    void aLargeWriteAfterATrickleRefusesNobody() {
        pace.noteStep(1, MILLISECONDS.toNanos(5));
        assertThat(pace.fill(1_000_000, MILLISECONDS.toNanos(200))).isZero();
        pace.noteStep(500_000, MILLISECONDS.toNanos(1_000));
        assertThat(pace.fill(500_000, SECONDS.toNanos(1))).isZero();
    }

    @Test
    void longTextsAfterShortOnesSoonCountAsTheyCost() {
        pace.noteStep(100_000, SECONDS.toNanos(1));
        for (int step = 0; step < 10; step++) {
            pace.noteStep(500, MILLISECONDS.toNanos(500));
        }
        assertThat(pace.nanosFor(1_000)).isBetween(MILLISECONDS.toNanos(600), SECONDS.toNanos(1));
    }
}
