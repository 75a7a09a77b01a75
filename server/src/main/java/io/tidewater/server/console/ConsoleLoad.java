package io.tidewater.server.console;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.core.Deadline;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.HttpRoutes;
import io.tidewater.server.http.Json;
import io.tidewater.server.http.RequestArguments;
import io.tidewater.server.observe.ProducersTable;
import io.tidewater.spi.sql.SystemTable;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** What the console polls about who causes the load, and about the work that keeps failing. */
public final class ConsoleLoad {
    private static final int MAX_PRODUCERS = 10;
    private static final int MAX_FAILURES = 50;

    private final ProducersTable producers;
    private final SystemTable failures;

    public ConsoleLoad(ProducersTable producers, List<SystemTable> systemTables, HttpRoutes routes) {
        this.producers = producers;
        this.failures = systemTables.stream()
                .filter(table -> table.name().equals("failures"))
                .findFirst()
                .orElseThrow();
        routes.add("POST", "/console/data/load", (exchange, _) -> answer(exchange));
    }

    private void answer(Exchange exchange) throws IOException {
        Deadline deadline = RequestArguments.ofBody(exchange).deadline();
        List<ObjectNode> failing =
                ConsoleRows.of(failures, exchange.access(), deadline).toList();
        ObjectNode body = Json.object().put("failure_count", failing.size());
        failing.stream().limit(MAX_FAILURES).forEach(body.putArray("failures")::add);
        if (producers.isAvailable()) {
            List<ObjectNode> rates = ConsoleRows.of(
                            producers, producers.busiest(MAX_PRODUCERS, exchange.access(), deadline))
                    .toList();
            body.putPOJO(
                    "tables",
                    rates.stream()
                            .collect(Collectors.groupingBy(
                                    row -> row.get("table_name").asText(),
                                    Collectors.summingDouble(ConsoleLoad::rateOf))));
            rates.stream()
                    .filter(row -> row.hasNonNull("producer"))
                    .sorted(Comparator.comparingDouble(ConsoleLoad::rateOf).reversed())
                    .limit(MAX_PRODUCERS)
                    .forEach(body.putArray("producers")::add);
        }
        Json.send(exchange, 200, body);
    }

    private static double rateOf(ObjectNode row) {
        return row.get("rows_per_second").asDouble();
    }
}
