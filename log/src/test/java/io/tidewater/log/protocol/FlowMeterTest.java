package io.tidewater.log.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlowMeterTest {
    @ParameterizedTest
    @ValueSource(ints = {1_000, 5_000, 15_000})
    void drainCountsUntilALumpIsOverdue(int lumpMillis) {
        FlowMeter meter = new FlowMeter();
        for (long now = 0; now <= 90_000; now += 100) {
            meter.sample(now, now, now - now % lumpMillis);
            if (now > 60_000) {
                assertThat(meter.drainPerSecond()).isBetween(900.0, 1_100.0);
            }
        }

        for (long now = 90_100; now <= 90_000 + lumpMillis + 2_000; now += 100) {
            meter.sample(now, now, 90_000);
        }

        assertThat(meter.drainPerSecond()).isZero();
        assertThat(meter.fillPerSecond()).isEqualTo(1_000);
    }
}
