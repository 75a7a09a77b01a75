package io.tidewater.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.cli.api.Api;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cluster",
        description = {
            "Drain or remove a node, finish an upgrade, or decide a recovery that waits.",
            "  drain NODE          move its partitions to other nodes",
            "  undrain NODE        let it hold partitions again",
            "  remove NODE         take it out of the cluster",
            "  raise-level         finish an upgrade, so that no node can go back",
            "  declare-gone NODE   let recoveries go on without its disk",
            "  trust-disks         let restarted voters go on without proof of their disks",
            "  discard-logs        restore from the store although some logs survive"
        })
final class ClusterCommand extends Subcommand {
    private static final List<String> ACTIONS =
            List.of("drain", "undrain", "remove", "raise-level", "declare-gone", "trust-disks", "discard-logs");

    @Parameters(index = "0", paramLabel = "ACTION", description = "One of those above.")
    private String action;

    @Parameters(index = "1", arity = "0..1", paramLabel = "NODE", description = "The node's ID.")
    private @Nullable String node;

    @Option(
            names = "--confirm",
            description = "Go ahead with an action that cannot be undone. Without it, see the risk.")
    private boolean confirm;

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            defaultValue = "60s",
            converter = Millis.class,
            description = "How long to wait. Default: ${DEFAULT-VALUE}")
    private long timeoutMillis;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
        if (!ACTIONS.contains(action)) {
            throw new IllegalArgumentException("ACTION is one of " + String.join(", ", ACTIONS));
        }
        if (List.of("raise-level", "trust-disks", "discard-logs").contains(action) != (node == null)) {
            throw new IllegalArgumentException(action + (node == null ? " needs a node's ID" : " is for all nodes"));
        }
        ObjectNode request = Api.object().put("confirm", confirm);
        if (node != null) {
            request.put("node", node);
        }
        String risk = cluster.api(timeoutMillis)
                .post("/v1/cluster/" + action, request)
                .path("risk")
                .asText();
        if (action.equals("remove") && node != null) {
            String removed = node;
            cluster.local().ifPresent(local -> local.forget(removed));
        }
        out().println(("Done. " + risk).strip());
        return 0;
    }
}
