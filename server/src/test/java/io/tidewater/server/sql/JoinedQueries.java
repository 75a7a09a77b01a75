package io.tidewater.server.sql;

import io.tidewater.client.Producer;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchBuilder;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * Draws nested joins, groups, windows and subqueries. Every relation has the columns {@code k}, {@code g} and {@code n}. Most steps go
 * by {@code k}, so that filters can pass them and they can be split, and the rest are the nearest cases in which that would be wrong.
 */
public final class JoinedQueries {
    private record Sample(String name, String keyType, String options, int rows) {
        boolean hasPrimaryKey() {
            return options.contains("version");
        }

        String inPlain() {
            return hasPrimaryKey() ? "versions" : name;
        }
    }

    private static final int KEYS = 200;
    private static final int ROUNDS = 6;
    private static final List<Sample> TABLES = List.of(
            new Sample("large", "BIGINT", "key = 'k', time = 'ts'", 900),
            new Sample("medium", "INTEGER", "key = 'k'", 300),
            new Sample("timed", "BIGINT", "time = 'ts'", 240),
            new Sample("worded", "BIGINT", "key = 's'", 240),
            new Sample("keyed", "BIGINT", "key = 'k', version = 'n'", 300),
            new Sample("thinned", "BIGINT", "key = 'k'", 300),
            new Sample("tiny", "BIGINT", "key = 'g'", 18));

    private final Random random;

    public JoinedQueries(long seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
    }

    /** Keys are skewed, and some are null. The last round of rows stays in the hot tier. */
    public void load(TidewaterClient client, PlainDuck plain) throws SQLException {
        for (Sample table : TABLES) {
            String columns = "k %s, g INTEGER, n BIGINT, ts TIMESTAMP, s TEXT".formatted(table.keyType());
            client.query("CREATE TABLE %s (%s%s) WITH (partitions = 3, %s)"
                            .formatted(
                                    table.name(),
                                    columns,
                                    table.hasPrimaryKey() ? ", PRIMARY KEY (k, g)" : "",
                                    table.options()))
                    .close();
            plain.execute("CREATE TABLE %s (%s)".formatted(table.inPlain(), columns));
        }
        plain.execute(
                "CREATE VIEW keyed AS SELECT k, g, max(n) AS n, max(ts) AS ts, max(s) AS s FROM versions GROUP BY k, g");
        for (int round = 0; round < ROUNDS; round++) {
            List<Token> written = new ArrayList<>();
            for (Sample sample : TABLES) {
                Table table = client.table(sample.name());
                BatchBuilder batch = table.newBatch();
                for (int row = 0; row < sample.rows() / ROUNDS; row++) {
                    Object[] values = row(sample, round % 2 == 1 && !sample.hasPrimaryKey());
                    batch.addRow(values);
                    plain.insert(sample.inPlain(), Arrays.asList(values));
                }
                try (Producer producer = table.producer("round-" + round)) {
                    written.add(producer.send(batch.buildForWrite()).join().token());
                }
            }
            if (round % 2 == 0) {
                String delete = "DELETE FROM thinned WHERE n % 7 = " + round;
                client.query(delete).close();
                plain.execute(delete);
            }
            if (round < ROUNDS - 1) {
                client.whenReached("durable", written).join();
            }
        }
        client.query("DELETE FROM keyed WHERE n > 16").close();
        plain.execute("DELETE FROM versions WHERE (k, g) IN (SELECT (k, g) FROM keyed WHERE n > 16)");
    }

    private Object[] row(Sample table, boolean hasNulls) {
        int key = random.nextInt(25) == 0 ? 7 : random.nextInt(KEYS) - 20;
        Object[] row = {
            table.keyType().equals("BIGINT") ? (Object) (long) key : (Object) key,
            random.nextInt(table.hasPrimaryKey() ? 3 : KEYS),
            (long) random.nextInt(20),
            SampleTables.START.plusMinutes(random.nextInt(KEYS)),
            "key " + key
        };
        Arrays.setAll(row, column -> hasNulls && random.nextInt(15) == 0 ? null : row[column]);
        return row;
    }

    /** One that ends in a LIMIT has its rows in order. */
    public String query() {
        String rows = relation(1 + random.nextInt(3));
        String top = oneOf(
                "SELECT k, g, n FROM ROWS x WHERE",
                "SELECT count(*), sum(n), min(k), avg(g), count(DISTINCT k) FROM ROWS x WHERE",
                "SELECT n % 3 AS r, count(DISTINCT COLUMN), sum(x.k) FROM ROWS x WHERE GROUP BY r HAVING count(*) > 1",
                "SELECT COLUMN, median(n), count(DISTINCT g) FROM ROWS x WHERE GROUP BY ALL",
                "SELECT k, sum(n) AS total FROM ROWS x WHERE GROUP BY k ORDER BY total DESC, max(g), k LIMIT 7",
                "SELECT g AS k, n FROM ROWS x WHERE ORDER BY k, x.k DESC, 2 OFFSET 3 LIMIT 7",
                "SELECT count(*), sum(x.n + y.n) FROM ROWS x JOIN TABLE y ON x.k = y.k WHERE",
                "WITH c AS (FROM ROWS) SELECT y.n, count(*) FROM TABLE y LEFT JOIN c x USING (k) WHERE GROUP BY 1",
                "WITH c AS (FROM ROWS) SELECT count(*), sum(x.g) FROM c x JOIN (SELECT DISTINCT g FROM c) y ON x.k = y.g WHERE");
        return fill(top.replace("WHERE", where())).replace("ROWS", rows);
    }

