package io.tidewater.objects.policy;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StoreHealthTest {
    private final StoreHealth health = new StoreHealth();

    @Test
    void aStoreThatTakesSixSecondsIsNotDownUntilItTakesMuchLongerOrHasBeenQuickAgain() {
        health.probed(6_000);
        health.timed(6_100);
        health.stalled(0);
        assertThat(health.delayMillis()).isEqualTo(6_000);
        assertThat(health.isDown(SECONDS.toNanos(6))).isFalse();
        assertThat(health.isDown(SECONDS.toNanos(10))).isTrue();

        health.timed(20);
        assertThat(health.isDown(SECONDS.toNanos(4))).isTrue();
    }

    @Test
    void aLateStoreIsGivenTheTimeOfItsSlowAnswersAndNotOfItsLast() {
        health.probed(9_000);
        health.probed(2_000);
        health.timed(1_500);
        health.probed(12_000);
        assertThat(health.delayMillis()).isGreaterThan(8_000);

        for (int probe = 0; probe < 60; probe++) {
            health.probed(2_000);
        }
        assertThat(health.delayMillis()).isEqualTo(2_000);
    }

    @Test
    void aStoreWhoseProbesTakeOverTenSecondsStaysDown() {
        health.stalled(0);
        health.probed(12_000);
        assertThat(health.isDown(SECONDS.toNanos(12))).isTrue();

        health.probed(9_000);
        assertThat(health.isDown(SECONDS.toNanos(21))).isFalse();
    }

    @Test
    void aProbeThatHasWaitedOutAnOutageOrASlowUploadEarnsNoPatience() {
        health.probed(60_000);
        health.timed(8_000);
        assertThat(health.delayMillis()).isZero();
    }
}
