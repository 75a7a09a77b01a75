package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.TokenSet;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.Token;
import io.tidewater.objects.s3.StoreClient;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.objects.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Every use of a token, against what can come between. Each statement runs once before a copy of the store is taken, and once after.
 * Every partition changes its epoch in between, and the cluster is then restored from the copy.
 */
class TokenUsesTest {
    enum Event {
        DELETE("DELETE FROM %s WHERE id = %s", 4),
        ERASE("ERASE FROM %s WHERE id = %s", 4),
        ALTER("ALTER TABLE %s ADD COLUMN c%s INTEGER", 5);

        final String statement;
        final int rowsLeft;

        Event(String statement, int rowsLeft) {
            this.statement = statement;
            this.rowsLeft = rowsLeft;
        }

        String table() {
            return "t_" + name().toLowerCase(Locale.ROOT);
        }
    }

    private static final Map<Event, Token> KEPT = new EnumMap<>(Event.class);
    private static final Map<Event, Token> UNDONE = new EnumMap<>(Event.class);
    private static InProcessCluster cluster;
    private static List<Token> ofPurged;
    private static Token ofAnErase;
    private static Token afterAnErase;

    @BeforeAll
    static void restore(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of("gc.grace", "300ms", "hot.max_bytes", "64MiB"));
        for (Event event : Event.values()) {
            cluster.createTable(0, event.table() + " (id BIGINT PRIMARY KEY) WITH (partitions = 1, key = id)");
            cluster.sql(0, "CREATE MATERIALIZED VIEW %s_n AS SELECT count(*) AS n FROM %<s".formatted(event.table()));
            cluster.sql(0, "INSERT INTO %s FROM range(5)".formatted(event.table()));
            await(cutOf(event.table()), "durable").ok();
            KEPT.put(event, run(event, 1));
        }
        await(KEPT.get(Event.ERASE), "erased").ok();
        cluster.createTable(0, "purged (id BIGINT) WITH (partitions = 1)");
        ofPurged = List.of(
                Token.parse(cluster.write(0, "purged", "level=durable&timeout_ms=120000", "{\"id\": 1}")
                        .ok()
                        .get("token")
                        .asText()),
                cutOf("purged"));
        cluster.createTable(0, "thinned (id BIGINT) WITH (partitions = 1)");
        cluster.sql(0, "INSERT INTO thinned FROM range(2)");
        ofAnErase = Token.parse(
                cluster.sql(0, "ERASE FROM thinned WHERE id = 0").get("token").asText());
        await(ofAnErase, "erased").ok();
        afterAnErase = cutOf("thinned");
        IntStream.range(0, InProcessCluster.NODES).forEach(cluster::stop);
        copyStoreTo("copy");
        startWith(Map.of());

