package io.tidewater.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class TrafficDetectorTest {
    @Test
    void manySmallWritesKeepANodeBusyAndATrickleDoesNot() {
        assertThat(TrafficDetector.isBusy(singleRows(1_000), singleRows(1_500), 2_000))
                .isTrue();
        assertThat(TrafficDetector.isBusy(singleRows(1_000), singleRows(1_020), 2_000))
                .isFalse();
    }

    private static Map<String, Double> singleRows(double count) {
        return Map.of("log_batches_total", count, "log_rows_total", count);
    }
}
