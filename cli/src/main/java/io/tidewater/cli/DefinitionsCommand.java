package io.tidewater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.cli.api.Api;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "definitions", description = "Print the SQL that makes all tables, views and indexes again.")
final class DefinitionsCommand extends Subcommand {
    private static final long TIMEOUT_MILLIS = 60_000;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
        JsonNode answer =
                cluster.api(TIMEOUT_MILLIS).post("/v1/sql", Api.object().put("sql", "SHOW CREATE ALL"));
        for (JsonNode row : answer.path("rows")) {
            String statement = row.path(0).asText();
            out().println(statement + ";" + System.lineSeparator());
            if (statement.startsWith("--")) {
                err().println(statement.lines().findFirst().orElseThrow());
            }
        }
        return 0;
    }
}
