package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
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
}
