package io.tidewater.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.cli.api.Api;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "wait", description = "Wait until a stage includes the rows of some tokens.")
final class WaitCommand extends Subcommand {
    @Parameters(paramLabel = "TOKEN", arity = "1..*", description = "From a write, a query or a watermark.")
    private List<String> tokens;

    @Option(
            names = "--stage",
            paramLabel = "S",
            required = true,
            description =
                    "accepted, replicated, queryable, durable, resolved, published, erased, view:NAME or index:NAME.")
    private String stage;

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
        ObjectNode request = Api.object().put("stage", stage);
        tokens.forEach(request.putArray("tokens")::add);
        out().println(cluster.api(timeoutMillis).post("/v1/wait", request));
        return 0;
    }
}
