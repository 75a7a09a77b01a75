package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.core.Token;
import java.io.IOException;
import java.io.StringReader;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLException;

/** What is read and written between BEGIN and COMMIT. */
class PostgresBlocksTest extends PostgresFixture {
    @Test
    void aBlockReadsAPlainViewsTablesAtItsCut() throws SQLException {
        run(
                "CREATE TABLE lefts (n INTEGER) WITH (partitions = 1); CREATE TABLE rights (n INTEGER) WITH (partitions = 1)");
        run(
                "CREATE VIEW sides AS FROM lefts UNION ALL FROM rights; CREATE VIEW side_count AS SELECT count(*) FROM sides");
        assertThat(run("SELECT viewname FROM pg_catalog.pg_views ORDER BY 1")).containsExactly("side_count", "sides");
        connection.setAutoCommit(false);
        assertThat(run("SELECT * FROM side_count")).containsExactly("0");
        run(other, "INSERT INTO rights VALUES (1)");
        assertThat(run("SELECT * FROM side_count")).containsExactly("0");
        connection.commit();
        assertThat(run("SELECT * FROM side_count")).containsExactly("1");
        run(other, "DROP TABLE lefts");
    }

    @Test
    void withinABlockANameNeverPassesToAnotherTableOrView() throws SQLException {
        run("CREATE TABLE blue (n INTEGER); CREATE TABLE green (n INTEGER); INSERT INTO blue VALUES (1)");
        run("CREATE MATERIALIZED VIEW tally AS SELECT n, count(*) AS c FROM blue GROUP BY 1");
        connection.setAutoCommit(false);
        assertThat(run("SELECT n FROM blue")).containsExactly("1");
        run(
                other,
                "ALTER TABLE blue RENAME TO retired; ALTER TABLE green RENAME TO blue; DROP MATERIALIZED VIEW tally");
        run(other, "CREATE MATERIALIZED VIEW tally AS SELECT n, count(*) AS c FROM blue GROUP BY 1");

        var savepoint = connection.setSavepoint();
        for (String sql : List.of("SELECT n FROM blue", "SELECT c FROM tally", "INSERT INTO blue VALUES (2)")) {
            assertThat(stateOf(() -> run(sql))).as(sql).isEqualTo("40001");
            connection.rollback(savepoint);
        }
        assertThat(run("SELECT n FROM retired")).containsExactly("1");
        connection.commit();
        assertThat(run("SELECT n FROM blue")).isEmpty();
    }

    @Test
    void aNameThatIsNewInABlockKeepsItsFirstMeaning() throws SQLException {
        run("CREATE TABLE ash (n INTEGER); CREATE TABLE elm (n INTEGER); INSERT INTO ash VALUES (1)");
        connection.setAutoCommit(false);
        assertThat(run("SELECT n FROM ash")).containsExactly("1");
        run(other, "ALTER TABLE ash RENAME TO tree");
        assertThat(run("SELECT n FROM tree")).containsExactly("1");
        run(other, "ALTER TABLE tree RENAME TO ash; ALTER TABLE elm RENAME TO tree");

        assertThat(stateOf(() -> run("SELECT n FROM tree"))).isEqualTo("40001");
    }

    @Test
    void aBlockReadsEveryTableAtTheCutOfItsFirstRead() throws SQLException {
        run("CREATE TABLE early (n INTEGER); CREATE TABLE later (n INTEGER)");
        run("CREATE MATERIALIZED VIEW later_count AS SELECT n, count(*) AS c FROM later GROUP BY 1");
        run("INSERT INTO early VALUES (1); COMMIT; INSERT INTO later VALUES (1)");
        connection.setAutoCommit(false);
        assertThat(run("SELECT count(*) FROM early")).containsExactly("1");
        run(
                other,
                "CREATE TABLE newer (n INTEGER); INSERT INTO early VALUES (2); COMMIT; INSERT INTO later VALUES (1)");
        assertThat(run("SELECT count(*) FROM early, later")).containsExactly("1");
        assertThat(run("SELECT c FROM later_count")).containsExactly("1");
        var savepoint = connection.setSavepoint();
        assertThat(stateOf(() -> run("SELECT * FROM newer"))).isEqualTo("40001");
        connection.rollback(savepoint);
        run("SET tidewater.level = durable");
        run("INSERT INTO early VALUES (3)");
        assertThat(stateOf(() -> run("DROP TABLE early"))).isEqualTo("25001");
        assertThat(stateOf(() -> run("SELECT 1"))).isEqualTo("25P02");
        connection.rollback();
        assertThat(run("SHOW tidewater.level")).containsExactly("replicated");
        assertThat(run("SELECT count(*) FROM early")).containsExactly("2");
    }

