package io.tidewater.server;

import static io.tidewater.server.InProcessCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Query;
import io.tidewater.client.QueryResult;
import io.tidewater.core.Deadline;
import io.tidewater.core.Token;
import io.tidewater.objects.s3.StoreClient;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.stage.DerivedStages;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the lists of dead rows and their readers do when something else has gone wrong. */
@Timeout(120)
class DeadRowFaultsTest extends ClientFixture {
    @TempDir
    private static Path directory;

    @BeforeAll
    static void start() throws IOException {
        startCluster(directory, Map.of("view.save_interval", "200ms", "view.delete_after", "3s"));
    }

    @Test
    void aViewPassesDeadRowsOnWhichItFailsAndCutsAtWhichTheyLivedStillFail() throws Exception {
        Map<String, Token> poisoned = new HashMap<>();
        for (String table : List.of("keyed", "plain")) {
            boolean hasKey = table.equals("keyed");
            client.query("CREATE TABLE %s (id BIGINT %s, wh INTEGER) WITH (partitions = 1)"
                    .formatted(table, hasKey ? "PRIMARY KEY" : ""));
            client.query("INSERT INTO %s SELECT range, if(range IN (7, 8, 70), 2147483647, 1) FROM range(100)"
                    .formatted(table));
            poisoned.put(table, tokenOf(table));
            client.query((hasKey
                            ? "INSERT INTO %s VALUES (7, 0), (8, 0), (9, 0), (70, 0)"
                            : "DELETE FROM %s WHERE id IN (7, 8, 9, 70)")
                    .formatted(table));
            await("durable", table);
        }
        awaitSavedLists();

        for (String table : poisoned.keySet()) {
            String view = table + "_joules";
            client.query("CREATE MATERIALIZED VIEW %s AS SELECT count(*) AS n, sum(wh * 3600)::BIGINT AS joules FROM %s"
                    .formatted(view, table));
            await("view:" + view, table);
            client.query("INSERT INTO %s VALUES (100, 1)".formatted(table));
            await("view:" + view, table);

            assertThat(client.query("SELECT joules FROM " + view)
                            .toList()
                            .getFirst()
                            .get(0))
                    .isEqualTo(97 * 3600L);
            assertThatThrownBy(() -> client.query(Query.of("FROM " + view).at(poisoned.get(table)))
                            .toList())
                    .hasMessageContaining("Overflow");
        }
    }

    @Test
    void aViewPassesALiveRowOnWhichItFailsAndIsRightOnceThatIsReplaced() throws Exception {
        client.query(
                "CREATE TABLE mended (id BIGINT, day DATE, wh INTEGER, PRIMARY KEY (id, day)) WITH (partitions = 1, time = day)");
        client.query(
                "CREATE MATERIALIZED VIEW mended_days AS SELECT day, sum(wh * 3600)::BIGINT AS joules FROM mended GROUP BY 1");
        client.query(
                "INSERT INTO mended SELECT range, DATE '2026-01-01' + (range % 2)::INTEGER, if(range = 7, 2147483647, 1) FROM range(100)");
        await("view:mended_days", "mended");
        String ofDay = "SELECT joules FROM mended_days WHERE day = DATE '2026-01-0%s'";
        assertThat(valueOf(ofDay.formatted(1))).isEqualTo(50 * 3600L);
        assertThatThrownBy(() -> valueOf(ofDay.formatted(2))).hasMessageContaining("Overflow");

        client.query("INSERT INTO mended VALUES (7, DATE '2026-01-02', 2)");

        assertThat(valueOf(ofDay.formatted(1))).isEqualTo(50 * 3600L);
        assertThat(valueOf(ofDay.formatted(2))).isEqualTo(51 * 3600L);
        await("durable", "mended");
        awaitSavedLists();
        assertThat(valueOf(ofDay.formatted(1))).isEqualTo(50 * 3600L);
        assertThat(valueOf(ofDay.formatted(2))).isEqualTo(51 * 3600L);
    }

