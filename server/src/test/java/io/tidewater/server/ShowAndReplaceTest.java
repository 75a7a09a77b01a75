package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** SHOW CREATE, CREATE OR REPLACE VIEW, and what EXPLAIN shows of replaced rows. */
class ShowAndReplaceTest extends PostgresFixture {
    @Test
    void aTableAndItsIndexAreShownAsTheyAreNow() throws SQLException {
        run("CREATE TABLE odd (id INT, ts TIMESTAMPTZ, v INT, gone INT, \"check\" REAL NOT NULL, PRIMARY KEY (ts, id))"
                + " WITH (partitions = 2, time = ts, key = id, version = v, retention = '36h')");
        run("ALTER TABLE odd DROP gone; ALTER TABLE odd ADD note TEXT; ALTER TABLE odd RENAME id TO \"It's \"\"x\"");
        String index = "CREATE SEARCH INDEX notes ON odd (note) WITH (stemming = 'english')";
        String table = """
                CREATE TABLE odd (
                  "It's ""x" INTEGER NOT NULL,
                  ts TIMESTAMPTZ NOT NULL,
                  v INTEGER NOT NULL,
                  "check" REAL NOT NULL,
                  note TEXT,
                  PRIMARY KEY (ts, "It's ""x")
                ) WITH (partitions = 2, time = 'ts', key = 'It''s "x', version = 'v', retention = '36 hours')""";
        assertThat(run(other, "SHOW CREATE TABLE public.odd")).containsExactly(table);
        run("DROP TABLE odd; " + table + "; " + index);
        assertThat(run("SHOW CREATE TABLE odd")).containsExactly(table);
        assertThat(run("SHOW CREATE SEARCH INDEX notes")).containsExactly(index);
        assertThatThrownBy(() -> run("SHOW CREATE VIEW odd")).hasMessageContaining("is a table");
    }