        for (Event event : Event.values()) {
            UNDONE.put(event, run(event, 2));
        }
        cluster.sql(0, "DROP TABLE purged PURGE");
        cluster.sql(0, "DROP TABLE thinned PURGE");
        IntStream.range(0, InProcessCluster.NODES).forEach(cluster::stop);
        for (String node : List.of("n1", "n2", "n3")) {
            PathUtils.deleteDirectory(directory.resolve(node));
        }
        startWith(Map.of("store.prefix", "copy"));
        // The lost versions are given out again.
        for (Event event : Event.values()) {
            cluster.sql(0, "ALTER TABLE %s ADD COLUMN other TEXT".formatted(event.table()));
        }
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource
    void aTokenOfWhatTheCopyHasHoldsInEveryUse(Event event) {
        for (Token token : List.of(KEPT.get(event), merged(KEPT.get(event), cutOf(event.table())))) {
            Map<String, InProcessCluster.Answer> answers = uses(event, token);

            assertThat(answers).allSatisfy((_, answer) -> answer.ok());
            assertThat(List.of("after", "at", "stale_ok"))
                    .allMatch(use -> answers.get(use).ok().get("rows").size() == event.rowsLeft);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aTokenOfWhatTheRestoreUndidIsLostInEveryUse(Event event) {
        for (Token token :
                List.of(UNDONE.get(event), merged(UNDONE.get(event), KEPT.get(event), cutOf(event.table())))) {
            assertThat(uses(event, token))
                    .allSatisfy(
                            (use, answer) -> assertThat(answer.text()).as(use).contains("POSITION_LOST"));
        }
    }

    @Test
    void aShortReadRefusesItToo() {
        String lookup = "SELECT id FROM t_alter WHERE id = 2";
        InProcessCluster.eventually(() -> {
            long before = shortReads();
            cluster.sql(0, lookup);
            return shortReads() > before;
        });

        Cut now = cutOf("t_alter").cuts().getFirst();
        Token withoutHistory = Token.of(List.of(new Cut(now.tableId(), now.positions(), 900, now.floors())));
        post("/v1/sql", Map.of("sql", lookup, "after", UNDONE.get(Event.ALTER))).error(410, "POSITION_LOST");
        post("/v1/sql", Map.of("sql", lookup, "after", withoutHistory)).error(400, "INVALID_TOKEN");
        post("/v1/tokens/adopt", Map.of("token", withoutHistory)).error(410, "POSITION_LOST");
    }

    @Test
    void aPurgedTableThatIsBackIsNotErased() {
        assertThat(cluster.sql(0, "FROM purged").get("rows")).hasSize(1);
        ofPurged.forEach(token -> await(token, "erased").error(410, "POSITION_LOST"));
    }

    /** The cut is the very token of the ERASE, which the restore has kept, so no node can tell that the PURGE is meant. */
    @Test
    void expectedFailureACutFromAfterAnEraseReachesErasedThoughItsPurgedTableIsBack() {
        assertThat(cluster.sql(0, "FROM thinned").get("rows")).hasSize(1);
        assertThat(afterAnErase.cuts()).isEqualTo(ofAnErase.cuts());
        await(afterAnErase, "erased").ok();
    }

    /** The restore may have undone an ERASE that followed the earlier token. */
    @Test
    void aNewEraseIsAwaitedByItsOwnTokenAndNotWithOneFromBeforeTheRestore() {
        Token erased = Token.parse(
                cluster.sql(0, "ERASE FROM purged WHERE id = 2").get("token").asText());

        await(merged(ofPurged.getFirst(), erased), "erased").error(410, "POSITION_LOST");
        await(erased, "erased").ok();
    }

    @Test
    void aDeleteIsResolvedOnlyOnceItsRowsAreListed() {
        cluster.createTable(0, "large (id BIGINT PRIMARY KEY) WITH (partitions = 1)");
        cluster.sql(0, "INSERT INTO large FROM range(300000)");
        await(cutOf("large"), "resolved").ok();
        Token deleted = Token.parse(cluster.sql(0, "DELETE FROM large WHERE sha256(repeat(id::TEXT, 200)) < '8'")
                .get("token")
                .asText());

        await(deleted, "resolved").ok();

        long lookups = cluster.metric(0, "resolved_read_lookups_total");
        cluster.sql(0, "SELECT count(*) FROM large");
        assertThat(cluster.metric(0, "resolved_read_lookups_total")).isEqualTo(lookups);
    }

    private static Map<String, InProcessCluster.Answer> uses(Event event, Token token) {
        String sql = "SELECT id FROM " + event.table();
        Map<String, InProcessCluster.Answer> answers = new LinkedHashMap<>();
        answers.put("after", post("/v1/sql", Map.of("sql", sql, "after", token)));
        answers.put("at", post("/v1/sql", Map.of("sql", sql, "at", token)));
        answers.put("stale_ok", post("/v1/sql", Map.of("sql", sql, "after", token, "stale_ok", true)));
        if (token.marks().isEmpty()) {
            answers.put("since", post("/v1/sql", Map.of("sql", sql, "since", token, "changes", true)));
            cluster.sql(0, "INSERT INTO %s (id) VALUES (0)".formatted(event.table()));
            answers.put(
                    "follow",
                    post("/v1/sql", Map.of("sql", sql, "since", token, "changes", true, "follow", "replicated")));
        }
        answers.put("progress", post("/v1/progress", Map.of("tokens", List.of(token))));
        for (String stage :
                List.of("replicated", "durable", "resolved", "published", "view:%s_n".formatted(event.table()))) {
            answers.put(stage, await(token, stage));
        }
        if (event == Event.ERASE) {
            answers.put("erased", await(token, "erased"));
        }
        return answers;
    }

    private static Token run(Event event, int subject) {
        cluster.sql(0, event.statement.formatted(event.table(), subject));
        return cutOf(event.table());
    }

    private static Token cutOf(String table) {
        return Token.parse(
                cluster.sql(0, "SELECT count(*) FROM " + table).get("cut").asText());
    }

    private static Token merged(Token... tokens) {
        TokenSet all = new TokenSet();
        List.of(tokens).forEach(all::add);
        return all.token();
    }

    private static long shortReads() {
        return cluster.metric(0, "short_reads_total") + cluster.metric(0, "trip_reads_total");
    }

    private static InProcessCluster.Answer await(Token token, String stage) {
        return post("/v1/wait", Map.of("tokens", List.of(token), "stage", stage));
    }

    private static InProcessCluster.Answer post(String path, Map<String, ?> terms) {
        Map<String, Object> body = new HashMap<>(terms);
        body.put("timeout_ms", 120_000);
        return cluster.post(0, path, body);
    }

    private static void startWith(Map<String, String> settings) {
        IntStream.range(0, InProcessCluster.NODES).forEach(node -> cluster.start(node, settings));
        IntStream.range(0, InProcessCluster.NODES).forEach(cluster::awaitServing);
    }

    private static void copyStoreTo(String prefix) {
        Settings settings = new Settings(
                Map.of("store.url", cluster.storeUrl(), "store.access_key", "access", "store.secret_key", "secret"));
        try (StoreClient client = new StoreClient(settings, new Metrics())) {
            ObjectStore store = client.store();
            Deadline deadline = Deadline.afterMillis(120_000);
            for (ObjectStore.Entry entry : store.list("", "", deadline)) {
                store.put(
                        prefix + "/" + entry.key(),
                        store.get(entry.key(), deadline).orElseThrow().bytes(),
                        deadline);
            }
        }
    }
}
