package io.tidewater.control.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class VoterGateTest {
    private final VoterGate gate = new VoterGate("a", List.of("a", "b", "c"));

    @Test
    void itTakesNoPartUntilAllHaveAnswered() {
        gate.hear(Map.of("a", standing(2, 2, 10), "b", standing(2, 2, 10)), Set.of());

        assertThat(gate.waitingFor()).containsExactly("c");
        assertThat(gate.mayFollow(9)).isFalse();
        assertThat(gate.mayVote(true, 9, new Standing.LogEnd(9, 99))).isFalse();
    }

    @Test
    void aVoterThatAnswersAfterItWasDeclaredGoneIsWaitedForAgain() {
        gate.excuse("c");
        gate.hear(Map.of("a", standing(2, 2, 10), "c", standing(2, 2, 30)), Set.of());
        gate.hear(Map.of("a", standing(2, 2, 10), "b", standing(2, 2, 10)), Set.of());

        assertThat(gate.waitingFor()).containsExactly("c");
    }

    @Test
    void itKeepsThePromisesThatTheOthersRemember() {
        gate.hear(Map.of("a", standing(2, 2, 10), "b", standing(5, 4, 20), "c", standing(3, 3, 30)), Set.of());

        assertThat(gate.mayFollow(4)).as("a deposed leader").isFalse();
        assertThat(gate.mayFollow(5)).isTrue();
        assertThat(gate.mayVote(false, 5, new Standing.LogEnd(4, 20)))
                .as("a term it may have voted in")
                .isFalse();
        assertThat(gate.mayVote(false, 6, new Standing.LogEnd(3, 30)))
                .as("a lower log")
                .isFalse();
        assertThat(gate.mayVote(false, 6, new Standing.LogEnd(4, 20))).isTrue();
        assertThat(gate.isInDoubt(0)).isFalse();
    }

    /** A candidate syncs its new term before it asks for votes, and a voter that is behind goes on asking for answers. */
    @Test
    void aTermThatBeganAfterItOpenedGetsItsVote() {
        Standing empty = new Standing(0, Standing.LogEnd.EMPTY, 0, List.of(), false, true);
        gate.hear(Map.of("a", empty, "b", standing(2, 2, 10), "c", standing(2, 2, 9)), Set.of());
        gate.hear(Map.of("a", empty, "b", standing(3, 2, 10), "c", standing(2, 2, 9)), Set.of());

        assertThat(gate.mayVote(false, 3, new Standing.LogEnd(2, 10))).isTrue();
    }

    @Test
    void aDiskThatComesBackWaitsUntilTheEmptyVotersHaveGivenUpTheirOwnLog() {
        Standing back = new Standing(1, new Standing.LogEnd(1, 30), 1, List.of(), false, true);
        Standing blank = new Standing(4, new Standing.LogEnd(4, 2), 0, List.of(), true, false);
        gate.hear(Map.of("a", back, "b", blank, "c", blank), Set.of());

        assertThat(gate.mayFollow(4)).isFalse();
        assertThat(VoterGate.isOutdated(blank, List.of(back))).isTrue();
        assertThat(VoterGate.isOutdated(blank, List.of(standing(4, 4, 3))))
                .as("a follower that lags")
                .isFalse();
    }

    @Test
    void aLogFromBeforeARestoreCountsForNothing() {
        Standing outdated = standing(9, 9, 900);
        Standing restored = new Standing(1, new Standing.LogEnd(1, 5), 2, List.of(), false, false);
        gate.hear(Map.of("a", restored, "b", restored, "c", outdated), Set.of());

        assertThat(gate.waitingFor()).containsExactly("c");
    }

    @Test
    void losingAMajorityOfDisksLeavesDoubtUntilTheNextChange() {
        Standing empty = new Standing(0, Standing.LogEnd.EMPTY, 0, List.of(), false, true);
        gate.hear(Map.of("a", empty, "b", empty, "c", standing(3, 3, 30)), Set.of());

        assertThat(gate.isInDoubt(30)).isTrue();
        assertThat(gate.isInDoubt(32)).isFalse();
    }

    private static Standing standing(long term, long lastTerm, long lastIndex) {
        return new Standing(term, new Standing.LogEnd(lastTerm, lastIndex), 1, List.of(), false, false);
    }
}
