package io.tidewater.cli;

import io.tidewater.bench.history.HistoryCommand;
import io.tidewater.bench.workload.Target;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The benchmark of history, pointed at the cluster that {@code --dir} or {@code --url} names. */
@Command(name = "bench-history")
final class BenchHistory extends HistoryCommand {
    @Mixin
    private ClusterOptions cluster;

    @Override
    protected Target target() {
        return cluster.target();
    }
}
