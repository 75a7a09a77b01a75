package io.tidewater.control.leader;

import static io.tidewater.spi.cluster.Member.Duty.ON;
import static io.tidewater.spi.cluster.Member.Duty.PREPARING;
import static io.tidewater.spi.cluster.Member.Duty.SLOW;
import static io.tidewater.spi.cluster.Member.Duty.STANDBY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.Tables;
import io.tidewater.control.plan.Duties;
import io.tidewater.control.state.ControlState;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntBiFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Cold and slow nodes, in the simulation. */
class DutyPlannerTest {
    @Test
    void aColdNodeFollowsAndGetsItsWorkOnceItIsWarmAndHasItsMirrors() {
        Simulation cluster = withTable(3);
        restartCold(cluster, "n2");
        cluster.nodes.get("n2").hasMirrors = false;
        cluster.run(30_000);
        assertThat(withDuty(cluster, STANDBY)).containsExactly("n2");
        assertThat(cluster.state().members().get("n2").caughtUp()).isTrue();
        assertRelieved(cluster, "n2");

        cluster.nodes.get("n2").link.setCold(false);
        cluster.run(5_000);
        assertThat(withDuty(cluster, PREPARING)).containsExactly("n2");
        assertRelieved(cluster, "n2");

        cluster.nodes.get("n2").hasMirrors = true;
        cluster.runUntil("it leads", 3_000, () -> led(cluster, "n2") > 0);
        assertThat(led(cluster, "n2")).isLessThan(5);
        cluster.settle();
        assertThat(led(cluster, "n2")).isEqualTo(20);
        assertThat(getsQueries(cluster, "n2")).isTrue();
    }

    @Test
    void aColdNodeLeadsNothingOfANewTableUntilItIsWarm() {
        Simulation cluster = new Simulation(1, 5, 0, _ -> Set.of(Member.Role.INGEST, Member.Role.QUERY));
        cluster.run(5_000);
        restartCold(cluster, "n4");
        cluster.run(5_000);
        Placements.createTables(cluster, 60);
        cluster.run(5_000);
        assertRelieved(cluster, "n4");
        List<Set<String>> replicas = replicaSets(cluster);

        cluster.nodes.get("n4").link.setCold(false);
        cluster.settle();
        Placements.assertEven(cluster, 5);
        assertThat(replicaSets(cluster)).isEqualTo(replicas);
    }

    @Test
    void coldNodesServeAtOnceIfTooFewAreWarm() {
        Simulation cluster = withTable(3);
        restartCold(cluster, "n2");
        cluster.run(5_000);
        cluster.kill("n1");
        cluster.runUntil("it is called up", 1_000, () -> withDuty(cluster, ON).contains("n2"));

        List.of("n0", "n1", "n2").forEach(id -> restartCold(cluster, id));
        cluster.runUntil("all serve", 4_000, cluster::isServing);
        cluster.settle();
        assertThat(withDuty(cluster, ON)).hasSize(3);
        Placements.assertEven(cluster, 3);
    }

    @Test
    void aZoneComesBackOneNodeAtATime() {
        Simulation cluster = withTable(12);
        List<String> zone = List.of("n0", "n3", "n6", "n9");
        zone.forEach(id -> cluster.nodes.get(id).condition = Simulation.Condition.PAUSED);
        cluster.run(5_000);
        assertThat(withDuty(cluster, STANDBY)).isEqualTo(zone);

        zone.forEach(id -> cluster.nodes.get(id).condition = Simulation.Condition.RUNNING);
        Set<List<String>> steps = new HashSet<>();
        cluster.runUntil("all are on duty", 20_000, () -> {
            steps.add(withDuty(cluster, PREPARING));
            return withDuty(cluster, ON).size() == 12;
        });
        steps.remove(List.<String>of());
        assertThat(steps).hasSize(4).allMatch(step -> step.size() == 1);
    }

    @Test
    void aSlowNodeLosesItsWorkWithinSecondsAndStaysRelievedThroughAnElection() {
        for (int size : new int[] {3, 5}) {
            Simulation cluster = withTable(size);
            String slow = committer(cluster);
            starve(cluster, slow);
            cluster.runUntil("it is relieved", 6_000, () -> led(cluster, slow) == 0 && cluster.isServing());
            cluster.elect(0);
            long version = cluster.state().version();
            cluster.run(60_000);
            assertThat(cluster.state().version()).isEqualTo(version);
            assertThat(withDuty(cluster, SLOW)).containsExactly(slow);
            assertRelieved(cluster, slow);

            starve(cluster);
            cluster.runUntil("it has its share", 40_000, () -> led(cluster, slow) == 60 / size);
        }
    }

