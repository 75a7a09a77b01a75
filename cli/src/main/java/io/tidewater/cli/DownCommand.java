package io.tidewater.cli;

import io.tidewater.cli.local.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "down", description = "Stop a local cluster, and keep its data.")
final class DownCommand extends Subcommand {
    @Option(
            names = "--dir",
            paramLabel = "D",
            defaultValue = ClusterOptions.DEFAULT_DIRECTORY,
            description = "The cluster's folder. Default: ${DEFAULT-VALUE}")
    private Path directory;

    @Override
    public Integer call() {
        LocalCluster cluster = ClusterOptions.requireCluster(directory);
        cluster.down();
        out().println("The cluster is stopped. Its data stays in " + directory);
        return 0;
    }
}
