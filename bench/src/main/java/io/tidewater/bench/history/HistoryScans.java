package io.tidewater.bench.history;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.bench.history.HistoryTotals.Total;
import io.tidewater.client.Query;
import io.tidewater.client.Row;
import io.tidewater.client.TidewaterClient;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Times scans of the whole table. Given copies of its files, it runs each in turn with a DuckDB in this process. */
final class HistoryScans {
    private static final Duration TIMEOUT = Duration.ofMinutes(30);
    private static final int WARM_UP_RUNS = 2;
    private static final int RUNS = 5;

    private final TidewaterClient client;
    private final Readings readings;

    HistoryScans(TidewaterClient client, Readings readings) {
        this.client = client;
        this.readings = readings;
    }

    void run(List<HistoryTotals> scans, @Nullable Path copies, ObjectNode result, Consumer<String> log)
            throws SQLException {
        try (Connection duck = copies == null ? null : open(copies)) {
            for (HistoryTotals scan : scans) {
                Map<Long, Total> expected = scan.expected(readings);
                String sql = scan.sql().formatted(readings.table());
                Timings warmUp = new Timings(scan.name() + "_warm_up");
                Timings ours = new Timings(scan.name());
                Timings theirs = new Timings(scan.name() + "_duckdb");
                for (int run = -WARM_UP_RUNS; run < RUNS; run++) {
                    (run < 0 ? warmUp : ours).time(() -> ask(sql), expected);
                    if (duck != null) {
                        (run < 0 ? warmUp : theirs).time(() -> ask(duck, sql), expected);
                    }
                }
                log.accept(warmUp.addTo(result));
                log.accept(ours.addTo(result));
                if (duck != null) {
                    log.accept(theirs.addTo(result));
                    result.put(
                            scan.name() + "_ratio",
                            Math.round(100 * ours.medianMillis() / theirs.medianMillis()) / 100.0);
                }
            }
        }
    }

    private Connection open(Path copies) throws SQLException {
        Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        try (Statement statement = duck.createStatement()) {
            statement.execute("SET threads = " + Runtime.getRuntime().availableProcessors());
            statement.execute("SET parquet_metadata_cache = true");
            statement.execute("CREATE VIEW %s AS FROM read_parquet('%s')"
                    .formatted(
                            readings.table(),
                            copies.resolve("*.parquet").toString().replace("'", "''")));
        }
        return duck;
    }

    private Map<Long, Total> ask(String sql) {
        Map<Long, Total> totals = new HashMap<>();
        for (Row row : client.query(Query.of(sql).timeout(TIMEOUT))) {
            totals.merge(row.getLong(0), new Total(row.getLong(1), row.getLong(2)), HistoryScans::repeated);
        }
        return totals;
    }

    private static Map<Long, Total> ask(Connection duck, String sql) {
        Map<Long, Total> totals = new HashMap<>();
        try (Statement statement = duck.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            while (rows.next()) {
                totals.merge(rows.getLong(1), new Total(rows.getLong(2), rows.getLong(3)), HistoryScans::repeated);
            }
        } catch (SQLException e) {
            throw new IllegalStateException("DuckDB cannot read the copies: " + e.getMessage(), e);
        }
        return totals;
    }

    private static Total repeated(Total first, Total second) {
        throw new Timings.WrongAnswer("A group came twice, as %s and %s".formatted(first, second));
    }
}
