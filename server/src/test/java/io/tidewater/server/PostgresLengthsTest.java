package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringReader;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Columns of {@code varchar(n)} that are declared in PostgreSQL's dialect. */
class PostgresLengthsTest extends PostgresFixture {
    private static final String TOO_LONG = "22001";

    @ParameterizedTest
    @ValueSource(strings = {"varchar(1)", "CHARACTER VARYING (1)", "char varying(1)", "char", "character(1)"})
    void aColumnCountsCharacters(String type) throws SQLException {
        run("DROP TABLE IF EXISTS flags; CREATE TABLE flags (flag %s) WITH (partitions = 1)".formatted(type));

        assertThat(stateOf(() -> run("INSERT INTO flags VALUES ('a'), ('ab')"))).isEqualTo(TOO_LONG);
        run("INSERT INTO flags VALUES ('🌊'), (NULL)");
        assertThat(run("FROM flags ORDER BY 1")).containsExactly("🌊", "null");
    }

    @Test
    void noWayOfWritingStoresLongerText() throws SQLException {
        run("CREATE TABLE coded (code varchar(2)) WITH (partitions = 1)");

        assertThat(stateOf(() -> run("INSERT INTO coded SELECT 123"))).isEqualTo(TOO_LONG);
        assertThat(stateOf(() -> connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY coded FROM STDIN", new StringReader("ab\nabc\n"))))
                .isEqualTo(TOO_LONG);
        run("SET tidewater.dialect = duckdb");
        connection.setAutoCommit(false);
        assertThat(stateOf(() -> run("INSERT INTO coded VALUES ('äöü')"))).isEqualTo(TOO_LONG);
        assertThat(run(other, "FROM coded")).isEmpty();
    }

    @Test
    void aLengthOutlivesOtherChangesAndCanOnlyGrow() throws SQLException {
        run("CREATE TABLE grown (id varchar(2) PRIMARY KEY, note text) WITH (partitions = 1)");
        run("ALTER TABLE grown ADD COLUMN a varchar(1); ALTER TABLE grown RENAME COLUMN a TO b");
        assertThat(stateOf(() -> run("INSERT INTO grown (id) VALUES ('abc')"))).isEqualTo(TOO_LONG);
        assertThat(stateOf(() -> run("INSERT INTO grown (id, b) VALUES ('a', 'ab')")))
                .isEqualTo(TOO_LONG);

        run("CREATE MATERIALIZED VIEW by_b AS SELECT b, count(*) FROM grown GROUP BY b");
        run("ALTER TABLE grown ALTER id TYPE text; ALTER TABLE grown ALTER b TYPE varchar(3)");
        run("INSERT INTO grown (id, b) VALUES ('abcdef', 'abc')");
        assertThat(run("FROM by_b")).containsExactly("abc|1");
        assertThat(stateOf(() -> run("INSERT INTO grown (id, b) VALUES ('a', 'abcd')")))
                .isEqualTo(TOO_LONG);

        cluster.sql(0, "ALTER TABLE grown ALTER b TYPE varchar(4)");
        run("INSERT INTO grown (id, b) VALUES ('a', 'abcd')");
        assertThat(stateOf(() -> run("INSERT INTO grown (id, b) VALUES ('a', 'abcde')")))
                .isEqualTo(TOO_LONG);
    }

    @Test
    void aLengthThatRowsMayExceedIsRefused() throws SQLException {
        run("CREATE TABLE shrunk (code varchar(3), note text) WITH (partitions = 1)");

        assertThat(stateOf(() -> run("ALTER TABLE shrunk ALTER code TYPE varchar(2)")))
                .isEqualTo("0A000");
        assertThat(stateOf(() -> run("ALTER TABLE shrunk ALTER note TYPE varchar(2)")))
                .isEqualTo("0A000");
        // DuckDB's dialect ignores the length, as it does in CREATE TABLE.
        cluster.sql(0, "ALTER TABLE shrunk ALTER note TYPE VARCHAR(2)");
        run("INSERT INTO shrunk VALUES ('abc', 'abc')");
    }

    @Test
    void theCatalogShowsLengths() throws SQLException {
        run("CREATE TABLE listed (code varchar(3), note text) WITH (partitions = 1)");

        assertThat(rows(connection.getMetaData().getColumns(null, null, "listed", "code"), "TYPE_NAME", "COLUMN_SIZE"))
                .containsExactly("varchar|3");
        assertThat(run("""
                        SELECT format_type(atttypid, atttypmod) FROM pg_attribute
                        WHERE attrelid = 'listed'::regclass ORDER BY attnum""")).containsExactly("character varying(3)", "text");
    }

    @Test
    void duckDbsDialectIgnoresALengthUnlessShowCreateGaveIt() throws SQLException {
        run("CREATE TABLE shown (code varchar(2)) WITH (partitions = 1)");
        String shown = run("SHOW CREATE TABLE shown").getFirst();
        cluster.sql(0, shown.replace("shown", "copied") + ";");
        cluster.sql(0, "CREATE TABLE loose (code VARCHAR(2)) WITH (partitions = 1)");

        assertThat(stateOf(() -> run("INSERT INTO copied VALUES ('abc')"))).isEqualTo(TOO_LONG);
        run("INSERT INTO loose VALUES ('abc')");
        assertThat(run("FROM loose")).containsExactly("abc");
    }
}
