package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.Calendar;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Types, statements, copies, errors and metadata. */
class PostgresJdbcTest extends PostgresFixture {
    private static final String ENDLESS = "SELECT count(*) FROM range(1000000000000000) WHERE hash(range) = 7";

    @ParameterizedTest
    @ValueSource(strings = {"binaryTransfer=false", "prepareThreshold=-1", "preferQueryMode=simple"})
    void everyTypeSurvivesAsAParameterAndAsAResult(String mode) throws SQLException {
        String table = "typed_" + mode.substring(0, 5);
        run("CREATE TABLE " + table + " (a BOOLEAN, b INTEGER, c BIGINT, d REAL, e DOUBLE, f DECIMAL(30, 5), g DATE,"
                + " h TIMESTAMP, i TIMESTAMPTZ, j TEXT, k BLOB, l UUID)");
        List<Object> values = List.of(
                true,
                Integer.MIN_VALUE,
                Long.MAX_VALUE,
                0.1f,
                -1.25e-300,
                new BigDecimal("-1234567890123456789000000.00010"),
                LocalDate.of(1969, 12, 31),
                LocalDateTime.parse("1999-12-31T23:59:59.000006"),
                OffsetDateTime.parse("2027-01-05T03:04:05.5Z"),
                "it's \\ \"é\" 🌊; --",
                new byte[] {0, 1, '\\', -1},
                new UUID(-2, 1));
        // As text, the driver declares a float to be a double, which PostgreSQL too would find unequal to the stored
        // REAL.
        try (Connection typed = open(2, mode);
                PreparedStatement insert =
                        typed.prepareStatement("INSERT INTO " + table + " VALUES (?" + ", ?".repeat(11) + ")");
                PreparedStatement select = typed.prepareStatement("SELECT * FROM " + table
                        + " WHERE (a, b, c, d, e, f, g, h, i, j, k, l) = (?, ?, ?, ?::REAL" + ", ?".repeat(8) + ")")) {
            for (int index = 0; index < values.size(); index++) {
                insert.setObject(index + 1, values.get(index));
                select.setObject(index + 1, values.get(index));
            }
            assertThat(insert.executeUpdate()).isOne();
            ResultSet row = select.executeQuery();
            assertThat(row.next()).isTrue();
            for (int index = 0; index < values.size(); index++) {
                Object expected = values.get(index);
                assertThat(
                                expected instanceof byte[]
                                        ? row.getBytes(index + 1)
                                        : row.getObject(index + 1, expected.getClass()))
                        .isEqualTo(expected);
            }
        }
    }

