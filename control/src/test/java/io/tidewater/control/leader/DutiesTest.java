package io.tidewater.control.leader;

import static io.tidewater.control.leader.Placements.assertEven;
import static io.tidewater.spi.cluster.Member.Role.CONTROLLER;
import static io.tidewater.spi.cluster.Member.Role.INGEST;
import static io.tidewater.spi.cluster.Member.Role.QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.plan.Duties;
import io.tidewater.control.state.ControlState;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DutiesTest {
    private static final Set<String> VOTERS = Set.of("n0", "n1", "n2");

    @Test
    void votersGiveUpTheirOtherWorkOnceTheClusterIsLarge() {
        Simulation cluster = withTable(30, 64);
        assertThat(holders(cluster)).containsAll(VOTERS);
        assertThat(shown(cluster).get("n0").roles()).containsOnly(CONTROLLER, INGEST, QUERY);

        IntStream.range(30, 48).forEach(i -> cluster.start("n" + i, "z" + i % 3));
        cluster.settle();

        assertThat(holders(cluster)).hasSize(45).doesNotContainAnyElementsOf(VOTERS);
        assertThat(shown(cluster).get("n0").roles()).containsOnly(CONTROLLER);
        assertThat(shown(cluster).get("n3").roles()).containsOnly(INGEST, QUERY);

        IntStream.range(3, 12).forEach(i -> cluster.kill("n" + (3 * i + 1)));
        cluster.run(Simulation.TIMEOUTS.replaceAfterMillis());
        cluster.settle();
        assertThat(holders(cluster)).hasSize(36).doesNotContainAnyElementsOf(VOTERS);
    }

    @Test
    void fewNodesHoldLogsAndTheRestServeQueries() {
        Simulation cluster = withTable(90, 12);

        assertEven(cluster, 12);
        assertThat(cluster.assignments())
                .allMatch(assignment -> zonesOf(cluster, assignment.replicas()).size() == 3);
        assertThat(withRole(cluster, INGEST)).isEqualTo(holders(cluster));
        assertThat(withRole(cluster, QUERY)).hasSize(75).doesNotContainAnyElementsOf(holders(cluster));
    }

    @Test
    void aLostNodeIsReplacedFromItsZoneAndALostZoneGetsItsPlacesBack() {
        Simulation cluster = withTable(90, 12);
        String lost = cluster.state().ring().getFirst();
        cluster.kill(lost);
        cluster.run(Simulation.TIMEOUTS.replaceAfterMillis());
        cluster.settle();
        assertThat(holders(cluster)).doesNotContain(lost);
        assertThat(zonesOf(cluster, holders(cluster))).isEqualTo(Map.of("z0", 4L, "z1", 4L, "z2", 4L));

        IntStream.range(0, 30).forEach(i -> cluster.kill("n" + (3 * i + 1)));
        cluster.run(Simulation.TIMEOUTS.replaceAfterMillis());
        cluster.settle();
        assertThat(zonesOf(cluster, holders(cluster))).isEqualTo(Map.of("z0", 4L, "z2", 4L));

        IntStream.range(0, 30).forEach(i -> cluster.start("n" + (3 * i + 1), "z1"));
        cluster.settle();
        assertThat(zonesOf(cluster, holders(cluster))).isEqualTo(Map.of("z0", 4L, "z1", 4L, "z2", 4L));
        assertEven(cluster, 12);
    }

    @Test
    void aZoneThatReturnsIsCaughtUpOnlyOnceAnotherMayGo() {
        Simulation cluster = withTable(12, 12);
        IntStream.range(0, 4).forEach(i -> cluster.kill("n" + (3 * i + 1)));
        cluster.run(Simulation.TIMEOUTS.replaceAfterMillis());
        cluster.settle();
        assertThat(cluster.state().members().values())
                .allMatch(member -> member.caughtUp() != member.zone().equals("z1"));

        IntStream.range(0, 4).forEach(i -> cluster.start("n" + (3 * i + 1), "z1"));
        cluster.runUntil(
                "all are caught up",
                120_000,
                () -> cluster.state().members().values().stream().allMatch(Member::caughtUp));

        assertThat(cluster.assignments())
                .allMatch(assignment ->
                        zonesOf(cluster, assignment.activeReplicas()).size() == 3);
    }

    @Test
    void aRingThatHasGrownToAllButTheVotersServesQueriesAgain() {
        Simulation cluster = withTable(66, 12);
        assertThat(withRole(cluster, QUERY)).doesNotContainAnyElementsOf(holders(cluster));

        cluster.nodes.values().forEach(node -> node.link.setPressure(0, 40));
        cluster.runUntil("it grows", 120_000, () -> cluster.state().ring().size() == 63);
        cluster.settle();

        assertEven(cluster, 63);
        assertThat(withRole(cluster, QUERY)).isEqualTo(holders(cluster)).doesNotContainAnyElementsOf(VOTERS);
    }

    @Test
    void anOutageThatOnlyTheRingNoticesTakesNoNodeOutOfService() {
        Simulation cluster = withTable(60, 12);

        cluster.state().ring().forEach(id -> cluster.nodes.get(id).link.setImpaired(true));
        cluster.settle();

        assertThat(cluster.state().members().values()).allMatch(member -> member.state() == Member.State.UP);
        assertEven(cluster, 12);
    }

    @Test
    void nodesThatRestartWithoutTheIngestRoleServeTheirReplicasUntilOthersCanTakeThem() {
        AtomicBoolean separated = new AtomicBoolean();
        Simulation cluster = new Simulation(
                1, 3, 0, id -> VOTERS.contains(id) && separated.get() ? Set.of(CONTROLLER, QUERY) : Set.of(INGEST));
        Placements.createTables(cluster, 6);
        cluster.settle();
        List<String> old = List.of("n0", "n1", "n2");

        old.forEach(cluster::kill);
        separated.set(true);
        old.forEach(id -> cluster.start(id, ""));
        cluster.runUntil("they serve", 60_000, cluster::isServing);

        List.of("n3", "n4", "n5").forEach(id -> cluster.start(id, ""));
        cluster.settle();
        assertThat(holders(cluster)).containsOnly("n3", "n4", "n5");
        assertThat(cluster.isServing()).isTrue();
    }

    private static Map<String, Long> zonesOf(Simulation cluster, Collection<String> nodeIds) {
        return nodeIds.stream()
                .collect(
                        Collectors.groupingBy(id -> cluster.nodes.get(id).member.zone(), Collectors.counting()));
    }

    private static Set<String> withRole(Simulation cluster, Member.Role role) {
        return shown(cluster).values().stream()
                .filter(member -> member.roles().contains(role))
                .map(Member::id)
                .collect(Collectors.toSet());
    }

    private static Simulation withTable(int size, int logNodes) {
        Simulation cluster = new Simulation(
                size, size, 3, id -> VOTERS.contains(id) ? Set.of(CONTROLLER, INGEST, QUERY) : Set.of(INGEST, QUERY));
        cluster.setLogNodes(logNodes);
        Placements.createTables(cluster, 300);
        cluster.settle();
        return cluster;
    }

    private static Set<String> holders(Simulation cluster) {
        return cluster.assignments()
                .flatMap(assignment -> assignment.replicas().stream())
                .collect(Collectors.toSet());
    }

    private static Map<String, Member> shown(Simulation cluster) {
        return Duties.show(cluster.state(), ControlState.EMPTY, ClusterState.UNKNOWN)
                .members();
    }
}