    @Test
    void aViewsReadOfOtherTimesDoesNotMeetADeletedRowOnWhichItFails() throws Exception {
        client.query("CREATE TABLE noted (ts TIMESTAMP, note TEXT) WITH (partitions = 1, time = ts)");
        client.query(
                "CREATE MATERIALIZED VIEW by_note AS SELECT date_trunc('minute', ts) AS minute,"
                        + " CAST(note AS INTEGER) AS number, count(*) AS n FROM noted WHERE CAST(note AS INTEGER) > 0 GROUP BY 1, 2");
        client.query(
                "INSERT INTO noted VALUES ('2026-01-01 10:00', '1'), ('2026-01-01 09:00', 'x'), ('2026-01-01 10:00', '2')");
        client.query("DELETE FROM noted WHERE note = 'x'");
        String count = "SELECT sum(n)::BIGINT FROM by_note WHERE minute >= '2026-01-01 10:00'";

        assertThat(valueOf(count)).isEqualTo(2L);
        client.query("INSERT INTO noted VALUES ('2026-01-01 10:05', '3')");
        client.query("DELETE FROM noted WHERE note = '3'");
        await("durable", "noted");
        assertThat(valueOf(count)).isEqualTo(2L);
    }

    @Test
    void aViewPassesManyDeadRowsInOneGo() throws Exception {
        client.query("CREATE TABLE spoiled (wh INTEGER) WITH (partitions = 1)");
        client.query("INSERT INTO spoiled SELECT [2147483647 - range, 2, 1][range % 3 + 1] FROM range(1500)");
        client.query("DELETE FROM spoiled WHERE wh > 1");
        await("durable", "spoiled");
        awaitSavedLists();
        long before = listings();

        client.query("CREATE MATERIALIZED VIEW spoiled_joules AS SELECT sum(wh * 3600) AS joules FROM spoiled");
        await("view:spoiled_joules", "spoiled");

        assertThat(listings() - before).isLessThan(250);
        assertThat(valueOf("SELECT joules::BIGINT FROM spoiled_joules")).isEqualTo(500 * 3600L);
    }

    @Test
    void aViewIsSavedThoughItsPiecesOverflowTogether() throws Exception {
        String huge = "6" + "0".repeat(37);
        client.query("CREATE TABLE debts (id BIGINT PRIMARY KEY, owed DECIMAL(38, 0)) WITH (partitions = 1)");
        client.query("CREATE MATERIALIZED VIEW all_debts AS SELECT sum(owed) AS owed FROM debts");
        for (String row : List.of("1, " + huge, "2, " + huge, "3, " + huge, "2, 0", "3, 0")) {
            client.query("INSERT INTO debts VALUES (%s)".formatted(row));
            await("view:all_debts", "debts");
        }

        // So many saves that the saved pieces are due for a merge.
        for (int id = 4; id < 10; id++) {
            List<String> before = piecesOfViews("debts");
            client.query("INSERT INTO debts VALUES (%s, 0)".formatted(id));
            await("durable", "debts");
            await("view:all_debts", "debts");
            eventually(() -> !before.containsAll(piecesOfViews("debts")));
        }

        assertThat(valueOf("SELECT owed::TEXT FROM all_debts")).isEqualTo(huge);
        awaitSavedLists();
        assertThat(valueOf(
                        "SELECT count(*) FROM system.failures WHERE table_name = 'debts' AND error ILIKE '%DECIMAL%'"))
                .isEqualTo(0L);
    }

    @Test
    void aResolvedDeleteStaysSoWhileLaterOnesAreListed() throws Exception {
        client.query("CREATE TABLE thinned (id BIGINT PRIMARY KEY) WITH (partitions = 1)");
        client.query("INSERT INTO thinned FROM range(100000)");
        client.query("DELETE FROM thinned WHERE id % 8 = 0");
        Token first = tokenOf("thinned");
        client.whenReached("resolved", List.of(first)).get(45, TimeUnit.SECONDS);
        Map<String, ?> question = Map.of("tokens", List.of(first.toString()));

        for (int rest = 1; rest < 5; rest++) {
            client.query("DELETE FROM thinned WHERE id % 8 = " + rest);
            assertThat(cluster.post(0, "/v1/progress", question).ok().findValues("resolved"))
                    .map(stage -> stage.get("waiting").toString())
                    .containsExactly("[]");
        }
    }