    @Test
    void aBlocksWritesAppearTogetherAtCommitAndNeverAfterARollback() throws SQLException {
        run("CREATE TABLE held (n INTEGER NOT NULL, note TEXT); CREATE TABLE feed (n INTEGER)");
        run("INSERT INTO feed VALUES (10)");
        connection.setAutoCommit(false);
        run("INSERT INTO held VALUES (0, 'dropped')");
        connection.rollback();
        run("INSERT INTO held (n) VALUES (1)");
        assertThat(run("SELECT n FROM feed")).containsExactly("10");
        run(other, "INSERT INTO feed VALUES (20)");
        run("INSERT INTO held SELECT n, 'at the cut' FROM feed");
        var savepoint = connection.setSavepoint();
        for (var refused : Map.of(
                        "INSERT INTO feed VALUES (1)", "0A000",
                        "SELECT count(*) FROM held", "0A000",
                        "INSERT INTO held (note) VALUES ('no n')", "23502")
                .entrySet()) {
            run("INSERT INTO held VALUES (-1, 'undone')");
            assertThat(stateOf(() -> run(refused.getKey()))).isEqualTo(refused.getValue());
            connection.rollback(savepoint);
        }
        assertThat(run(other, "SELECT * FROM held")).isEmpty();
        connection.commit();
        assertThat(run("SELECT n, note, _position - min(_position) OVER () FROM held ORDER BY n"))
                .containsExactly("1|null|0", "10|at the cut|1");
    }

    @Test
    void savepointsTakeFromThePortsMemoryUntilTheirBlockEnds() throws SQLException {
        String name = "s".repeat(1_000_000);
        connection.setAutoCommit(false);
        for (int round = 0; round < 2; round++) {
            run("SAVEPOINT " + name);
            assertThat(stateOf(() -> {
                        for (int savepoint = 0; savepoint < 100; savepoint++) {
                            run("SAVEPOINT " + name);
                        }
                    }))
                    .isEqualTo("54000");
            connection.rollback();
        }
    }

    @Test
    void aBlockKeepsItsModesAndEndsEvenIfItsCommitFails() throws SQLException {
        run("CREATE TABLE modes (n INTEGER)");
        assertThat(stateOf(() -> run("BEGIN READ ONLY; INSERT INTO modes VALUES (1)")))
                .isEqualTo("25006");
        run("ROLLBACK; SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE");
        assertThat(stateOf(() -> run("BEGIN; SELECT * FROM modes; INSERT INTO modes VALUES (1)")))
                .isEqualTo("0A000");
        run("COMMIT; BEGIN; SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SELECT * FROM modes");
        run("SET tidewater.level = durable; INSERT INTO modes VALUES (1)");
        run(other, "DROP TABLE modes");
        assertThat(stateOf(() -> run("COMMIT"))).isEqualTo("42P01");
        assertThat(run("SHOW tidewater.level")).containsExactly("replicated");
        assertThat(connection.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_SERIALIZABLE);
    }

    @Test
    void aResetDoesNotLetAReadOnlyBlockWrite() throws SQLException {
        for (String reset : List.of("RESET transaction_read_only", "SET transaction_read_only TO DEFAULT")) {
            run("BEGIN READ ONLY; SELECT 1");
            assertThat(stateOf(() -> run(reset))).isEqualTo("0A000");
            run("ROLLBACK");
        }
    }

