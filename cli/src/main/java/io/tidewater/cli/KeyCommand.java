package io.tidewater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.cli.api.Api;
import io.tidewater.cli.output.TextTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "key",
        description = "Create, list, confirm or revoke API keys.",
        subcommands = {
            KeyCommand.Create.class,
            KeyCommand.Listing.class,
            KeyCommand.Confirm.class,
            KeyCommand.Revoke.class
        })
final class KeyCommand {
    private static final long TIMEOUT_MILLIS = 60_000;

    private KeyCommand() {}

    @Command(
            name = "create",
            description = {
                "Make a key and print it. It cannot be shown again.",
                "TABLES are names with commas between them, or '*' for all tables, also future ones."
            })
    static final class Create extends Subcommand {
        @Parameters(paramLabel = "PRINCIPAL", description = "Whose key it is. A principal's keys share its producers.")
        private String principal;

        @Option(
                names = "--read",
                paramLabel = "TABLES",
                split = ",",
                description = "It may query these tables, or these views alone.")
        private List<String> read = new ArrayList<>();

        @Option(names = "--write", paramLabel = "TABLES", split = ",", description = "It may add rows to these.")
        private List<String> write = new ArrayList<>();

        @Option(
                names = "--delete",
                paramLabel = "TABLES",
                split = ",",
                description = "It may read and delete their rows.")
        private List<String> delete = new ArrayList<>();

        @Option(
                names = "--erase",
                paramLabel = "TABLES",
                split = ",",
                description = "It may read their rows, and erase them for good.")
        private List<String> erase = new ArrayList<>();

        @Option(
                names = "--admin",
                paramLabel = "TABLES",
                split = ",",
                description = "It may also alter and drop these. With '*' it may do everything.")
        private List<String> admin = new ArrayList<>();

        @Option(
                names = "--queries-per-second",
                paramLabel = "N",
                description = "Each node refuses its queries beyond this rate.")
        private @Nullable Integer queriesPerSecond;

        @Option(
                names = "--concurrent-queries",
                paramLabel = "N",
                description = "Each node runs or queues at most this many of its queries.")
        private @Nullable Integer concurrentQueries;

        @Mixin
        private ClusterOptions cluster;

        @Override
        public Integer call() throws IOException {
            ObjectNode request = Api.object().put("principal", principal);
            read.forEach(request.putArray("read")::add);
            write.forEach(request.putArray("write")::add);
            if (!delete.isEmpty()) {
                delete.forEach(request.putArray("delete")::add);
            }
            if (!erase.isEmpty()) {
                erase.forEach(request.putArray("erase")::add);
            }
            admin.forEach(request.putArray("admin")::add);
            if (queriesPerSecond != null) {
                request.put("queries_per_second", queriesPerSecond);
            }
            if (concurrentQueries != null) {
                request.put("concurrent_queries", concurrentQueries);
            }
            JsonNode created = cluster.api(TIMEOUT_MILLIS).post("/v1/keys", request);
            err().println("Created key " + created.path("id").asText() + ". Keep it now: it cannot be shown again.");
            out().println(created.path("key").asText());
            return 0;
        }
    }

    @Command(name = "list", description = "Show each key's ID, principal, rights and limits.")
    static final class Listing extends Subcommand {
        private static final List<String> COLUMNS = List.of(
                "id",
                "principal",
                "read",
                "write",
                "admin",
                "created_at",
                "queries_per_second",
                "concurrent_queries",
                "delete",
                "erase",
                "unconfirmed");

        @Mixin
        private ClusterOptions cluster;

        @Override
        public Integer call() throws IOException {
            TextTable table = new TextTable(out(), COLUMNS);
            for (JsonNode key : cluster.api(TIMEOUT_MILLIS).get("/v1/keys").path("keys")) {
                table.add(COLUMNS.stream().map(key::path).map(Listing::cell).toList());
            }
            table.flush();
            return 0;
        }

        private static String cell(JsonNode value) {
            return value.isArray()
                    ? value.valueStream().map(JsonNode::asText).collect(Collectors.joining(","))
                    : value.asText();
        }
    }

    @Command(
            name = "confirm",
            description = {
                "Switch on keys that a restore has brought back from a backup.",
                "First revoke again any that were revoked after the backup was taken."
            })
    static final class Confirm extends Subcommand {
        @Parameters(paramLabel = "ID", description = "The keys' IDs, from 'key list'.")
        private List<String> ids = new ArrayList<>();

        @Option(names = "--all", description = "Every key that 'key list' shows as unconfirmed.")
        private boolean all;

        @Mixin
        private ClusterOptions cluster;

        @Override
        public Integer call() throws IOException {
            if (all != ids.isEmpty()) {
                throw new IllegalArgumentException("Give either the keys' IDs or --all");
            }
            Api api = cluster.api(TIMEOUT_MILLIS);
            List<String> chosen = all
                    ? api.get("/v1/keys")
                            .path("keys")
                            .valueStream()
                            .filter(key -> key.path("unconfirmed").asBoolean())
                            .map(key -> key.path("id").asText())
                            .toList()
                    : ids;
            if (chosen.isEmpty()) {
                out().println("No key waits to be confirmed.");
            }
            for (String id : chosen) {
                api.post("/v1/keys/confirm", Api.object().put("id", id));
                out().println("Confirmed key " + id + ".");
            }
            return 0;
        }
    }

    @Command(name = "revoke", description = "End a key, also on the connections that are open.")
    static final class Revoke extends Subcommand {
        @Parameters(paramLabel = "ID", description = "The key's ID, from 'key list'.")
        private String id;

        @Mixin
        private ClusterOptions cluster;

        @Override
        public Integer call() throws IOException {
            cluster.api(TIMEOUT_MILLIS).post("/v1/keys/revoke", Api.object().put("id", id));
            out().println("Revoked key " + id + ".");
            return 0;
        }
    }
}
