package io.tidewater.cli;

import io.tidewater.cli.api.Api;
import io.tidewater.cli.api.HealthResponse;
import io.tidewater.cli.output.ResultTable;
import java.io.IOException;
import java.io.InputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "status",
        description = "Show the nodes, their headroom, each stage's lag, and work that keeps failing.")
final class StatusCommand extends Subcommand {
    private static final long TIMEOUT_MILLIS = 10_000;
    private static final String NODES = """
            SELECT node_id AS node, state, caught_up, leaders, replicas,
              round(backlog_bytes / 1048576, 1) AS backlog_mib, round(budget_bytes / 1048576, 1) AS budget_mib,
              round(drain_bytes_per_second / 1048576, 1) AS drain_mib_per_s, round(headroom_seconds) AS headroom_s
            FROM system.nodes ORDER BY length(node_id), node_id""";
    private static final String LAG = """
            SELECT table_name AS "table", stage, max(lag_ms) AS lag_ms,
              count(*) FILTER (behind) AS partitions_behind, coalesce(arg_max(reason, lag_ms), '') AS reason
            FROM system.watermarks GROUP BY 1, 2 ORDER BY 1, 3, 2""";

    private static final String FAILURES = """
            SELECT node_id AS node, table_name AS "table", task AS failing_task, failing_seconds AS for_s, error
            FROM system.failures ORDER BY failing_seconds DESC, 1, 2, 3 LIMIT 20""";

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
        cluster.local().ifPresent(local -> {
            ClusterReport.printProcesses(local, out());
            out().println();
        });
        Api api = cluster.api(TIMEOUT_MILLIS);
        printWait(api);
        print(api, NODES);
        out().println();
        print(api, LAG);
        if (!api.post("/v1/sql", Api.object().put("sql", FAILURES)).path("rows").isEmpty()) {
            out().println();
            print(api, FAILURES);
        }
        return 0;
    }

    /** It comes first, since the queries may fail for that very reason. */
    private void printWait(Api api) {
        api.nodes().stream()
                .map(api::healthOf)
                .filter(HealthResponse::answers)
                .findFirst()
                .map(health -> health.body().path("waiting_for").textValue())
                .ifPresent(what -> out().printf("Waiting for %s%n%n", what));
    }

    private void print(Api api, String sql) throws IOException {
        try (InputStream answer =
                api.postForStream("/v1/sql", Api.object().put("sql", sql)).body()) {
            ResultTable.print(answer, out());
        }
    }
}