    @Test
    void theModesOfABlockAreFixedByItsFirstQuery() throws SQLException {
        run("CREATE TABLE fixed (n INTEGER)");
        for (String sql : List.of(
                "BEGIN READ ONLY; SELECT * FROM fixed; BEGIN READ WRITE",
                "BEGIN READ ONLY; SELECT * FROM fixed; SET TRANSACTION READ WRITE",
                "BEGIN READ ONLY; SAVEPOINT s; SET transaction_read_only = off",
                "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM fixed; SET TRANSACTION ISOLATION LEVEL READ COMMITTED",
                "BEGIN; INSERT INTO fixed VALUES (1); SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")) {
            assertThat(stateOf(() -> run(sql))).as(sql).isEqualTo("25001");
            run("ROLLBACK");
        }
        run(
                "BEGIN READ ONLY; SET TRANSACTION READ WRITE; INSERT INTO fixed VALUES (1); SET TRANSACTION READ ONLY; COMMIT");
        assertThat(run("SELECT n FROM fixed")).containsExactly("1");
    }

    @Test
    void aReadAtANamedCutObeysItsBlock() throws SQLException {
        run("CREATE TABLE pinned (n INTEGER); CREATE TABLE sink (n INTEGER)");
        run("SELECT * FROM pinned");
        run("SET tidewater.at = '%s'".formatted(run("SHOW tidewater.cut").getFirst()));
        for (String sql : List.of(
                "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM pinned; INSERT INTO sink VALUES (1)",
                "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO sink VALUES (1); SELECT * FROM pinned",
                "BEGIN; INSERT INTO pinned VALUES (1); SELECT * FROM pinned")) {
            assertThat(stateOf(() -> run(sql))).as(sql).isEqualTo("0A000");
            run("ROLLBACK");
        }
        run("BEGIN; SELECT * FROM pinned; INSERT INTO sink VALUES (1); COMMIT");
    }

    @Test
    void aBlockMayBeginWithADefinitionWhichARollbackOwnsUpTo() throws SQLException {
        connection.setAutoCommit(false);
        run("SELECT count(*) FROM pg_catalog.pg_class");
        run("CREATE TABLE made (n INTEGER)");
        run("INSERT INTO made VALUES (1)");
        assertThat((Throwable) failure(connection::rollback)).hasMessageContaining("CREATE TABLE took effect");
        assertThat(run(other, "SELECT count(*) FROM made")).containsExactly("0");

        run("ALTER TABLE made ADD COLUMN b TEXT");
        PSQLException second = failure(() -> run("DROP TABLE made"));
        assertThat(second.getSQLState()).isEqualTo("25001");
        assertThat(second.getMessage()).contains("ALTER TABLE took effect");
        assertThat(stateOf(connection::rollback)).isEqualTo("2D000");

        for (String first : List.of("SAVEPOINT s", "FROM made", "INSERT INTO made VALUES (2, '')")) {
            run(first);
            assertThat(stateOf(() -> run("DROP TABLE made"))).as(first).isEqualTo("25001");
            connection.rollback();
        }
    }

    @Test
    void aCursorEndsWithItsSavepoint() throws SQLException {
        run("BEGIN; DECLARE kept CURSOR FOR SELECT 1; SAVEPOINT s");
        run("DECLARE gone CURSOR WITH HOLD FOR SELECT 2; ROLLBACK TO s");

        assertThat(run("FETCH kept")).containsExactly("1");
        assertThat(stateOf(() -> run("FETCH gone"))).isEqualTo("34000");
    }

    @Test
    void aBlockTakesCopiesUpToItsLimitInTheLeastMemory() throws SQLException, IOException {
        run("CREATE TABLE large (a BIGINT, b BIGINT, c DOUBLE); CREATE TABLE notes (note TEXT)");
        String rows = "1\t2\t3\n".repeat(1_350_000);
        connection.setAutoCommit(false);
        run("INSERT INTO large (a) VALUES (1)");
        var savepoint = connection.setSavepoint();
        for (int round = 0; round < 2; round++) {
            assertThat(copy("large", rows)).isEqualTo(1_350_000);
            connection.rollback(savepoint);
        }
        connection.rollback();
        for (int mebibytes : new int[] {14, 17}) {
            assertThat(copy("notes", "x".repeat(mebibytes << 20) + "\n")).isOne();
        }
    }

