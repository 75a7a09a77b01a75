package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.tidewater.client.Query;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Deadline;
import io.tidewater.core.Token;
import io.tidewater.server.sql.Answer;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.TableDefinition;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which rows the condition of a DELETE or an ERASE takes, and where it shows. In statements, @ stands for the test's own table. */
@ParameterizedClass(name = "at level {0}")
@ValueSource(ints = {5, 6})
class DeleteConditionsTest {
    private static InProcessCluster cluster;
    private static TidewaterClient client;
    private static Cluster controller;
    private static int tableCount;

    private String table;

    @Parameter
    int level;

    @BeforeParameterizedClassInvocation
    static void start(int level, @TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(
                directory,
                Map.of(
                        "cluster.initial_level",
                        Integer.toString(level),
                        "gc.grace",
                        "300ms",
                        "hot.max_bytes",
                        "64MiB",
                        "query.small_table_rows",
                        "50",
                        "query.part_bytes",
                        "16KiB"),
                new Interposer() {
                    @Override
                    public Cluster clusterForTables(Cluster real) {
                        controller = real;
                        return real;
                    }
                });
        client = cluster.client().build();
        client.query("CREATE TABLE keep (name TEXT, address TEXT, factor DOUBLE) WITH (partitions = 1)");
        client.query("INSERT INTO keep (name, address) VALUES ('north', $1), ('south', $2)", "1\nNorth", "2\tSouth");
        client.query("CREATE VIEW kept AS SELECT name COLLATE NOCASE AS name FROM keep");
    }

    @AfterParameterizedClassInvocation
    static void stop() {
        client.close();
        cluster.close();
    }

