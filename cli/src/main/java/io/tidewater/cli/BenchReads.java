package io.tidewater.cli;

import io.tidewater.bench.peak.PeakCommand;
import io.tidewater.bench.workload.Target;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The benchmark of short reads, pointed at the cluster that {@code --dir} or {@code --url} names. */
@Command(name = "bench-reads")
final class BenchReads extends PeakCommand {
    @Mixin
    private ClusterOptions cluster;

    @Override
    protected Target target() {
        return cluster.target();
    }
}
