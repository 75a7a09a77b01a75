package io.tidewater.server.sql;

import io.tidewater.client.Producer;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.protocol.WriteAck;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;

/**
 * The same rows in Tidewater and in a plain DuckDB. Floating-point values are quarters, so their sums are exact in any
 * order. The plain DuckDB's schema {@code positioned} has each table again, with its hidden columns.
 */
public final class SampleTables {
    /** Three days later the clocks change in Europe. */
    static final LocalDateTime START = LocalDateTime.of(2026, 3, 26, 0, 0);

    static final List<String> WORDS = List.of("", "a", "A", "oil", "Oil leak", "o'clock", "é", "zebra", "10", "9", "%");

    private static final int ROUNDS = 4;
    private static final int PRODUCERS = 5;

    private static final Map<String, String> VIEWS = Map.of(
            "hourly",
            "SELECT date_trunc('hour', ts) AS hour, g, count(*) AS n, sum(m) AS m, max(s) AS s, sum(big) AS big,"
                    + " count(DISTINCT k) AS k, stddev(x) AS spread FROM facts WHERE n IS DISTINCT FROM 3 GROUP BY 1, 2",
            "busy_keys",
            "SELECT k, s, count(*) AS n, arg_max(g, id) AS g FROM facts GROUP BY ALL HAVING count(*) > 2");

    private final TidewaterClient client;
    private final PlainDuck plain;
    private final Random random;

    public SampleTables(TidewaterClient client, PlainDuck plain, long seed) {
        this.client = client;
        this.plain = plain;
        this.random = new Random(seed);
    }

    /** All rounds of writes but the last are made durable, so each table lies in several files and in the hot tier. */
    public void load() throws SQLException {
        plain.execute("CREATE SCHEMA positioned");
        create(
                "facts",
                "id BIGINT NOT NULL, k BIGINT, ts TIMESTAMP, g INTEGER, n INTEGER, big BIGINT, x DOUBLE, r REAL,"
                        + " m DECIMAL(12,2), w DECIMAL(30,4), s TEXT, d DATE, tz TIMESTAMPTZ, ok BOOLEAN, u UUID, b BLOB",
                "partitions = 12, time = 'ts', key = 'k'");
        create("events", "id BIGINT NOT NULL, k BIGINT, ts TIMESTAMP, n INTEGER, s TEXT", "partitions = 4, key = 's'");
        create("dims", "id BIGINT NOT NULL, g INTEGER, s TEXT, m DECIMAL(6,1)", "partitions = 3");
        create("vacant", "id BIGINT NOT NULL, g INTEGER, n INTEGER, x DOUBLE", "partitions = 2");
        for (Map.Entry<String, String> view : VIEWS.entrySet()) {
            client.query("CREATE MATERIALIZED VIEW %s AS %s".formatted(view.getKey(), view.getValue()))
                    .close();
            plain.execute("CREATE VIEW %s AS %s".formatted(view.getKey(), view.getValue()));
        }
        for (int round = 0; round < ROUNDS; round++) {
            List<Token> written = new ArrayList<>(write("facts", round, 50, this::fact));
            written.addAll(write("events", round, 10, this::event));
            written.addAll(write("dims", round, 1, this::dimension));
            if (round < ROUNDS - 1) {
                client.whenReached("durable", written).join();
            }
        }
        create(
                "edges",
                "id BIGINT NOT NULL, k BIGINT, ts TIMESTAMP, n INTEGER, big BIGINT, x DOUBLE, r REAL,"
                        + " m DECIMAL(18,2), w DECIMAL(38,0), s TEXT",
                "partitions = 3, time = 'ts', key = 'k'");
        client.whenReached("durable", write("edges", 0, 20, this::edge)).join();
        write("edges", 1, 20, this::edge);
    }

    private void create(String table, String columns, String options) throws SQLException {
        client.query("CREATE TABLE %s (%s) WITH (%s)".formatted(table, columns, options))
                .close();
        plain.execute(
                "CREATE TABLE positioned.%s (%s, _partition INTEGER, _position BIGINT)".formatted(table, columns));
        plain.execute("CREATE VIEW %s AS SELECT * EXCLUDE (_partition, _position) FROM positioned.%s"
                .formatted(table, table));
    }

