package io.tidewater.control;

import static io.tidewater.spi.testing.Waiting.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.WorkTimes;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Who leads the controller while voters are slow. */
class SlowVotersTest extends ClusterFixture {
    private static final List<String> ALL = List.of("n1", "n2", "n3", "n4", "n5", "n6");

    @BeforeEach
    void startSix() {
        startWithTable();
        nodes.start(ALL.subList(3, 6));
        nodes.awaitState("all have joined", state -> state.members().keySet().containsAll(ALL));
        Map<String, Integer> prompt = ALL.stream().collect(Collectors.toMap(Function.identity(), _ -> 100));
        ALL.forEach(id -> nodes.part(id).reportAnswerTimes(prompt));
        reportDisks(ALL, 1);
    }

    @Test
    void twoSlowVotersDoNotPassTheLeadOnAndSoEndTheirProbation() {
        List<String> slow = List.of("n1", "n2");
        nodes.kill("n3");
        nodes.awaitLeaders();
        reportDisks(slow, 400);
        nodes.awaitState(
                "both are slow",
                state -> slow.stream().allMatch(id -> state.members().get(id).slowAt() == Member.Work.DISK));

        reportDisks(slow, 1);

        nodes.awaitState(
                "both are back",
                state -> slow.stream().allMatch(id -> state.members().get(id).slowAt() == null));
    }

    @Test
    void aSlowLeaderGivesWayToTheOneSoundVoter() {
        String leader = nodes.leader();
        List<String> others = nodes.votersOtherThan(leader);
        reportDisks(List.of(others.getFirst()), 400);
        nodes.awaitState(
                "it is slow", state -> state.members().get(others.getFirst()).slowAt() != null);

        reportDisks(List.of(leader), 400);

        // Any voter may win an election that has failed once, so only the end is certain.
        await("the sound one leads", () -> others.getLast().equals(nodes.leader()));
        Map<String, Member> members = nodes.awaitState(
                        "both are slow", state -> state.members().get(leader).slowAt() != null)
                .members();
        assertThat(others.stream().filter(id -> ControllerTerm.isBetterOff(members.get(id), members.get(leader))))
                .containsExactly(others.getLast());
    }

    private void reportDisks(List<String> ids, int millis) {
        ids.forEach(id -> nodes.part(id).reportWorkTimes(new WorkTimes(Map.of(), millis, WorkTimes.UNTRIED)));
    }
}
