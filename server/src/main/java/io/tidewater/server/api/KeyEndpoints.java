package io.tidewater.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.core.Deadline;
import io.tidewater.server.auth.ApiKey;
import io.tidewater.server.auth.Authenticator;
import io.tidewater.server.auth.Grants;
import io.tidewater.server.auth.KeyRing;
import io.tidewater.server.auth.ViewIds;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.HttpRoutes;
import io.tidewater.server.http.Json;
import io.tidewater.server.http.RequestArguments;
import io.tidewater.server.service.Services;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.QueryQuota;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Creates, lists, confirms and revokes API keys. Each of those needs the admin right on all tables. */
public final class KeyEndpoints {
    private static final int VIEW_RIGHTS_LEVEL = 7;
    private static final String ALL_TABLES = "*";
    private static final String RATE = "queries_per_second";
    private static final String CONCURRENCY = "concurrent_queries";

    private final Services services;
    private final Authenticator authenticator;
    private final KeyRing ring;

    public KeyEndpoints(Services services, Authenticator authenticator, KeyRing ring, HttpRoutes routes) {
        this.services = services;
        this.authenticator = authenticator;
        this.ring = ring;
        routes.add("POST", "/v1/keys", (exchange, _) -> create(exchange));
        routes.add("GET", "/v1/keys", (exchange, _) -> list(exchange));
        routes.add("POST", "/v1/keys/confirm", (exchange, _) -> confirm(exchange));
        routes.add("POST", "/v1/keys/revoke", (exchange, _) -> revoke(exchange));
    }

    private void create(Exchange exchange) throws IOException {
        exchange.access().require(Access.Right.ADMIN, "");
        if (!authenticator.required()) {
            throw RequestArguments.invalid("This cluster lets everyone in, so a key would limit nobody. "
                    + "Set auth.admin_key and cluster.secret, or start it with 'up --secure'");
        }
        RequestArguments arguments = RequestArguments.ofBody(
                exchange, "principal", "read", "write", "delete", "erase", "admin", RATE, CONCURRENCY);
        Deadline deadline = arguments.deadline();
        // A name must mean the table that has it now.
        services.cluster().refresh(deadline).join();
        Grants grants = new Grants(
                tableIds(arguments, "read", deadline),
                tableIds(arguments, "write", deadline),
                tableIds(arguments, "delete", deadline),
                tableIds(arguments, "erase", deadline),
                tableIds(arguments, "admin", deadline));
        if (Stream.of(Access.Right.values()).map(grants::tablesWith).allMatch(Set::isEmpty)) {
            throw RequestArguments.invalid(
                    "Give the key a right: name tables, or *, for read, write, delete, erase or admin");
        }
        QueryQuota.Limits limits = new QueryQuota.Limits(limit(arguments, RATE), limit(arguments, CONCURRENCY));
        KeyRing.Issued issued = ring.create(arguments.text("principal"), grants, limits, exchange.access(), deadline);
        exchange.setHeader("cache-control", "no-store");
        Json.send(exchange, 200, describe(issued.key()).put("key", issued.text()));
    }

    private void list(Exchange exchange) {
        exchange.access().require(Access.Right.ADMIN, "");
        ObjectNode body = Json.object();
        ArrayNode keys = body.putArray("keys");
        ring.all().forEach(key -> keys.add(describe(key)));
        ring.unconfirmed().forEach(key -> keys.add(describe(key).put("unconfirmed", true)));
        Json.send(exchange, 200, body);
    }

    private void confirm(Exchange exchange) throws IOException {
        exchange.access().require(Access.Right.ADMIN, "");
        RequestArguments arguments = RequestArguments.ofBody(exchange, "id");
        ring.confirm(arguments.text("id"), exchange.access(), arguments.deadline());
        Json.send(exchange, 200, Json.object().put("confirmed", true));
    }

    private void revoke(Exchange exchange) throws IOException {
        exchange.access().require(Access.Right.ADMIN, "");
        RequestArguments arguments = RequestArguments.ofBody(exchange, "id");
        ring.revoke(arguments.text("id"), exchange.access(), arguments.deadline());
        Json.send(exchange, 200, Json.object().put("revoked", true));
    }

    private static int limit(RequestArguments arguments, String name) {
        int limit = arguments.has(name) ? (int) arguments.number(name, Integer.MAX_VALUE) : 0;
        if (arguments.has(name) && limit == 0) {
            throw RequestArguments.invalid("'%s' must be at least 1; leave it out for no limit".formatted(name));
        }
        return limit;
    }

    private Set<Long> tableIds(RequestArguments arguments, String right, Deadline deadline) {
        Set<Long> ids = new HashSet<>();
        for (JsonNode name : arguments.list(right)) {
            if (!name.isTextual()) {
                throw RequestArguments.invalid("'%s' must be an array of table names".formatted(right));
            }
            Optional<Long> view = services.cluster()
                    .state()
                    .findTableOfView(name.textValue())
                    .map(table -> ViewIds.of(table.definition()).get(name.textValue()));
            if (view.isPresent()) {
                if (!right.equals("read") || services.cluster().featureLevel() < VIEW_RIGHTS_LEVEL) {
                    throw RequestArguments.invalid("The only right on a view is read, and it needs feature level 7");
                }
                ids.add(view.get());
                continue;
            }
            ids.add(
                    name.textValue().equals(ALL_TABLES)
                            ? Grants.ALL_TABLES
                            : services.tables()
                                    .byName(name.textValue(), deadline)
                                    .join()
                                    .definition()
                                    .id());
        }
        return ids;
    }

    /** Tables and views have their present names, and dropped ones are left out. */
    private ObjectNode describe(ApiKey key) {
        ObjectNode body = Json.object()
                .put("id", key.id())
                .put("principal", key.principal())
                .put("created_at", Instant.ofEpochMilli(key.createdMillis()).toString());
        ClusterState state = services.cluster().state();
        for (Access.Right right : Access.Right.values()) {
            ArrayNode names = body.putArray(right.name().toLowerCase(Locale.ROOT));
            Set<Long> granted = key.grants().tablesWith(right);
            if (granted.contains(Grants.ALL_TABLES)) {
                names.add(ALL_TABLES);
            }
            state.liveTables()
                    .map(TablePlacement::definition)
                    .flatMap(table -> Stream.concat(
                            Stream.of(Map.entry(table.name(), table.id())), ViewIds.of(table).entrySet().stream()))
                    .filter(named -> granted.contains(named.getValue()))
                    .map(Map.Entry::getKey)
                    .sorted()
                    .forEach(names::add);
        }
        QueryQuota.Limits limits = Objects.requireNonNullElse(key.limits(), QueryQuota.Limits.NONE);
        if (limits.queriesPerSecond() > 0) {
            body.put(RATE, limits.queriesPerSecond());
        }
        if (limits.concurrentQueries() > 0) {
            body.put(CONCURRENCY, limits.concurrentQueries());
        }
        return body;
    }
}