    @BeforeEach
    void nameTable() {
        table = "t" + ++tableCount;
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "address NOT IN ARRAY(SELECT address FROM keep)",
                "name NOT IN (SELECT name COLLATE NOCASE FROM keep)",
                "name NOT IN (FROM kept)",
                "name NOT IN ARRAY(FROM kept)",
                "(1, name) NOT IN (SELECT (1, name) FROM kept)",
                "{'a': name} NOT IN (SELECT {'a': name} FROM kept)",
                "id = 3 OR name IN (SELECT name FROM keep WHERE name IN (FROM kept))",
                "id = coalesce((SELECT NULL), 3) OR name IN (SELECT NULL) OR [id] = (SELECT [])",
                "id // coalesce((SELECT max(factor) FROM keep), 2) > 1",
                "MAP {'a': address} NOT IN (SELECT MAP {'a': address} FROM keep)",
                "DATE '11999-12-29' + id = (SELECT DATE '12000-01-01') AND now() < (SELECT 'infinity'::TIMESTAMPTZ)",
                "TRY(address::INTEGER = 3 OR id < 3)",
                "TRY(address::INTEGER IN (3, 4) OR id < 3)"
            })
    void aDeleteTakesTheRowThatItsSelectGives(String condition) {
        run(
                "CREATE TABLE @ (id INTEGER, name TEXT, address TEXT) WITH (partitions = 1)",
                "INSERT INTO @ VALUES (1, 'North', '1\nNorth'), (2, 'South', '2\tSouth'), (3, 'East', '3')");
        assertThat(rows("SELECT id FROM @ WHERE " + condition)).isEqualTo("[[3]]");

        remove(1, "DELETE FROM @ WHERE " + condition);

        assertThat(ids()).isEqualTo("[[1], [2]]");
    }

    @Test
    void aSubqueryThatPicksAtRandomIsRunOnce() {
        run("CREATE TABLE @ (id INTEGER) WITH (partitions = 1)", "INSERT INTO @ FROM range(100)");

        remove(40, "DELETE FROM @ WHERE id IN (SELECT id FROM @ ORDER BY random() LIMIT 40)");

        assertThat(rows("SELECT count(*) FROM @")).isEqualTo("[[60]]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            DELETE | ""          | zone <> '' AND hour(ts AT TIME ZONE zone) = 1
            DELETE | PRIMARY KEY | zone <> '' AND hour(ts AT TIME ZONE zone) = 1
            ERASE  | ""          | id = 1 AND hour(ts AT TIME ZONE zone) = 1
            """)
    void everyKindOfReadWorksBesideManyRowsOnWhichTheConditionFails(String verb, String key, String condition) {
        run(
                "CREATE TABLE @ (id BIGINT " + key
                        + ", ts TIMESTAMPTZ, zone TEXT, note TEXT) WITH (partitions = 1, key = 'id')",
                "CREATE MATERIALIZED VIEW @_zones AS SELECT zone, count(*) AS n FROM @ GROUP BY 1",
                "CREATE SEARCH INDEX @_notes ON @ (note)",
                "INSERT INTO @ SELECT range, '2027-01-05 01:00:00Z', if(range = 1, 'UTC', ''), if(range < 3, 'leak', '') FROM range(20000)");
        Token before = cut();
        String holder = holdBackRewrite();

        Token removed = remove(1, verb + " FROM @ WHERE " + condition);

        Runnable read = () -> {
            assertThat(rows("SELECT count(*) FROM @")).isEqualTo("[[19999]]");
            assertThat(rows("SELECT id FROM @ WHERE id IN (1, 2)")).isEqualTo("[[2]]");
            assertThat(rows("SELECT n FROM @_zones")).isEqualTo("[[19999]]");
            assertThat(rows("SELECT id FROM @ WHERE matches(note, 'leak') ORDER BY 1"))
                    .isEqualTo("[[0], [2]]");
            assertThat(rows("SELECT count(*) FROM @ a JOIN @ b USING (id)")).isEqualTo("[[19999]]");
        };
        read.run();
        Query changes = Query.of(named("SELECT id, _sign FROM @")).since(before).changes();
        if (verb.equals("DELETE")) {
            assertThat(rows(changes)).isEqualTo("[[1, -1]]");
        } else {
            assertThatThrownBy(() -> rows(changes)).hasMessageContaining("may have been erased");
            assertThat(rows(changes.withoutErased())).isEqualTo("[]");
        }
        run("CANCEL QUERY '" + holder + "'");
        client.whenReached(verb.equals("DELETE") ? "published" : "erased", List.of(removed))
                .join();
        read.run();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "hour(ts AT TIME ZONE zone) IN (0, 1, 20, 21, 22, 23)",
                "code::INTEGER IN [1, 20, 30, 40, 50, 60, 70]",
                "TRY(code::INTEGER IN (1, 20, 30, 40, 50, 60, 70))",
                "code LIKE '1' ESCAPE code[2:]"
            })
    void replacedAndLaterRowsOnWhichTheConditionFailsLeaveAKeyedTableReadable(String condition) {
        run(
                "CREATE TABLE @ (id BIGINT PRIMARY KEY, ts TIMESTAMPTZ, zone TEXT, code TEXT) WITH (partitions = 1, key = 'id')",
                "INSERT INTO @ VALUES (2, '2027-01-05 02:00:00Z', '', 'n/a')",
                "INSERT INTO @ VALUES (1, '2027-01-05 01:00:00Z', 'UTC', '1'), (2, '2027-01-05 02:00:00Z', 'UTC', '2')");
        Token before = cut();

        remove(1, "DELETE FROM @ WHERE " + condition);
        run("INSERT INTO @ VALUES (9, '2027-01-05 01:00:00Z', '', 'n/a')");

        assertThat(ids()).isEqualTo("[[2], [9]]");
        assertThat(rows("SELECT id FROM @ WHERE id IN (1, 9)")).isEqualTo("[[9]]");
        assertThat(rows(Query.of(named("SELECT id, _sign FROM @ ORDER BY 1"))
                        .since(before)
                        .changes()))
                .isEqualTo("[[1, -1], [9, 1]]");
    }

    @Test
    void nothingIsStoredThatSummerTimeWouldChange() {
        run(
                "CREATE TABLE @ (id INTEGER, ts TIMESTAMPTZ) WITH (partitions = 1)",
                "INSERT INTO @ VALUES (1, '2027-01-05 06:30:00Z')");
        String hour = "hour(ts::TIMETZ AT TIME ZONE 'Europe/London')";

        List<String> statements = List.of(
                "DELETE FROM @ WHERE " + hour + " < 9",
                "ERASE FROM @ WHERE " + hour + " < 9",
                "CREATE MATERIALIZED VIEW @_hours AS SELECT " + hour + " AS h, count(*) AS n FROM @ GROUP BY 1");
        for (String statement : statements) {
            if (level > 5 && !statement.startsWith("CREATE")) {
                remove(1, statement);
                continue;
            }
            assertThatThrownBy(() -> run(statement)).hasMessageContaining("depends on the day");
            run(statement.replace("::TIMETZ", ""));
        }
        assertThat(ids()).isEqualTo("[]");
    }

    @Test
    void erasesAreRefusedWithAHintOnceTheWaitingOnesAreLarge() {
        assumeThat(level).as("These store few positions at level 6").isEqualTo(5);
        run("CREATE TABLE @ (id INTEGER, name TEXT) WITH (partitions = 1)", "INSERT INTO @ (id) FROM range(20)");
        String holder = holdBackRewrite();
        String rest = " OR name = '" + "x".repeat(250_000) + "'";
        for (int id = 0; id < 9; id++) {
            remove(1, "ERASE FROM @ WHERE id = " + id + rest);
        }

        assertThat(cluster.post(0, "/v1/sql", Map.of("sql", named("ERASE FROM @ WHERE id = 9" + rest)))
                        .text())
                .contains("OVERLOADED", "retry_after_ms");
        assertThat(rows("SELECT count(*), min(id) FROM @")).isEqualTo("[[11, 9]]");
        run("CANCEL QUERY '" + holder + "'");
    }

    @ParameterizedTest
    @CsvSource({
        "'', IN, false",
        "PRIMARY KEY, IN, false",
        "PRIMARY KEY, =, false",
        "PRIMARY KEY, IN, true",
        "PRIMARY KEY, =, true"
    })
    void anErasesSubqueryFindsACustomerWhoWasDeletedFirst(String key, String comparison, boolean isPostgres) {
        run(
                "CREATE TABLE @ (id INTEGER " + key + ", name TEXT) WITH (partitions = 1)",
                "INSERT INTO @ VALUES (1, 'Ann'), (2, 'Bob')",
                "INSERT INTO @ VALUES (1, NULL)");
        Token before = cut();
        run("DELETE FROM @ WHERE id = 1");

        String erase = "ERASE FROM @ WHERE id " + comparison + " (SELECT id FROM @ WHERE name = 'Ann')";
        remove(2, (isPostgres ? SqlDialect.POSTGRES : SqlDialect.DUCKDB).mark(erase));

        assertThat(rows(Query.of(named("FROM @")).at(before).withoutErased())).isEqualTo("[[2, Bob]]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE id NOT IN (SELECT id FROM @)",
                "WHERE NOT EXISTS (SELECT 1 FROM @ c WHERE c.id = r.id)",
                "EXCEPT SELECT id FROM @",
                "LEFT JOIN @ c ON c.id = r.id WHERE c.id IS NULL",
                "ANTI JOIN @ c USING (id)",
                "WHERE (id IN (SELECT id FROM @)) = false",
                "JOIN @ c USING (id) WHERE name = 'Bob'",
                "WHERE id IN (SELECT id FROM @ WHERE name = 'Bob' UNION SELECT 9)"
            })
    void anErasesSubqueryFindsACustomerWhoIsNoLongerLive(String rest) {
        run(
                "CREATE TABLE @ (id INTEGER PRIMARY KEY, name TEXT) WITH (partitions = 1)",
                "INSERT INTO @ VALUES (1, 'Ann'), (2, 'Bob'), (3, 'Cy')");
        Token before = cut();
        run("DELETE FROM @ WHERE id = 2");

        remove(1, "ERASE FROM @ WHERE id IN (SELECT r.id FROM (VALUES (2), (3)) r(id) " + rest + ")");

        assertThat(rows(Query.of(named("FROM @ ORDER BY id")).at(before).withoutErased()))
                .isEqualTo("[[1, Ann], [3, Cy]]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id = (SELECT max(id) FROM @ WHERE name = 'Bob')",
                "id = (SELECT id FROM @ WHERE name = 'Bob' LIMIT 1)",
                "id IN ARRAY(SELECT id FROM @ WHERE name = 'Bob')",
                "list_contains(ARRAY(SELECT id FROM @ WHERE name = 'Bob'), id)",
                "id IN (SELECT id FROM @ GROUP BY id HAVING bool_or(name = 'Bob'))",
                "id IN (SELECT id FROM @_names WHERE name = 'Bob')",
                "NOT (id = 1 OR id NOT IN (SELECT id FROM @ WHERE name = 'Bob'))",
                "id IN (SELECT id FROM @_mail WHERE address = 'bob')",
                "id IN (SELECT id FROM @ WHERE name = 'Bob' AND id NOT IN (SELECT id FROM @_mail))",
                "id IN (SELECT id FROM @ WHERE name > 'B') AND id NOT IN (SELECT id FROM @)"
            })
    void anySubqueryOfAnEraseFindsACustomerWhoWasDeletedFirst(String condition) {
        run(
                "CREATE TABLE @ (id INTEGER PRIMARY KEY, name TEXT) WITH (partitions = 1)",
                "CREATE MATERIALIZED VIEW @_names AS SELECT id, name, count(*) AS n FROM @ GROUP BY 1, 2",
                "CREATE TABLE @_mail (id INTEGER, address TEXT) WITH (partitions = 1)",
                "INSERT INTO @ VALUES (1, 'Ann'), (2, 'Bob'), (3, 'Cy')",
                "INSERT INTO @_mail VALUES (2, 'bob')");
        Token before = cut();
        run("DELETE FROM @ WHERE id = 2", "DELETE FROM @_mail");
        remove(1, "ERASE FROM @ WHERE " + condition);
        assertThat(rows(Query.of(named("FROM @ ORDER BY id")).at(before).withoutErased()))
                .isEqualTo("[[1, Ann], [3, Cy]]");
    }

    @ParameterizedTest
    @CsvSource({"IN, id, false", "=, max(id), false", "IN, id, true", "=, max(id), true"})
    void anEraseIsRefusedIfOnlyADeletedRowOfAnotherTableNamesLiveOnes(
            String comparison, String item, boolean isPostgres) {
        run(
                "CREATE TABLE @ (id INTEGER) WITH (partitions = 1)",
                "CREATE TABLE @_customers (id INTEGER, name TEXT) WITH (partitions = 1)",
                "INSERT INTO @ VALUES (1), (2), (3)",
                "INSERT INTO @_customers VALUES (1, 'Bob'), (2, 'Bob'), (3, 'Cy')",
                "DELETE FROM @_customers WHERE id = 2");
        SqlDialect dialect = isPostgres ? SqlDialect.POSTGRES : SqlDialect.DUCKDB;
        String erase = "ERASE FROM @ WHERE (id %s (SELECT %s FROM @_customers WHERE name = 'Bob'))"
                .formatted(comparison, item);
        assertThatThrownBy(() -> run(dialect.mark(erase))).hasMessageContaining("IS TRUE");
        remove(1, dialect.mark(erase + " IS TRUE"));
        remove(1, dialect.mark("ERASE FROM @ WHERE id IN (SELECT id FROM @_customers)"));
        assertThat(ids()).isEqualTo("[[2]]");
    }

    @Test
    void noDeadRowMakesAnEraseTakeALiveOneThatItsSelectDoesNotGive() {
        run(
                "CREATE TABLE @ (id INTEGER, day INTEGER, name TEXT, PRIMARY KEY (id, day)) WITH (partitions = 1)",
                "INSERT INTO @ VALUES (1, 1, 'Ann'), (1, 2, 'Bob'), (2, 1, 'Ann')",
                "INSERT INTO @ VALUES (2, 1, 'Cy')",
                "DELETE FROM @ WHERE name = 'Ann'");

        assertThatThrownBy(() -> run("ERASE FROM @ WHERE id IN (SELECT id FROM @ WHERE name = 'Ann')"))
                .hasMessageContaining("Compare the whole key");
        remove(1, "ERASE FROM @ WHERE (id, day) IN (SELECT (id, day) FROM @ WHERE name = 'Ann')");

        assertThat(rows("SELECT name FROM @ ORDER BY 1")).isEqualTo("[[Bob], [Cy]]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DELETE", "ERASE"})
    void oneThatWorkedIsNotListedAsFailed(String verb) {
        run("CREATE TABLE @ (id INTEGER) WITH (partitions = 1)", "INSERT INTO @ VALUES (1)");
        String failed = "SELECT query_id FROM system.queries WHERE state = 'failed' AND sql LIKE '" + verb + "%'";
        List<List<Object>> earlier = Answer.of(client.query(failed)).rows();

        remove(1, verb + " FROM @");

        assertThat(Answer.of(client.query(failed)).rows()).isSubsetOf(earlier);
    }

    @ParameterizedTest
    @ValueSource(strings = {"EXPLAIN ", ";"})
    void theConditionOfAMiswrittenEraseIsNotListed(String start) {
        assertThatThrownBy(() -> run(start + "ERASE FROM keep WHERE name = 'zqlisted'"))
                .isNotNull();

        assertThat(rows("SELECT sql, error FROM system.queries")).doesNotContain("zqlisted");
    }

    @Test
    void aWriteAfterAnEraseThatWasCutShortCountsAsLater() {
        run("CREATE TABLE @ (id INTEGER) WITH (partitions = 1)", "INSERT INTO @ VALUES (1), (2)");
        String holder = holdBackRewrite();
        Token erased = remove(1, "ERASE FROM @ WHERE id = 1");
        Supplier<TableDefinition> known = () ->
                controller.state().table(erased.cuts().getFirst().tableId()).definition();
        InProcessCluster.eventually(() -> known.get().erasures().fence().schemaVersion() > 0);
        // As if the statement had ended before its last step.
        TableDefinition fenced = known.get();
        controller
                .alterTable(
                        fenced.withErasures(fenced.erasures().with(Erasures.NONE.fence())),
                        Deadline.afterMillis(60_000))
                .join();
        run("CANCEL QUERY '" + holder + "'");
        client.whenReached("erased", List.of(erased)).join();

        Token written = Token.parse(
                cluster.sql(0, named("INSERT INTO @ VALUES (3)")).get("token").asText());

        assertThat(rows(Query.of(named("FROM @ ORDER BY id")).at(written))).isEqualTo("[[2], [3]]");
    }

    @Test
    void aWriteBetweenTwoErasesCountsAsLaterThanTheFirst() {
        run("CREATE TABLE @ (id INTEGER) WITH (partitions = 1)", "INSERT INTO @ VALUES (1), (2)");
        remove(1, "ERASE FROM @ WHERE id = 1");
        Token written = Token.parse(
                cluster.sql(0, named("INSERT INTO @ VALUES (3)")).get("token").asText());
        Query atWrite = Query.of(named("FROM @ ORDER BY id")).at(written);
        remove(0, "ERASE FROM @ WHERE id = 4");
        assertThat(rows(atWrite)).isEqualTo("[[2], [3]]");
        if (level > 5) {
            run("INSERT INTO @ VALUES (4)");
            remove(1, "ERASE FROM @ WHERE id = 4");
            assertThat(rows(atWrite)).isEqualTo("[[2], [3]]");
        }
        remove(1, "ERASE FROM @ WHERE id = 2");
        assertThatThrownBy(() -> rows(atWrite)).hasMessageContaining("without_erased");
    }

    @Test
    void theAuditLogHasNoValueOfACondition() {
        run("CREATE TABLE @ (name TEXT) WITH (partitions = 1)", "INSERT INTO @ VALUES ('zqaudited')");
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        PrintStream original = System.err;
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            run("DELETE FROM @ WHERE name = 'zqaudited'", "ERASE FROM @ WHERE name = 'zqaudited'");
        } finally {
            System.setErr(original);
        }

        assertThat(log.toString(UTF_8))
                .contains(named("did: \"delete 1 rows of @"), named("did: \"erase 1 rows of @"))
                .doesNotContain("zqaudited");
    }

    /** Starts a statement that waits for rows which never come, and returns its ID. No file is rewritten under it. */
    private String holdBackRewrite() {
        Map<String, ?> follow = Map.of(
                "sql",
                named("SELECT 1 AS holder FROM @"),
                "since",
                cut().toString(),
                "follow",
                "replicated",
                "changes",
                true,
                "timeout_ms",
                240_000);
        Thread.startVirtualThread(() -> cluster.post(0, "/v1/sql", follow));
        String running = "SELECT query_id FROM system.queries WHERE state = 'planning' AND tables = ['@']";
        InProcessCluster.eventually(() -> !rows(running).equals("[]"));
        return client.query(named(running)).toList().getFirst().get(0).toString();
    }

    private Token remove(long count, String statement) {
        var answer = cluster.sql(0, named(statement));
        assertThat(answer.get("rows").asLong()).isEqualTo(count);
        return Token.parse(answer.get("token").asText());
    }

    private Token cut() {
        return Token.parse(
                cluster.sql(0, named("SELECT count(*) FROM @")).get("cut").asText());
    }

    private String ids() {
        return rows("SELECT id FROM @ ORDER BY id");
    }

    private void run(String... statements) {
        Stream.of(statements).map(this::named).forEach(client::query);
    }

    private String rows(String sql) {
        return rows(Query.of(named(sql)));
    }

    private static String rows(Query query) {
        return Answer.of(client.query(query)).rows().toString();
    }

    private String named(String sql) {
        return sql.replace("@", table);
    }
}
