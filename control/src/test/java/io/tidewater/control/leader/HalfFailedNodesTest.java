package io.tidewater.control.leader;

import static io.tidewater.spi.cluster.Member.Work.DISK;
import static io.tidewater.spi.cluster.Member.Work.NETWORK;
import static io.tidewater.spi.cluster.Member.Work.STORE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.Tables;
import io.tidewater.control.plan.LeaderLoad;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.Member.Work;
import io.tidewater.spi.cluster.WorkTimes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Nodes that answer the controller while some of their work stands still, in the simulation. */
class HalfFailedNodesTest {
    private static final long STEP_MILLIS = 200;

    private record Fault(String nodeId, Work work) {}

    /** Since when each has lasted. */
    private final Map<Fault, Long> faults = new HashMap<>();

    private Simulation cluster;

    @ParameterizedTest(name = "{0} of one of {1}")
    @CsvSource({"NETWORK,3,2500", "NETWORK,12,2500", "DISK,3,3000", "DISK,12,3000", "STORE,3,13000", "STORE,12,13000"})
    void aNodeWhoseWorkStandsStillLosesItsDutiesUntilItHasAdvancedForAWhile(Work work, int size, long limitMillis) {
        start(size);
        String victim = committer();
        fail(work, List.of(victim));

        runUntil(limitMillis, () -> led(victim) == 0 && cluster.isServing());
        assertThat(committer()).isNotEqualTo(victim);
        cluster.elect(0);
        run(40_000);
        assertThat(slow()).containsExactlyEntriesOf(Map.of(victim, work));

        faults.clear();
        run(14_000);
        assertThat(led(victim)).isZero();
        runUntil(20_000, () -> led(victim) == 60 / size);
        assertThat(slow()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"NETWORK", "DISK", "STORE"})
    void aFaultThatMostNodesShareDemotesNobodyThoughItReachesThemInTurn(Work work) {
        start(6);
        long version = cluster.state().version();
        long gapMillis = work == STORE ? 1_000 : STEP_MILLIS;
        for (String nodeId : cluster.nodes.keySet()) {
            fail(work, List.of(nodeId));
            run(gapMillis);
        }
        run(60_000);
        for (String nodeId : cluster.nodes.keySet()) {
            faults.remove(new Fault(nodeId, work));
            run(gapMillis);
        }
        run(20_000);
        assertThat(cluster.state().version()).isEqualTo(version);
    }

    @Test
    void allLogNodesMayHaveSlowDisksBesideIdleSpares() {
        start(66);
        long version = cluster.state().version();
        fail(DISK, cluster.state().ring());
        run(30_000);
        assertThat(cluster.state().version()).isEqualTo(version);
    }

    @Test
    void aZoneThatLosesTheStoreHandsOver() {
        start(12);
        List<String> zone = List.of("n1", "n4", "n7", "n10");
        fail(STORE, zone);
        runUntil(13_000, () -> zone.stream().allMatch(id -> led(id) == 0));
    }

    @Test
    void aPauseIsLeftToTheFailureDetector() {
        start(3);
        cluster.nodes.get("n1").condition = Simulation.Condition.PAUSED;
        fail(NETWORK, List.of("n1"));
        run(6_000);
        cluster.nodes.get("n1").condition = Simulation.Condition.RUNNING;
        run(400);
        faults.clear();
        run(2_000);
        assertThat(slow()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"NETWORK", "DISK", "STORE"})
    void followersTakeOverALeaderThatKeepsThemBehind(Work work) {
        start(3);
        List.of("n0", "n2").forEach(id -> cluster.nodes.get(id).caughtUp = false);
        fail(work, List.of("n1"));
        runUntil(13_000, () -> led("n1") == 0);
    }

    @Test
    void aNodeThatHasRecoveredMakesRoomForOneThatFails() {
        start(3);
        fail(DISK, List.of("n0"));
        runUntil(3_000, () -> led("n0") == 0);
        faults.clear();
        fail(DISK, List.of("n1"));
        runUntil(4_000, () -> led("n1") == 0);
        assertThat(slow()).containsOnlyKeys("n1");
    }

    @Test
    void aSlowLogNodeGivesItsPlaceToAnIdleSpareOfItsZoneForGood() {
        start(36);
        List<String> ring = cluster.state().ring();
        String victim = ring.get(4);
        String zone = cluster.nodes.get(victim).member.zone();
        List<String> spares = cluster.nodes.keySet().stream()
                .filter(id -> !ring.contains(id)
                        && cluster.nodes.get(id).member.zone().equals(zone))
                .toList();
        spares.forEach(id -> cluster.nodes.get(id).link.setCpuPercent(100));
        fail(DISK, List.of(victim));
        run(15_000);
        assertThat(cluster.state().ring()).isEqualTo(ring);

        spares.forEach(id -> cluster.nodes.get(id).link.setCpuPercent(5));
        List<Set<String>> before = replicaSets();
        runUntil(70_000, () -> replicaSets().stream().noneMatch(set -> set.contains(victim)));
        faults.clear();
        run(60_000);

        List<String> expected = new ArrayList<>(ring);
        expected.set(4, cluster.state().ring().get(4));
        assertThat(cluster.state().ring()).isEqualTo(expected);
        assertThat(expected.get(4)).isIn(spares);
        List<Set<String>> after = replicaSets();
        assertThat(IntStream.range(0, 60).filter(i -> !before.get(i).contains(victim)))
                .allMatch(i -> before.get(i).equals(after.get(i)));
        Placements.assertEven(cluster, 12);
    }

