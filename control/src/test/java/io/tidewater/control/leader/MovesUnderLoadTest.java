package io.tidewater.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.ReadPlacement;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The controller on machines whose moves have {@link MoveCosts}, and which take fewer rows when they are full. */
class MovesUnderLoadTest {
    private Simulation cluster;
    private Traffic traffic;

    @ParameterizedTest(name = "{0} nodes, {1} rows a second")
    @CsvSource({"15, 4.6e6, 15", "36, 6e6, 24", "300, 30e6, 120"})
    void aRingThatGrowsUnderASurgeTakesMoreThanOneThatStandsStill(int size, double rows, int grown) {
        start(size).burst(rows, "").run(1);
        double still = traffic.shareTaken(1);

        traffic.run(59);
        double first = traffic.shareTaken(60);
        int epochs = traffic.epochs;
        int firstSize = cluster.state().ring().size();
        traffic.run(60);

        describe("still %.2f, first minute %.2f with %d epochs".formatted(still, first, epochs));
        assertThat(first).isGreaterThan(still);
        assertThat(firstSize).as("it grew once").isEqualTo(grown);
        assertThat(traffic.shareTaken(30)).isGreaterThan(still + (1 - still) / 2);
    }

    @Test
    void aLastingLoadOnEveryPartitionGetsAllTheNodesThatItNeeds() {
        start(48).add(2, "producer", 20_000, 10e6, 0).run(1);
        double still = traffic.shareTaken(1);

        traffic.run(59);
        assertThat(traffic.shareTaken(60)).isGreaterThan(still);
        // It takes them all before the last growth, which makes room for a failure and costs some for a moment.
        while (traffic.shareTaken(20) <= 0.97) {
            assertThat(traffic.taken).hasSizeLessThan(135);
            traffic.run(1);
        }
        traffic.run(220 - traffic.taken.size());

        describe("even");
        assertThat(traffic.shareTaken(20)).isGreaterThan(0.97);
    }

    @Test
    void aFullRingStopsMovingWhileItTakesFewerRows() {
        start(15).add(2, "producer", 20_000, 6e6, 0);
        while (traffic.epochs == 0) {
            assertThat(cluster.nowMillis()).isLessThan(60_000);
            traffic.run(1);
        }
        cluster.nodes.keySet().forEach(id -> traffic.costs.put(id, 2.5));
        traffic.run(7);
        int epochs = traffic.epochs;

        traffic.run(15);
        assertThat(traffic.epochs).isEqualTo(epochs);
        traffic.costs.clear();
        traffic.run(15);
        assertThat(traffic.epochs).isGreaterThan(epochs);
    }

    @Test
    void nothingMovesAmongNodesThatAreAllFull() {
        start(6).burst(6e6, "").run(60);

        describe("full");
        assertThat(traffic.epochs).isZero();
    }

    @Test
    void nodesThatChokeAreNotTakenForEmptyOnes() {
        start(6).add(1, "producer", 2_000, 1.2e6, 0);
        cluster.state().ring().forEach(id -> traffic.stolenPercent.put(id, 40));
        List<String> choking = cluster.state().ring().subList(0, 2);
        choking.forEach(id -> traffic.costs.put(id, 12.0));
        traffic.run(4);

        for (int second = 0; second < 60; second++) {
            Map<String, Long> before = traffic.led();
            traffic.run(1);
            assertThat(choking).allMatch(id -> traffic.led().get(id) <= before.get(id));
        }
    }

    @Test
    void aRingThatRecoversFromASurgeIsLeftAlone() {
        start(36).burst(6e6, "").run(35);
        traffic.rates.replaceAll((_, rate) -> rate / 6);
        traffic.run(6);
        int epochs = traffic.epochs;
        List<String> ring = cluster.state().ring();

        traffic.backlogPercent = 50;
        traffic.run(40);
        assertThat(traffic.epochs).isEqualTo(epochs);
        assertThat(cluster.state().ring()).isEqualTo(ring);

        traffic.backlogPercent = 0;
        traffic.run(60);
        assertThat(traffic.epochs).isGreaterThan(epochs);
    }

    @Test
    void nodesWithRoomGoOnTakingFromFullOnesWhoseRowsAreDearer() {
        start(15).add(1, "producer", 2_000, 2.4e6, 0);
        cluster.state().ring().forEach(id -> traffic.costs.put(id, 4.0));

        traffic.run(240);

        describe("dear");
        assertThat(traffic.shareTaken(20)).isGreaterThan(0.97);
    }

    @ParameterizedTest(name = "{0} full")
    @CsvSource({"1, false", "3, true"})
    void aFullNodeThatAnswersLateIsSlowOnlyIfItsRingIsNotFull(int count, boolean staysOnDuty) {
        cluster = RolesByLoadTest.withDefaults(6, 256);
        traffic = new Traffic(cluster).add(1, "producer", 2_000, 600_000, 0);
        List<String> full = cluster.state().ring().subList(0, count);
        full.forEach(id -> traffic.costs.put(id, 20.0));
        traffic.run(4);

        Map<String, Integer> micros = cluster.nodes.keySet().stream()
                .collect(Collectors.toMap(id -> id, id -> id.equals(full.getFirst()) ? 50_000 : 500));
        cluster.nodes.values().forEach(node -> node.link.setAnswerMicros(micros));
        traffic.run(6);

        assertThat(cluster.state().members().get(full.getFirst()).isOnDuty()).isEqualTo(staysOnDuty);
    }

