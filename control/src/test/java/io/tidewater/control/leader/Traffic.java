package io.tidewater.control.leader;

import io.tidewater.control.plan.LeaderLoad;
import io.tidewater.core.PartitionId;
import io.tidewater.spi.cluster.Assignment;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Producers on a simulated cluster. A machine is 25% busy without rows, and full when it leads 610,000 rows a second and follows
 * 400,000 at 0.3 of the cost, as the runs on 300 machines showed. Rows do not slow down when a machine is full.
 */
final class Traffic {
    final Map<PartitionId, Long> rates = new HashMap<>();
    /** Each measurement is off by up to this share. */
    double noise = 0.1;
    /** By node, the CPU that its host takes. */
    final Map<String, Integer> stolenPercent = new HashMap<>();

    /** By node, how many times the usual its rows cost, as while its code is cold. */
    final Map<String, Double> costs = new HashMap<>();
    /** By node, the most CPU that it has needed. */
    final Map<String, Integer> peakPercent = new HashMap<>();

    int secondsWithMoves;
    int epochs;
    private final Simulation cluster;
    private int second;

    Traffic(Simulation cluster) {
        this.cluster = cluster;
    }

    /** The writers of the benchmark's burst, for tables of 256 and 2,000 partitions. */
    Traffic burst(double rowsPerSecond, String prefix) {
        add(1, prefix + "gateways", 960, 0.3 * rowsPerSecond, 0);
        add(2, prefix + "collectors", 9_000, 0.075 * rowsPerSecond, 0.8);
        return add(2, prefix + "head_ends", 40, 0.625 * rowsPerSecond, 0);
    }

    Traffic add(long tableId, String name, int producers, double rowsPerSecond, double skew) {
        int partitions = cluster.state().tables().get(tableId).assignments().size();
        double weights = 0;
        for (int rank = 1; rank <= producers; rank++) {
            weights += Math.pow(rank, -skew);
        }
        for (int rank = 1; rank <= producers; rank++) {
            PartitionId id = new PartitionId(tableId, PartitionId.ofProducer(name + "-" + rank, partitions));
            rates.merge(id, (long) (rowsPerSecond * Math.pow(rank, -skew) / weights), Long::sum);
        }
        return this;
    }

    void run(int seconds) {
        for (int i = 0; i < seconds; i++) {
            report();
            int before = cluster.assignments().mapToInt(Assignment::epoch).sum();
            cluster.run(1_000);
            int issued = cluster.assignments().mapToInt(Assignment::epoch).sum() - before;
            epochs += issued;
            secondsWithMoves += issued > 0 ? 1 : 0;
            second++;
        }
    }

    Map<String, Long> led() {
        Map<String, Long> led = new TreeMap<>();
        rates.forEach((id, rate) -> led.merge(assignment(id).leader(), rate, Long::sum));
        return led;
    }

    /** The heaviest leader's rows, as a multiple of the least that is possible on so many nodes. */
    double imbalance(int nodeCount) {
        long mean = rates.values().stream().mapToLong(Long::longValue).sum() / nodeCount;
        return (double) Collections.max(led().values()) / Math.max(mean, Collections.max(rates.values()));
    }

    private void report() {
        Map<String, Map<PartitionId, Long>> measured = new HashMap<>();
        Map<String, Double> work = new HashMap<>();
        rates.forEach((id, rate) -> {
            Assignment assignment = assignment(id);
            measured.computeIfAbsent(assignment.leader(), _ -> new HashMap<>()).put(id, (long)
                    (rate * (1 + noise * (2 * cluster.random.nextDouble() - 1))));
            assignment
                    .replicas()
                    .forEach(
                            node -> work.merge(node, rate * (node.equals(assignment.leader()) ? 1 : 0.3), Double::sum));
        });
        cluster.nodes.forEach((id, node) -> {
            int own = work.containsKey(id) ? (int) (25 + 75 * work.get(id) * costs.getOrDefault(id, 1.0) / 730_000) : 5;
            peakPercent.merge(id, own, Math::max);
            int percent = Math.min(100, own + stolenPercent.getOrDefault(id, 0));
            node.link.setCpuPercent(percent);
            node.link.setPressure(Math.min(100, own), 0);
            if (Math.floorMod(second + id.hashCode(), 2) == 0 && second > 0) {
                node.link.setLoad(LeaderLoad.of(measured.getOrDefault(id, Map.of())));
            }
        });
    }

    private Assignment assignment(PartitionId id) {
        return cluster.state().tables().get(id.tableId()).assignments().get(id.partition());
    }
}
