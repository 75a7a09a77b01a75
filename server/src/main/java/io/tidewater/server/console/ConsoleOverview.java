package io.tidewater.server.console;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.core.Deadline;
import io.tidewater.core.protocol.Laggard;
import io.tidewater.core.protocol.Watermarks;
import io.tidewater.cuts.TableProgress;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.HttpRoutes;
import io.tidewater.server.http.Json;
import io.tidewater.server.http.RequestArguments;
import io.tidewater.server.service.Services;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SystemTable;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What the console polls: the nodes, and one table's stages. */
public final class ConsoleOverview {
    private static final int MAX_NAMED_LAGGARDS = 100;

    private final Services services;
    private final SystemTable nodes;
    private final String nodeId;

    public ConsoleOverview(Services services, List<SystemTable> systemTables, String nodeId, HttpRoutes routes) {
        this.nodeId = nodeId;
        this.services = services;
        this.nodes = systemTables.stream()
                .filter(table -> table.name().equals("nodes"))
                .findFirst()
                .orElseThrow();
        // Not among the console's files, whose paths need no key.
        routes.add("POST", "/console/data/overview", (exchange, _) -> answer(exchange));
    }

    private void answer(Exchange exchange) throws IOException {
        RequestArguments arguments = RequestArguments.ofBody(exchange, "table");
        String wanted = arguments.text("table");
        Deadline deadline = arguments.deadline();
        List<TableDefinition> tables = services.cluster()
                .state()
                .liveTables()
                .map(TablePlacement::definition)
                .filter(table -> exchange.access().allows(Access.Right.READ, table))
                .sorted(Comparator.comparing(TableDefinition::name))
                .toList();
        Optional<CompletableFuture<TableProgress>> progress = tables.stream()
                .filter(table -> table.name().equals(wanted))
                .findFirst()
                .or(() -> tables.stream().findFirst())
                .map(table -> services.stages().progress(table.id(), deadline));

        ObjectNode body = Json.object()
                .putPOJO("tables", tables.stream().map(TableDefinition::name).toList())
                .put("node_id", nodeId)
                .put("reads_all", exchange.access().allows(Access.Right.READ, ""));
        ConsoleRows.of(nodes, exchange.access(), deadline).forEach(body.putArray("nodes")::add);
        progress.ifPresent(asked -> addStages(body, asked.join()));
        Json.send(exchange, 200, body);
    }

    private static void addStages(ObjectNode body, TableProgress progress) {
        ArrayNode stages =
                body.put("table", progress.table().definition().name()).putArray("stages");
        for (TableProgress.OfStage stage : progress.stages()) {
            List<Laggard> behind = progress.behind(stage);
            ObjectNode json =
                    stages.addObject().put("stage", stage.stage().name()).put("late", behind.size());
            ArrayNode lags = json.putArray("lags");
            for (int partition = 0; partition < stage.positions().length; partition++) {
                lags.add(stage.positions()[partition] == Watermarks.UNPROVEN ? -1 : stage.lagMillis()[partition]);
            }
            ArrayNode named = json.putArray("behind");
            behind.stream()
                    .limit(MAX_NAMED_LAGGARDS)
                    .forEach(laggard -> named.addObject()
                            .put("partition", laggard.partition())
                            .put("reason", laggard.reason()));
        }
    }
}
