package io.tidewater.check.load;

import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Digest;
import io.tidewater.check.history.Event.Source;
import java.util.Arrays;
import java.util.List;

/** The checker's table, view and index, and the SQL that reads them. */
public final class Schema {
    public static final String TABLE_PATH = "/v1/tables/facts";
    public static final List<String> STAGES =
            List.of("accepted", "replicated", "queryable", "durable", "view:totals", "index:notes");

    private Schema() {}

    public static List<String> statements(int partitions) {
        return List.of(
                """
                CREATE TABLE facts (batch BIGINT NOT NULL, producer INTEGER, seq BIGINT, line INTEGER, amount BIGINT,
                  ts TIMESTAMP NOT NULL, note TEXT) WITH (partitions = %d, time = 'ts', key = 'batch')""".formatted(partitions),
                "CREATE MATERIALIZED VIEW totals AS SELECT _partition AS part, date_trunc('day', ts) AS day, "
                        + Digest.SQL + " FROM facts GROUP BY 1, 2",
                "CREATE SEARCH INDEX notes ON facts (note)");
    }

    /** Gives rows of the source's name, a partition and its {@link Digest}. Only {@link Source#KEY} uses the batch. */
    static String digests(Source source, long batchId) {
        String table = "SELECT '" + source + "', _partition, " + Digest.SQL + " FROM facts";
        String rows = switch (source) {
            case TABLE -> table;
            case VIEW -> "SELECT 'VIEW', part, sum(n), sum(total), max(last_position) FROM totals";
            case SEARCH -> table + " WHERE matches(note, '" + Batch.SEARCH + "')";
            case TIME -> table + " WHERE ts < TIMESTAMP '" + Batch.ORIGIN.toLocalDate() + " 00:00:00'";
            case KEY -> table + " WHERE batch = " + batchId;
        };
        return rows + " GROUP BY 2";
    }

    /** One row for each copy of a batch beyond the given positions, in the order of the logs. */
    static String listing(long[] beyond, int limit) {
        return """
                SELECT batch, producer, seq, _partition, %s, _position - line AS first_position FROM facts
                WHERE _position > (%s::BIGINT[])[_partition + 1]
                GROUP BY 1, 2, 3, 4, 8 ORDER BY 4, 8 LIMIT %d""".formatted(Digest.SQL, Arrays.toString(beyond), limit);
    }
}
