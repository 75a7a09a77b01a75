package io.tidewater.sql.run;

import static io.tidewater.sql.testing.SqlFixture.request;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.AuditLog;
import io.tidewater.spi.sql.SqlResult;
import io.tidewater.spi.sql.SqlService;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.sql.statement.SqlTokenizer;
import io.tidewater.sql.statement.TableDefinitions;
import io.tidewater.sql.testing.SqlFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What SQL must not do, and how it says so. */
class SqlRefusalsTest {
    private static Path file;
    private static SqlFixture fixture;
    private static SqlService sql;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        file = Files.writeString(directory.resolve("private.csv"), "word\nswordfish\n");
        fixture = new SqlFixture(directory, Map.of("query.long_concurrency", "1", "query.small_table_rows", "0"));
        sql = fixture.sql();
        TableDefinition table = fixture.create(
                "CREATE TABLE readings (ts TIMESTAMP, feeder INTEGER, wh BIGINT, note TEXT) WITH (time = 'ts', partitions = 6)");
        ViewDefinition total =
                new ViewDefinition(103, "view103", "SELECT count(*) AS n, sum(wh) AS wh FROM readings", 1);
        fixture.tables().define(TableDefinitions.addView(table, total));
        fixture.insert(
                "INSERT INTO readings SELECT TIMESTAMP '2027-01-05' + to_seconds(n), n % 8, n, 'oil leak' FROM range(100) r(n)");
    }

    @AfterAll
    static void stop() {
        fixture.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM 'FILE'",
                "SELECT * FROM \"FILE\"",
                "SELECT * FROM read_csv('FILE')",
                "SELECT * FROM system.main.read_text('FILE')",
                "SELECT (SELECT count(*) FROM glob('FILE')) FROM readings",
                "SELECT * FROM readings, LATERAL (FROM read_blob('FILE'))",
                "SELECT * FROM query('FROM ''FILE''')",
                "SELECT * FROM query_table('FILE')",
                "SELECT * FROM range((SELECT count(*) FROM 'FILE'))",
                "SELECT * REPLACE ((FROM 'FILE') AS wh) FROM readings",
                "SELECT sum(wh) OVER (ROWS (SELECT count(*) FROM 'FILE') PRECEDING) FROM readings",
                "SELECT 1 LIMIT (SELECT count(*) FROM 'FILE')",
                "PIVOT readings ON note IN (FROM 'FILE')",
                "WITH a AS (FROM \"FILE\"), \"FILE\" AS (SELECT 1) FROM a",
                "WITH RECURSIVE \"FILE\" AS (FROM \"FILE\" UNION ALL SELECT 'x' WHERE false) FROM \"FILE\"",
                "SELECT * FROM (WITH \"FILE\" AS (SELECT 1) SELECT 1), \"FILE\"",
                "WITH gone AS (DELETE FROM readings RETURNING *) FROM gone",
                "SELECT * FROM (SUMMARIZE 'FILE')",
                "DESCRIBE FROM 'FILE'",
                "EXPLAIN FROM 'FILE'",
                "INSERT INTO readings (note) FROM 'FILE'",
                "CREATE MATERIALIZED VIEW v AS SELECT max((FROM 'FILE')) FROM readings",
                "SELECT json_serialize_plan('FROM ''FILE''')",
                "SELECT 1::\"INTEGER) FROM 'FILE' --\"",
                "COPY (SELECT 1) TO 'FILE'",
                "SELECT 1; COPY (SELECT 1) TO 'FILE'",
                "ATTACH 'FILE'",
                "SET threads = 100",
                "CREATE MACRO sum(x) AS 1",
                "SELECT current_setting('temp_directory')",
                "SELECT 'temp_directory'.current_setting()",
                "FROM duckdb_settings()",
                "FROM information_schema.tables",
                "FROM sqlite_master",
                "FROM input_1, readings",
                "SELECT sleep_ms(60000)",
                "SELECT sum(wh) EXPORT_STATE FROM readings"
            })
    void filesSettingsAndTheEnginesInsidesAreOutOfReach(String statement) throws IOException {
        TidewaterException refusal = refusal(statement.replace("FILE", file.toString()), Access.ALL);

        assertThat(refusal.code()).isIn(ErrorCode.INVALID_SQL, ErrorCode.NOT_FOUND);
        assertThat(refusal.getMessage()).doesNotContain("swordfish");
        assertThat(Files.readString(file)).contains("swordfish");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', commentCharacter = '@', quoteCharacter = '`', textBlock = """
            UPDATE readings SET wh = 0                                             # REPLACE WHERE
            TRUNCATE readings                                                      # is not supported
            SELECT 1; SELECT 2                                                     # exactly one statement
            SELECT $1                                                              # 0 values were given
            SELECT lenght(note) FROM readings                                      # Did you mean "length"?
            FROM reading                                                           # Did you mean "readings"?
            CREATE TABLE t (a INTERVAL)                                            # type must be BOOLEAN
            CREATE TABLE t (a DECIMAL(39))                                         # type must be BOOLEAN
            CREATE TABLE t (a INT UNIQUE)                                          # only constraints are NOT NULL
            CREATE TABLE t (a INT, A TEXT)                                         # two columns named A
            CREATE TABLE t (_position INT)                                         # reserved
            CREATE TABLE "a/b" (a INT)                                             # ASCII letters
            CREATE TABLE t (a INT) WITH (time = 'a')                               # must be a TIMESTAMP
            CREATE TABLE t (a INT) WITH (partitions = 0)                           # from 1 to 65536
            CREATE TABLE t (a INT) WITH (retention = '7 days')                     # has none
            CREATE TABLE t (a DATE) WITH (time = 'a', retention = '7')             # Retention is an age
            CREATE TABLE Readings (a INT)                                          # already exists
            CREATE SEARCH INDEX i ON readings (wh)                                 # Only a TEXT column
            ALTER TABLE readings ALTER feeder TYPE TEXT                            # can only widen
            ALTER TABLE readings ADD more INT NOT NULL                             # cannot be NOT NULL
            ALTER TABLE readings RENAME feeder TO note                             # two columns named note
            CREATE MATERIALIZED VIEW v AS SELECT note FROM readings                # GROUP BY or an aggregate
            CREATE MATERIALIZED VIEW v AS SELECT median(wh) FROM readings          # median(...) cannot be merged
            CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM readings WHERE ts > now() # read the clock
            CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM readings WHERE random() < 0.5 # same values
            CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM readings a, readings b # one table
            CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM view103             # not a table
            """)
    void aRefusalSaysWhy(String statement, String reason) {
        assertThat(refusal(statement, Access.ALL)).hasMessageContaining(reason);
    }

    @Test
    void aNodeThatIsCutOffReadsWhatItKnowsAndDeniesNothing() {
        fixture.cutOff = true;
        try {
            assertThat(rows("SELECT count(*) FROM readings", Access.ALL)).hasToString("[[100]]");
            assertThat(refusal("FROM newer", Access.ALL).code()).isEqualTo(ErrorCode.UNAVAILABLE);
            assertThat(refusal("DROP TABLE IF EXISTS newer", Access.ALL).code()).isEqualTo(ErrorCode.UNAVAILABLE);
        } finally {
            fixture.cutOff = false;
        }
    }

    /** Clients send it again only then. */
    @Test
    void aDefinitionIsKnownToHaveHadNoEffectOnlyIfItWasNeverProposed() {
        assertThat(refusal("CREATE TABLE t (n INTEGER)", Access.ALL).problem().outcome())
                .isEqualTo(Outcome.UNKNOWN);
        fixture.cutOff = true;
        try {
            assertThat(refusal("CREATE TABLE t (n INTEGER)", Access.ALL)
                            .problem()
                            .outcome())
                    .isEqualTo(Outcome.NOT_WRITTEN);
        } finally {
            fixture.cutOff = false;
        }
    }

    /** A definition that is refused asks the controller a second time. One that was proposed would have an unknown outcome. */
    @ParameterizedTest
    @CsvSource({
        "DROP TABLE readings, 1, true, true, was cancelled",
        "DROP TABLE readings, 1, true, false, was cancelled",
        "DROP TABLE readings PURGE, 1, true, false, was cancelled",
        "CREATE TABLE t (n INTEGER), 1, true, false, was cancelled",
        "DROP TABLE newer, 2, true, true, was cancelled",
        "DROP TABLE newer, 2, false, true, cannot reach the controller"
    })
    void aDefinitionThatIsStoppedWhileItAsksTheControllerSaysWhyAndHasNoEffect(
            String statement, int atRefresh, boolean cancels, boolean cutsOff, String reason) {
        CompletableFuture<Void> cancel = new CompletableFuture<>();
        AtomicInteger refreshes = new AtomicInteger();
        fixture.beforeRefresh = () -> {
            if (refreshes.incrementAndGet() == atRefresh) {
                fixture.cutOff = cutsOff;
                if (cancels) {
                    cancel.complete(null);
                }
            }
        };
        try {
            TidewaterException failure = catchThrowableOfType(
                    TidewaterException.class, () -> sql.execute(request(statement, 60_000), Access.ALL, cancel));

            assertThat(failure).hasMessageContaining(reason);
            assertThat(failure.code().isTransient()).isEqualTo(!cancels);
            assertThat(failure.problem().outcome()).isEqualTo(Outcome.NOT_WRITTEN);
        } finally {
            fixture.beforeRefresh = () -> {};
            fixture.cutOff = false;
        }
    }

    @Test
    void aSlowControllerThatIsInTouchIsWaitedFor() {
        fixture.commitMillis = 2_300;
        try {
            assertThat(refusal("FROM mistyped", Access.ALL).code()).isEqualTo(ErrorCode.NOT_FOUND);
        } finally {
            fixture.commitMillis = 0;
        }
    }

    @Test
    void anErrorPointsIntoTheUsersOwnText() {
        assertThat(refusal("EXPLAIN SELECT 'é'\nFROM WHERE", Access.ALL))
                .hasMessageEndingWith("LINE 2: FROM WHERE\n             ^");
        assertThat(refusal("SELECT sum(r.whh) FROM readings r", Access.ALL))
                .hasMessageEndingWith("LINE 1: SELECT sum(r.whh) FROM readings r\n                     ^");
        assertThat(refusal("CREATE TABLE t (a INT b INT)", Access.ALL))
                .hasMessageEndingWith("LINE 1: CREATE TABLE t (a INT b INT)\n                              ^");
    }

    @Test
    void lambdasGiveTheirUsualValues() {
        assertThat(rows("""
                        SELECT list_transform([1, NULL], lambda x, i: coalesce(x, 7) + i)::TEXT,
                          list_filter([1, 2, NULL], lambda x: x > 1)::TEXT, list_reduce([1, 2, 3], lambda a, b: a * b),
                          [[y * x FOR y IN [1, 2]] FOR x IN [3, 4] IF x > 3]::TEXT""", Access.ALL)).hasToString("[[[2, 9], [2], 6, [[4, 8]]]]");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void valuesThatOutgrowTheEngineAreRefusedForGood() {
        for (String statement : List.of(
                "SELECT repeat('x', 100000000)",
                "SELECT max(lpad(note, 1000000000, 'x')) FROM readings",
                "SELECT " + "hex(".repeat(40) + "'x'" + ")".repeat(40),
                "SELECT len(list_transform(range(30000), lambda x: list_transform(range(30000), lambda y: x * y)))")) {
            assertThat(refusal(statement, Access.ALL).code()).as(statement).isEqualTo(ErrorCode.TOO_LARGE);
        }
        assertThat(rows("SELECT levenshtein(repeat('x', 3000), repeat('y', 3000))", Access.ALL))
                .hasToString("[[3000]]");
    }

    @Test
    void sizeAndNestingAreBounded() {
        assertThat(rows("SELECT 0" + " + 1".repeat(150), Access.ALL)).hasToString("[[150]]");
        assertThat(rows("FROM (".repeat(100) + "SELECT count(*) FROM readings" + ")".repeat(100), Access.ALL))
                .hasToString("[[100]]");
        assertThat(refusal("SELECT 0" + " + 1".repeat(500), Access.ALL)).hasMessageContaining("nested too deeply");
        assertThat(refusal("SELECT " + "(".repeat(50_000) + "1" + ")".repeat(50_000), Access.ALL)
                        .code())
                .isEqualTo(ErrorCode.INVALID_SQL);
        assertThat(refusal(
                        "SELECT " + "CASE ".repeat(18) + "1" + " WHEN 1 THEN 1 WHEN 2 THEN 2 END".repeat(18),
                        Access.ALL))
                .hasMessageContaining("nested too deeply");
        assertThat(refusal("SELECT " + "nullif(".repeat(18) + "1" + ", 2)".repeat(18), Access.ALL))
                .hasMessageContaining("nested too deeply");
        assertThat(refusal("SELECT 1" + " ".repeat(1 << 20), Access.ALL).code()).isEqualTo(ErrorCode.TOO_LARGE);
        assertThat(refusal("SELECT 1 IN (" + "1,".repeat(120_000) + "1)", Access.ALL)
                        .code())
                .isEqualTo(ErrorCode.TOO_LARGE);
        assertThat(refusal("FROM readings" + ", readings".repeat(100), Access.ALL))
                .hasMessageContaining("at most 100");
    }

    @Test
    void eachStatementNeedsItsRightOnEachTable() {
        Access reader = (right, table) -> right == Access.Right.READ && table.equals("readings");
        Access stranger = (_, table) -> table.equals("other");
        assertThat(rows("SELECT count(*) FROM readings", reader)).hasToString("[[100]]");

        for (String statement : List.of(
                "INSERT INTO readings (wh) VALUES (1)",
                "ALTER TABLE readings ADD a INT",
                "DROP MATERIALIZED VIEW view103",
                "CREATE TABLE other (a INT)",
                "CANCEL QUERY 'n1:1'")) {
            assertThat(refusal(statement, reader).code()).as(statement).isEqualTo(ErrorCode.FORBIDDEN);
        }
        for (String statement : List.of(
                "SELECT count(*) FROM readings",
                "SELECT (FROM view103)",
                "DESCRIBE readings",
                "CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM readings")) {
            assertThat(refusal(statement, stranger).code()).as(statement).isEqualTo(ErrorCode.FORBIDDEN);
        }
        for (String listing : List.of("SHOW TABLES", "FROM system.columns", "FROM system.queries")) {
            assertThat(rows(listing, reader)).as(listing).isNotEmpty();
            assertThat(rows(listing, stranger)).as(listing).isEmpty();
        }
    }

    @Test
    void aRightOnANameThatHasJustBecomeFreeDoesNotGiveThatName() {
        Access ofDroppedTable = (_, table) -> table.equals("mine") || table.equals("readings");
        for (String statement : List.of("CREATE TABLE mine (a INT)", "ALTER TABLE readings RENAME TO mine")) {
            assertThat(refusal(statement, ofDroppedTable).code()).as(statement).isEqualTo(ErrorCode.FORBIDDEN);
        }
    }

    @Test
    void paddingDoesNotHideAStatementFromTheLogs() {
        String padded = "/*" + "routine ".repeat(600) + "*/ DROP" + " ".repeat(5_000) + "TABLE invoices PURGE";
        assertThat(SqlTokenizer.condense(padded, AuditLog.MAX_CHARS)).isEqualTo("DROP TABLE invoices PURGE");
        refusal(padded, Access.ALL);
        assertThat(rows("SELECT count(*) FROM system.queries WHERE sql = 'DROP TABLE invoices PURGE'", Access.ALL))
                .hasToString("[[1]]");
    }

    @Test
    void anUnreadLongQueryDelaysOnlyOtherLongOnes() {
        String scan = "SELECT count(*) FROM readings";
        try (SqlResult _ = sql.execute(request(scan, 60_000), Access.ALL)) {
            TidewaterException refusal =
                    catchThrowableOfType(TidewaterException.class, () -> sql.execute(request(scan, 1_000), Access.ALL));
            assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED);
            assertThat(refusal.problem().retryAfterMillis()).isPositive();
            assertThat(rows(scan + " WHERE ts > '2100-01-01'", Access.ALL)).hasToString("[[0]]");
        }
        assertThat(rows(scan, Access.ALL)).hasToString("[[100]]");
    }

    @Test
    void aLongQueryDoesNotWaitForItsOwnBlocksCursors() {
        String scan = "SELECT count(*) FROM readings";
        Access block = new Access() {
            @Override
            public boolean allows(Right right, String table) {
                return true;
            }

            @Override
            public Object connection() {
                return this;
            }
        };
        try (SqlResult _ = sql.execute(request(scan, 60_000), block)) {
            assertThat(catchThrowableOfType(TidewaterException.class, () -> sql.execute(request(scan, 5_000), block)))
                    .hasMessageContaining("Close one");
        }
        assertThat(rows(scan, block)).hasToString("[[100]]");
    }

    @Test
    void aStatementIsDescribedWithoutItsParameters() {
        SqlService.Description select = sql.describe(
                request("SELECT sum(wh) AS total, now() FROM readings WHERE ts > $1 AND feeder = $2", 30_000),
                Access.ALL);
        assertThat(select.parameters()).map(ResultColumn::sqlType).containsExactly("TIMESTAMP", "INTEGER");
        assertThat(select.columns()).map(ResultColumn::sqlType).containsExactly("HUGEINT", "TIMESTAMPTZ");
        assertThat(select.columns()).map(ResultColumn::name).containsExactly("total", "now()");
        assertThat(sql.describe(request("INSERT INTO readings (wh, ts) VALUES ($1, $2)", 30_000), Access.ALL)
                        .parameters())
                .map(ResultColumn::sqlType)
                .containsExactly("BIGINT", "TIMESTAMP");
    }

    @Test
    void aCachedPlanDoesNotKeepAParametersType() {
        String statement =
                "SELECT sum(feeder * 0 + $1) FROM readings WHERE feeder = $2 AND false OR _position % 4294967296 = 1";
        assertThat(rows(statement, Access.ALL, 2, 0)).hasToString("[[2]]");
        assertThat(rows(statement, Access.ALL, 2.5, 0)).hasToString("[[2.5]]");
    }

    private static List<List<Object>> rows(String statement, Access access, Object... parameters) {
        return fixture.rows(statement, access, parameters);
    }

    private static TidewaterException refusal(String statement, Access access) {
        TidewaterException refusal = catchThrowableOfType(TidewaterException.class, () -> rows(statement, access));
        assertThat(refusal).as("the refusal").isNotNull();
        return refusal;
    }
}
