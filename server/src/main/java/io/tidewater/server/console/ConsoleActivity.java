package io.tidewater.server.console;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.core.Deadline;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.HttpRoutes;
import io.tidewater.server.http.Json;
import io.tidewater.server.http.RequestArguments;
import io.tidewater.server.observe.MetricHistory;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SqlService;
import io.tidewater.spi.sql.SystemTable;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** What the console polls less often: the last hour, and the running and slow statements. */
public final class ConsoleActivity {
    private static final int MAX_QUERIES = 30;
    private static final Set<String> ENDED = Set.of("finished", "failed");

    private final MetricHistory trends;
    private final SystemTable queries;

    public ConsoleActivity(MetricHistory trends, SystemTable queries, HttpRoutes routes) {
        this.trends = trends;
        this.queries = queries;
        routes.add("POST", "/console/data/trends", (exchange, _) -> trends(exchange));
        routes.add("POST", "/console/data/queries", (exchange, _) -> queries(exchange));
    }

    private void trends(Exchange exchange) throws IOException {
        MetricHistory.Hour hour = trends.worst(RequestArguments.ofBody(exchange).deadline());
        ObjectNode body = Json.object()
                .put("step_ms", MetricHistory.STEP_MILLIS)
                .putPOJO("latency", hour.latency())
                .putPOJO("lag", hour.lag());
        Json.send(exchange, 200, body);
    }

    /** Those that have not ended come first, the oldest on top. Then come the slow ones, the latest on top, and last the followers. */
    private void queries(Exchange exchange) throws IOException {
        Deadline deadline = RequestArguments.ofBody(exchange).deadline();
        ObjectNode body = Json.object().put("may_cancel", exchange.access().allows(Access.Right.ADMIN, ""));
        List<ObjectNode> all =
                ConsoleRows.of(queries, exchange.access(), deadline).toList();
        body.put("followers", all.stream().filter(ConsoleActivity::isFollower).count());
        Set<String> ids =
                all.stream().map(query -> query.get("query_id").asText()).collect(Collectors.toSet());
        all.stream()
                .filter(query -> !ids.contains(query.get("part_of").asText()))
                .filter(query -> isActive(query) || query.hasNonNull("waited_for"))
                .sorted(Comparator.comparing(ConsoleActivity::isFollower)
                        .thenComparing(query -> !isActive(query))
                        .thenComparingLong(query -> (isActive(query) ? 1 : -1) * startMillis(query)))
                .limit(MAX_QUERIES)
                .map(query -> isFollower(query) ? query.put("state", "following") : query)
                .map(query -> query.put("active", isActive(query))
                        .put("in_doubt", query.path("error").asText().endsWith(SqlService.OUTCOME_UNKNOWN)))
                .forEach(body.putArray("queries")::add);
        Json.send(exchange, 200, body);
    }

    private static boolean isActive(ObjectNode query) {
        return !ENDED.contains(query.get("state").asText());
    }

    private static boolean isFollower(ObjectNode query) {
        return isActive(query) && query.get("follows").asBoolean();
    }

    private static long startMillis(ObjectNode query) {
        return Instant.parse(query.get("started_at").asText()).toEpochMilli();
    }
}
