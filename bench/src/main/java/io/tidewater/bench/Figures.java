package io.tidewater.bench;

import java.util.ArrayList;
import java.util.List;

/**
 * The result of one stretch of load.
 *
 * @param drained whether every stage got all the rows afterwards
 * @param shards how many generators, each with an equal share, caused the nodes' CPU time
 */
record Figures(Scoreboard board, ServerUsage usage, boolean drained, int shards) {
    long rows() {
        return board.rows.sum();
    }

    /** To the last acknowledgment, so a cluster that fell behind does not get the rate that was offered. */
    double seconds() {
        return (Math.max(board.endNanos, board.lastAckNanos.get()) - board.startNanos) / 1e9;
    }

    double rowsPerSecond() {
        return rows() / seconds();
    }

    double rowsPerCpuSecond(double laterCpuSeconds) {
        return usage.cpuSeconds() == 0 ? 0 : rows() * shards / (usage.cpuSeconds() + laterCpuSeconds);
    }

    List<String> missedLimits() {
        List<String> missed = new ArrayList<>();
        board.latencies().forEach((name, latency) -> {
            if (!latency.held()) {
                missed.add(name);
            }
        });
        if (board.unsentRows.sum() + board.givenUpRows.sum() > 0) {
            missed.add("rate");
        }
        if (board.durableLagGrew()) {
            missed.add("durable_lag_growth");
        }
        if (!drained) {
            missed.add("drain");
        }
        return missed;
    }
}
