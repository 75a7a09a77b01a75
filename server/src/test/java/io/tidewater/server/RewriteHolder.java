package io.tidewater.server;

import java.util.Map;

/** Keeps a table's next ERASEs pending. */
final class RewriteHolder {
    private RewriteHolder() {}

    /** Starts a statement that waits for new rows, and returns its ID. No file is rewritten under it. */
    static String start(InProcessCluster cluster, String table) {
        Map<String, ?> follow = Map.of(
                "sql",
                "SELECT 1 AS holder FROM " + table,
                "since",
                cluster.sql(0, "FROM %s LIMIT 0".formatted(table)).get("cut").asText(),
                "follow",
                "replicated",
                "changes",
                true,
                "timeout_ms",
                240_000);
        Thread.startVirtualThread(() -> cluster.post(0, "/v1/sql", follow));
        String running =
                "SELECT query_id FROM system.queries WHERE state = 'planning' AND tables = ['%s']".formatted(table);
        InProcessCluster.eventually(() -> !cluster.sql(0, running).get("rows").isEmpty());
        return cluster.sql(0, running).at("/rows/0/0").asText();
    }
}
