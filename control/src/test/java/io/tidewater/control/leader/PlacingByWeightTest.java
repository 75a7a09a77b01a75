package io.tidewater.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.state.Command;
import io.tidewater.core.PartitionId;
import io.tidewater.spi.cluster.Assignment;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacingByWeightTest {
    private static final double EVEN = 1.3;

    private Simulation cluster;
    private Traffic traffic;

    /** Run more with {@code -Dseeds=100}. */
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 3));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void threeTimesTheBurstIsEvenWithinThirtySecondsAndThenNothingMoves(long seed) {
        start(300).burst(12e6, seed == 0 ? "" : seed + "-");
        double before = traffic.imbalance(60);

        int seconds = 0;
        for (; seconds < 30 && traffic.imbalance(60) >= EVEN; seconds++) {
            traffic.run(1);
        }
        traffic.run(30 - seconds);

        System.out.printf(
                "From %.2f to %.2f times the mean; under %s after %d s; %d epochs in %d rounds%n",
                before, traffic.imbalance(60), EVEN, seconds, traffic.epochs, traffic.secondsWithMoves);
        assertEvenAndAtRest(60);
    }

    @Test
    void aLargeClusterMovesNothingUntilItsHeaviestLeaderIsShortOfRoom() {
        start(300).burst(4e6, "");
        traffic.run(60);
        assertThat(traffic.imbalance(60)).isGreaterThan(2);
        assertThat(traffic.epochs).isZero();

        traffic.rates.replaceAll((_, rate) -> 3 * rate);
        traffic.run(30);
        assertThat(traffic.imbalance(60)).isLessThan(EVEN);
    }

    @Test
    void aRobbedMachineOfALargeClusterGivesUpAllInOneRoundAndKeepsItsPlace() {
        start(120).add(1, "producer", 2_000, 2_400_000, 0).run(20);
        List<Set<String>> sets = cluster.assignments().map(this::setOf).toList();
        String robbed = cluster.state().ring().get(4);

        traffic.stolenPercent.put(robbed, 56);
        traffic.run(40);
        assertThat(cluster.assignments()).noneMatch(set -> set.leader().equals(robbed));
        assertThat(traffic.secondsWithMoves).isOne();

        traffic.stolenPercent.clear();
        traffic.run(90);
        assertThat(cluster.assignments().filter(set -> set.leader().equals(robbed)))
                .hasSizeGreaterThan(80);
        assertThat(cluster.assignments().map(this::setOf)).containsExactlyElementsOf(sets);
        assertThat(traffic.secondsWithMoves).isEqualTo(2);
    }

    @ParameterizedTest(name = "its neighbour: {0}")
    @ValueSource(strings = {"sound", "robbed", "killed"})
    void aSpareOfALargeClusterFollowsAndThenLeadsASampleBeforeItGetsItsShare(String neighbour) {
        start(120).burst(1.6e6, "").run(20);
        String robbed = cluster.state().ring().get(4);
        String next = cluster.state().ring().get(5);
        traffic.stolenPercent.put(robbed, 80);
        while (cluster.state().ring().contains(robbed)) {
            assertThat(cluster.nowMillis()).isLessThan(150_000);
            traffic.run(1);
        }
        String spare = cluster.state().ring().get(4);
        traffic.stolenPercent.put(next, neighbour.equals("robbed") ? 80 : 0);

        traffic.run(4);
        assertThat(countLedBy(spare)).isZero();
        if (neighbour.equals("killed")) {
            cluster.kill(next);
        }
        traffic.run(10);
        assertThat(countLedBy(spare)).isBetween(1L, 2L);
        assertThat(traffic.led().get(spare)).isBetween(1L, 10_000L);
        assertThat(countLedBy(next) == 0).isEqualTo(!neighbour.equals("sound"));
        assertThat(cluster.isServing()).isTrue();

        traffic.run(25);
        assertThat(traffic.led().get(spare)).isGreaterThan(20_000);
    }

    private long countLedBy(String nodeId) {
        return cluster.assignments().filter(set -> set.leader().equals(nodeId)).count();
    }

    @Test
    void machinesThatAllCompileAtOnceKeepTheirLeaderships() {
        start(120).add(1, "producer", 2_000, 2_400_000, 0);
        List<String> ring = cluster.state().ring();
        IntStream.range(0, 24).forEach(i -> traffic.stolenPercent.put(ring.get(i), new int[] {55, 42, 30}[i % 3]));
        traffic.run(30);
        assertThat(traffic.epochs).isZero();
    }

    @ParameterizedTest(name = "{0} nodes, {1} producers, skew {2}")
    @CsvSource({"3,12,0", "3,3000,1", "4,30,1", "6,40,0.5", "12,8,0", "12,500,1.2", "24,100,0.8"})
    void otherLoadsAreEvenedToo(int size, int producers, double skew) {
        start(size).add(2, "producer", producers, 100_000 * Math.min(size, 12), skew);
        traffic.run(30);
        assertEvenAndAtRest(cluster.state().ring().size());
    }

    @ParameterizedTest(name = "{0} nodes")
    @ValueSource(ints = {3, 6, 12})
    void heavyPartitionsThatShareALeaderAreSpreadAndGoBackByCountOnceTheyAreIdle(int size) {
        start(size);
        IntStream.range(0, 256)
                .filter(partition ->
                        cluster.state().tables().get(1L).leader(partition).equals("n0"))
                .limit(6)
                .forEach(partition -> traffic.rates.put(new PartitionId(1, partition), 100_000L));
        traffic.run(30);
        assertEvenAndAtRest(size);

        traffic.rates.clear();
        traffic.run(90);
        Placements.assertEven(cluster, size);
    }

    @Test
    void aNewLeaderOfTheControllerLeavesTheWeightsWhereTheyAre() {
        start(120).burst(4.8e6, "");
        traffic.run(30);
        Map<String, Long> before = traffic.led();
        int epochs = traffic.epochs;

        cluster.elect(500);
        traffic.run(30);

        assertThat(traffic.epochs).isEqualTo(epochs);
        assertThat(traffic.led()).isEqualTo(before);
    }

    @Test
    void movesThatAnElectionInterruptsEndOnTheRingsWindows() {
        start(120).burst(4.8e6, "");
        while (cluster.assignments().map(this::setOf).distinct().count() <= 24) {
            assertThat(cluster.nowMillis()).isLessThan(60_000);
            traffic.run(1);
        }
        cluster.elect(500);
        traffic.run(40);
        assertEvenAndAtRest(24);
    }

    @Test
    void aLostZonesWeightIsSharedAndGoesBackWithoutCopies() {
        start(120).burst(4.8e6, "");
        traffic.run(30);
        List<Set<String>> sets = cluster.assignments().map(this::setOf).toList();
        List<String> zone =
                IntStream.range(0, 40).mapToObj(i -> "n" + (3 * i + 1)).toList();

        zone.forEach(cluster::kill);
        traffic.run(12);
        assertThat(traffic.imbalance(16)).isLessThan(1.5);

        zone.forEach(id -> cluster.start(id, "z1"));
        traffic.run(40);
        assertEvenAndAtRest(24);
        List<Set<String>> after = cluster.assignments().map(this::setOf).toList();
        assertThat(IntStream.range(0, sets.size()).filter(i -> !sets.get(i).equals(after.get(i))))
                .hasSizeLessThan(sets.size() / 20);
    }

    @Test
    void aNewNodeGetsItsShareAndADrainedOneGivesUpAll() {
        start(9).add(1, "producer", 2_000, 900_000, 0);
        traffic.run(20);

        cluster.start("n9", "z0");
        traffic.run(40);
        assertThat(traffic.led().get("n9")).isGreaterThan(54_000);

        cluster.request(new Command.Drain("n4", true));
        traffic.run(60);
        assertThat(cluster.assignments())
                .noneMatch(assignment -> setOf(assignment).contains("n4"));
        assertThat(traffic.imbalance(9)).isLessThan(EVEN);
    }

    @Test
    void aLoadThatWandersFromProducerToProducerIsNotChased() {
        start(6);
        for (int job = 0; job < 60; job++) {
            traffic.rates.clear();
            traffic.add(1, "job" + job, 6, 600_000, 0).run(10);
        }
        assertThat(traffic.secondsWithMoves).isLessThan(60);
    }

    @Test
    void aMachineWhoseHostTakesItsCpuLeadsLessUntilThatEnds() {
        start(12).add(1, "producer", 2_000, 2_400_000, 0);
        traffic.run(20);

        traffic.stolenPercent.put("n4", 50);
        traffic.run(30);
        assertThat(traffic.led().get("n4")).isBetween(20_000L, 100_000L);
        int epochs = traffic.epochs;
        traffic.run(60);
        assertThat(traffic.epochs).isEqualTo(epochs);

        traffic.stolenPercent.clear();
        traffic.run(60);
        assertThat(traffic.led().get("n4")).isGreaterThan(120_000);
    }

    @ParameterizedTest(name = "{0} nodes")
    @ValueSource(ints = {3, 12, 120})
    void aReturningNodeTakesWhatItsColdCodeCanCarryAndTheRestOnceItIsWarm(int size) {
        start(size);
        int ringSize = cluster.state().ring().size();
        String node = cluster.state().ring().get(1);
        traffic.add(1, "producer", 2_000, 200_000 * ringSize, 0).run(20);
        cluster.kill(node);
        traffic.run(3);

        cluster.start(node, cluster.nodes.get(node).member.zone());
        traffic.costs.put(node, 2.8);
        traffic.run(40);
        System.out.printf(
                ">> %d nodes: at most %d%% of its CPU, and now %,d rows a second%n",
                size, traffic.peakPercent.get(node), traffic.led().get(node));
        assertThat(traffic.peakPercent.get(node)).isLessThan(100);
        assertThat(traffic.led().get(node)).isGreaterThan(10_000);

        traffic.costs.clear();
        traffic.run(30);
        assertThat(traffic.led().get(node)).isGreaterThan(160_000);
        assertEvenAndAtRest(ringSize);
    }

    private void assertEvenAndAtRest(int nodeCount) {
        assertThat(traffic.imbalance(nodeCount)).isLessThan(EVEN);
        // A node that was saturated gets a few light partitions a minute later.
        int epochs = traffic.epochs;
        traffic.run(50);
        assertThat(traffic.epochs - epochs).isLessThanOrEqualTo(5);
        epochs = traffic.epochs;
        traffic.run(70);
        assertThat(traffic.imbalance(nodeCount)).isLessThan(EVEN);
        assertThat(traffic.epochs).isEqualTo(epochs);
        assertThat(cluster.isServing()).isTrue();
        assertThat(cluster.state().ring()).hasSize(nodeCount);
        assertThat(cluster.assignments().map(this::setOf).distinct())
                .hasSizeLessThanOrEqualTo(nodeCount)
                .allMatch(set -> set.stream()
                                .map(id -> cluster.nodes.get(id).member.zone())
                                .collect(Collectors.toSet())
                                .size()
                        == 3);
    }

    private Set<String> setOf(Assignment assignment) {
        return Set.copyOf(assignment.replicas());
    }

    private Traffic start(int size) {
        cluster = RolesByLoadTest.withGrownRing(size, 256, 2_000);
        traffic = new Traffic(cluster);
        return traffic;
    }
}
