package io.tidewater.control.leader;

import io.tidewater.spi.cluster.Assignment;
import java.util.HashMap;
import java.util.Map;

/**
 * What moves cost the machines, in percent of one machine for one second. The figures are fitted to runs of release 0.6.0 on 15
 * nodes, where 60 epochs a second halved the rows that were taken. See journal/a-budget-for-moves.md.
 */
final class MoveCosts {
    /** A recovery, a seal and a save, at each end. */
    private static final double EPOCH_PERCENT = 3;

    private static final double COPY_PERCENT = 2;

    /** A copied replica brings the rows of so many seconds, each for a tenth of what it cost its leader. */
    private static final double BACKLOG_SECONDS = 15;

    /** After a round, reads leave their batches and each asks every leader. */
    private static final double ROUND_PERCENT = 15;

    /** A new leader's rows cost this many times the usual, and its compilers take their part. Both fade as it leads. */
    private static final double COLD_COST = 2.8;

    private static final double COMPILER_PERCENT = 25;
    private static final double COLD_SECONDS = 40;

    private final Map<String, Double> owedPercent = new HashMap<>();
    private final Map<String, Double> ledSeconds = new HashMap<>();
    private boolean hadRound;

    MoveCosts(Iterable<String> warmNodes) {
        warmNodes.forEach(id -> ledSeconds.put(id, COLD_SECONDS));
    }

    void charge(Assignment before, Assignment after, double rowsPercent) {
        hadRound = true;
        owedPercent.merge(before.leader(), EPOCH_PERCENT, Double::sum);
        owedPercent.merge(after.leader(), EPOCH_PERCENT, Double::sum);
        after.replicas().stream().filter(id -> !before.replicas().contains(id)).forEach(id -> {
            double copy = COPY_PERCENT + BACKLOG_SECONDS * rowsPercent / 10;
            owedPercent.merge(id, copy, Double::sum);
            owedPercent.merge(after.leader(), copy, Double::sum);
        });
    }

    /** What a log node spends on moves in this second. The rest stays owed. */
    double pay(String nodeId) {
        double owed = owedPercent.getOrDefault(nodeId, 0.0);
        double paid = Math.min(owed, 45);
        owedPercent.put(nodeId, owed - paid);
        return paid + (hadRound ? ROUND_PERCENT : 0);
    }

    double rowCost(String nodeId) {
        return 1 + (COLD_COST - 1) * coldness(nodeId);
    }

    double compilerPercent(String nodeId) {
        return ledSeconds.containsKey(nodeId) ? COMPILER_PERCENT * coldness(nodeId) : 0;
    }

    void endSecond(Iterable<String> leaders) {
        hadRound = false;
        leaders.forEach(id -> ledSeconds.merge(id, 1.0, Double::sum));
    }

    private double coldness(String nodeId) {
        return Math.max(0, 1 - ledSeconds.getOrDefault(nodeId, 0.0) / COLD_SECONDS);
    }
}
