package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What PostgreSQL fails on or reads otherwise. {@code postgres_domains.sql} has the statements that are compared with it. */
class PostgresLeniencyTest extends PostgresFixture {
    @Test
    void aCharParameterThatEndsInASpaceIsRefused() throws SQLException {
        try (PreparedStatement select = connection.prepareStatement("SELECT ?::text")) {
            select.setObject(1, " a", Types.CHAR);
            assertThat(rows(select.executeQuery())).containsExactly(" a");
            select.setObject(1, "a ", Types.CHAR);
            assertThat(stateOf(select::executeQuery)).isEqualTo("0A000");
        }
    }

    @Test
    void aViewFailsOnARowThatItsQueryFailsOn() throws SQLException {
        run("CREATE TABLE counts (s TEXT, x FLOAT8)");
        run("CREATE MATERIALIZED VIEW most AS SELECT max(s::int) FROM counts");
        run("CREATE MATERIALIZED VIEW roots AS SELECT sum(sqrt(x)) FROM counts");
        run("CREATE VIEW logarithms AS SELECT ln(x) FROM counts");
        run("INSERT INTO counts VALUES ('1.5', -1)");

        for (String view : new String[] {"most", "roots", "logarithms"}) {
            assertThat(stateOf(() -> run("FROM " + view))).as(view).startsWith("22");
        }
    }

    @Test
    void aRowThatAJoinLeavesOutDoesNotFail() throws SQLException {
        run("CREATE TABLE mixed (id INTEGER, x FLOAT8, s TEXT)");
        run("INSERT INTO mixed VALUES (1, 9, '7'), (2, -1, '1.5'), (3, 9, '7')");

        for (String condition : new String[] {"ln(x) > 1", "s::int = 7"}) {
            assertThat(run("SELECT id FROM mixed JOIN (VALUES (1), (3)) v(id) USING (id) WHERE " + condition))
                    .containsExactlyInAnyOrder("1", "3");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT ?::int",
                "SELECT CAST(? AS bigint) + 1",
                "SELECT ?::text::int",
                "SELECT trim(?)::int",
                "SELECT coalesce(?, '0')::int",
                "SELECT p::int FROM (SELECT ? AS p) q",
                "SELECT (ARRAY[?]::int[])[1]",
                "SELECT 2 WHERE 2 = ?::int"
            })
    void aParameterWithAFractionIsNoInteger(String sql) throws SQLException {
        for (int type : new int[] {Types.VARCHAR, Types.OTHER}) {
            try (PreparedStatement select = connection.prepareStatement(sql)) {
                select.setObject(1, "2", type);
                assertThat(rows(select.executeQuery())).hasSize(1);
                select.setObject(1, "1.5", type);
                assertThat(stateOf(select::executeQuery)).startsWith("22");
            }
        }
    }

    @Test
    void anElementOfAParameterWithAFractionIsNoInteger() throws SQLException {
        try (PreparedStatement select = connection.prepareStatement("SELECT (?::int[])[2]")) {
            select.setArray(1, connection.createArrayOf("text", new String[] {"1", "2"}));
            assertThat(rows(select.executeQuery())).containsExactly("2");
            select.setArray(1, connection.createArrayOf("text", new String[] {"1", "1.5"}));
            assertThat(stateOf(select::executeQuery)).startsWith("22");
        }
    }

    @Test
    void aTextParameterWithAFractionIsNotRoundedToMatchARow() throws SQLException {
        run("CREATE TABLE versions (n INTEGER, x FLOAT8, s TEXT); INSERT INTO versions VALUES (2, 1.5, '1.5')");

        for (String condition : new String[] {"n <> ?", "n > ?", "x = ?::float8", "s = ?", "n = ?::numeric::int"}) {
            try (PreparedStatement select = connection.prepareStatement("SELECT n FROM versions WHERE " + condition)) {
                select.setString(1, "1.5");
                assertThat(rows(select.executeQuery())).as(condition).containsExactly("2");
            }
        }
    }

    @Test
    void floatsCannotBeSetToLoseDigits() throws SQLException {
        run("SET extra_float_digits = 3");

        assertThat(stateOf(() -> run("SET extra_float_digits = 0"))).isEqualTo("0A000");
        assertThat(stateOf(() -> run("SET extra_float_digits = -2"))).isEqualTo("0A000");
    }

    @Test
    void aTimeThatAParameterMadeInfiniteHasNoYear() throws SQLException {
        try (PreparedStatement select =
                connection.prepareStatement("SELECT extract(year FROM t) FROM (SELECT ?::timestamp AS t) q")) {
            select.setString(1, "infinity");
            assertThat((Throwable) failure(select::executeQuery)).hasMessageContaining("infinite");
        }
    }

