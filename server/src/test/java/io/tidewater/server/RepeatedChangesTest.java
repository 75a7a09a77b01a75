package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The changes between two cuts are the same whenever they are read, or are refused. */
class RepeatedChangesTest {
    private static InProcessCluster cluster;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "PRIMARY KEY"})
    void theyExpireOnceARowThatTheyTookBackIsErased(String key) {
        String table = "t" + key.length();
        cluster.createTable(0, "%s (id BIGINT %s, wh BIGINT) WITH (partitions = 1)".formatted(table, key));
        cluster.sql(0, "INSERT INTO %s SELECT range, 100 FROM range(5)".formatted(table));
        String billed = cluster.sql(0, "FROM " + table).get("cut").asText();
        cluster.sql(0, "DELETE FROM %s WHERE id IN (1, 2)".formatted(table));
        String refunded = cluster.sql(0, "FROM " + table).get("cut").asText();
        Function<Boolean, InProcessCluster.Answer> refund = withoutErased -> cluster.post(
                0,
                "/v1/sql",
                Map.of(
                        "sql", "SELECT sum(_sign * wh)::INTEGER FROM " + table,
                        "since", billed,
                        "at", refunded,
                        "changes", true,
                        "without_erased", withoutErased));
        assertThat(refund.apply(false).ok().get("rows")).hasToString("[[-200]]");

        cluster.sql(0, "ERASE FROM %s WHERE id = 1".formatted(table));

        refund.apply(false).error(410, "CUT_EXPIRED");
        assertThat(refund.apply(true).ok().get("rows")).hasToString("[[-100]]");
    }
}