    @Test
    void aSlowNodeStillLeadsNothingButKeepsTheQuorumWhenAnotherDies() {
        Simulation cluster = withTable(3);
        starve(cluster, "n2");
        cluster.run(6_000);
        cluster.kill("n1");
        cluster.runUntil("the third leads all", 3_000, () -> led(cluster, "n0") == 60 && cluster.isServing());
    }

    @Test
    void anOverloadOfAllOrOfManyOneBadLinkAndShortSpellsMoveNothing() {
        Simulation cluster = withTable(5);
        long version = cluster.state().version();
        measure(cluster, (_, _) -> 300_000);
        cluster.run(20_000);
        measure(cluster, (_, to) -> Set.of("n1", "n3").contains(to) ? 80_000 : 500);
        cluster.run(20_000);
        measure(cluster, (from, to) -> Set.of(from, to).equals(Set.of("n1", "n3")) ? 80_000 : 500);
        cluster.run(20_000);
        for (int spell = 0; spell < 10; spell++) {
            starve(cluster, "n4");
            cluster.run(2_000);
            starve(cluster);
            cluster.run(2_000);
        }
        assertThat(cluster.state().version()).isEqualTo(version);
    }

    @Test
    void aNodeThatIsSlowOnlyWhileItHasWorkIsTriedEverMoreSeldom() {
        Simulation cluster = withTable(5);
        int trials = 0;
        for (long end = cluster.nowMillis() + 400_000; cluster.nowMillis() < end; trials++) {
            starve(cluster, "n4");
            cluster.runUntil("it is slow", 6_000, () -> withDuty(cluster, SLOW).contains("n4"));
            starve(cluster);
            cluster.runUntil(
                    "it is tried again", 700_000, () -> withDuty(cluster, ON).contains("n4"));
        }
        assertThat(trials).isEqualTo(5);
    }

    @Test
    void aFarNodeThatWasSlowComesBackOnceItAnswersAsBefore() {
        Simulation cluster = withTable(3);
        ToIntBiFunction<String, String> far = (from, to) -> List.of(from, to).contains("n2") ? 10_000 : 500;
        measure(cluster, far);
        cluster.run(20_000);
        assertThat(withDuty(cluster, ON)).hasSize(3);
        starve(cluster, "n2");
        cluster.runUntil("it is slow", 6_000, () -> withDuty(cluster, SLOW).contains("n2"));

        measure(cluster, far);
        cluster.runUntil("it has its share", 40_000, () -> led(cluster, "n2") == 20);
    }

    private static List<Set<String>> replicaSets(Simulation cluster) {
        return cluster.assignments()
                .map(assignment -> Set.copyOf(assignment.replicas()))
                .toList();
    }

    private static Simulation withTable(int size) {
        Simulation cluster =
                new Simulation(1, size, size % 3 == 0 ? 3 : 0, _ -> Set.of(Member.Role.INGEST, Member.Role.QUERY));
        Placements.createTables(cluster, 60);
        starve(cluster);
        cluster.settle();
        return cluster;
    }

    private static void restartCold(Simulation cluster, String id) {
        cluster.kill(id);
        cluster.start(id, cluster.nodes.get(id).member.zone(), true);
    }

    /** These nodes, and no others, are late both to answer and to hear answers. */
    private static void starve(Simulation cluster, String... ids) {
        measure(cluster, (from, to) -> Collections.disjoint(List.of(ids), List.of(from, to)) ? 500 : 60_000);
    }

    private static void measure(Simulation cluster, ToIntBiFunction<String, String> micros) {
        cluster.nodes.forEach((from, node) -> node.link.setAnswerMicros(cluster.nodes.keySet().stream()
                .filter(to -> !to.equals(from))
                .collect(Collectors.toMap(to -> to, to -> micros.applyAsInt(from, to)))));
    }

    private static void assertRelieved(Simulation cluster, String id) {
        assertThat(led(cluster, id)).isZero();
        assertThat(getsQueries(cluster, id)).isFalse();
        assertThat(committer(cluster)).isNotEqualTo(id);
        assertThat(cluster.assignments())
                .anyMatch(assignment -> assignment.replicas().contains(id));
        assertThat(cluster.isServing()).isTrue();
    }

    private static String committer(Simulation cluster) {
        return cluster.state().tables().values().iterator().next().committer();
    }

    private static boolean getsQueries(Simulation cluster, String id) {
        return Duties.show(cluster.state(), ControlState.EMPTY, ClusterState.UNKNOWN)
                .members()
                .get(id)
                .roles()
                .contains(Member.Role.QUERY);
    }

    private static long led(Simulation cluster, String id) {
        return Tables.leaderCounts(cluster.state().cluster()).getOrDefault(id, 0L);
    }

    private static List<String> withDuty(Simulation cluster, Member.Duty duty) {
        return cluster.state().members().values().stream()
                .filter(member -> member.duty() == duty)
                .map(Member::id)
                .toList();
    }
}
