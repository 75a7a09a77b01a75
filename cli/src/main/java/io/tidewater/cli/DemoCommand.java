package io.tidewater.cli;

import io.tidewater.bench.Demo;
import io.tidewater.cli.local.ClusterSpec;
import io.tidewater.cli.local.LocalCluster;
import io.tidewater.core.Deadline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description =
                "Start a cluster, stream rows, follow one write through every stage, check the answers, and stop.")
final class DemoCommand extends Subcommand {
    private static final long START_MILLIS = 180_000;

    @Option(names = "--keep", description = "Leave the cluster running.")
    private boolean keep;

    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "The cluster's folder. Default: .tidewater with --keep, else one that is deleted afterwards.")
    private @Nullable Path directory;

    @Option(
            names = "--port",
            paramLabel = "P",
            description = "A new cluster's first port. Default: 7400, or any that is free.")
    private @Nullable Integer port;

    private volatile boolean failed;

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean temporary = directory == null && !keep;
        Path folder = temporary
                ? Files.createTempDirectory("tidewater-demo")
                : Objects.requireNonNullElse(directory, Path.of(ClusterOptions.DEFAULT_DIRECTORY));
        LocalCluster cluster = LocalCluster.find(folder).orElseGet(() -> LocalCluster.create(folder, newPlan()));
        // A cluster that was running before is not the demo's to stop.
        boolean stays = keep
                || cluster.names().stream().anyMatch(name -> cluster.pidOf(name).isPresent());
        if (!stays) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(cluster, temporary), "demo-clean-up"));
        }
        out().println("Starting an object store and " + cluster.plan().nodes() + " nodes in " + folder);
        try {
            cluster.up(Deadline.afterMillis(START_MILLIS), err()::println);
            ClusterReport.printProcesses(cluster, out());
            out().println();
            var target =
                    ClusterOptions.targetOf(ClusterOptions.apiOf(cluster, null, 0), cluster.urlOf(LocalCluster.STORE));
            failed = new Demo(target, out()).run() != 0;
        } catch (RuntimeException e) {
            failed = true;
            throw e;
        }
        if (stays) {
            ClusterReport.printNextSteps(cluster, folder, out());
        }
        return failed ? 1 : 0;
    }

    private ClusterSpec newPlan() {
        return port == null
                ? ClusterSpec.preferring(ClusterSpec.DEFAULT_PORT, ClusterSpec.VOTERS)
                : ClusterSpec.of(ClusterSpec.VOTERS, port, Map.of());
    }

    /** It runs as the JVM ends, so also after Ctrl-C. */
    private void cleanUp(LocalCluster cluster, boolean temporary) {
        if (temporary && !failed) {
            cluster.destroy();
            out().println("The cluster is stopped and deleted. To explore one, run the demo with --keep.");
        } else {
            cluster.down();
            out().println("The cluster is stopped. Its data and logs are in " + cluster.directory());
        }
    }
}
