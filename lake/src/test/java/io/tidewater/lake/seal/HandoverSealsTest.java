package io.tidewater.lake.seal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

class HandoverSealsTest {
    @Test
    void aLoneMoveIsSealedOnceItsPartitionIsTakenOver() {
        assertThat(sealTimes(millis -> millis == 0 || millis == 40_000)).containsExactly(1_500L, 41_500L);
    }

    @Test
    void aMoveInEverySecondMakesThreeSealsAnInterval() {
        assertThat(sealTimes(millis -> millis <= 22_000 && millis % 1_000 == 0))
                .containsExactly(1_500L, 6_500L, 11_500L, 16_500L, 21_500L, 26_500L);
    }

    @Test
    void aMoveJustBeforeASealGetsAnother() {
        assertThat(sealTimes(millis -> millis == 0 || millis == 1_400)).containsExactly(1_500L, 6_500L);
    }

    private static List<Long> sealTimes(LongPredicate movesAt) {
        HandoverSeals seals = new HandoverSeals(15_000);
        List<Long> times = new ArrayList<>();
        for (long millis = 0; millis < 60_000; millis += 100) {
            if (movesAt.test(millis)) {
                seals.leaderMoved(millis);
            }
            if (seals.takeIfDue(millis)) {
                times.add(millis);
            }
        }
        return times;
    }
}