    @ParameterizedTest
    @ValueSource(strings = {"postgres", "duckdb"})
    void aMaterializedViewIsMadeAgainAfterRenames(String dialect) throws SQLException {
        run("SET tidewater.dialect = '%s'".formatted(dialect));
        run("CREATE TABLE early (k INT, wh INT, ts TIMESTAMP) WITH (partitions = 1)");
        run("INSERT INTO early VALUES (1, 7, '2027-01-01 10:30'), (1, -3, NULL)");
        run("CREATE MATERIALIZED VIEW sums AS SELECT k, date_trunc('hour', ts) AS h, sum(early.wh / 2) FROM early"
                + " WHERE wh > 0 GROUP BY k, 2 HAVING max(wh) > 1");
        List<String> rows = run("SELECT * FROM sums");
        List<String> columns = run("DESCRIBE sums");
        run(
                "ALTER TABLE early RENAME wh TO \"order\"; ALTER TABLE early RENAME k TO wh; ALTER TABLE early RENAME TO late");
        String shown = run("SHOW CREATE MATERIALIZED VIEW sums").getFirst();
        run("DROP VIEW sums");
        try (var client = cluster.client().build();
                var _ = client.query(shown)) {
            assertThat(run("SELECT * FROM sums")).hasSize(1).isEqualTo(rows);
        }
        assertThat(run("DESCRIBE sums")).isEqualTo(columns);
        run("DROP VIEW sums");
        run(shown);
        assertThat(run("SHOW CREATE VIEW sums")).containsExactly(shown);
        run("DROP TABLE late");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ";\n"})
    void aShownViewKeepsItsDialectInAScript(String end) throws SQLException {
        run("CREATE TABLE IF NOT EXISTS seven (n INT) WITH (partitions = 1); INSERT INTO seven VALUES (7)");
        run("CREATE OR REPLACE VIEW half AS SELECT max(n)::int / 2 AS h FROM seven");
        String shown = run("SHOW CREATE VIEW half").getFirst();
        run("DROP VIEW half");
        try (var client = cluster.client().build();
                var _ = client.query(shown + end)) {
            assertThat(run("FROM half")).containsExactly("3");
        }
        run("DROP VIEW half; SET tidewater.dialect = 'duckdb'");
        run(shown + end);
        assertThat(run("FROM half")).containsExactly("3");
    }

    @Test
    void twoReplacementsAtOnceMakeNoCycle() throws SQLException {
        run("CREATE TABLE east (n INT) WITH (partitions = 1); CREATE TABLE west (n INT) WITH (partitions = 1)");
        run("CREATE VIEW of_east AS FROM east; CREATE VIEW of_west AS FROM west");

        var first = CompletableFuture.supplyAsync(() ->
                catchThrowable(() -> run(other, "CREATE OR REPLACE VIEW of_east AS FROM east UNION ALL FROM of_west")));
        Throwable second =
                catchThrowable(() -> run("CREATE OR REPLACE VIEW of_west AS FROM west UNION ALL FROM of_east"));

        assertThat(Stream.of(first.join(), second).filter(Objects::nonNull))
                .singleElement()
                .asString()
                .contains("read itself");
        assertThat(run("FROM of_east, of_west")).isEmpty();
    }

    @Test
    void aViewIsReplacedOnEveryNodeAndOutlivesItsOldTable() throws SQLException {
        run("CREATE TABLE blue (n INT) WITH (partitions = 1); CREATE TABLE green (n INT) WITH (partitions = 1)");
        run("INSERT INTO blue VALUES (1)");
        run("INSERT INTO green VALUES (2)");
        run("CREATE OR REPLACE VIEW live AS FROM blue; CREATE VIEW above AS FROM live");
        try (PreparedStatement read = other.prepareStatement("SELECT n FROM above WHERE n > ?")) {
            read.setInt(1, 0);
            for (int use = 0; use < 8; use++) {
                assertThat(rows(read.executeQuery())).containsExactly("1");
            }
            run("CREATE OR REPLACE VIEW live AS SELECT n + 10 AS n FROM blue");
            assertThat(rows(read.executeQuery())).containsExactly("11");
            run("CREATE OR REPLACE VIEW live AS FROM green");
            assertThat(rows(read.executeQuery())).containsExactly("2");
        }
        run("SET tidewater.level = 'durable'; INSERT INTO blue VALUES (0)");
        run("INSERT INTO green VALUES (0)");
        run("DROP TABLE blue RESTRICT");

        assertThatThrownBy(() -> run("CREATE OR REPLACE VIEW live AS FROM above"))
                .hasMessageContaining("read itself");
        assertThatThrownBy(() -> run("CREATE OR REPLACE VIEW live AS SELECT absent FROM green"))
                .hasMessageContaining("absent");
        assertThatThrownBy(() -> run("CREATE OR REPLACE VIEW green AS FROM live"))
                .hasMessageContaining("is a table");
        assertThatThrownBy(() -> run("CREATE OR REPLACE TABLE green (n INT)")).hasMessageContaining("plain VIEW");
        assertThat(run("SHOW CREATE VIEW live"))
                .containsExactly("CREATE VIEW live AS FROM green\n/* dialect: postgres */");

        connection.setAutoCommit(false);
        assertThat(stateOf(() -> run("CREATE OR REPLACE VIEW live AS FROM green")))
                .isEqualTo("25001");
        connection.rollback();
        assertThat(run("SELECT max(n) FROM above")).containsExactly("2");
        run(other, "CREATE OR REPLACE VIEW live AS FROM green WHERE n > 5");
        assertThat(stateOf(() -> run("SELECT max(n) FROM above"))).isEqualTo("40001");
    }

    @Test
    void explainTellsOfDeadRows() throws SQLException {
        run("CREATE TABLE keyed (k INT PRIMARY KEY, n INT) WITH (partitions = 1)");
        run("CREATE TABLE plain (k INT, n INT) WITH (partitions = 1); INSERT INTO plain VALUES (1, 1)");
        run("CREATE MATERIALIZED VIEW counts AS SELECT n, count(*) AS c FROM plain GROUP BY n");
        String rollup = "EXPLAIN SELECT n, count(*) FROM plain GROUP BY n";
        assertThat(run(rollup).toString()).contains("directly").doesNotContain("dead rows");
        run("DELETE FROM plain WHERE k = 1");
        for (String sql : List.of(rollup, rollup.replace("plain", "keyed"), "EXPLAIN SELECT * FROM counts")) {
            assertThat(run(sql).toString()).contains("leaves out dead rows").doesNotContain("directly", "partial rows");
        }
    }

    @Test
    void theCommentThatNamesADialectCountsHoweverItIsLaidOut() throws SQLException {
        run("CREATE TABLE halved (n INT); INSERT INTO halved VALUES (7); SET tidewater.dialect = duckdb");
        int count = 0;
        for (String layout : List.of(" %s", "\r\n    %s\r\n    ;\n", "; %s")) {
            for (String kind : List.of("VIEW", "MATERIALIZED VIEW")) {
                String create = "CREATE " + kind + " half_%d AS SELECT max(n) / 2 AS n FROM halved"
                        + layout.formatted("/* dialect: postgres */");
                cluster.post(0, "/v1/sql", Map.of("sql", create.formatted(++count)))
                        .ok();
                assertThat(run("FROM half_" + count)).as(create).containsExactly("3");
                if (!layout.startsWith(";")) {
                    run(create.formatted(++count));
                    assertThat(run("FROM half_" + count)).as(create).containsExactly("3");
                }
            }
        }
        cluster.post(0, "/v1/sql", Map.of("sql", "CREATE VIEW noted AS FROM halved -- all"))
                .ok();
        assertThat(run("SHOW CREATE VIEW noted").getFirst()).endsWith("-- all\n");
    }
}