    private List<Token> write(String name, int round, int batchRows, IntFunction<Object[]> rowWithId)
            throws SQLException {
        Table table = client.table(name);
        List<Token> tokens = new ArrayList<>();
        for (int number = round * PRODUCERS; number < (round + 1) * PRODUCERS; number++) {
            List<Object[]> rows = new ArrayList<>();
            BatchBuilder batch = table.newBatch();
            for (int row = 0; row < batchRows; row++) {
                rows.add(withNulls(rowWithId.apply(number * batchRows + row)));
                batch.addRow(rows.getLast());
            }
            try (Producer producer = table.producer("producer-" + number)) {
                WriteAck ack = producer.send(batch.buildForWrite()).join();
                tokens.add(ack.token());
                long position = ack.position() - batchRows;
                for (Object[] row : rows) {
                    List<Object> values = new ArrayList<>(Arrays.asList(row));
                    values.addAll(List.of(ack.partition(), ++position));
                    plain.insert("positioned." + name, values);
                }
            }
        }
        return tokens;
    }

    /** Times mostly rise with the ID, so that files can be skipped. */
    private Object[] fact(int id) {
        LocalDateTime time = START.plusMinutes(5L * (random.nextInt(20) == 0 ? random.nextInt(id + 1) : id));
        return new Object[] {
            (long) id,
            (long) random.nextInt(30),
            time,
            random.nextInt(8),
            random.nextInt(40) - 20,
            random.nextBoolean() ? Long.MAX_VALUE - random.nextInt(5) : random.nextLong(),
            (random.nextInt(400) - 200) / 4.0,
            random.nextInt(40) / 4f,
            BigDecimal.valueOf(random.nextInt(20_000) - 5_000, 2),
            BigDecimal.valueOf(random.nextLong(), 4).multiply(BigDecimal.valueOf(1_000_003)),
            word(),
            time.toLocalDate().plusDays(random.nextInt(3)),
            time.plusNanos(1_000L * random.nextInt(1_000_000)).atOffset(ZoneOffset.UTC),
            random.nextBoolean(),
            new UUID(random.nextInt(5) * 0x3333_3333_3333_3333L, random.nextInt(2) - 1L),
            new byte[] {(byte) (random.nextInt(3) * 100), 0}
        };
    }

    private Object[] event(int id) {
        return new Object[] {
            (long) id,
            (long) random.nextInt(40),
            id % 40 == 7 ? START.minusYears(60).plusSeconds(id) : START.plusMinutes(25L * id),
            random.nextInt(10),
            word()
        };
    }

    private Object[] dimension(int id) {
        return new Object[] {(long) id, random.nextInt(10) + 2, word(), BigDecimal.valueOf(random.nextInt(50), 1)};
    }

    /** The ends of each type's range, and values that sort or compare in a way of their own. */
    private Object[] edge(int id) {
        return new Object[] {
            (long) id,
            (long) random.nextInt(20),
            oneOf(
                    LocalDateTime.parse("1601-01-01T00:00"),
                    LocalDateTime.parse("1969-12-31T23:59:59.999999"),
                    LocalDateTime.parse("1970-01-01T00:00"),
                    LocalDateTime.parse("9999-12-31T23:59:59.999999")),
            oneOf(Integer.MIN_VALUE, -1, 0, Integer.MAX_VALUE),
            oneOf(Long.MIN_VALUE, Long.MIN_VALUE + 1, -1L, 0L, Long.MAX_VALUE),
            oneOf(Double.NaN, -0.0, 0.0, -1.5, 2.0, 0.25, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY),
            oneOf(Float.NaN, -0f, 0f, -1.5f, -2f, 0.25f, Float.NEGATIVE_INFINITY),
            new BigDecimal(oneOf("-9999999999999999.99", "-0.01", "0.00", "9999999999999999.99")),
            new BigDecimal(oneOf("-" + "9".repeat(35), "-18446744073709551616", "-1", "0", "18446744073709551615")),
            oneOf("", " ", "a", "a ", "\uFFFD", "\uD83D\uDE00", "a".repeat(70), "a".repeat(70) + "b")
        };
    }

    @SafeVarargs
    private <T> T oneOf(T... values) {
        return values[random.nextInt(values.length)];
    }

    private String word() {
        return WORDS.get(random.nextInt(WORDS.size()));
    }

    private Object[] withNulls(Object[] row) {
        for (int column = 1; column < row.length; column++) {
            row[column] = random.nextInt(10) == 0 ? null : row[column];
        }
        return row;
    }
}