    @Test
    void aTimestampWithoutAZoneKeepsTheClientsWallClock() throws SQLException {
        run("CREATE TABLE clocks (plain TIMESTAMP, zoned TIMESTAMPTZ)");
        Calendar berlin = Calendar.getInstance(TimeZone.getTimeZone("Europe/Berlin"));
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO clocks VALUES (?, ?)")) {
            insert.setTimestamp(1, Timestamp.from(Instant.parse("2027-01-05T12:00:00Z")), berlin);
            insert.setTimestamp(2, Timestamp.from(Instant.parse("2027-01-05T12:00:00Z")), berlin);
            insert.execute();
        }
        assertThat(run("SELECT * FROM clocks")).containsExactly("2027-01-05 13:00:00|2027-01-05 12:00:00+00");
    }

    @Test
    void aReusedStatementKeepsItsTypesWhateverItsValuesAndFollowsAChangedTable() throws SQLException {
        run("CREATE TABLE growing (a INTEGER)");
        run("INSERT INTO growing VALUES (1)");
        try (PreparedStatement select = connection.prepareStatement("SELECT ? * 2, *, ? FROM growing LIMIT ?")) {
            for (int round = 0; round < 12; round++) {
                if (round == 9) {
                    run(other, "ALTER TABLE growing ADD COLUMN b TEXT");
                }
                select.setLong(1, 1L << (5 * round));
                select.setBigDecimal(2, BigDecimal.valueOf(7, round % 3));
                select.setInt(3, 1);
                String decimal = BigDecimal.valueOf(7, round % 3).toString();
                assertThat(rows(select.executeQuery()))
                        .containsExactly((2L << (5 * round)) + (round < 9 ? "|1|" : "|1|null|") + decimal);
            }
        }
    }

    @Test
    void aConnectionReadsItsAcceptedWritesAndOutlivesTheirTable() throws SQLException {
        run("CREATE TABLE mine (n INTEGER) WITH (partitions = 6); CREATE TABLE doomed (n INTEGER)");
        run("SET tidewater.level = accepted");
        for (int count = 1; count <= 20; count++) {
            run("INSERT INTO mine VALUES (" + count + ")");
            assertThat(run("SELECT count(*) FROM mine")).containsExactly(Integer.toString(count));
        }
        run("INSERT INTO doomed VALUES (1)");
        run(other, "DROP TABLE doomed");
        connection.setAutoCommit(false);
        assertThat(run("SELECT count(*) FROM mine")).containsExactly("20");
    }

    @Test
    void tokensCarryWritesAndCutsToAnotherConnection() throws SQLException {
        run("CREATE TABLE shared (n INTEGER); SET tidewater.level TO 'accepted'; INSERT INTO shared VALUES (1)");
        run(
                other,
                "SET tidewater.after = '%s'"
                        .formatted(run("SHOW tidewater.token").getFirst()));
        assertThat(run(other, "SELECT n FROM shared")).containsExactly("1");
        String cut = run(other, "SHOW tidewater.cut").getFirst();
        run("INSERT INTO shared VALUES (2); SET tidewater.at = '%s'".formatted(cut));
        assertThat(run("SELECT n FROM shared")).containsExactly("1");
        run("RESET tidewater.at");
        assertThat(run("SELECT n FROM shared ORDER BY n")).containsExactly("1", "2");
        assertThat(stateOf(() -> run("SET tidewater.after = '%sx'".formatted(cut))))
                .isEqualTo("22023");
        assertThat(stateOf(() -> run("SET tidewater.levle = durable"))).isEqualTo("42704");
        assertThat(stateOf(() -> run("SET TIME ZONE 'Europe/Berlin'"))).isEqualTo("0A000");
    }

    @Test
    void twoPortalsAreReadInTurns() throws SQLException {
        connection.setAutoCommit(false);
        try (Statement one = connection.createStatement();
                Statement two = connection.createStatement()) {
            one.setFetchSize(1_000);
            two.setFetchSize(7);
            ResultSet up = one.executeQuery("SELECT * FROM range(5000)");
            ResultSet endless = two.executeQuery("SELECT -range FROM range(1000000000000000)");
            for (int expected = 0; expected < 5_000; expected++) {
                assertThat(up.next() && endless.next()).isTrue();
                assertThat(List.of(up.getInt(1), endless.getInt(1))).containsExactly(expected, -expected);
            }
            assertThat(up.next()).isFalse();
        }
        connection.commit();
        awaitRunning("%-range%", 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {ENDLESS, "EXPLAIN ANALYZE " + ENDLESS})
    void aCancelRequestStopsTheStatementAndSparesTheConnection(String sql) throws SQLException {
        CompletableFuture<String> state =
                CompletableFuture.supplyAsync(() -> stateOf(() -> run(sql)), task -> new Thread(task).start());
        awaitRunning("%hash(range)%", 1);
        connection.unwrap(PGConnection.class).cancelQuery();
        assertThat(state.join()).isEqualTo("57014");
        assertThat(run("SELECT 1")).containsExactly("1");
        run("SET statement_timeout = 200");
        assertThat(stateOf(() -> run(sql))).isEqualTo("57014");
    }

    @Test
    void aCancelledInsertDoesNotAskToBeSentAgain() throws SQLException {
        run("CREATE TABLE runaway (n BIGINT)");
        CompletableFuture<String> state = CompletableFuture.supplyAsync(
                () -> stateOf(() -> run("INSERT INTO runaway " + ENDLESS)), task -> new Thread(task).start());
        awaitRunning("INSERT INTO runaway%", 1);

        connection.unwrap(PGConnection.class).cancelQuery();

        assertThat(state.join()).isEqualTo("57014");
    }

    @Test
    void aCopyIsWrittenWholeOrNotAtAll() throws SQLException, IOException {
        run("CREATE TABLE copied (n BIGINT NOT NULL, s TEXT)");
        CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
        assertThat((Throwable) failure(() ->
                        copy.copyIn("COPY copied FROM STDIN", new StringReader("1\ta\n".repeat(50_000) + "x\tb\n"))))
                .hasMessageContainingAll("50001", "wrote nothing");
        assertThat(stateOf(() -> copy.copyIn("COPY copied FROM STDIN", new StringReader("1\ta\n\\N\tb\n"))))
                .isEqualTo("23502");
        String tooMuch = ("1\t" + "x".repeat(1 << 20) + "\n").repeat(33);
        assertThat(stateOf(() -> copy.copyIn("COPY copied FROM STDIN", new StringReader(tooMuch))))
                .isEqualTo("54000");
        var abandoned = copy.copyIn("COPY copied FROM STDIN");
        abandoned.writeToCopy(new byte[] {'1', '\t', '\n'}, 0, 3);
        abandoned.cancelCopy();
        String csv = "n,s\n1,\"a,\"\"b\"\"\nc\"\n2,\n3,\"\"\n";
        assertThat(copy.copyIn("COPY copied FROM STDIN (FORMAT csv, HEADER match)", new StringReader(csv)))
                .isEqualTo(3);
        StringWriter out = new StringWriter();
        copy.copyOut("COPY (SELECT * FROM copied ORDER BY n) TO STDOUT WITH CSV HEADER", out);
        assertThat(out).hasToString(csv);
    }

    @Test
    void errorsHaveTheirStateAndPosition() throws SQLException {
        run("CREATE TABLE known (n INTEGER)");
        Map.of(
                        "SELECT * FROM unknown_table", "42P01",
                        "SELECT m FROM known", "42703",
                        "SELECT nothing(1)", "42883",
                        "SELECT 'x'::INTEGER", "22P02",
                        "CREATE TABLE known (n INTEGER)", "42P07",
                        "TRUNCATE known", "0A000",
                        "COPY known TO '/rows.csv'", "0A000",
                        "DECLARE c CURSOR WITH HOLD FOR INSERT INTO known VALUES (1)", "42601",
                        "FETCH 1 FROM nothing", "34000",
                        "SELEC 1", "42601")
                .forEach((sql, state) ->
                        assertThat(stateOf(() -> run(sql))).as(sql).isEqualTo(state));
        assertThat(failure(() -> run("SELECT 'é🌊',\n\t1 + FROM known"))
                        .getServerErrorMessage()
                        .getPosition())
                .isEqualTo(19);
    }

    @Test
    void metadataDescribesTablesColumnsSchemasAndTypes() throws SQLException {
        run("CREATE TABLE meta (id BIGINT NOT NULL, price DECIMAL(10, 2), ts TIMESTAMPTZ) WITH (key = 'id')");
        run("CREATE MATERIALIZED VIEW meta_count AS SELECT id, count(*) AS n FROM meta GROUP BY 1");
        DatabaseMetaData meta = connection.getMetaData();
        assertThat(rows(meta.getTables(null, "public", "meta%", null), "TABLE_NAME", "TABLE_TYPE"))
                .containsExactly("meta_count|MATERIALIZED VIEW", "meta|TABLE");
        assertThat(rows(meta.getTables("tidewater", null, "meta%", new String[] {"TABLE"}), "TABLE_NAME"))
                .containsExactly("meta");
        assertThat(rows(
                        meta.getColumns(null, null, "meta", "%"),
                        "COLUMN_NAME",
                        "TYPE_NAME",
                        "DECIMAL_DIGITS",
                        "IS_NULLABLE"))
                .containsExactly("id|int8|0|NO", "price|numeric|2|YES", "ts|timestamptz|6|YES");
        assertThat(rows(meta.getSchemas(), "TABLE_SCHEM"))
                .containsExactly("information_schema", "pg_catalog", "public");
        assertThat(rows(meta.getCatalogs())).containsExactly("tidewater");
        assertThat(rows(meta.getTypeInfo(), "TYPE_NAME")).contains("int8", "text", "uuid", "numeric");
        assertThat(rows(meta.getPrimaryKeys(null, "public", "meta"))).isEmpty();
        assertThat(rows(meta.getImportedKeys(null, "public", "meta"))).isEmpty();
        assertThat(rows(meta.getExportedKeys(null, "public", "meta"))).isEmpty();
        assertThat(rows(meta.getIndexInfo(null, "public", "meta", false, true))).isEmpty();
        assertThat(rows(meta.getBestRowIdentifier(null, "public", "meta", 0, true)))
                .isEmpty();
        assertThat(rows(meta.getProcedures(null, null, "%"))).isEmpty();
        assertThat(rows(meta.getUDTs(null, null, "%", null))).isEmpty();
        assertThat(meta.getMaxTableNameLength()).isEqualTo(63);
        assertThat(connection.getSchema()).isEqualTo("public");
        assertThat(connection.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_REPEATABLE_READ);
        assertThat(connection.isValid(60)).isTrue();
        try (PreparedStatement select = connection.prepareStatement("SELECT price FROM meta WHERE id = ?")) {
            assertThat(select.getParameterMetaData().getParameterTypeName(1)).isEqualTo("int8");
            assertThat(select.getMetaData().getScale(1)).isEqualTo(2);
        }
    }

    @Test
    void aTableMayHaveTheNameOfOneInTheCatalog() throws SQLException {
        run("CREATE TABLE pg_views (version TEXT); INSERT INTO pg_views VALUES ('mine')");
        assertThat(run("SELECT version, current_database() FROM pg_views")).containsExactly("mine|tidewater");
        assertThat(run("SELECT count(*) FROM pg_catalog.pg_views")).containsExactly("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"prepareThreshold=0", "prepareThreshold=-1"})
    void aDateMeansMidnightInItsZone(String mode) throws SQLException {
        String table = "zoned_" + Math.abs(mode.hashCode() % 1_000_000);
        run("CREATE TABLE %s (z TIMESTAMPTZ); INSERT INTO %<s VALUES ('2027-01-04 23:00:00Z')".formatted(table));
        try (Connection own = open(0, mode);
                PreparedStatement read = own.prepareStatement("SELECT count(*) FROM %s WHERE z = ?".formatted(table))) {
            read.setDate(
                    1,
                    new java.sql.Date(Instant.parse("2027-01-05T12:00:00Z").toEpochMilli()),
                    Calendar.getInstance(TimeZone.getTimeZone("GMT+01:00")));

            assertThat(rows(read.executeQuery())).containsExactly("1");
        }
    }

    @Test
    void theKeywordsBeyondTheStandardAreListed() throws SQLException {
        assertThat(connection.getMetaData().getSQLKeywords().split(","))
                .contains("qualify", "ilike")
                .doesNotContain("select");
    }

    @Test
    void aQueryThatIsSentAgainSeesNewColumnsAndSettings() throws SQLException {
        run("CREATE TABLE resent (a INTEGER); INSERT INTO resent VALUES (1)");
        String sql = "SELECT * FROM resent WHERE a = ?";
        try (Connection own = open(0, "prepareThreshold=0");
                PreparedStatement before = own.prepareStatement(sql);
                PreparedStatement after = own.prepareStatement(sql);
                PreparedStatement setting = own.prepareStatement("SELECT current_setting('application_name'), ?")) {
            assertThat(before.getMetaData().getColumnCount()).isOne();
            run("ALTER TABLE resent ADD COLUMN b INTEGER");
            assertThat(after.getMetaData().getColumnCount()).isEqualTo(2);

            setting.setInt(1, 1);
            for (String name : List.of("first", "second")) {
                run(own, "SET application_name = " + name);
                assertThat(rows(setting.executeQuery())).containsExactly(name + "|1");
            }
        }
    }

    private void awaitRunning(String pattern, int count) {
        String sql = "SELECT count(*) FROM system.queries WHERE state = 'running' AND sql NOT LIKE '%system.queries%'"
                + " AND sql LIKE '" + pattern + "' ESCAPE '\\'";
        InProcessCluster.eventually(() -> cluster.sql(0, sql).at("/rows/0/0").asInt() == count);
    }
}
