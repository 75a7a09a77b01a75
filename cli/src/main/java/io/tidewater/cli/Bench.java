package io.tidewater.cli;

import io.tidewater.bench.BenchCommand;
import io.tidewater.bench.Target;
import io.tidewater.cli.api.Api;
import io.tidewater.cli.api.UnreachableException;
import io.tidewater.cli.local.LocalCluster;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The load generator, pointed at the cluster that {@code --dir} or {@code --url} names. */
@Command(name = "bench")
final class Bench extends BenchCommand {
    @Mixin
    private ClusterOptions cluster;

    @Override
    protected Target target() {
        return targetOf(
                cluster.api(0),
                cluster.local()
                        .filter(local -> local.plan().hasOwnStore())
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
}