    @Test
    void omittedColumnsDoNotCountTowardAWrite() throws SQLException, IOException {
        run(IntStream.range(0, 200)
                .mapToObj("c%d BIGINT"::formatted)
                .collect(Collectors.joining(", ", "CREATE TABLE wide (", ")")));
        copy("wide (c9, C7)", "1\t2\n".repeat(30_000));
        connection.setAutoCommit(false);
        copy("wide (c7)", "3\n".repeat(30_000));
        run("INSERT INTO wide (c8) VALUES (4)");
        copy("wide (c9)", "\\N\n");
        connection.commit();

        assertThat(run("SELECT c7, c8, c9, count(*) FROM wide GROUP BY ALL ORDER BY ALL"))
                .containsExactly("2|null|1|30000", "3|null|null|30000", "null|4|null|1", "null|null|null|1");
    }

    @Test
    void anOmittedFirstColumnDoesNotCountEither() throws SQLException, IOException {
        run("CREATE TABLE narrow (id UUID, n INTEGER)");
        connection.setAutoCommit(false);
        copy("narrow (n)", "1\n".repeat(2_200_000));
        run("INSERT INTO narrow (n) VALUES (NULL)");
        connection.commit();

        assertThat(run("SELECT count(*), count(id), count(n) FROM narrow")).containsExactly("2200001|0|2200000");
    }

