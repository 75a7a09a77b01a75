package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that writes rows again keeps the values that it does not set, to the byte. */
class UntouchedValuesTest extends PostgresFixture {
    private static final String COLUMNS = """
            (id INT PRIMARY KEY, n INT, flag BOOLEAN, whole BIGINT, single REAL, wide DOUBLE, fine DECIMAL(38,38), large DECIMAL(38,0),
             day DATE, ts TIMESTAMP, tz TIMESTAMPTZ, words TEXT, bytes BLOB, tag UUID, doc JSON, bin JSONB) WITH (partitions = 1)""";

    private static final String ROWS = """
            (1, 0, true, -9223372036854775808, '-0', '-0', '0.%1$s', '-%1$s', '0001-01-01', '0001-01-01 00:00:00.000001',
             '9999-12-31 23:59:59.999999+00', ' a' || chr(0) || 'é ', '\\x00\\xFF', 'ffffffff-0000-0000-0000-000000000001', '%2$s', '%2$s'),
            (2, 0, false, 9007199254740993, 'nan', '-inf', '0', '0', '9999-12-31', '1969-12-31 23:59:59.5', '1970-01-01', '', '', NULL, 'null', 'null'),
            (3, 0, NULL, NULL, '1e-45', '5e-324', NULL, NULL, NULL, NULL, NULL, '0.01e2', NULL, NULL, ' "x" ', ' 1.50E+2 '),
            (4, 0, NULL, NULL, 0.1, 0.1 + 0.2::DOUBLE, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)""".formatted("9".repeat(38), "{\"b\":1.50e1,  \"a\":\"\\u00e9\", \"a\":[ ]}");

    private static String valuesIn(String table) {
        return cluster.sql(0, "SELECT COLUMNS(* EXCLUDE n)::TEXT FROM %s ORDER BY id".formatted(table))
                .get("rows")
                .toString();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inEitherDialect(boolean isPostgres) throws SQLException {
        String table = "kept_" + isPostgres;
        cluster.createTable(0, table + COLUMNS);
        cluster.sql(0, "INSERT INTO %s VALUES %s".formatted(table, ROWS));
        String before = valuesIn(table);
        assertThat(before).contains("-0.0", "1.50E+2");

        for (String sql : new String[] {
            "UPDATE %s SET n = 1",
            "UPDATE %1$s SET n = o.n + 1 FROM %1$s o WHERE o.id = %1$s.id",
            "INSERT INTO %1$s REPLACE WHERE id > 0 SELECT * FROM %1$s",
            "INSERT INTO %1$s SELECT * FROM %1$s",
            "CREATE TABLE %1$s_copy AS SELECT * FROM (SELECT * FROM %1$s) t WHERE n = 2"
        }) {
            if (isPostgres) {
                run(sql.formatted(table));
            } else {
                cluster.sql(0, sql.formatted(table));
            }
            assertThat(valuesIn(table)).as(sql).isEqualTo(before);
        }
        assertThat(valuesIn(table + "_copy")).isEqualTo(before);
        assertThat(cluster.sql(0, "SHOW CREATE TABLE %s_copy".formatted(table)).toString())
                .containsPattern("doc\\W+JSON\\b.*bin\\W+JSONB");
    }

    @Test
    void aJsonbIsStillSpelledForColumnsOfOtherTypes() throws SQLException {
        cluster.createTable(0, "spelled (id INT PRIMARY KEY, words TEXT, doc JSON, bin JSONB) WITH (partitions = 1)");
        cluster.sql(0, "INSERT INTO spelled (id, bin) VALUES (1, '[1,2]')");

        run("UPDATE spelled SET words = bin, doc = bin, bin = '{\"b\":1,\"a\":2}'");

        assertThat(run("SELECT words, doc, bin FROM spelled")).containsExactly("[1, 2]|[1, 2]|{\"a\": 2, \"b\": 1}");
    }
}