    @Test
    void rowsAreResolvedAfterARestartInAnOutage() throws Exception {
        client.query("CREATE TABLE restarted (id BIGINT PRIMARY KEY) WITH (partitions = 1)");
        IntStream.range(0, InProcessCluster.NODES).forEach(node -> cluster.sql(node, "FROM restarted"));
        cluster.setStoreFaults("{\"down\": true}");
        try {
            client.query("INSERT INTO restarted VALUES (1), (1), (2)");
            IntStream.range(0, InProcessCluster.NODES).forEach(cluster::stop);
            IntStream.range(0, InProcessCluster.NODES).forEach(cluster::start);
            ColdStarts.trustDisks(cluster);
            client.query("INSERT INTO restarted VALUES (2), (3)");

            await("resolved", "restarted");
        } finally {
            cluster.setStoreFaults("{}");
        }
        await("durable", "restarted");
        awaitSavedLists();
        assertThat(client.query("FROM restarted").toList()).hasSize(3);
    }

    @Test
    void aReplacedListStaysUntilItsLastReaderHasEnded() throws Exception {
        client.query("CREATE TABLE wide (id BIGINT PRIMARY KEY) WITH (partitions = 1)");
        // So many that the list does not travel with the tasks.
        client.query("INSERT INTO wide SELECT range // 2 FROM range(140000)");
        await("resolved", "wide");
        await("durable", "wide");
        awaitSavedLists();
        String folder =
                "derived/%x/%x/".formatted(tokenOf("wide").cuts().getFirst().tableId(), DerivedStages.RESOLVED_ID);
        try (StoreClient objects = openStore()) {
            Supplier<List<String>> lists = () -> objects.store().list(folder, "", Deadline.afterMillis(30_000)).stream()
                    .map(ObjectStore.Entry::key)
                    .filter(key -> key.endsWith(".dead"))
                    .toList();
            eventually(() -> lists.get().size() == 1);
            String used = lists.get().getFirst();

            try (QueryResult resting = client.query(
                    Query.of("SELECT id, repeat('x', 1000) FROM wide").timeout(Duration.ofMinutes(2)))) {
                resting.iterator().next();
                // A new view makes the resolver write its lists again.
                client.query("CREATE MATERIALIZED VIEW counted AS SELECT count(*) AS n FROM wide");
                eventually(() -> !List.of(used).containsAll(lists.get()));
                for (String unused : List.of(folder + "v0-first.dead", folder + "v0-second.dead")) {
                    objects.store().put(unused, new byte[1], Deadline.afterMillis(30_000));
                    client.query("INSERT INTO wide VALUES (1)");
                    await("durable", "wide");
                    eventually(() -> !lists.get().contains(unused));
                }
                assertThat(lists.get()).contains(used);
            }
            eventually(() -> !lists.get().contains(used));
        }
    }

    private static Object valueOf(String sql) {
        return Objects.requireNonNull(client.query(sql).toList().getFirst().get(0));
    }

    private static List<String> piecesOfViews(String table) {
        String folder = "derived/%x/".formatted(tokenOf(table).cuts().getFirst().tableId());
        try (StoreClient objects = openStore()) {
            return objects.store().list(folder, "", Deadline.afterMillis(30_000)).stream()
                    .map(ObjectStore.Entry::key)
                    .filter(key -> key.endsWith(".piece")
                            && !key.startsWith("%s%x/".formatted(folder, DerivedStages.RESOLVED_ID)))
                    .toList();
        }
    }

    private static StoreClient openStore() {
        Settings settings = new Settings(
                Map.of("store.url", cluster.storeUrl(), "store.access_key", "access", "store.secret_key", "secret"));
        return new StoreClient(settings, new Metrics());
    }

    private static long listings() throws IOException {
        try (InputStream counts =
                URI.create(cluster.storeUrl()).resolve("/_requests").toURL().openStream()) {
            return new String(counts.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.contains(" LIST "))
                    .mapToLong(line -> Long.parseLong(line.substring(0, line.indexOf(' '))))
                    .sum();
        }
    }

    private static void awaitSavedLists() {
        eventually(() -> IntStream.range(0, InProcessCluster.NODES)
                .allMatch(node -> cluster.metric(node, "resolver_unsaved_pieces") == 0));
    }

    private static void await(String stage, String table) throws Exception {
        client.whenReached(stage, List.of(tokenOf(table))).get(45, TimeUnit.SECONDS);
    }

    private static Token tokenOf(String table) {
        try (QueryResult result = client.query("SELECT count(*) FROM " + table)) {
            result.toList();
            return result.cut();
        }
    }
}
