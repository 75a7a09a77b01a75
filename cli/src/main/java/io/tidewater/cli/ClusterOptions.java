package io.tidewater.cli;

import io.tidewater.bench.workload.Target;
import io.tidewater.cli.api.Api;
import io.tidewater.cli.api.UnreachableException;
import io.tidewater.cli.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a client command finds its cluster. */
final class ClusterOptions {
    static final String DEFAULT_DIRECTORY = ".tidewater";

    @Option(names = "--dir", paramLabel = "D", description = "A local cluster's folder. Default: " + DEFAULT_DIRECTORY)
    private @Nullable Path directory;

    @Option(names = "--url", paramLabel = "URL", split = ",", description = "Nodes' HTTP addresses, instead of --dir.")
    private List<String> urls = new ArrayList<>();

    @Option(
            names = "--key",
            paramLabel = "KEY",
            defaultValue = "${env:TIDEWATER_KEY}",
            description =
                    "The API key. Other users can see arguments, so prefer --key-file, or TIDEWATER_KEY in the environment.")
    private @Nullable String key;

    @Option(names = "--key-file", paramLabel = "FILE", description = "A file that holds the API key.")
    private @Nullable Path keyFile;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            defaultValue = "${env:TIDEWATER_CA_FILE}",
            description =
                    "With --url, the authorities to trust, as PEM. Default: TIDEWATER_CA_FILE, or else the JDK's.")
    private @Nullable Path caFile;

    static LocalCluster requireCluster(Path directory) {
        return LocalCluster.find(directory)
                .orElseThrow(() -> new UnreachableException(
                        "There is no cluster in %s. Start one with '%s up', or name another with --dir"
                                .formatted(directory, Tidewater.commandName())));
    }

    /** Empty with {@code --url}. */
    Optional<LocalCluster> local() {
        if (urls.isEmpty()) {
            return Optional.of(requireCluster(Objects.requireNonNullElse(directory, Path.of(DEFAULT_DIRECTORY))));
        }
        if (directory != null) {
            throw new IllegalArgumentException("Give either --dir or --url");
        }
        return Optional.empty();
    }

    Api api(long timeoutMillis) {
        String given = keyFile == null ? key : read(keyFile);
        return local().map(cluster -> apiOf(cluster, given, timeoutMillis))
                .orElseGet(() -> new Api(urls.stream().map(this::parse).toList(), given, caFile, timeoutMillis));
    }

    /** The same cluster, for commands that use the Java client. */
    Target target() {
        return targetOf(
                api(0),
                local().filter(local -> local.plan().hasOwnStore())
                        .map(local -> local.urlOf(LocalCluster.STORE))
                        .orElse(null));
    }

    static Target targetOf(Api api, @Nullable URI storeUrl) {
        List<String> addresses = api.nodes().stream()
                .map(node -> api.healthOf(node).body().path("native").asText())
                .filter(address -> !address.isEmpty())
                .toList();
        if (addresses.isEmpty()) {
            throw new UnreachableException("No node answers at %s: %s"
                    .formatted(
                            api.nodes(),
                            api.healthOf(api.nodes().getFirst()).waitingFor().orElse("no address")));
        }
        boolean usesTls = api.nodes().getFirst().getScheme().equals("https");
        return new Target(addresses, api.key(), usesTls, api.caFile(), storeUrl);
    }

    /** It asks only nodes that are running, since another cluster may have taken a stopped node's port. */
    static Api apiOf(LocalCluster cluster, @Nullable String key, long timeoutMillis) {
        List<URI> running = cluster.plan().nodeIds().stream()
                .filter(id -> cluster.pidOf(id).isPresent())
                .map(cluster::urlOf)
                .toList();
        if (running.isEmpty()) {
            throw new UnreachableException("The cluster in %s is stopped. Start it with '%s up'"
                    .formatted(cluster.directory(), Tidewater.commandName()));
        }
        return new Api(
                running,
                key != null ? key : cluster.plan().settings().get("auth.admin_key"),
                cluster.plan().caFile(),
                timeoutMillis);
    }

    private static String read(Path file) {
        try {
            return Files.readString(file).strip();
        } catch (IOException e) {
            throw new IllegalArgumentException("Cannot read the key file " + file, e);
        }
    }

    private URI parse(String url) {
        URI parsed = URI.create(url.contains("://") ? url : (caFile == null ? "http://" : "https://") + url);
        if (parsed.getHost() == null || !parsed.getScheme().matches("https?")) {
            throw new IllegalArgumentException("--url takes addresses such as http://127.0.0.1:7401, not " + url);
        }
        return parsed;
    }
}
