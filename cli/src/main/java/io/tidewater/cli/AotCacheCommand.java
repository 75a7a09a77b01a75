package io.tidewater.cli;

import io.tidewater.server.WarmUpCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import picocli.CommandLine.Command;

/** The training run. {@code bin/tidewater} has the JVM write the cache when it ends. */
@Command(
        name = "aot-cache",
        description = {
            "Make the JDK's ahead-of-time cache, with which a node starts sooner.",
            "Run it on each machine after installing Tidewater or a JDK, with the node's TIDEWATER_JAVA_OPTS."
        })
final class AotCacheCommand extends Subcommand {
    private static final Duration TRAINING = Duration.ofSeconds(40);

    @Override
    public Integer call() throws IOException {
        WarmUpCluster.warmUp(Files.createTempDirectory("tidewater-aot-"), TRAINING);
        return 0;
    }
}
