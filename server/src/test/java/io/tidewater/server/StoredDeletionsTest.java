package io.tidewater.server;

import static io.tidewater.server.InProcessCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Query;
import io.tidewater.core.Token;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a DELETE means for the rows that are written after it. */
class StoredDeletionsTest extends ClientFixture {

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        startCluster(directory, Map.of());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "code::INTEGER IN (1, 3, 5, 7, 9, 11, 13)",
                "code IN (NULL, 1, 3, 5, 7, 9, 11, 13)",
                "code IN (NULL::INTEGER, 1::INTEGER, 3::INTEGER, 5::INTEGER, 7::INTEGER, 9::INTEGER, 11::INTEGER)",
                "code NOT IN ('0', 2, 4, 6, 8, 10, 12)",
                "id + 1 IN (FROM range(2, 40, 2))",
                "make_date(2027, id, 1) IN ('2027-01-01', '2028-01-01', '2029-01-01', '2030-01-01', '2031-01-01', '2032-01-01')",
                "(id, code::INTEGER) IN ((1, 1), (1, 2), (1, 3), (1, 4), (1, 5), (1, 6))",
                "code::INTEGER > 0 AND code::INTEGER < 2"
            })
    void aLaterRowOnWhichTheConditionFailsLeavesTheTableReadable(String condition) {
        String table = "codes_" + Integer.toHexString(condition.hashCode());
        run(
                "CREATE TABLE %s (id INTEGER, code TEXT) WITH (partitions = 1)".formatted(table),
                "INSERT INTO %s VALUES (1, '1'), (2, '2'), (NULL, NULL)".formatted(table),
                "DELETE FROM %s WHERE %s".formatted(table, condition),
                "INSERT INTO %s VALUES (2147483647, 'none')".formatted(table));

        assertThat(rows(Query.of("SELECT code FROM %s ORDER BY id".formatted(table))))
                .isEqualTo("[[2], [none], [null]]");
    }

    @Test
    void aWritesTokenCountsTheDeletesNamedBesideItWhateverComesLater() {
        run("CREATE TABLE ordered (id INTEGER) WITH (partitions = 1)");
        Token before = insert("ordered", 1);
        Token deleted = tokenOf("DELETE FROM ordered");
        Token after = insert("ordered", 2);

        for (String later : new String[] {"SELECT 1", "ALTER TABLE ordered ADD note TEXT", "DELETE FROM ordered"}) {
            run(later);
            assertThat(rows(Query.of("SELECT id FROM ordered").at(before))).isEqualTo("[[1]]");
            assertThat(rows(Query.of("SELECT id FROM ordered").at(after, deleted)))
                    .isEqualTo("[[2]]");
        }
    }

    @Test
    void anOldCutBesideAWriteFromAfterADeleteDoesNotShowTheDeletedRows() {
        run("CREATE TABLE spread (id INTEGER) WITH (partitions = 2)");
        Token old = Token.parse(cluster.sql(0, "FROM spread").get("cut").asText());
        Set<Integer> partitions = new HashSet<>();
        for (int producer = 0; partitions.size() < 2; producer++) {
            partitions.add(cluster.write(0, "spread", "sequence=0&producer=p" + producer, "{\"id\": 1}")
                    .ok()
                    .get("partition")
                    .asInt());
        }
        Token deleted = tokenOf("DELETE FROM spread");
        Token later = insert("spread", 3);
        assertThatThrownBy(() -> rows(Query.of("FROM spread").at(old, later)))
                .hasMessageContaining("statement's token");
        assertThat(rows(Query.of("FROM spread").at(old, later, deleted))).isEqualTo("[[3]]");
    }

    @Test
    void theTokenOfAWriteDuringADeleteNeverGivesOtherRows() {
        run("CREATE TABLE raced (id INTEGER) WITH (partitions = 1)");
        cluster.setStoreFaults("{\"down\": true}");
        CompletableFuture<Void> delete;
        Query atWrite;
        try {
            Token _ = insert("raced", 1);
            delete = CompletableFuture.runAsync(() -> run("DELETE FROM raced"));
            // It has its boundary once the second of its own queries has begun.
            eventually(() -> rows(Query.of("SELECT count(*) > 2 FROM system.queries WHERE sql = 'DELETE FROM raced'"))
                    .equals("[[true]]"));
            atWrite = Query.of("FROM raced ORDER BY id").at(insert("raced", 2));
            assertThat(rows(atWrite)).isEqualTo("[[1], [2]]");
        } finally {
            cluster.healStore();
        }
        delete.join();

        assertThatThrownBy(() -> rows(atWrite)).hasMessageContaining("statement's token");
    }

    @Test
    void aDeleteThatMatchesNothingStillWaitsUntilTheRowsThatItSawAreDurable() {
        run("CREATE TABLE spared (id INTEGER) WITH (partitions = 1)", "DELETE FROM spared WHERE id = 2");
        cluster.setStoreFaults("{\"down\": true}");
        try {
            Token _ = insert("spared", 1);

            String delete = "{\"sql\": \"DELETE FROM spared WHERE id = 2\", \"timeout_ms\": 2000}";
            HttpRequest.Builder request = cluster.request(0, "/v1/sql")
                    .header("Content-Type", "application/json")
                    .POST(HttpRequest.BodyPublishers.ofString(delete));
            assertThat(cluster.sendOnce(request).text()).contains("not_written");
        } finally {
            cluster.healStore();
        }
        assertThat(cluster.sql(0, "DELETE FROM spared WHERE id = 2").get("rows").asInt())
                .isZero();
    }

    private static Token insert(String table, int id) {
        return tokenOf("INSERT INTO %s VALUES (%d)".formatted(table, id));
    }

    private static Token tokenOf(String statement) {
        return Token.parse(cluster.sql(0, statement).get("token").asText());
    }
}
