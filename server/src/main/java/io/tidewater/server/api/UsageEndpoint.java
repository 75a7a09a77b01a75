package io.tidewater.server.api;

import io.tidewater.core.Deadline;
import io.tidewater.cuts.Stages;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.HttpRoutes;
import io.tidewater.server.http.Json;
import io.tidewater.server.http.RequestArguments;
import io.tidewater.server.service.Services;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;

/** Tells a loader, which may lack the read right, whether a table has ever had a row. */
public final class UsageEndpoint {
    /** A partition without a leader must not hold up a load into the others. */
    private static final long MAX_MILLIS = 5_000;

    private final Services services;

    public UsageEndpoint(Services services, HttpRoutes routes) {
        this.services = services;
        routes.add("GET", "/v1/tables/*/usage", this::usage);
    }

    private void usage(Exchange exchange, List<String> names) {
        Deadline deadline = RequestArguments.ofQuery(exchange).deadline();
        TableDefinition table =
                services.tables().byName(names.getFirst(), deadline).join().definition();
        Stages.requireAnyRight(exchange.access(), table);
        boolean hasHadRows = services.stages()
                .hasHadRows(table.id(), deadline.atMostMillis(MAX_MILLIS))
                .join();
        Json.send(
                exchange,
                200,
                Json.object().put("table_id", Long.toString(table.id())).put("has_had_rows", hasHadRows));
    }
}
