package io.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.cli.api.Api;
import io.tidewater.cli.api.Http;
import io.tidewater.core.schema.Identifiers;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "follow",
        description = {
            "Print a table's rows as they come, each once.",
            "Each line is a JSON object with 'columns', 'rows' and the 'cut' from which to resume."
        })
final class FollowCommand extends Subcommand {
    private static final long TIMEOUT_MILLIS = 60_000;

    @Parameters(paramLabel = "TABLE", description = "The table's name.")
    private String table;

    @Option(names = "--since", paramLabel = "TOKEN", description = "Start after this cut. Default: at the first row")
    private @Nullable String since;

    @Option(
            names = "--level",
            paramLabel = "L",
            defaultValue = "replicated",
            description = "replicated (default) or durable.")
    private String level;

    @Option(names = "--lines", paramLabel = "N", description = "Stop after this many lines.")
    private long lines = Long.MAX_VALUE;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
        Api api = cluster.api(TIMEOUT_MILLIS);
        ObjectNode request = Api.object()
                .put("sql", "SELECT * FROM %s ORDER BY _partition, _position".formatted(Identifiers.quote(table)))
                .put("follow", level)
                .put("since", since);
        for (long left = lines; left > 0; ) {
            String text;
            try (InputStream body = api.postForStream("/v1/sql", request).body()) {
                text = new String(body.readAllBytes(), UTF_8);
            }
            JsonNode answer = Http.JSON.readTree(text);
            request.set("since", answer.get("cut"));
            if (!answer.path("rows").isEmpty()) {
                // The node's own text, so that every value keeps its spelling. JSON has no line break within a value.
                out().println(text.replace("\n", ""));
                left--;
            }
        }
        return 0;
    }
}
