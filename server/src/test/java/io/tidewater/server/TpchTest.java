package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.Producer;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.server.sql.Answer;
import io.tidewater.server.sql.PlainDuck;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.duckdb.DuckDBAppender;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** TPC-H, written through producers, against a plain DuckDB. {@code -Dtidewater.tpch=1} sets the scale factor. */
class TpchTest {
    private static final double SCALE = Double.parseDouble(System.getProperty("tidewater.tpch", "0.01"));
    private static final int PRODUCERS = 8;
    private static final int BATCH_ROWS = 5_000;
    private static final Map<String, String> OPTIONS = Map.of(
            "lineitem", ", time = 'l_shipdate', key = 'l_orderkey'",
            "orders", ", time = 'o_orderdate', key = 'o_orderkey'");

    private static InProcessCluster cluster;
    private static TidewaterClient client;
    private static PlainDuck plain;

    @BeforeAll
    static void load(@TempDir Path directory) throws IOException, SQLException {
        String smallRows = Long.toString(Math.round(100_000 * SCALE));
        cluster = new InProcessCluster(directory, Map.of("seal.interval", "1h", "query.small_table_rows", smallRows));
        client = cluster.client().build();
        plain = new PlainDuck();
        for (TpchTable<?> table : TpchTable.getTables()) {
            load(table);
        }
    }

    @AfterAll
    static void stop() throws SQLException {
        client.close();
        cluster.close();
        plain.close();
    }

    static IntStream numbers() {
        return IntStream.rangeClosed(1, 22);
    }

    @ParameterizedTest
    @MethodSource("numbers")
    void queryGetsThePlainAnswer(int number) throws IOException, SQLException {
        String sql = text(number);
        Answer expected = plain.query(sql);
        long startNanos = System.nanoTime();
        Answer actual = Answer.of(client.query(sql));
        System.out.printf(
                "Q%d: %d rows in %d ms%n", number, actual.rows().size(), (System.nanoTime() - startNanos) / 1_000_000);

        assertThat(actual.names()).isEqualTo(expected.names());
        // Query 11 orders by a value that repeats.
        assertThat(actual.differenceFrom(expected, number != 11)).isEmpty();
    }

    /** Query 15 comes as a view and a SELECT, which become one statement. */
    private static String text(int number) throws IOException {
        try (InputStream in = TpchTable.class.getResourceAsStream("queries/q" + number + ".sql")) {
            return new String(in.readAllBytes(), UTF_8)
                    .replaceFirst("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);", "WITH $1 AS ($2)");
        }
    }

    /** The last two producers' rows stay in the hot tier. */
    private static <E extends TpchEntity> void load(TpchTable<E> source) throws SQLException {
        String name = source.getTableName();
        String create = source.getColumns().stream()
                .map(column -> column.getColumnName() + " " + typeOf(column) + " NOT NULL")
                .collect(Collectors.joining(", ", "CREATE TABLE " + name + " (", ")"));
        plain.execute(create);
        client.query(create + " WITH (partitions = 12" + OPTIONS.getOrDefault(name, "") + ")")
                .close();
        Table table = client.table(name);
        int parts = name.equals("nation") || name.equals("region") ? 1 : PRODUCERS;
        List<Token> written = new ArrayList<>();
        for (int part = 1; part <= parts; part++) {
            try (Producer producer = table.producer("part-" + part);
                    DuckDBAppender appender = plain.appender(name)) {
                BatchBuilder batch = table.newBatch();
                for (E entity : source.createGenerator(SCALE, part, parts)) {
                    Object[] row = source.getColumns().stream()
                            .map(column -> valueOf(column, entity))
                            .toArray();
                    append(appender, row);
                    if (batch.rowCount() == BATCH_ROWS) {
                        producer.send(batch.buildForWrite());
                    }
                    batch.addRow(row);
                }
                written.add(producer.send(batch.buildForWrite()).join().token());
            }
            if (part == PRODUCERS - 2) {
                client.whenReached("durable", written).join();
            }
        }
    }

    private static void append(DuckDBAppender appender, Object[] row) throws SQLException {
        appender.beginRow();
        for (Object value : row) {
            switch (value) {
                case Integer number -> appender.append(number);
                case Long number -> appender.append(number);
                case BigDecimal number -> appender.append(number);
                case LocalDate date -> appender.append(date);
                default -> appender.append((String) value);
            }
        }
        appender.endRow();
    }

    /** The generator gives money as DOUBLE, where the specification has decimals. */
    private static String typeOf(TpchColumn<?> column) {
        return switch (column.getType().getBase()) {
            case INTEGER -> "INTEGER";
            case IDENTIFIER -> "BIGINT";
            case DATE -> "DATE";
            case DOUBLE -> "DECIMAL(15,2)";
            case VARCHAR -> "VARCHAR";
        };
    }

    private static <E extends TpchEntity> Object valueOf(TpchColumn<E> column, E entity) {
        return switch (column.getType().getBase()) {
            case INTEGER -> column.getInteger(entity);
            case IDENTIFIER -> column.getIdentifier(entity);
            case DATE -> LocalDate.ofEpochDay(column.getDate(entity));
            case DOUBLE -> BigDecimal.valueOf(Math.round(column.getDouble(entity) * 100), 2);
            case VARCHAR -> column.getString(entity);
        };
    }
}
