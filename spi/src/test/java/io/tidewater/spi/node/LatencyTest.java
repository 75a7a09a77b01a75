package io.tidewater.spi.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LatencyTest {
    @Test
    void aQuantileCoversOnlyWhatCameSinceTheEarlierTotals() {
        Latency latency = new Metrics().latency("test_seconds", "");
        latency.recordNanos(500_000_000_000L);
        Latency.Totals earlier = latency.totals();
        assertThat(earlier.quantileSince(earlier, 0.99)).isNaN();

        IntStream.range(0, 90).forEach(_ -> latency.recordNanos(1_500_000));
        IntStream.range(0, 10).forEach(_ -> latency.recordNanos(70_000_000));

        Latency.Totals now = latency.totals();
        assertThat(now.quantileSince(earlier, 0.45)).isCloseTo(0.0015, within(1e-9));
        assertThat(now.quantileSince(earlier, 0.99)).isCloseTo(0.095, within(1e-9));
        latency.recordNanos(500_000_000_000L);
        assertThat(latency.totals().quantileSince(now, 0.99)).isEqualTo(100);
    }
}
