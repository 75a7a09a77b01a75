package io.tidewater.scan.trip;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BottleneckTest {
    private final Bottleneck bottleneck = new Bottleneck();

    @Test
    void aNodeIsSparedOnlyWhileMostTripsWaitForIt() {
        for (int trip = 0; trip < 100; trip++) {
            bottleneck.noteLast("n" + trip % 2);
            assertThat(bottleneck.node()).isNull();
        }
        for (int trip = 0; trip < 20; trip++) {
            bottleneck.noteLast("n2");
        }
        assertThat(bottleneck.node()).isEqualTo("n2");

        for (int trip = 0; trip < 4; trip++) {
            bottleneck.noteLast("n" + trip % 2);
        }
        assertThat(bottleneck.node()).isNull();
    }
}
