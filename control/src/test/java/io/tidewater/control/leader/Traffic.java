package io.tidewater.control.leader;

import io.tidewater.control.plan.LeaderLoad;
import io.tidewater.control.state.ControlState;
import io.tidewater.core.PartitionId;
import io.tidewater.spi.cluster.Assignment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Producers on a simulated cluster. A machine is 25% busy without rows, and full when it leads 610,000 rows a second and follows
 * 400,000 at 0.3 of the cost, as the runs on 300 machines showed. Unless {@link #chargeForMoves} is called, moves are free and rows do not
 * slow down when a machine is full.
 */
final class Traffic {
    private static final double PERCENT_PER_ROW = 75.0 / 730_000;

    final Map<PartitionId, Long> rates = new HashMap<>();
    /** Each measurement is off by up to this share. */
    double noise = 0.1;
    /** By node, the CPU that its host takes. */
    final Map<String, Integer> stolenPercent = new HashMap<>();

    /** By node, how many times the usual its rows cost, as while its code is cold. */
    final Map<String, Double> costs = new HashMap<>();
    /** By node, the most CPU that it has needed. */
    final Map<String, Integer> peakPercent = new HashMap<>();

    /** The rows that were taken in each second. */
    final List<Long> taken = new ArrayList<>();

    int backlogPercent;
    int secondsWithMoves;
    int epochs;
    private final Simulation cluster;
    private int second;
    private @Nullable MoveCosts moveCosts;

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

    Traffic chargeForMoves() {
        moveCosts = new MoveCosts(cluster.state().ring());
        return this;
    }

    void run(int seconds) {
        for (int i = 0; i < seconds; i++) {
            report();
            ControlState before = cluster.state();
            cluster.run(1_000);
            int epochsBefore = epochs;
            before.tables().forEach((tableId, table) -> {
                for (int partition = 0; partition < table.assignments().size(); partition++) {
                    noteMove(
                            new PartitionId(tableId, partition),
                            table.assignments().get(partition));
                }
            });
            secondsWithMoves += epochs > epochsBefore ? 1 : 0;
            second++;
        }
    }

    private void noteMove(PartitionId id, Assignment before) {
        Assignment after = assignment(id);
        epochs += after.epoch() - before.epoch();
        if (moveCosts != null && after.epoch() != before.epoch()) {
            moveCosts.charge(before, after, PERCENT_PER_ROW * rates.getOrDefault(id, 0L));
        }
    }

    /** The share of the offered rows that was taken in the last seconds. */
    double shareTaken(int seconds) {
        return taken.subList(taken.size() - seconds, taken.size()).stream()
                        .mapToLong(Long::longValue)
                        .average()
                        .orElseThrow()
                / rates.values().stream().mapToLong(Long::longValue).sum();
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
        Map<String, Double> work = new HashMap<>();
        rates.forEach((id, rate) -> {
            Assignment assignment = assignment(id);
            assignment
                    .replicas()
                    .forEach(
                            node -> work.merge(node, rate * (node.equals(assignment.leader()) ? 1 : 0.3), Double::sum));
        });
        Map<String, Double> served = new HashMap<>();
        cluster.nodes.forEach((id, node) -> served.put(id, reportCpu(node, work.getOrDefault(id, -1.0))));
        Map<String, Map<PartitionId, Long>> measured = new HashMap<>();
        double rows = 0;
        for (Map.Entry<PartitionId, Long> rate : rates.entrySet()) {
            String leader = assignment(rate.getKey()).leader();
            double own = rate.getValue() * served.get(leader);
            rows += own;
            measured.computeIfAbsent(leader, _ -> new HashMap<>()).put(rate.getKey(), (long)
                    (own * (1 + noise * (2 * cluster.random.nextDouble() - 1))));
        }
        taken.add(Math.round(rows));
        cluster.nodes.forEach((id, node) -> {
            if (Math.floorMod(second + id.hashCode(), 2) == 0 && second > 0) {
                node.link.setLoad(LeaderLoad.of(measured.getOrDefault(id, Map.of())));
            }
        });
        if (moveCosts != null) {
            moveCosts.endSecond(measured.keySet());
        }
    }

    /** Returns the share of its rows that the node has the CPU for. {@code work} is negative if it holds none. */
    private double reportCpu(Simulation.Node node, double work) {
        String id = node.member.id();
        double rows = PERCENT_PER_ROW * Math.max(0, work) * costs.getOrDefault(id, 1.0);
        double fixed = work < 0 ? 5 : 25;
        double compilers = 0;
        if (moveCosts != null && work >= 0) {
            rows *= moveCosts.rowCost(id);
            fixed += moveCosts.pay(id);
            compilers = moveCosts.compilerPercent(id);
        }
        int own = (int) (fixed + rows);
        peakPercent.merge(id, own, Math::max);
        node.link.setCpuPercent(Math.min(100, own + (int) compilers + stolenPercent.getOrDefault(id, 0)));
        node.link.setPressure(Math.min(100 - (int) compilers, own), work < 0 ? 0 : backlogPercent);
        return moveCosts == null || rows == 0 ? 1 : Math.clamp((100 - fixed - compilers) / rows, 0.05, 1);
    }

    private Assignment assignment(PartitionId id) {
        return cluster.state().tables().get(id.tableId()).assignments().get(id.partition());
    }
}
