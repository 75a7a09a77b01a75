package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reading at the durable watermark, and waiting for a stage, on the PostgreSQL port. */
class PostgresStagesTest extends PostgresFixture {
    @Test
    void aReadAtDurableLacksWhatTheStoreLacksAndGivesACutToKeep() throws SQLException {
        run(
                "CREATE TABLE billed (n INTEGER); CREATE TABLE bills (n BIGINT); CREATE VIEW total AS SELECT sum(n) FROM billed");
        run("SET tidewater.at = 'durable'");
        assertThat(run("FROM total")).containsExactly("null");
        run(other, "SET tidewater.level = durable; INSERT INTO billed VALUES (1); RESET tidewater.level");
        cluster.setStoreFaults("{\"down\": true}");
        String token;
        String cut;
        try {
            run(other, "INSERT INTO billed VALUES (10)");
            token = run(other, "SHOW tidewater.token").getFirst();
            assertThat(run("FROM total")).containsExactly("1");
            cut = run("SHOW tidewater.cut").getFirst();
            run("INSERT INTO bills FROM total");
            assertThat(stateOf(() -> run("SET LOCAL statement_timeout = 300; SELECT tidewater.wait('%s', 'durable')"
                            .formatted(token))))
                    .isEqualTo("57014");
            run("BEGIN; FROM total");
        } finally {
            cluster.healStore();
        }
        try (PreparedStatement wait = other.prepareStatement("SELECT tidewater.wait(?, ?)")) {
            wait.setString(1, token);
            wait.setString(2, "durable");
            assertThat(rows(wait.executeQuery())).containsExactly("durable");
        }

        assertThat(run("FROM total")).as("in the block").containsExactly("1");
        run("COMMIT");
        assertThat(run("FROM total")).containsExactly("11");
        assertThat(run(other, "FROM bills")).containsExactly("1");
        run("SET tidewater.at = '%s'".formatted(cut));
        assertThat(run("FROM total")).containsExactly("1");
    }

    @Test
    void aReadAtDurableWaitsForItsTokens() throws SQLException {
        run("CREATE TABLE awaited (n INTEGER); INSERT INTO awaited VALUES (1)");
        String token = run("SHOW tidewater.token").getFirst();
        run("SET tidewater.at = durable; SET tidewater.after = '%s'".formatted(token));

        assertThat(run("FROM awaited")).containsExactly("1");
        assertThat(stateOf(() -> run("SELECT tidewater.wait('', 'durable')"))).isEqualTo("22023");
        assertThat(failure(() -> run("SELECT tidewater.wait('%s', 'safe')".formatted(token)))
                        .getMessage())
                .contains("safe");
    }

    @Test
    void noRowsAreRemovedAtDurable() throws SQLException {
        run("CREATE TABLE inbox (id INTEGER); INSERT INTO inbox VALUES (1)");
        run("SET tidewater.at = durable");

        for (String verb : List.of("DELETE", "ERASE")) {
            assertThat(failure(() -> run(verb + " FROM inbox WHERE id = 1")).getMessage())
                    .contains("takes no 'at'");
        }
        assertThat(run(other, "FROM inbox")).containsExactly("1");
    }
}