    private long copy(String target, String rows) throws SQLException, IOException {
        return connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY %s FROM STDIN".formatted(target), new StringReader(rows));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            plain     | WRITE; BAD; WRITE                         | 1 | 3 | 1
            idle      | NOTHING; WRITE; SELECT 1; NOTHING; BAD    | 4 | 5 | 1
            committed | BEGIN; WRITE; WRITE; COMMIT; BAD          | 4 | 5 | 2
            begun     | WRITE; BEGIN; WRITE; BAD; COMMIT          | 1 | 5 | 1
            """)
    void aFailedMessageSaysHowManyOfItsStatementsAreFinal(String name, String script, int done, int all, String rows)
            throws SQLException {
        run("CREATE TABLE script_%s (n INTEGER NOT NULL)".formatted(name));
        String insert = "INSERT INTO script_" + name;
        String sql = script.replace("WRITE", insert + " VALUES (1)")
                .replace("NOTHING", insert + " SELECT 1 WHERE false")
                .replace("BAD", insert + " VALUES (NULL)");
        try (Connection simple = open(0, "preferQueryMode=simple")) {
            assertThat((Throwable) failure(() -> run(simple, sql)))
                    .hasMessageContaining(done + " earlier statement(s) of this request took effect")
                    .hasMessageContaining("the first %d of the %d in this message".formatted(done, all));
        }
        assertThat(run("SELECT count(*) FROM script_" + name)).containsExactly(rows);
    }

    @Test
    void whatARequestHasCommittedIsOwnedUpTo() throws SQLException {
        run("CREATE TABLE owned (n INTEGER)");
        assertThat((Throwable) failure(
                        () -> run("BEGIN; INSERT INTO owned VALUES (1); COMMIT; INSERT INTO owned VALUES ('x')")))
                .hasMessageContaining("Earlier statements of this request took effect");
        run("BEGIN; INSERT INTO owned VALUES (3); COMMIT; BEGIN; ROLLBACK");
    }

    @ParameterizedTest
    @CsvSource({
        "split, ''",
        "joined, reWriteBatchedInserts=true",
        "simple, preferQueryMode=simple",
        "both, preferQueryMode=simple&reWriteBatchedInserts=true",
        "saving, autosave=always"
    })
    void aFailedBatchInABlockLeavesNothingInAnyModeOfTheDriver(String table, String options) throws SQLException {
        run("CREATE TABLE block_%s (n INTEGER NOT NULL)".formatted(table));
        try (Connection batching = open(0, options)) {
            batching.setAutoCommit(false);
            assertThat(failedBatch(batching, "block_" + table, 400, 300)
                            .getNextException()
                            .getMessage())
                    .doesNotContain("took effect");
            batching.rollback();
        }
        assertThat(run("SELECT count(*) FROM block_" + table)).containsExactly("0");
    }

    /** The driver sends a Sync of its own after about 255 statements, and takes all since the last for undone. */
    @ParameterizedTest
    @CsvSource({
        "small, 10, 7, ''",
        "split, 1000, 700, ''",
        "described, 1000, 700, prepareThreshold=-1",
        "unnamed, 1000, 700, prepareThreshold=0",
        "joined, 1000, 700, reWriteBatchedInserts=true"
    })
    void underAutocommitPgJdbcsCountsSayWhichEntriesAreWritten(String name, int size, int bad, String options)
            throws SQLException {
        run("CREATE TABLE batch_%s (n INTEGER NOT NULL)".formatted(name));
        try (Connection batching = open(0, options)) {
            int[] counts = failedBatch(batching, "batch_" + name, size, bad).getUpdateCounts();

            List<String> reported = IntStream.range(0, counts.length)
                    .filter(entry -> counts[entry] != Statement.EXECUTE_FAILED)
                    .mapToObj(String::valueOf)
                    .toList();
            assertThat(run("SELECT n FROM batch_%s ORDER BY n".formatted(name))).isEqualTo(reported);
            assertThat(reported.isEmpty()).isEqualTo(!name.matches("split|described|unnamed"));
        }
    }

    @Test
    void whatCannotBeOneBatchBeforeASyncIsRefusedWithNothingWritten() throws SQLException {
        run("CREATE TABLE piped (n INTEGER); CREATE TABLE beside (n INTEGER); CREATE VIEW through AS FROM piped");
        Map.of(
                        "INSERT INTO beside VALUES (1)", "0A000",
                        "SELECT count(*) FROM through", "0A000",
                        "INSERT INTO piped SELECT max(n) + 1 FROM piped", "0A000",
                        "SHOW tidewater.token", "0A000",
                        "DROP TABLE beside", "25001",
                        "INSERT INTO piped VALUES ('x')", "22P02")
                .forEach((sql, state) -> {
                    PSQLException refusal = failure(() -> run("INSERT INTO piped VALUES (1); " + sql));
                    assertThat(refusal.getSQLState()).as(sql).isEqualTo(state);
                    assertThat(refusal.getMessage()).contains("rolled back").doesNotContain("took effect");
                });
        assertThat(run("FROM piped UNION ALL FROM beside")).isEmpty();
        run("DROP VIEW through");
    }

    @Test
    void rowsBeforeASyncObeyBeginCommitAndRollback() throws SQLException {
        run("CREATE TABLE steered (n INTEGER); CREATE TABLE lookup (n INTEGER)");
        run("INSERT INTO steered VALUES (-1); ROLLBACK; INSERT INTO steered VALUES (1); SELECT 'steered' FROM lookup");
        run("INSERT INTO steered VALUES (-2); BEGIN; SAVEPOINT s; INSERT INTO steered VALUES (-3)");
        assertThat(stateOf(() -> run("SHOW tidewater.token"))).isEqualTo("0A000");
        run("ROLLBACK");
        run("INSERT INTO steered VALUES (2); BEGIN; SAVEPOINT s; INSERT INTO steered VALUES (-4); ROLLBACK TO s; END");
        run("INSERT INTO steered VALUES (3); COMMIT; SHOW tidewater.token");

        assertThat(run("SELECT n FROM steered ORDER BY n")).containsExactly("1", "2", "3");
    }

    @Test
    void rowsBeforeASyncHaveTheLevelThatWasSetForThem() throws SQLException {
        run("CREATE TABLE leveled (n INTEGER)");
        run("SET tidewater.level = durable; INSERT INTO leveled VALUES (1); RESET tidewater.level");

        assertThat(run("SELECT count(*) FROM system.files WHERE table_name = 'leveled'"))
                .containsExactly("1");
    }

    /** Inserts the numbers below {@code size}, with a null for the bad one. */
    private static BatchUpdateException failedBatch(Connection connection, String table, int size, int bad)
            throws SQLException {
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO %s VALUES (?)".formatted(table))) {
            for (int row = 0; row < size; row++) {
                insert.setObject(1, row == bad ? null : row, Types.INTEGER);
                insert.addBatch();
            }
            return catchThrowableOfType(BatchUpdateException.class, insert::executeBatch);
        }
    }

    @Test
    void anEraseThatDoesNotEndItsBatchIsRefusedAndADeleteFailsWithItsBatch() throws SQLException {
        run("CREATE TABLE thinned (n INTEGER NOT NULL); INSERT INTO thinned VALUES (1)");
        Map<String, String> statesAfterDelete = Map.of(
                "INSERT INTO thinned SELECT max(n) FROM thinned", "0A000",
                "INSERT INTO thinned VALUES (2)", "0A000",
                "DELETE FROM thinned WHERE n IN (SELECT n + 1 FROM thinned)", "42601",
                "ERASE FROM thinned WHERE n = 2", "25001",
                "CREATE TABLE thinned (n INTEGER)", "25001",
                "SELECT 1; SELECT absent", "42703",
                "SET application_name = 'a'; SELECT absent", "42703",
                "no statement", "42601");
        for (String first : List.of("DELETE FROM thinned WHERE n = 1; ", "ERASE FROM thinned WHERE n = 1; ")) {
            for (String rest : statesAfterDelete.keySet()) {
                assertThat(stateOf(() -> run(first + rest)))
                        .as(rest)
                        .isEqualTo(first.startsWith("ERASE") ? "25001" : statesAfterDelete.get(rest));
                assertThat(countsOf((first + rest).split("; ", -1))).containsOnly(Statement.EXECUTE_FAILED);
                assertThat(run("FROM thinned")).as(rest).containsExactly("1");
            }
        }
        assertThat(stateOf(() -> run("ERASE FROM thinned WHERE n = 1; COMMIT"))).isEqualTo("25001");
        assertThat(countsOf("INSERT INTO thinned VALUES (2)", "DELETE FROM thinned WHERE n = 1"))
                .containsOnly(Statement.EXECUTE_FAILED);

        assertThat(countsOf("SET application_name = 'a'", "DELETE FROM thinned WHERE n = 1"))
                .containsExactly(0, 1);
        assertThat(run("FROM thinned")).isEmpty();
    }

    @Test
    void theDeletesOfABatchOrBlockCommitAsOne() throws SQLException {
        run("CREATE TABLE pruned (n INTEGER) WITH (partitions = 1); CREATE TABLE unpruned (n INTEGER)");
        run("INSERT INTO pruned FROM range(10)");
        assertThat(countsOf(
                        "DELETE FROM pruned WHERE n = 99",
                        "DELETE FROM pruned WHERE n < 2",
                        "DELETE FROM pruned WHERE n < 3"))
                .containsExactly(0, 2, 1);
        assertThat(Token.parse(run("SHOW tidewater.token").getFirst())
                        .cuts()
                        .getFirst()
                        .edits())
                .isOne();
        assertThat(countsOf("DELETE FROM pruned WHERE n = 3", "DELETE FROM unpruned"))
                .containsOnly(Statement.EXECUTE_FAILED);

        try (Connection other = open(1, "")) {
            run("BEGIN; DELETE FROM pruned WHERE n = 3; SAVEPOINT s; DELETE FROM pruned WHERE n = 4; ROLLBACK TO s");
            run("DELETE FROM pruned WHERE n = 5");
            run(other, "DELETE FROM pruned WHERE n = 9");
            assertThat(run(other, "SELECT count(*) FROM pruned")).containsExactly("6");
            run("COMMIT");
            assertThat(run(other, "FROM pruned ORDER BY 1")).containsExactly("4", "6", "7", "8");

            run("BEGIN; DELETE FROM pruned WHERE n IN (4, 6)");
            run(other, "DELETE FROM pruned WHERE n = 6");
            assertThat(stateOf(() -> run("COMMIT"))).isEqualTo("40001");
        }
        assertThat(run("FROM pruned ORDER BY 1")).containsExactly("4", "7", "8");
    }

    /** From its fifth run on, pgJDBC names the statement. */
    @Test
    void aDeleteByItselfRunsHoweverOftenItIsPrepared() throws SQLException {
        run("CREATE TABLE weeded (n INTEGER) WITH (partitions = 1); INSERT INTO weeded FROM range(8)");
        try (PreparedStatement delete = connection.prepareStatement("DELETE FROM weeded WHERE n = ?;")) {
            for (int n = 0; n < 6; n++) {
                delete.setInt(1, n);
                assertThat(delete.executeUpdate()).isOne();
            }
            delete.setInt(1, 6);
            delete.addBatch();
            assertThat(delete.executeBatch()).containsExactly(1);
        }
        assertThat(run("FROM weeded")).containsExactly("7");
    }

    private int[] countsOf(String... entries) throws SQLException {
        try (Statement batch = connection.createStatement()) {
            for (String entry : entries) {
                batch.addBatch(entry);
            }
            return batch.executeBatch();
        } catch (BatchUpdateException e) {
            return e.getUpdateCounts();
        }
    }

    @Test
    void writesOfASimpleQueryThatPostgresWouldUndoAreOwnedUpTo() throws SQLException {
        run("CREATE TABLE kept (n INTEGER)");
        try (Connection simple = open(0, "preferQueryMode=simple")) {
            assertThat((Throwable)
                            failure(() -> run(simple, "INSERT INTO kept VALUES (1); INSERT INTO kept VALUES ('x')")))
                    .hasMessageContaining("of this request took effect");
            assertThat(stateOf(() -> run(simple, "INSERT INTO kept VALUES (2); ROLLBACK")))
                    .isEqualTo("2D000");
        }
        assertThat(run("SELECT n FROM kept ORDER BY n")).containsExactly("1", "2");
    }

    @Test
    void rowsThatWereReadBeforeAnAlterGoToNoOtherColumns() throws SQLException {
        run("CREATE TABLE shifted (meter INT, feeder INT, wh INT); INSERT INTO shifted VALUES (1, 17, 420)");
        run("CREATE TABLE staged (meter INT, feeder INT, wh INT); INSERT INTO staged FROM shifted");
        String cut = run("SHOW tidewater.cut").getFirst();
        try (Connection second = open(2, "")) {
            run("BEGIN; FROM shifted");
            run(second, "BEGIN; FROM staged");
            run(other, "ALTER TABLE shifted DROP COLUMN feeder; ALTER TABLE shifted ADD COLUMN volts INT");

            assertThat(stateOf(() -> run("INSERT INTO shifted SELECT * FROM shifted")))
                    .isEqualTo("40001");
            assertThat(stateOf(() -> run(second, "INSERT INTO shifted SELECT * FROM staged")))
                    .isEqualTo("40001");
        }
        run("ROLLBACK");
        run("SET tidewater.at = '%s'".formatted(cut));
        assertThat(failure(() -> run("INSERT INTO shifted SELECT * FROM shifted"))
                        .getMessage())
                .contains("name the columns");
        run("INSERT INTO shifted (meter, wh) SELECT meter, wh FROM shifted");
        assertThat(run(other, "FROM shifted")).containsExactly("1|420|null", "1|420|null");
    }

    @ParameterizedTest
    @ValueSource(strings = {"simple", "extended"})
    void aRequestThatIsSetReadOnlyChangesNothing(String mode) throws SQLException {
        String table = "guarded_" + mode;
        run("CREATE TABLE %s (id INT); INSERT INTO %<s VALUES (1)".formatted(table));
        try (Connection client = open(2, "preferQueryMode=" + mode)) {
            for (String set : List.of("SET TRANSACTION READ ONLY; ", "SET transaction_read_only = on; ")) {
                for (String change : List.of("INSERT INTO %s VALUES (2)", "DELETE FROM %s", "DROP TABLE %s")) {
                    assertThat(stateOf(() -> run(client, set + change.formatted(table))))
                            .isEqualTo("25006");
                }
                run(client, set + "SELECT 1");
            }
            run(client, "INSERT INTO %s VALUES (3)".formatted(table));
        }
        assertThat(run("FROM %s ORDER BY id".formatted(table))).containsExactly("1", "3");
    }
}