    @Test
    void aRingThatReadsHaveFilledNeitherFindsSlowNodesNorReplacesAny() {
        cluster = RolesByLoadTest.withDefaults(60, 256);
        traffic = new Traffic(cluster).add(1, "producer", 20_000, 1.2e6, 0);
        List<String> ring = cluster.state().ring();
        ring.subList(0, 5).forEach(id -> traffic.stolenPercent.put(id, 70));
        traffic.run(4);

        Map<String, Integer> micros = cluster.nodes.keySet().stream()
                .collect(Collectors.toMap(id -> id, id -> id.equals(ring.getFirst()) ? 50_000 : 500));
        cluster.nodes.values().forEach(node -> node.link.setAnswerMicros(micros));
        traffic.run(70);

        assertThat(cluster.state().members().values()).allMatch(Member::isOnDuty);
        assertThat(cluster.state().ring()).isEqualTo(ring);
    }

    @Test
    void aRingUsesTheZoneThatHasReturnedBeforeItGrows() {
        start(60).add(1, "producer", 20_000, 1e6, 0).run(5);
        List<String> zone = cluster.state().ring().stream()
                .filter(id -> cluster.nodes.get(id).member.zone().equals("z1"))
                .toList();
        zone.forEach(cluster::kill);
        traffic.run(3);
        zone.forEach(id -> cluster.start(id, "z1"));
        traffic.run(5);

        traffic.rates.replaceAll((_, rate) -> 9 * rate / 2);
        for (int second = 0; cluster.state().ring().size() == 12; second++) {
            assertThat(second).isLessThan(90);
            traffic.run(1);
        }
        assertThat(zone).allMatch(id -> traffic.led().getOrDefault(id, 0L) > 300_000);
    }

    @Test
    void aRingThatGrowsLeavesBusyReadersAndHubsToTheirReads() {
        start(27).add(1, "producer", 20_000, 8e6, 0);
        ReadPlacement reads = cluster.state().cluster().reads();
        List<String> reading =
                Stream.concat(reads.readers().stream(), reads.hubs().stream()).toList();
        reading.forEach(id -> traffic.stolenPercent.put(id, 55));

        traffic.run(12);

        assertThat(cluster.state().ring()).hasSizeGreaterThan(12).doesNotContainAnyElementsOf(reading);
        assertThat(cluster.state().tables().values())
                .noneMatch(table -> cluster.state().ring().contains(table.committer()));
    }

    @Test
    void aTrickleOfRowsOnBusyMachinesHoldsNoMoveUp() {
        cluster = RolesByLoadTest.withGrownRing(3, 256);
        traffic = new Traffic(cluster).add(1, "producer", 300, 900, 0);
        cluster.start("n3", "z0");
        cluster.nodes.keySet().forEach(id -> traffic.stolenPercent.put(id, 100));

        traffic.run(60);

        Placements.assertEven(cluster, 4);
    }

    @Test
    void aFullRingBelievesABrokenLinkOnlyOnceItHasLasted() {
        start(6).add(1, "producer", 2_000, 6e6, 0).run(6);
        List<String> others = List.of("n1", "n2", "n3", "n4", "n5");
        cluster.nodes.get("n0").cutFrom.addAll(others);
        others.forEach(id -> cluster.nodes.get(id).cutFrom.add("n0"));

        traffic.run(3);
        assertThat(traffic.epochs).isZero();
        traffic.run(3);
        assertThat(traffic.led()).doesNotContainKey("n0");
    }

    @Test
    void hostsThatRobInSpellsCauseFewRounds() {
        start(300).burst(4e6, "");
        Random hosts = new Random(1);
        List<String> ring = cluster.state().ring();
        for (int spell = 0; spell < 30; spell++) {
            // Three machines are robbed at any time, for 30 s each.
            traffic.stolenPercent.keySet().removeIf(_ -> hosts.nextInt(3) == 0);
            traffic.stolenPercent.put(ring.get(hosts.nextInt(ring.size())), hosts.nextInt(10, 100));
            traffic.run(10);
        }

        describe("robbed");
        assertThat(traffic.secondsWithMoves).isLessThanOrEqualTo(20);
    }

    @Test
    void aZoneThatReturnsTakesItsLeadershipsBackInAFewRounds() {
        // The model's machines are then as busy as real ones under the whole burst.
        start(300).burst(2e6, "").run(10);
        List<String> zone =
                IntStream.range(0, 100).mapToObj(i -> "n" + (3 * i + 1)).toList();
        zone.forEach(cluster::kill);
        traffic.run(10);
        int rounds = traffic.secondsWithMoves;

        zone.forEach(id -> cluster.start(id, "z1", true));
        for (String id : zone) {
            cluster.nodes.get(id).link.setCold(false);
            traffic.run(1);
        }
        traffic.run(260);

        describe("zone");
        assertThat(traffic.secondsWithMoves - rounds).isLessThanOrEqualTo(7);
        assertThat(traffic.led()).hasSize(60);
    }

    private void describe(String scene) {
        System.out.printf(
                ">> %s; %d log nodes, %d epochs in %d rounds, %.2f of the rows at the end%n",
                scene, cluster.state().ring().size(), traffic.epochs, traffic.secondsWithMoves, traffic.shareTaken(20));
    }

    private Traffic start(int size) {
        cluster = RolesByLoadTest.withDefaults(size, 256, 2_000);
        traffic = new Traffic(cluster).chargeForMoves();
        return traffic;
    }
}