    private String relation(int depth) {
        if (depth == 0) {
            return table();
        }
        String block = random.nextInt(5) < 2
                ? join(depth)
                : oneOf(
                        "SELECT * FROM ROWS x WHERE",
                        "SELECT COLUMN AS k, g, n FROM ROWS x WHERE",
                        "SELECT x.k, max(g) AS g, count(*) AS n FROM ROWS x WHERE GROUP BY "
                                + oneOf("1", "k", "ALL", "ROLLUP (k)"),
                        "SELECT x.COLUMN AS k, min(x.g) AS g, n FROM ROWS x WHERE GROUP BY 1, 3",
                        "SELECT DISTINCT k, g % 2 AS g, n % 2 AS n FROM ROWS x WHERE",
                        "SELECT DISTINCT ON (COLUMN) k, g, n FROM ROWS x WHERE ORDER BY n, g, k",
                        "SELECT k, g, n FROM ROWS x WHERE QUALIFY row_number() OVER (PARTITION BY COLUMN ORDER BY n, g, k) = 1",
                        "SELECT k, max(g) OVER (PARTITION BY COLUMN, n % 2) AS g, count(*) OVER (PARTITION BY COLUMN) AS n FROM ROWS x WHERE",
                        "SELECT k, g, (SELECT count(*) FROM TABLE z WHERE_ z.COLUMN = x.COLUMN) AS n FROM ROWS x WHERE",
                        oneOf(
                                "SELECT k, g, n FROM ROWS x WHERE ORDER BY n, g, k LIMIT 150",
                                "SELECT k, g, rank() OVER (ORDER BY n) AS n FROM ROWS x WHERE",
                                "SELECT * REPLACE (k + 1 AS k) FROM ROWS x WHERE",
                                "SELECT g AS k, k AS g, n FROM ROWS x WHERE",
                                "SELECT DISTINCT ON (k) g AS k, k AS g, n FROM ROWS x WHERE ORDER BY 3, 2, 1",
                                "SELECT k, g, n FROM ROWS x(g, k, n) WHERE",
                                "SELECT k, g, n FROM ROWS x WHERE " + oneOf("UNION ALL", "EXCEPT")
                                        + " SELECT k, g, n FROM TABLE"));
        return "(%s)".formatted(fill(block.replaceFirst("WHERE\\b", where())).replace("ROWS", relation(depth - 1)));
    }

    private String join(int depth) {
        String type = oneOf("", "", "", "LEFT", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI");
        String on = oneOf(
                "USING (k)",
                "ON x.k = y.k",
                "ON y.COLUMN = x.COLUMN",
                "ON x.k = y.k AND " + oneOf("x.k < 50", "y.k IN (7, 8)", "y.n = 3", "x.k = x.g"));
        String items = type.equals("SEMI") || type.equals("ANTI")
                ? "x.*"
                : oneOf("x.k", "y.k", on.startsWith("USING") ? "k" : "x.k")
                        + oneOf(", x.g, y.n", ", y.g, x.n + y.n AS n");
        return "SELECT %s FROM ROWS x %s JOIN %s y %s WHERE"
                .formatted(
                        items,
                        type,
                        relation(random.nextInt(Math.min(depth, 2))).replace("WHERE", "WHERE_"),
                        on);
    }

    private String where() {
        String condition = switch (random.nextInt(8)) {
            case 0 -> "x.COLUMN " + oneOf("= 7", "IN (3, 7, 150)", "< 60", "BETWEEN 5 AND 90", "IS NULL", "<> 7");
            case 1 ->
                oneOf(
                                "x.COLUMN %sIN (SELECT COLUMN FROM TABLE WHERE_ n = 3)",
                                "x.COLUMN %sIN (SELECT k FROM TABLE WHERE_ k > 0 GROUP BY k HAVING count(*) > 2)",
                                "x.COLUMN %sIN (SELECT k FROM TABLE ORDER BY k LIMIT 60)",
                                "%sEXISTS (SELECT * FROM TABLE z WHERE_ z.COLUMN = x.COLUMN AND z.n = 5)",
                                "%sEXISTS (SELECT count(*) FROM TABLE z WHERE_ k = x.k AND n = 5)",
                                "%sx.n > (SELECT avg(n) FROM TABLE z WHERE_ z.k = x.COLUMN)")
                        .replace("%s", oneOf("", "", "NOT "));
            case 2 -> oneOf("x.n = 3", "x.n < 15");
            default -> "";
        };
        return condition.isEmpty() ? "" : "WHERE " + condition;
    }

    private String fill(String template) {
        String sql = template.replace("WHERE_", "WHERE");
        while (sql.contains("COLUMN") || sql.contains("TABLE")) {
            sql = sql.replaceFirst("COLUMN", oneOf("k", "k", "k", "g")).replaceFirst("TABLE", table());
        }
        return sql;
    }

    private String table() {
        return oneOf("large", "large", "large", "medium", "medium", "timed", "worded", "keyed", "thinned", "tiny");
    }

    private String oneOf(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
