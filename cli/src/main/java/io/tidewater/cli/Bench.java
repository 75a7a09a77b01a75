package io.tidewater.cli;

import io.tidewater.bench.BenchCommand;
import io.tidewater.bench.workload.Target;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The load generator, pointed at the cluster that {@code --dir} or {@code --url} names. */
@Command(name = "bench")
final class Bench extends BenchCommand {
    @Mixin
    private ClusterOptions cluster;

    @Override
    protected Target target() {
        return cluster.target();
    }
}
