package io.tidewater.control.leader;

import static io.tidewater.control.leader.Placements.PARTITIONS;
import static io.tidewater.control.leader.Placements.assertEven;
import static io.tidewater.control.leader.Placements.createTables;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the controller's work costs in simulated messages, bytes and time. */
class CostTest {
    @ParameterizedTest(name = "{0} nodes")
    @ValueSource(ints = {10, 100, 1_000})
    void theWorkForEachNodeDoesNotGrowWithTheCluster(int size) {
        Simulation cluster = new Simulation(size, size, 3);
        Meter meter = new Meter(cluster, size);
        meter.print("form");
        createTables(cluster, PARTITIONS);
        cluster.settle();
        meter.print("create");
        assertEven(cluster, size);
        assertThat(cluster.assignments()).allMatch(assignment -> zonesOf(cluster, assignment) == 3);
        assertThat(replicaPeers(cluster).getAverage()).isLessThan(6);

        cluster.run(10_000);
        assertThat(meter.changes()).isZero();
        assertThat(meter.messages()).isLessThanOrEqualTo(10 * 2_100);
        meter.print("idle 10 s");

        cluster.kill("n5");
        assertThat(cluster.runUntil("it serves", 1_000, cluster::isServing)).isLessThan(400);
        meter.print("kill");
        cluster.run(1_000);

        cluster.nodes.get("n7").condition = Simulation.Condition.PAUSED;
        cluster.runUntil(
                "it is found down",
                2_300,
                () -> cluster.state().members().get("n7").state() == Member.State.DOWN);
        meter.print("pause");
        cluster.nodes.get("n7").condition = Simulation.Condition.RUNNING;

        cluster.run(Simulation.TIMEOUTS.replaceAfterMillis());
        cluster.settle();
        assertThat(cluster.assignments())
                .noneMatch(assignment -> assignment.replicas().contains("n5"));
        assertThat(cluster.assignments()).allMatch(assignment -> zonesOf(cluster, assignment) == 3);
        assertThat(meter.newsBytes() / size).as("bytes of news for each node").isLessThan(40_000);
        meter.print("replace");
    }

    @Test
    void aThousandMembersLoseAZoneAndGetItBack() {
        Simulation cluster = RolesByLoadTest.withDefaults(1_000, 2_272);
        Meter meter = new Meter(cluster, 1_000);
        List<String> zone =
                IntStream.range(0, 333).mapToObj(i -> "n" + (3 * i + 1)).toList();
        cluster.run(10_000);
        meter.print("idle 10 s");

        zone.forEach(cluster::kill);
        assertThat(cluster.runUntil("it serves", 1_000, cluster::isServing)).isLessThan(400);
        cluster.run(10_000);
        meter.print("zone lost");

        zone.forEach(id -> cluster.start(id, "z1", true));
        cluster.settle();
        meter.print("it returns");

        zone.forEach(id -> cluster.nodes.get(id).link.setCold(false));
        cluster.settle();
        assertEven(cluster, 120);
        meter.print("it is warm");
    }

    @Test
    void growingFromTwelveToTwentyFourNodesEvensOutWithinTwoMinutes() {
        Simulation cluster = new Simulation(1, 12, 3);
        createTables(cluster, PARTITIONS);
        cluster.settle();
        Meter meter = new Meter(cluster, 24);

        IntStream.range(12, 24).forEach(i -> cluster.start("n" + i, "z" + i % 3));

        assertThat(cluster.settle()).isLessThan(120_000);
        meter.print("grow");
        assertEven(cluster, 24);
        assertThat(cluster.assignments()).allMatch(assignment -> zonesOf(cluster, assignment) == 3);
    }

    @Test
    void idlePartitionsCostNoMessageAndNoChange() {
        assertThat(idleBytes(20_000)).isCloseTo(idleBytes(2_000), withinPercentage(5));
    }

    private static long idleBytes(int partitions) {
        Simulation cluster = new Simulation(1, 3, 0);
        createTables(cluster, partitions);
        cluster.settle();
        long changes = cluster.changes();
        long bytes = cluster.bytes;
        cluster.run(10_000);
        assertThat(cluster.changes()).isEqualTo(changes);
        return cluster.bytes - bytes;
    }

    private static long zonesOf(Simulation cluster, Assignment assignment) {
        return assignment.replicas().stream()
                .map(id -> cluster.nodes.get(id).member.zone())
                .distinct()
                .count();
    }

    private static IntSummaryStatistics replicaPeers(Simulation cluster) {
        Map<String, Set<String>> peers = new HashMap<>();
        cluster.assignments()
                .forEach(assignment -> assignment
                        .replicas()
                        .forEach(id ->
                                peers.computeIfAbsent(id, _ -> new HashSet<>()).addAll(assignment.replicas())));
        return peers.values().stream().mapToInt(set -> set.size() - 1).summaryStatistics();
    }

    /** Counts the leader's traffic since the last line that it printed. */
    private static final class Meter {
        private final Simulation cluster;
        private final int size;
        private long[] last = new long[6];

        Meter(Simulation cluster, int size) {
            this.cluster = cluster;
            this.size = size;
            if (!cluster.state().tables().isEmpty()) {
                last = totals();
            }
        }

        long changes() {
            return cluster.changes() - last[1];
        }

        long messages() {
            return cluster.messages - last[2];
        }

        long newsBytes() {
            return totals()[4] - last[4];
        }

        void print(String phase) {
            System.out.printf(
                    "%,5d nodes %-10s %,7d ms %,4d changes %,8d messages %,12d bytes %,5d ms of CPU; news for each node %,7d bytes; at most %d peers and %,d bytes served so far%n",
                    size,
                    phase,
                    cluster.nowMillis() - last[0],
                    changes(),
                    messages(),
                    cluster.bytes - last[3],
                    cluster.busyMillis() - last[5],
                    newsBytes() / size,
                    Math.max(0, replicaPeers(cluster).getMax()),
                    cluster.nodes.values().stream()
                            .mapToLong(node -> node.servedBytes)
                            .max()
                            .orElse(0));
            last = totals();
        }

        private long[] totals() {
            long news = cluster.nodes.values().stream()
                    .mapToLong(node -> node.receivedBytes)
                    .sum();
            return new long[] {
                cluster.nowMillis(), cluster.changes(), cluster.messages, cluster.bytes, news, cluster.busyMillis()
            };
        }
    }
}