    @Test
    void aViewNeitherShowsNorJoinsOnLaterColumns() throws SQLException {
        run("CREATE TABLE lefts (id INTEGER, a INTEGER); CREATE TABLE rights (b INTEGER, id INTEGER)");
        run("INSERT INTO lefts VALUES (1, 2), (4, 5)");
        run("INSERT INTO rights VALUES (3, 1), (6, 7)");
        List<String> queries = List.of(
                "TABLE lefts",
                "WITH w AS (TABLE lefts) TABLE w UNION ALL TABLE rights",
                "SELECT l.table, 1 AS natural FROM (SELECT a AS table FROM lefts) l",
                "SELECT * FROM lefts NATURAL JOIN rights",
                "SELECT * FROM lefts l NATURAL FULL OUTER JOIN public.rights AS r WHERE id > 0",
                "SELECT a, b FROM lefts NATURAL LEFT JOIN rights NATURAL JOIN lefts again -- the end",
                "SELECT a, b FROM lefts NATURAL JOIN (rights NATURAL JOIN lefts again), (VALUES (1)) v",
                "WITH w AS (TABLE rights) SELECT (SELECT count(*) FROM lefts NATURAL JOIN rights NATURAL JOIN w)");
        for (int index = 0; index < queries.size(); index++) {
            run("CREATE VIEW kept%d AS %s".formatted(index, queries.get(index)));
        }
        List<List<String>> before = new ArrayList<>();
        for (String query : queries) {
            before.add(run(query));
        }

        run("ALTER TABLE lefts ADD COLUMN later INTEGER");
        run("ALTER TABLE rights ADD COLUMN later INTEGER");

        for (int index = 0; index < queries.size(); index++) {
            assertThat(run("SELECT * FROM kept" + index))
                    .as(queries.get(index))
                    .isNotEmpty()
                    .containsExactlyInAnyOrderElementsOf(before.get(index));
        }
    }

    /** The joins have two columns called a, so no list of names can stand for their stars. */
    @Test
    void aViewThatWouldTakeInLaterColumnsIsRefused() throws SQLException {
        run("CREATE TABLE twice (id INTEGER, a INTEGER); CREATE TABLE apart (b INTEGER)");
        run("CREATE TABLE capitals (\"ID\" INTEGER)");

        for (String query : List.of(
                "SELECT count(*) FROM (SELECT DISTINCT * FROM twice x JOIN twice y USING (id)) q",
                "SELECT count(*) FROM twice NATURAL JOIN capitals",
                "SELECT count(*) FROM (twice x JOIN twice y USING (id)) NATURAL JOIN (SELECT 1 AS id) q",
                "SELECT (SELECT count(*) FROM twice NATURAL JOIN (SELECT b AS id) q) FROM apart")) {
            assertThat(stateOf(() -> run("CREATE VIEW doubled AS " + query)))
                    .as(query)
                    .isEqualTo("0A000");
        }
        run("CREATE VIEW doubled AS SELECT b FROM apart WHERE EXISTS (SELECT * FROM twice x JOIN twice y USING (id))");
    }

    @ParameterizedTest
    @ValueSource(strings = {"sum", "avg"})
    void anAggregateOfFloatsThatOverflowsFails(String aggregate) throws SQLException {
        String sql = "SELECT %s(x) FROM (VALUES (1e308::float8), ('%s'::float8)) v(x)";

        assertThat(stateOf(() -> run(sql.formatted(aggregate, "1e308")))).isEqualTo("22003");
        assertThat(run(sql.formatted(aggregate, "Infinity"))).containsExactly("Infinity");
    }

    @Test
    void aSumOfAColumnIsRolledUpAndPassesOnAStoredNaN() throws SQLException {
        run("CREATE TABLE sums (k INTEGER, x FLOAT8) WITH (key = 'k')");
        run("INSERT INTO sums VALUES (0, 1), (1, 'NaN')");

        assertThat(run("EXPLAIN SELECT sum(x), avg(x) FROM sums")).anyMatch(line -> line.contains("rolls its rows up"));
        for (int round = 0; round < 200; round++) {
            assertThat(run("SELECT sum(x) FROM sums WHERE k = " + round % 2))
                    .containsExactly(round % 2 == 0 ? "1" : "NaN");
        }
    }

    @Test
    void aFloatThatUnderflowsFails() {
        assertThat(stateOf(() -> run("SELECT x FROM (VALUES (1e-200::float8)) v(x) WHERE x * x = 0")))
                .isEqualTo("22003");
    }
}