    @ParameterizedTest
    @EnumSource(names = {"NETWORK", "DISK", "STORE"})
    void inAFullRingANodeIsSlowOnlyOnceItHasCpuToSpare(Work work) {
        start(6);
        cluster.nodes.values().forEach(node -> {
            node.link.setCpuPercent(100);
            node.link.setLoad(new LeaderLoad(100_000, List.of()));
        });
        run(1_000);
        fail(work, List.of("n4"));
        run(20_000);
        assertThat(slow()).isEmpty();

        cluster.nodes.get("n4").link.setCpuPercent(30);
        runUntil(10_000, () -> slow().equals(Map.of("n4", work)));
    }

    /** The state does not say since when a slow node has been prompt, so each leader of the controller counts anew. */
    @Test
    void expectedFailureElectionsProlongAProbation() {
        start(6);
        fail(DISK, List.of("n4"));
        runUntil(5_000, () -> !slow().isEmpty());
        faults.clear();

        for (int election = 0; election < 4; election++) {
            cluster.elect(0);
            run(10_000);
        }

        assertThat(slow()).containsOnlyKeys("n4");
    }

    @Test
    void aSpareThatSharesTheRingsBusyMachineIsTakenToo() {
        start(36);
        String victim = cluster.state().ring().get(4);
        cluster.nodes.values().forEach(node -> node.link.setCpuPercent(100));
        fail(DISK, List.of(victim));
        runUntil(15_000, () -> replicaSets().stream().noneMatch(set -> set.contains(victim)));
    }

    @Test
    void robbedMachinesLeaveTheRingAndOneThatItsRowsFillDoesNot() {
        cluster = RolesByLoadTest.withDefaults(120, 256, 2_000);
        Traffic traffic = new Traffic(cluster).burst(1.6e6, "").add(2, "giant", 1, 700_000, 0);
        traffic.run(20);
        List<String> ring = cluster.state().ring();
        List<String> robbed = ring.stream()
                .filter(id -> traffic.led().getOrDefault(id, 0L) < 200_000)
                .filter(id -> cluster.assignments().noneMatch(set -> isGiantsOn(id, set, traffic)))
                .limit(2)
                .toList();
        robbed.forEach(id -> traffic.stolenPercent.put(id, 80));

        traffic.run(8);
        assertThat(cluster.assignments().map(Assignment::leader)).doesNotContainAnyElementsOf(robbed);
        traffic.run(60);
        assertThat(cluster.assignments().flatMap(set -> set.replicas().stream()))
                .doesNotContainAnyElementsOf(robbed);
        traffic.run(60);
        assertThat(ring).filteredOn(id -> !cluster.state().ring().contains(id)).isEqualTo(robbed);
        assertThat(traffic.led()).hasSize(24);
    }

    private static boolean isGiantsOn(String nodeId, Assignment set, Traffic traffic) {
        return set.replicas().contains(nodeId) && traffic.led().getOrDefault(set.leader(), 0L) >= 700_000;
    }

    private void start(int size) {
        cluster = RolesByLoadTest.withGrownRing(size, 60);
        run(2_000);
    }

    private void fail(Work work, Collection<String> nodeIds) {
        nodeIds.forEach(id -> faults.put(new Fault(id, work), cluster.nowMillis()));
    }

    private void runUntil(long limitMillis, BooleanSupplier condition) {
        for (long millis = 0; !condition.getAsBoolean(); millis += STEP_MILLIS) {
            assertThat(millis).isLessThan(limitMillis);
            run(STEP_MILLIS);
        }
    }

    /** As on running nodes, each one times the next three. */
    private void run(long millis) {
        List<String> ids = List.copyOf(cluster.nodes.keySet());
        for (long spent = 0; spent < millis; spent += STEP_MILLIS) {
            for (int i = 0; i < ids.size(); i++) {
                String id = ids.get(i);
                Map<String, Integer> network = new HashMap<>();
                Map<String, Integer> answers = new HashMap<>();
                for (int step = 1; step <= Math.min(3, ids.size() - 1); step++) {
                    String peer = ids.get((i + step) % ids.size());
                    network.put(peer, Math.max(stalledMillis(id, NETWORK), stalledMillis(peer, NETWORK)));
                    answers.put(peer, 500);
                }
                cluster.nodes.get(id).link.setAnswerMicros(answers);
                cluster.nodes
                        .get(id)
                        .link
                        .setWorkTimes(
                                new WorkTimes(network, 2 + stalledMillis(id, DISK), 100 + stalledMillis(id, STORE)));
            }
            cluster.run(STEP_MILLIS);
        }
    }

    private int stalledMillis(String nodeId, Work work) {
        return (int) (cluster.nowMillis() - faults.getOrDefault(new Fault(nodeId, work), cluster.nowMillis()));
    }

    private Map<String, Work> slow() {
        return cluster.state().members().values().stream()
                .filter(member -> member.duty() == Member.Duty.SLOW)
                .collect(Collectors.toMap(Member::id, Member::slowAt));
    }

    private List<Set<String>> replicaSets() {
        return cluster.assignments().map(set -> Set.copyOf(set.replicas())).toList();
    }

    private String committer() {
        return cluster.state().tables().get(1L).committer();
    }

    private long led(String nodeId) {
        return Tables.leaderCounts(cluster.state().cluster()).getOrDefault(nodeId, 0L);
    }
}
