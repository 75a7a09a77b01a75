package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.spi.sql.SqlDialect;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What PostgreSQL's dialect means before and after the cluster is raised. */
class RaisedTranslationTest {
    private static final String QUOTIENT =
            SqlDialect.POSTGRES.mark("SELECT max((to_months(n) / n)::text) AS share FROM terms");

    private static final String BAND =
            SqlDialect.POSTGRES.mark("SELECT sum(greatest(least(kwh, 300) - 100, 0) * 0.25) / 100 AS cost FROM usage");

    private static InProcessCluster cluster;
    private static String cutBeforeRaise;

    @BeforeAll
    static void runAndRaise(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of("cluster.initial_level", "5"), new Interposer() {});
        cluster.sql(0, "CREATE TABLE terms (n INTEGER) WITH (partitions = 1)");
        cluster.sql(0, "INSERT INTO terms VALUES (49)");
        cluster.sql(0, "CREATE MATERIALIZED VIEW earlier AS " + QUOTIENT);
        cluster.sql(0, "CREATE TABLE usage (kwh DOUBLE) WITH (partitions = 1)");
        cluster.sql(0, "INSERT INTO usage VALUES (200), (400)");
        cluster.sql(0, "CREATE MATERIALIZED VIEW band AS " + BAND);
        cluster.sql(0, "CREATE TABLE gone (n INTEGER) WITH (partitions = 1)");
        cluster.sql(0, "INSERT INTO gone VALUES (49)");
        cluster.sql(0, "CREATE MATERIALIZED VIEW of_gone AS " + QUOTIENT.replace("terms", "gone"));
        cluster.sql(0, "DROP TABLE gone CASCADE");
        for (int run = 0; run < 3; run++) {
            assertThat(cluster.sql(0, QUOTIENT).toString()).contains("30 days");
        }
        cutBeforeRaise = cluster.sql(0, "FROM earlier").get("cut").asText();
        cluster.post(0, "/v1/cluster/raise-level", Map.of("confirm", true)).ok();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aRememberedStatementAndANewViewFollowTheLevel() {
        InProcessCluster.eventually(() -> cluster.sql(0, QUOTIENT).toString().contains("1 mon"));
        cluster.sql(0, "CREATE MATERIALIZED VIEW later AS " + QUOTIENT);

        assertThat(cluster.sql(0, "FROM later").toString()).contains("1 mon");
    }

    @Test
    void anEarlierViewIsMadeAgainByTheRaise() {
        for (int node = 0; node < InProcessCluster.NODES; node++) {
            assertThat(cluster.sql(node, "FROM earlier").toString()).contains("1 mon");
        }
    }

    @Test
    void aViewOfAFormulaOfFloatsOutlivesTheRaise() {
        assertThat(cluster.sql(0, "FROM band").get("rows")).hasToString("[[0.75]]");
    }

    @Test
    void itsChangesExpireAcrossTheRaise() {
        changesOf("earlier", cutBeforeRaise).error(410, "CUT_EXPIRED");
        changesOf("terms", cutBeforeRaise).ok();

        String cut = cluster.sql(0, "FROM earlier").get("cut").asText();
        assertThat(changesOf("earlier", cut).ok().get("rows")).isEmpty();
    }

    private static InProcessCluster.Answer changesOf(String name, String since) {
        return cluster.post(1, "/v1/sql", Map.of("sql", "FROM " + name, "since", since, "changes", true));
    }

    @Test
    void soIsTheViewOfATableThatWasDroppedMeanwhile() {
        cluster.sql(0, "UNDROP TABLE gone");

        assertThat(cluster.sql(1, "FROM of_gone").toString()).contains("1 mon");
    }
}
