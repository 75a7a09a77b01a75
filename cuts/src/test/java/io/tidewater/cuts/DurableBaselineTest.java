package io.tidewater.cuts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class DurableBaselineTest {
    private final DurableBaseline baseline = new DurableBaseline(Map.of("a", 1L, "b", 2L, "c", 3L), new long[1]);

    @Test
    void itHoldsUntilTwoDisksMayHaveGoneBack() {
        assertThat(baseline.holdsWith(Map.of("a", 1L, "b", 2L, "c", 3L))).isTrue();
        assertThat(baseline.holdsWith(Map.of("a", 1L, "b", 2L, "c", 4L))).isTrue();

        assertThat(baseline.holdsWith(Map.of("a", 1L, "b", 5L, "c", 4L))).isFalse();
        assertThat(baseline.holdsWith(Map.of("a", 1L, "c", 4L)))
                .as("one removed")
                .isFalse();
        assertThat(baseline.holdsWith(Map.of("a", 1L, "b", 2L, "c", 4L, "d", 6L)))
                .as("one that has joined may have restarted since")
                .isFalse();
    }
}
