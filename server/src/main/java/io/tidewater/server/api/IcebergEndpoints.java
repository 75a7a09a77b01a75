package io.tidewater.server.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.LakePart;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.HttpRoutes;
import io.tidewater.server.http.IcebergErrors;
import io.tidewater.server.http.Json;
import io.tidewater.server.service.Services;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.function.BiFunction;

/** The reading half of Iceberg's REST catalog, with one namespace. Readers bring their own keys for the store. */
public final class IcebergEndpoints {
    private static final String NAMESPACE = "default";
    private static final String ONLY_NAMESPACE = "The only namespace is " + NAMESPACE;
    private static final String PREFIX = "/iceberg/v1";
    private static final long TIMEOUT_MILLIS = 30_000;

    private final Services services;
    private final LakePart lake;

    public IcebergEndpoints(Services services, LakePart lake, HttpRoutes routes) {
        this.services = services;
        this.lake = lake;
        add(routes, "/config", (_, _) -> config());
        add(routes, "/namespaces", (exchange, _) -> namespaces(exchange));
        add(routes, "/namespaces/*", (_, _) -> namespace());
        add(routes, "/namespaces/*/tables", (exchange, _) -> tables(exchange));
        add(routes, "/namespaces/*/tables/*", (exchange, names) -> table(exchange, names.getLast()));
    }

    private static void add(HttpRoutes routes, String path, BiFunction<Exchange, List<String>, ObjectNode> answer) {
        routes.add("GET", PREFIX + path, (exchange, names) -> {
            if (!names.isEmpty() && !names.getFirst().equals(NAMESPACE)) {
                // Iceberg's client tries t.snapshots as a table of that namespace first, and expects a missing table.
                notFound(exchange, names.size() > 1, ONLY_NAMESPACE);
                return;
            }
            try {
                Json.send(exchange, exchange.method().equals("HEAD") ? 204 : 200, answer.apply(exchange, names));
            } catch (RuntimeException e) {
                TidewaterException failure = TidewaterException.from(e);
                if (failure.code() != ErrorCode.NOT_FOUND) {
                    throw failure;
                }
                notFound(exchange, names.size() > 1, failure.problem().message());
            }
        });
    }

    /** Naming the endpoints tells clients that nothing can be changed here. */
    private static ObjectNode config() {
        ObjectNode config = Json.object();
        config.putObject("defaults");
        config.putObject("overrides");
        ArrayNode endpoints = config.putArray("endpoints");
        for (String path : List.of("", "/{namespace}", "/{namespace}/tables", "/{namespace}/tables/{table}")) {
            endpoints.add("GET /v1/{prefix}/namespaces" + path);
            if (path.endsWith("}")) {
                endpoints.add("HEAD /v1/{prefix}/namespaces" + path);
            }
        }
        return config;
    }

    private static ObjectNode namespaces(Exchange exchange) {
        ObjectNode body = Json.object();
        ArrayNode namespaces = body.putArray("namespaces");
        String parent = String.join("", exchange.queryParameters().getOrDefault("parent", List.of()));
        if (parent.isEmpty()) {
            namespaces.addArray().add(NAMESPACE);
        } else if (!parent.equals(NAMESPACE)) {
            throw new TidewaterException(ErrorCode.NOT_FOUND, ONLY_NAMESPACE);
        }
        return body;
    }

    private static ObjectNode namespace() {
        ObjectNode body = Json.object();
        body.putArray("namespace").add(NAMESPACE);
        body.putObject("properties");
        return body;
    }

    private ObjectNode tables(Exchange exchange) {
        ObjectNode body = Json.object();
        ArrayNode identifiers = body.putArray("identifiers");
        services.cluster()
                .state()
                .liveTables()
                .map(table -> table.definition().name())
                .filter(name -> exchange.access().allows(Access.Right.READ, name))
                .sorted()
                .forEach(name -> identifiers
                        .addObject()
                        .put("name", name)
                        .putArray("namespace")
                        .add(NAMESPACE));
        return body;
    }

    private ObjectNode table(Exchange exchange, String name) {
        Deadline deadline = Deadline.afterMillis(TIMEOUT_MILLIS);
        TableDefinition table = services.tables().byName(name, deadline).join().definition();
        exchange.access().require(Access.Right.READ, table);
        if (exchange.method().equals("HEAD")) {
            return Json.object();
        }
        LakePart.Metadata metadata = lake.lease(table.id(), deadline);
        announceEdits(table.id());
        ObjectNode body = Json.object()
                .put("metadata-location", metadata.location())
                .putRawValue("metadata", new RawValue(metadata.json()));
        body.putObject("config");
        return body;
    }

    /** The catalog has an edit before other reads do. No read may lack one that an outside reader has had. */
    private void announceEdits(long tableId) {
        if (services.cluster().state().table(tableId).definition().isEdited()) {
            Deadline deadline = Deadline.afterMillis(TIMEOUT_MILLIS);
            // The committer may have published a later version than this node knows.
            deadline.await(lake.catalog().whenCurrent(tableId, deadline));
            services.stages()
                    .editCommits()
                    .confirm(tableId, lake.catalog().edits().known(tableId).count(), deadline);
        }
    }

    private static void notFound(Exchange exchange, boolean isTable, String message) {
        String type = isTable ? "NoSuchTableException" : "NoSuchNamespaceException";
        Json.send(exchange, 404, IcebergErrors.of(404, type, message));
    }
}
