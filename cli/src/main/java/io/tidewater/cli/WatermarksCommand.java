package io.tidewater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.cli.api.Api;
import io.tidewater.cli.output.TextTable;
import io.tidewater.cli.shell.SqlShell;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "watermarks", description = "Show how far each stage of a table has got.")
final class WatermarksCommand extends Subcommand {
    private static final long TIMEOUT_MILLIS = 10_000;

    enum Format {
        TABLE,
        JSON
    }

    @Parameters(paramLabel = "TABLE", description = "The table's name.")
    private String table;

    @Option(
            names = "--format",
            paramLabel = "F",
            description = "table, a summary; or json, every position. Default: table on a terminal, else json.")
    private @Nullable Format format;

    @Option(names = "--token", paramLabel = "STAGE", description = "Print only this stage's token, for 'sql --at'.")
    private @Nullable String tokenStage;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
        JsonNode answer = cluster.api(TIMEOUT_MILLIS).get(Api.tablePath(table) + "/watermarks");
        if (tokenStage != null) {
            return printToken(answer.path("stages"), tokenStage);
        }
        if (format == null ? SqlShell.isInteractive() : format == Format.TABLE) {
            printSummary(answer.path("stages"));
        } else {
            out().println(answer);
        }
        return 0;
    }

    private int printToken(JsonNode stages, String stage) {
        if (!stages.has(stage)) {
            throw new IllegalArgumentException("Table %s has no stage %s. It has %s"
                    .formatted(
                            table,
                            stage,
                            stages.propertyStream().map(Map.Entry::getKey).toList()));
        }
        if (!stages.path(stage).hasNonNull("token")) {
            err().println("Error: some partitions cannot prove their position in " + stage + " now");
            return 1;
        }
        out().println(stages.path(stage).path("token").asText());
        return 0;
    }

    private void printSummary(JsonNode stages) {
        TextTable summary = new TextTable(out(), List.of("stage", "partitions", "unproven", "behind", "worst"));
        stages.forEachEntry((name, stage) -> {
            JsonNode worst = stage.path("behind").path(0);
            summary.add(List.of(
                    name,
                    Integer.toString(stage.path("positions").size()),
                    Long.toString(stage.path("positions")
                            .valueStream()
                            .filter(JsonNode::isNull)
                            .count()),
                    Integer.toString(stage.path("behind").size()),
                    worst.isMissingNode()
                            ? ""
                            : "partition %s, %s ms: %s"
                                    .formatted(
                                            worst.path("partition"),
                                            worst.path("lag_ms"),
                                            worst.path("reason").asText())));
        });
        summary.flush();
    }
}
