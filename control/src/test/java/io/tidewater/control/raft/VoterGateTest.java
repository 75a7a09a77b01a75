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
        gate.hear(Map.of("a", status(2, 2, 10), "b", status(2, 2, 10)), Set.of());

        assertThat(gate.waitingFor()).containsExactly("c");
        assertThat(gate.mayFollow(9)).isFalse();
        assertThat(gate.mayVote(true, 9, new VoterStatus.LogEnd(9, 99))).isFalse();
    }

    @Test
    void aVoterThatAnswersAfterItWasDeclaredGoneIsWaitedForAgain() {
        gate.excuse("c");
        gate.hear(Map.of("a", status(2, 2, 10), "c", status(2, 2, 30)), Set.of());
        gate.hear(Map.of("a", status(2, 2, 10), "b", status(2, 2, 10)), Set.of());

        assertThat(gate.waitingFor()).containsExactly("c");
    }

    @Test
    void itKeepsThePromisesThatTheOthersRemember() {
        gate.hear(Map.of("a", status(2, 2, 10), "b", status(5, 4, 20), "c", status(3, 3, 30)), Set.of());

        assertThat(gate.mayFollow(4)).as("a deposed leader").isFalse();
        assertThat(gate.mayFollow(5)).isTrue();
        assertThat(gate.mayVote(false, 5, new VoterStatus.LogEnd(4, 20)))
                .as("a term it may have voted in")
                .isFalse();
        assertThat(gate.mayVote(false, 6, new VoterStatus.LogEnd(3, 30)))
                .as("a lower log")
                .isFalse();
        assertThat(gate.mayVote(false, 6, new VoterStatus.LogEnd(4, 20))).isTrue();
        assertThat(gate.isInDoubt(0)).isFalse();
    }

    /** A candidate syncs its new term before it asks for votes, and a voter that is behind goes on asking for answers. */
    @Test
    void aTermThatBeganAfterItOpenedGetsItsVote() {
        VoterStatus empty = new VoterStatus(0, VoterStatus.LogEnd.EMPTY, 0, List.of(), false, true);
        gate.hear(Map.of("a", empty, "b", status(2, 2, 10), "c", status(2, 2, 9)), Set.of());
        gate.hear(Map.of("a", empty, "b", status(3, 2, 10), "c", status(2, 2, 9)), Set.of());

        assertThat(gate.mayVote(false, 3, new VoterStatus.LogEnd(2, 10))).isTrue();
    }

    @Test
    void aDiskThatComesBackWaitsUntilTheEmptyVotersHaveGivenUpTheirOwnLog() {
        VoterStatus back = new VoterStatus(1, new VoterStatus.LogEnd(1, 30), 1, List.of(), false, true);
        VoterStatus blank = new VoterStatus(4, new VoterStatus.LogEnd(4, 2), 0, List.of(), true, false);
        gate.hear(Map.of("a", back, "b", blank, "c", blank), Set.of());

        assertThat(gate.mayFollow(4)).isFalse();
        assertThat(VoterGate.isOutdated(blank, List.of(back))).isTrue();
        assertThat(VoterGate.isOutdated(blank, List.of(status(4, 4, 3))))
                .as("a follower that lags")
                .isFalse();
    }

    @Test
    void aLogFromBeforeARestoreCountsForNothing() {
        VoterStatus outdated = status(9, 9, 900);
        VoterStatus restored = new VoterStatus(1, new VoterStatus.LogEnd(1, 5), 2, List.of(), false, false);
        gate.hear(Map.of("a", restored, "b", restored, "c", outdated), Set.of());

        assertThat(gate.waitingFor()).containsExactly("c");
    }

    @Test
    void losingAMajorityOfDisksLeavesDoubtUntilTheNextChange() {
        VoterStatus empty = new VoterStatus(0, VoterStatus.LogEnd.EMPTY, 0, List.of(), false, true);
        gate.hear(Map.of("a", empty, "b", empty, "c", status(3, 3, 30)), Set.of());

        assertThat(gate.isInDoubt(30)).isTrue();
        assertThat(gate.isInDoubt(32)).isFalse();
    }

    @Test
    void aRestartedVotersDiskCountsAsLostUntilItHasCaughtUp() {
        VoterStatus.LogEnd end = new VoterStatus.LogEnd(3, 30);
        VoterStatus joining = new VoterStatus(3, end, 1, List.of(), false, true);
        VoterStatus unproved = new VoterStatus(3, end, 1, List.of(), true, false);

        for (VoterStatus second : List.of(joining, unproved, status(3, 3, 30))) {
            VoterGate restarted = new VoterGate("a", List.of("a", "b", "c"));
            restarted.hear(Map.of("a", joining, "b", second, "c", status(3, 3, 30)), Set.of());

            assertThat(restarted.isInDoubt(30)).isEqualTo(second.equals(joining) || second.equals(unproved));
        }
    }

    private static VoterStatus status(long term, long lastTerm, long lastIndex) {
        return new VoterStatus(term, new VoterStatus.LogEnd(lastTerm, lastIndex), 1, List.of(), false, false);
    }
}
