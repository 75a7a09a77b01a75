package io.tidewater.check.load;

import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Digest;
import io.tidewater.check.history.Event.Source;
import io.tidewater.check.history.KeyType;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** The checker's tables, views and index, and the SQL that reads them. */
public final class CheckSchema {
    static final String TABLE = "facts";
    public static final String TABLE_PATH = "/v1/tables/" + TABLE;
    public static final List<String> STAGES =
            List.of("accepted", "replicated", "queryable", "durable", "view:totals", "index:notes");

    static final String HELD = "held";
    static final String RECENT = "recent";
    static final Duration RETENTION = Duration.ofSeconds(8);
    /** One row, with the table's {@code Span} and then the view's. */
    static final String RECENT_SPANS = """
            FROM (SELECT count(*) AS a, min(n) AS b, max(n) AS c FROM recent),
              (SELECT sum(numbers) AS d, min(lowest) AS e, max(highest) AS f FROM parities)""";

    private CheckSchema() {}

    public static List<String> statements(int partitions, KeyType keys) {
        return List.of(
                """
                CREATE TABLE facts (batch BIGINT NOT NULL, producer INTEGER, seq BIGINT, line INTEGER, amount BIGINT,
                  ts TIMESTAMP NOT NULL, note TEXT, meter %s) WITH (partitions = %s, time = 'ts', key = 'meter')""".formatted(keys, partitions),
                "CREATE MATERIALIZED VIEW totals AS SELECT _partition AS part, date_trunc('day', ts) AS day, "
                        + Digest.SQL + " FROM facts GROUP BY 1, 2",
                """
                CREATE MATERIALIZED VIEW by_meter AS
                  SELECT meter, count(*) AS n, sum(amount) AS total, max(amount) AS most FROM facts GROUP BY 1""",
                """
                CREATE MATERIALIZED VIEW by_minute AS SELECT meter, date_trunc('minute', ts) AS minute,
                  count(*) AS n, sum(amount) AS total, max(amount) AS most FROM facts GROUP BY 1, 2""",
                "CREATE SEARCH INDEX notes ON facts (note)",
                "CREATE TABLE held (producer TEXT, n BIGINT) WITH (partitions = 3)",
                """
                CREATE TABLE recent (n BIGINT NOT NULL, ts TIMESTAMPTZ NOT NULL)
                  WITH (partitions = 1, time = 'ts', key = 'n', retention = '%s seconds')""".formatted(RETENTION.toSeconds()),
                """
                CREATE MATERIALIZED VIEW parities AS
                  SELECT n % 2 AS parity, count(*) AS numbers, min(n) AS lowest, max(n) AS highest FROM recent GROUP BY 1""");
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
                GROUP BY 1, 2, 3, 4, 8 ORDER BY 4, 8 LIMIT %s""".formatted(Digest.SQL, Arrays.toString(beyond), limit);
    }
}
