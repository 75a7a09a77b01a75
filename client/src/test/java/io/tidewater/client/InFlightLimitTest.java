package io.tidewater.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InFlightLimitTest {
    private final InFlightLimit inFlightLimit = new InFlightLimit();
    private long nowMillis;

    @Test
    void aDistantLeaderGetsTheWholeWindow() {
        for (int round = 0; round < 10; round++) {
            roundTakes(400 + 10L * round);
        }

        assertThat(inFlightLimit.batches()).isEqualTo(InFlightLimit.MAX_BATCHES);
    }

    @Test
    void batchesThatWouldOnlyQueueStayWithTheProducerUntilTheLeaderHasRoom() {
        roundTakes(5);
        for (int round = 0; round < 100; round++) {
            roundTakes(500L * inFlightLimit.batches());
            assertThat(round < 5 || inFlightLimit.batches() <= 2).isTrue();
        }

        for (int round = 0; round < 5; round++) {
            roundTakes(5);
        }

        assertThat(inFlightLimit.batches()).isEqualTo(InFlightLimit.MAX_BATCHES);
    }

    private void roundTakes(long millis) {
        int batches = inFlightLimit.batches();
        for (int batch = 0; batch < batches; batch++) {
            inFlightLimit.onReplicated(
                    MILLISECONDS.toNanos(nowMillis), MILLISECONDS.toNanos(nowMillis + millis), batches, 100_000);
        }
        nowMillis += millis;
    }
}
