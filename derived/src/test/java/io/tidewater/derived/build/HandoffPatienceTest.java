package io.tidewater.derived.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.PositionRanges;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HandoffPatienceTest {
    private static final long[] DURABLE = {1_000_000};

    private final HandoffPatience patience = new HandoffPatience(60_000);

    @Test
    void aHolderThatKeepsSavingIsNeverOverdue() {
        for (int second = 0; second < 300; second++) {
            List<Handoff> heard = held(second / 30, 100 + second);
            assertThat(patience.withoutOverdue(heard, DURABLE, 1_000L * second)).isEqualTo(heard);
        }
    }

    @Test
    void timeCountsAndNotTheRoundsThatMovesBring() {
        for (int round = 0; round < 1_000; round++) {
            assertThat(patience.withoutOverdue(held(0, 10), DURABLE, round)).hasSize(1);
        }
        assertThat(patience.withoutOverdue(held(0, 20), DURABLE, 60_001)).isEmpty();
    }

    @Test
    void anOutageDoesNotCount() {
        patience.withoutOverdue(held(0, 10), DURABLE, 0);
        patience.withoutOverdue(held(0, 10), null, 1_000);
        assertThat(patience.withoutOverdue(held(0, 10), DURABLE, 100_000)).hasSize(1);
    }

    @Test
    void aSilentNodeIsAwaitedButNotForEver() {
        assertThat(patience.awaited(Set.of("a"), 0)).containsExactly("a");
        assertThat(patience.awaited(Set.of("a", "b"), HandoffPatience.SILENCE_MILLIS))
                .containsExactly("b");
    }

    private static List<Handoff> held(long after, long through) {
        return List.of(new Handoff("old", PositionRanges.of(0, after, through)));
    }
}
