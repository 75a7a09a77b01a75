package io.tidewater.cli;

import io.tidewater.check.CheckCommand;
import io.tidewater.check.CheckOptions;
import io.tidewater.check.Testbed;
import io.tidewater.cli.local.LocalCluster;
import io.tidewater.cli.local.Plan;
import io.tidewater.server.Node;
import io.tidewater.spi.node.Settings;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

/** The fault checker, run on a local cluster of its own. */
@Command(name = "check")
final class Check extends CheckCommand {
    @Override
    protected Testbed testbed(Path directory, CheckOptions options, Function<String, List<String>> launcher) {
        new Settings(options.settings()).verify(Node.SETTINGS);
        Plan plan = options.port() == 0
                ? Plan.onFreePorts(options.nodes(), options.settings())
                : Plan.of(options.nodes(), options.port(), options.settings());
        LocalCluster cluster = LocalCluster.create(directory, plan.withVoters(options.voters()))
                .launchingWith(launcher);
        // The cluster reads its plan from disk for each address, which is too slow for every request.
        Map<String, URI> urls = cluster.names().stream().collect(Collectors.toMap(name -> name, cluster::urlOf));
        return new LocalTestbed(cluster, plan.nodeIds(), urls);
    }

    @Override
    protected List<String> selfCommand() {
        return List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                Tidewater.class.getName());
    }

    private record LocalTestbed(LocalCluster cluster, List<String> nodes, Map<String, URI> urls) implements Testbed {
        @Override
        public URI urlOf(String name) {
            return Objects.requireNonNull(urls.get(name));
        }

        @Override
        public String storeAccessKey() {
            return cluster.plan().accessKey();
        }

        @Override
        public String storeSecretKey() {
            return cluster.plan().secretKey();
        }

        @Override
        public Path stateOf(String name) {
            return cluster.stateOf(name);
        }

        @Override
        public String tailOf(String name) {
            return cluster.tailOf(name);
        }

        @Override
        public boolean isRunning(String name) {
            return cluster.pidOf(name).isPresent();
        }

        @Override
        public void start(String name) {
            cluster.start(name);
        }

        @Override
        public void stop(String name) {
            cluster.stop(List.of(name));
        }

        @Override
        public void kill(List<String> names) {
            cluster.kill(names);
        }

        @Override
        public void pause(String name) {
            cluster.pause(name);
        }

        @Override
        public void resume(String name) {
            cluster.resume(name);
        }

        @Override
        public void dumpThreads(String name) {
            cluster.dumpThreads(name);
        }

        @Override
        public void wipe(String name) {
            cluster.wipe(name);
        }
    }
}
