package io.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.cli.api.Api;
import io.tidewater.cli.shell.Script;
import io.tidewater.cli.shell.SqlShell;
import io.tidewater.cli.shell.StatementRunner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "sql",
        description = {
            "Run SQL, or open a shell.",
            "Without QUERY it reads standard input. Semicolons separate statements, and the first error ends a script."
        })
final class SqlCommand extends Subcommand {
    @Parameters(paramLabel = "QUERY", arity = "0..1", description = "The SQL, in quotes.")
    private @Nullable String query;

    @Option(names = "--after", paramLabel = "TOKEN", description = "Include at least this token's rows.")
    private List<String> after = new ArrayList<>();

    @Option(names = "--at", paramLabel = "TOKEN", description = "Read exactly this cut.")
    private List<String> at = new ArrayList<>();

    @Option(names = "--since", paramLabel = "TOKEN", description = "Read only the rows after this cut.")
    private List<String> since = new ArrayList<>();

    @Option(names = "--changes", description = "With --since, also read the rows that have gone, whose _sign is -1.")
    private boolean changes;

    @Mixin
    private RemovedRowOptions removed;

    @Option(
            names = "--format",
            paramLabel = "F",
            defaultValue = "table",
            description = "table, csv or json. Default: table")
    private StatementRunner.Format format;

    @Option(names = "--stale-ok", description = "Read a partition that cannot be reached at an older position.")
    private boolean staleOk;

    @Option(names = "--level", paramLabel = "L", description = "For INSERT: accepted, replicated (default) or durable.")
    private @Nullable String level;

    @Option(
            names = "--producer",
            paramLabel = "ID",
            description = "With --sequence, makes one change of rows safe to run again.")
    private @Nullable String producer;

    @Option(names = "--sequence", paramLabel = "N", description = "The producer's next number in the table, from 0.")
    private @Nullable Long sequence;

    @Option(
            names = "--generation",
            paramLabel = "G",
            description = "The one that the producer's last status call gave. Default: 0")
    private @Nullable Integer generation;

    @Option(
            names = "--table-id",
            paramLabel = "ID",
            description = "For a retry with --sequence: the table that the first attempt reported.")
    private @Nullable Long tableId;

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            defaultValue = "60s",
            converter = Millis.class,
            description = "For each statement. Default: ${DEFAULT-VALUE}")
    private long timeoutMillis;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
        ObjectNode options = Api.object().put("stale_ok", staleOk);
        after.forEach(options.putArray("after")::add);
        at.forEach(options.putArray("at")::add);
        since.forEach(options.putArray("since")::add);
        removed.addTo(options);
        if (changes) {
            options.put("changes", true);
        }
        if (level != null) {
            options.put("level", level);
        }
        Api api = cluster.api(timeoutMillis);
        if (producer != null || sequence != null || generation != null || tableId != null) {
            if (producer == null
                    || sequence == null
                    || query == null
                    || Script.split(query).all().size() != 1) {
                throw new IllegalArgumentException(
                        "--producer and --sequence go together, and with a QUERY of one statement");
            }
            options.put("producer", producer)
                    .put("sequence", sequence)
                    .put("generation", Objects.requireNonNullElse(generation, 0));
            (tableId != null ? Optional.of(tableId.toString()) : targetOf(query, api))
                    .ifPresent(id -> options.put("table_id", id));
        }
        StatementRunner runner = new StatementRunner(api, options, format, out(), err());
        if (query == null && SqlShell.isInteractive()) {
            out().println("Connected to " + api.choose() + ". End statements with ';'. Type \\? for help.");
            new SqlShell(runner, out(), err(), failure -> Tidewater.report(failure, err())).run();
            return 0;
        }
        String text = query != null ? query : readInput();
        for (String statement : Script.split(text).all()) {
            runner.run(statement);
        }
        return 0;
    }

    /**
     * It is said beforehand, since the command may be killed. There is none if another table has had the name: this run may be a
     * retry, which the node looks for only in a request without an ID.
     */
    private Optional<String> targetOf(String statement, Api api) throws IOException {
        JsonNode target = api.post("/v1/sql", Api.object().put("sql", "SHOW TARGET OF " + statement))
                .at("/rows/0");
        String id = target.path(1).asText();
        boolean isNew = id.equals("0");
        if (!isNew
                && api.get(Api.tablePath(target.path(0).asText()))
                        .path("has_former_holder")
                        .asBoolean()) {
            return Optional.empty();
        }
        err().println("To retry this on the same table, even if names are swapped meanwhile, add --table-id " + id);
        err().flush();
        return Optional.of(id);
    }

    private static String readInput() throws IOException {
        try {
            return UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(System.in.readAllBytes()))
                    .toString();
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException("Standard input is not valid UTF-8", e);
        }
    }
}
