package io.tidewater.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InFlightLimitTest {
    private InFlightLimit inFlightLimit = new InFlightLimit(MINUTES.toNanos(2));
    private long batchBytes = 100_000;
    private long nowMillis;

    @Test
    void aDistantLeaderGetsTheWholeWindow() {
        for (int round = 0; round < 10; round++) {
            roundTakes(400 + 10L * round);
        }

        assertThat(inFlightLimit.batches()).isEqualTo(InFlightLimit.MAX_BATCHES);
    }

    @Test
    void aLeaderThatOthersHaveMadeLateStillGetsASmallProducersWholeWindow() {
        batchBytes = 5_000;
        for (int round = 0; round < 100; round++) {
            roundTakes(round % 10 == 0 ? 5 : 600);
            assertThat(inFlightLimit.batches()).isEqualTo(InFlightLimit.MAX_BATCHES);
        }
    }

    @Test
    void aSmallProducersBatchesWaitAtTheLeaderForTwoSecondsAtMost() {
        batchBytes = 5_000;
        roundTakes(5);
        for (int round = 0; round < 100; round++) {
            roundTakes(500L * inFlightLimit.batches());
            assertThat(round < 5 || inFlightLimit.batches() <= 4).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"bulk", "refused", "impatient"})
    void batchesThatWouldOnlyQueueStayWithTheProducerUntilTheLeaderHasRoom(String producer) {
        batchBytes = producer.equals("bulk") ? 2_000_000 : 100_000;
        if (producer.equals("impatient")) {
            inFlightLimit = new InFlightLimit(MILLISECONDS.toNanos(5_000));
        }
        roundTakes(5);
        for (int round = 0; round < 100; round++) {
            if (producer.equals("refused")) {
                inFlightLimit.onOverloaded(MILLISECONDS.toNanos(nowMillis));
            }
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
                    MILLISECONDS.toNanos(nowMillis), MILLISECONDS.toNanos(nowMillis + millis), batches, batchBytes);
        }
        nowMillis += millis;
    }
}
