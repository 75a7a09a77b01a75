package io.tidewater.control.leader;

import static io.tidewater.spi.cluster.Member.Role.CONTROLLER;
import static io.tidewater.spi.cluster.Member.Role.INGEST;
import static io.tidewater.spi.cluster.Member.Role.QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.plan.LeaderLoad;
import io.tidewater.control.state.Command;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.MirrorUsage;
import io.tidewater.spi.cluster.ReadPlacement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RolesByLoadTest {
    private static final long BUDGET_BYTES = 1_000;

    private Simulation cluster;

    @ParameterizedTest(name = "{0} nodes")
    @CsvSource({"6,6,0,3", "12,6,0,3", "18,9,0,3", "24,12,0,3", "36,12,3,3", "300,60,30,6"})
    void withoutLoadEachRoleHasFewNodesOfItsOwnInEveryZone(int size, int logNodes, int readers, int hubs) {
        start(size);

        assertThat(zonesOf(ring())).containsOnly(logNodes / 3L).hasSize(3);
        assertThat(zonesOf(reads().hubs())).containsOnly(hubs / 3L).hasSize(3);
        assertThat(reads().readers()).hasSize(readers);
        if (readers > 0) {
            assertThat(cluster.state().tables().values().iterator().next().committer())
                    .isNotIn(ring())
                    .isNotIn(reads().readers())
                    .isNotIn(reads().hubs());
            assertThat(zonesOf(reads().readers())).containsOnly(readers / 3L);
            assertThat(reads().readers()).doesNotContainAnyElementsOf(ring());
            assertThat(reads().hubs())
                    .doesNotContainAnyElementsOf(ring())
                    .doesNotContainAnyElementsOf(reads().readers());
        }
    }

    @Test
    void theRingGrowsWhileAQuarterOfItIsBusyAndOthersAreNot() {
        start(36);
        List<String> first = ring();

        press(first.subList(0, 2), 90, 0);
        cluster.run(30_000);
        press(cluster.nodes.keySet(), 90, 0);
        cluster.run(30_000);
        assertThat(ring()).isEqualTo(first);

        press(cluster.nodes.keySet(), 20, 0);
        press(first.subList(0, 3), 90, 0);
        cluster.runUntil("it grows", 17_000, () -> ring().size() > 12);
        cluster.settle();
        Placements.assertEven(cluster, 18);
    }

    @Test
    void aFullRingDoublesWithinSecondsThoughItsOverloadKeepsTheOthersHalfBusy() {
        cluster = withDefaults(120, 256, 2_000);
        Traffic traffic = new Traffic(cluster).burst(4.8e6, "");
        List<String> first = ring();
        cluster.nodes.keySet().forEach(id -> traffic.stolenPercent.put(id, first.contains(id) ? 0 : 55));
        first.forEach(id -> traffic.costs.put(id, 3.0));

        traffic.run(10);
        assertThat(ring()).hasSize(48);

        traffic.stolenPercent.clear();
        ring().forEach(id -> traffic.costs.put(id, 2.2));
        traffic.run(25);
        assertThat(traffic.imbalance(48)).isLessThan(1.3);
        assertThat(traffic.led()).hasSize(48);
    }

    @Test
    void nobodyIsSlowInARoleWhoseMachinesAreAllFull() {
        start(66);
        List<String> late = ring().subList(0, 2);
        ring().forEach(id -> cluster.nodes.get(id).link.setCpuPercent(100));
        Map<String, Integer> micros = cluster.nodes.keySet().stream()
                .collect(Collectors.toMap(id -> id, id -> late.contains(id) ? 50_000 : 500));
        List.of("n0", "n1").forEach(id -> cluster.nodes.get(id).link.setAnswerMicros(micros));
        cluster.run(6_000);
        assertThat(cluster.state().members().values()).allMatch(Member::isOnDuty);
    }

    @Test
    void aShortageOfCpuCountsOnceItLastsAndOneOfRoomAtOnce() {
        start(27);
        List<String> first = ring();

        for (int peak = 0; peak < 2; peak++) {
            press(first, 90, 0);
            cluster.run(13_000);
            press(first, 60, 0);
            cluster.run(2_500);
        }
        cluster.run(30_000);
        assertThat(ring()).isEqualTo(first);

        press(first, 30, 40);
        cluster.runUntil("it doubles", 2_500, () -> ring().size() == 24);
    }

    @Test
    void aRingThatWouldBeBusyWithoutALostZoneGrowsAsThatIsReplaced() {
        start(36);
        press(ring(), 55, 0);

        IntStream.range(0, 12).forEach(i -> cluster.kill("n" + (3 * i + 1)));
        cluster.run(Simulation.TIMEOUTS.replaceAfterMillis());
        cluster.settle();

        assertThat(zonesOf(ring())).containsExactly(6L, 6L);
    }

    @Test
    void aSmallRingTakesInIdleNodesAsItsOtherZonesAreDrained() {
        start(9);

        for (String id : List.of("n1", "n4", "n7", "n2", "n5", "n8")) {
            assertThat(cluster.request(new Command.Drain(id, true)).refusal()).isNull();
            cluster.settle();
        }

        assertThat(ring()).containsExactlyInAnyOrder("n0", "n3", "n6");
    }

    @Test
    void aSmallRingHasThreeNodesInEachZoneThatIsLeft() {
        start(9);

        List.of("n1", "n4", "n7").forEach(cluster::kill);
        cluster.run(Simulation.TIMEOUTS.replaceAfterMillis());
        cluster.settle();

        assertThat(zonesOf(ring())).containsExactly(3L, 3L);
    }

    @Test
    void noReplicaMovesForBalanceToAFullerDisk() {
        start(15);
        List<String> first = ring();

        press(cluster.nodes.keySet(), 0, 70);
        press(first, 0, 40);
        cluster.run(20_000);

        assertThat(ring()).hasSize(15);
        assertThat(cluster.assignments()).allMatch(assignment -> first.containsAll(assignment.replicas()));
    }

    @Test
    void aBacklogSpreadsToEveryDiskAndTheRingThenShrinksSlowly() {
        start(27);

        press(cluster.nodes.keySet(), 90, 40);
        cluster.runUntil("all hold logs", 60_000, () -> ring().size() == 27);
        cluster.settle();
        Placements.assertEven(cluster, 27);

        press(cluster.nodes.keySet(), 20, 0);
        cluster.run(590_000);
        assertThat(ring()).hasSize(27);
        cluster.run(50_000);
        assertThat(ring()).hasSize(24);
        cluster.run(500_000);
        Placements.assertEven(cluster, 12);
        assertThat(zonesOf(ring())).containsOnly(4L);
        assertThat(reads().readers()).doesNotContainAnyElementsOf(ring());
    }

    @Test
    void busyReadersDoubleWithinSecondsAndCalmOnesGoOneAtATime() {
        start(27);

        press(reads().readers(), 80, 0);
        cluster.run(2_500);
        press(reads().readers(), 10, 0);
        cluster.run(2_500);
        assertThat(reads().readers()).hasSize(3);

        press(reads().readers(), 80, 0);
        cluster.runUntil("they double", 6_000, () -> reads().readers().size() == 6);
        press(reads().readers(), 80, 0);
        cluster.runUntil("they double again", 8_000, () -> reads().readers().size() == 12);

        press(reads().readers(), 10, 0);
        cluster.run(590_000);
        assertThat(reads().readers()).hasSize(12);
        cluster.run(20_000);
        assertThat(reads().readers()).hasSize(11);
        cluster.run(200_000);
        assertThat(zonesOf(reads().readers())).containsExactly(1L, 1L, 1L);
    }

    @Test
    void readersThatAreBusyLoadingMirrorsOrBesideAFullRingDoNotDouble() {
        start(27);
        press(reads().readers(), 80, 0);
        MirrorUsage loading = new MirrorUsage(BUDGET_BYTES, 0, 0, true, List.of());
        reads().readers().forEach(id -> cluster.nodes.get(id).link.setMirrors(loading));
        cluster.run(20_000);
        assertThat(reads().readers()).hasSize(3);

        fillAQuarterOfTheRing(100);
        reads().readers().forEach(id -> cluster.nodes.get(id).link.setMirrors(MirrorUsage.NONE));
        cluster.run(20_000);
        assertThat(reads().readers()).hasSize(3);

        fillAQuarterOfTheRing(0);
        cluster.runUntil("they double", 3_000, () -> reads().readers().size() == 6);
    }

    @Test
    void besideAFullRingATableIsDividedOnlyOnceItMustBe() {
        start(18);
        fillAQuarterOfTheRing(100);
        read(5, 400, 100);
        assertThat(reads().tables()).isEmpty();

        read(5, 700, 100);
        assertThat(shards().owners()).hasSize(4);
    }

    private void fillAQuarterOfTheRing(int percent) {
        List<String> quarter = ring().subList(0, Math.ceilDiv(ring().size(), 4));
        press(quarter, Math.min(percent, 65), 0);
        quarter.forEach(id -> cluster.nodes.get(id).link.setCpuPercent(Math.min(percent, 90)));
        ring().forEach(id -> cluster.nodes.get(id).link.setLoad(new LeaderLoad(10_000, List.of())));
        cluster.run(500);
    }

    @Test
    void aTableIsDividedByItsBytesIfItsReadsPayForTheReaders() {
        start(36);

        read(3, 200, 100);
        read(3, 4_000, 5);
        assertThat(reads().tables()).isEmpty();

        read(2, 4_000, 100);
        assertThat(shards().owners()).hasSize(16);
        assertThat(reads().readers()).hasSizeBetween(11, 13);
        assertWellPlaced(4_000);
    }

    @Test
    void readersDoubleWhenManySmallMirrorsFillThem() {
        start(27);

        for (MirrorUsage full : List.of(
                new MirrorUsage(BUDGET_BYTES, 700, 4, false, List.of()),
                new MirrorUsage(BUDGET_BYTES, 10, 24, false, List.of()))) {
            int count = reads().readers().size();
            reads().readers().forEach(id -> cluster.nodes.get(id).link.setMirrors(full));
            cluster.runUntil("they double", 8_000, () -> reads().readers().size() == 2 * count);
        }
    }

    @Test
    void aSmallTableIsDividedByItsReads() {
        start(18);

        read(2, 10, 18_000);

        assertThat(shards().owners()).hasSize(4);
        assertThat(shards().owners().stream().flatMap(List::stream)).doesNotHaveDuplicates();
    }

    @Test
    void shardsThatGrowFirstMoveApartAndAreThenDividedBesideTheirFormerOwners() {
        start(66);
        read(10, 2_000, 500);

        read(30, 4_000, 500);
        List<List<String>> apart = shards().owners();
        assertThat(apart).hasSize(8);
        assertWellPlaced(4_000);

        read(2, 5_000, 500);
        assertThat(shards().owners()).hasSize(32);
        assertThat(shards().formerOwners()).isEqualTo(apart);
        read(10, 5_000, 500);
        assertThat(shards().formerOwners()).isEmpty();
        assertWellPlaced(5_000);

        cluster.nodes.values().forEach(node -> node.link.setMirrors(MirrorUsage.NONE));
        cluster.runUntil("it is forgotten", 10_000, () -> reads().tables().isEmpty());
    }

    @ParameterizedTest(name = "into {1}")
    @CsvSource({"500,2", "100,1"})
    void shardsAreMergedAfterTenCalmMinutesBesideTheirFormerOwners(long bytes, int count) {
        start(27);
        read(10, 4_000, 100);
        List<List<String>> divided = shards().owners();

        read(580, bytes, 100);
        assertThat(shards().owners()).hasSize(16).isEqualTo(divided);

        cluster.runUntil("they are merged", 30_000, () -> shards().owners().size() == count);
        assertThat(shards().formerOwners()).isEqualTo(divided);
        read(10, bytes, 100);
        assertThat(shards().formerOwners()).isEmpty();
        assertWellPlaced(bytes);

        read(10, 4_000, 100);
        assertThat(shards().owners()).hasSize(16);
    }

    @Test
    void shardsStayWhileAQuarterAsManyAreNeeded() {
        start(18);
        read(10, 4_000, 100);
        ReadPlacement before = reads();

        read(640, 1_000, 100);

        assertThat(reads()).isEqualTo(before);
    }

    @Test
    void aLostZoneLeavesEveryShardAnOwnerAndGetsItsRolesBackOneAtATime() {
        start(66);
        read(10, 4_000, 100);
        ReadPlacement before = reads();
        List<String> zone =
                IntStream.range(0, 22).mapToObj(i -> "n" + (3 * i + 1)).toList();

        zone.forEach(cluster::kill);
        read(6, 4_000, 100);
        assertThat(reads().readers())
                .hasSizeGreaterThanOrEqualTo(before.readers().size())
                .doesNotContainAnyElementsOf(zone);
        assertThat(reads().hubs()).hasSize(3).doesNotContainAnyElementsOf(zone);
        assertWellPlaced(4_000);
        assertEachShardKeptAnOwner(before);

        before = reads();
        zone.forEach(id -> cluster.start(id, "z1", true));
        read(30, 4_000, 100);
        assertThat(reads()).isEqualTo(before);

        zone.forEach(id -> cluster.nodes.get(id).link.setCold(false));
        for (int step = 0; step < 12; step++) {
            before = reads();
            read(10, 4_000, 100);
            List<String> newcomers = new ArrayList<>(reads().readers());
            newcomers.addAll(reads().hubs());
            newcomers.removeAll(before.readers());
            newcomers.removeAll(before.hubs());
            assertThat(newcomers).hasSizeLessThanOrEqualTo(1);
            assertEachShardKeptAnOwner(before);
        }
        assertThat(zonesOf(reads().hubs())).containsExactly(1L, 1L, 1L);
        assertThat(zonesOf(reads().readers()))
                .hasSize(3)
                .allMatch(count -> count >= reads().readers().size() / 3);
    }

    @Test
    void nodesAreNotSlowBesideIdleOnesIfTheirWholeRoleIsLate() {
        start(66);

        for (List<String> late : List.of(ring(), reads().readers(), ring().subList(0, 2))) {
            Map<String, Integer> micros = cluster.nodes.keySet().stream()
                    .collect(Collectors.toMap(id -> id, id -> late.contains(id) ? 50_000 : 500));
            List.of("n0", "n1").forEach(id -> cluster.nodes.get(id).link.setAnswerMicros(micros));
            cluster.run(6_000);

            assertThat(cluster.state().members().values())
                    .filteredOn(member -> !member.isOnDuty())
                    .hasSize(late.size() == 2 ? 2 : 0);
        }
    }

    @Test
    void aLogNodeWhoseHostKeepsTakingItsCpuPausesPartitionsOnlyAFewTimes() {
        start(36);
        Simulation.Node node = cluster.nodes.get(ring().getFirst());
        int rounds = roundsOfMoves(240, second -> node.link.setCpuPercent(second < 120 && second % 30 < 10 ? 100 : 60));

        assertThat(rounds).isBetween(2, 6);
        Placements.assertEven(cluster, 12);
    }

    @Test
    void logNodesThatGetWarmOneAfterAnotherShareTheirRoundsOfMoves() {
        start(150);
        List<String> zone = ring().stream()
                .filter(id -> cluster.nodes.get(id).member.zone().equals("z1"))
                .toList();
        zone.forEach(cluster::kill);
        cluster.run(2_000);
        zone.forEach(id -> cluster.start(id, "z1", true));
        cluster.settle();

        int rounds = roundsOfMoves(
                80,
                second -> cluster.nodes
                        .get(zone.get(Math.min(second / 3, zone.size() - 1)))
                        .link
                        .setCold(false));

        assertThat(rounds).isLessThanOrEqualTo(11);
        Placements.assertEven(cluster, 30);
    }

    @Test
    void aNewLeaderMovesNothing() {
        start(36);
        read(10, 4_000, 100);
        ReadPlacement before = reads();

        cluster.elect(500);
        read(40, 4_000, 100);

        assertThat(reads()).isEqualTo(before);
    }

    private int roundsOfMoves(int seconds, IntConsumer beforeEachSecond) {
        int rounds = 0;
        for (int second = 0; second < seconds; second++) {
            beforeEachSecond.accept(second);
            int epochs = cluster.assignments().mapToInt(Assignment::epoch).sum();
            cluster.run(1_000);
            rounds += cluster.assignments().mapToInt(Assignment::epoch).sum() > epochs ? 1 : 0;
        }
        return rounds;
    }

    private void assertEachShardKeptAnOwner(ReadPlacement before) {
        assertThat(shards().owners())
                .zipSatisfy(
                        before.tables().getFirst().owners(),
                        (now, then) -> assertThat(now).containsAnyElementsOf(then));
    }

    private void assertWellPlaced(long bytes) {
        assertThat(shards().owners()).allMatch(owners -> zonesOf(owners).size() == 2);
        Map<String, Long> held = shards().owners().stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(
                        id -> id,
                        Collectors.summingLong(_ -> bytes / shards().owners().size())));
        assertThat(reads().readers()).containsAll(held.keySet());
        assertThat(held.values()).allMatch(own -> own <= 0.9 * BUDGET_BYTES);
    }

    /** For so many seconds, every node finds the table this large, and they share its lookups. */
    private void read(int seconds, long bytes, double perSecond) {
        long tableId = cluster.state().tables().keySet().iterator().next();
        MirrorUsage.Table table = new MirrorUsage.Table(tableId, perSecond / cluster.nodes.size(), bytes);
        cluster.nodes
                .values()
                .forEach(node -> node.link.setMirrors(new MirrorUsage(BUDGET_BYTES, 0, 0, false, List.of(table))));
        cluster.run(seconds * 1_000L);
    }

    private void press(Collection<String> nodeIds, int cpuPercent, int backlogPercent) {
        nodeIds.forEach(id -> cluster.nodes.get(id).link.setPressure(cpuPercent, backlogPercent));
    }

    private void start(int size) {
        cluster = withDefaults(size, 300);
    }

    static Simulation withDefaults(int size, int... partitions) {
        return withLogNodes(0, size, partitions);
    }

    /** A small cluster has up to twelve log nodes here, as it does under load. */
    static Simulation withGrownRing(int size, int... partitions) {
        return withLogNodes(size < 24 ? 12 : 0, size, partitions);
    }

    private static Simulation withLogNodes(int logNodes, int size, int... partitions) {
        Set<String> voters = Set.of("n0", "n1", "n2");
        Simulation cluster = new Simulation(
                size, size, 3, id -> voters.contains(id) ? Set.of(CONTROLLER, INGEST, QUERY) : Set.of(INGEST, QUERY));
        cluster.setLogNodes(logNodes);
        Placements.createTables(cluster, partitions);
        cluster.settle();
        return cluster;
    }

    private Collection<Long> zonesOf(Collection<String> nodeIds) {
        return nodeIds.stream()
                .collect(
                        Collectors.groupingBy(id -> cluster.nodes.get(id).member.zone(), Collectors.counting()))
                .values();
    }

    private List<String> ring() {
        return cluster.state().ring();
    }

    private ReadPlacement reads() {
        return cluster.state().cluster().reads();
    }

    private ReadPlacement.Shards shards() {
        return reads().tables().getFirst();
    }
}
