package io.tidewater.cli;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.cli.api.Api;
import io.tidewater.core.schema.Identifiers;
import java.io.IOException;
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

    /** It keeps every digit. */
    private static final JsonMapper EXACT = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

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
            JsonNode answer =
                    EXACT.readTree(api.postForStream("/v1/sql", request).body());
            request.set("since", answer.get("cut"));
            if (!answer.path("rows").isEmpty()) {
                out().println(answer);
                left--;
            }
        }
        return 0;
    }
}
