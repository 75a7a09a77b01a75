package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.client.Producer;
import io.tidewater.client.Query;
import io.tidewater.client.QueryResult;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.server.InProcessCluster.Answer;
import io.tidewater.server.http.Json;
import io.tidewater.spi.testing.Waiting;
import java.io.IOException;
import java.io.OutputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.copy.PGCopyInputStream;

class KeysTest {
    private static final String ADMIN = "the-admin-key";

    private static InProcessCluster cluster;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of("auth.admin_key", ADMIN, "cluster.secret", "between-nodes"));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void eachRightOpensItsOwnCallsOnItsOwnTable() {
        createTables("mine", "theirs");
        String reader = key("reader", "read", "mine");
        String writer = key("writer", "write", "mine");
        String owner = key("owner", "admin", "mine");
        String token = write(ADMIN, "theirs", "p", 0).ok().get("token").asText();

        for (String key : List.of(reader, writer, owner)) {
            expect(!key.equals(writer), sql(key, "FROM mine"));
            expect(!key.equals(writer), get(key, "/iceberg/v1/namespaces/default/tables/mine"));
            expect(!key.equals(reader), sql(key, "INSERT INTO mine (id) VALUES (1)"));
            expect(!key.equals(reader), write(key, "mine", "p", 0));
            expect(!key.equals(reader), post(key, "/v1/tables/mine/status", Map.of("producer", "q", "sequence", 0)));
            expect(key.equals(owner), sql(key, "ALTER TABLE mine ADD COLUMN note TEXT"));
            expect(true, get(key, "/v1/tables/mine/watermarks"));
            List.of(
                            sql(key, "FROM theirs"),
                            sql(key, "SELECT (SELECT max(id) FROM theirs)"),
                            sql(key, "DROP TABLE theirs"),
                            sql(key, "CREATE TABLE another (id BIGINT)"),
                            sql(key, "CREATE MATERIALIZED VIEW peek AS SELECT id, count(*) FROM theirs GROUP BY id"),
                            write(key, "theirs", "p", 1),
                            get(key, "/v1/tables/theirs/watermarks"),
                            get(key, "/iceberg/v1/namespaces/default/tables/theirs"),
                            post(key, "/v1/wait", Map.of("tokens", token, "stage", "replicated")),
                            get(key, "/v1/keys"),
                            post(key, "/v1/keys", Map.of("principal", "me", "admin", List.of("*"))),
                            post(key, "/v1/keys/revoke", Map.of("id", idOf(key))),
                            post(key, "/v1/cluster/undrain", Map.of("node", "n1")))
                    .forEach(answer -> expect(false, answer));
            assertThat(sql(key, "FROM system.tables").ok().toString()).doesNotContain("theirs");
        }
        try (TidewaterClient client = cluster.client().key(reader).build()) {
            assertThat(client.query("FROM mine")).hasSize(4);
            assertFails(ErrorCode.FORBIDDEN, () -> client.query("FROM theirs"));
            assertFails(ErrorCode.FORBIDDEN, () -> client.table("theirs"));
            assertFails(ErrorCode.FORBIDDEN, () -> addRow(client, "mine", "p", 1L, null));
        }
    }

    @Test
    void deleteNeedsARightOfItsOwnAndReadsOnlyWhatTheKeyMay() {
        createTables("pruned", "secret");
        sql(ADMIN, "INSERT INTO pruned VALUES (1)").ok();
        String pruner = key("pruner", "delete", "pruned");

        for (String right : List.of("read", "write")) {
            expect(false, sql(key("other", right, "pruned"), "DELETE FROM pruned"));
        }
        expect(false, sql(pruner, "INSERT INTO pruned VALUES (2)"));
        expect(false, sql(pruner, "DELETE FROM secret"));
        expect(false, sql(pruner, "DELETE FROM pruned WHERE id IN (FROM secret)"));
        assertThat(sql(pruner, "DELETE FROM pruned").ok().get("rows").asInt()).isOne();
    }

    @Test
    void updateAndReplaceNeedBothRightsAndReadOnlyWhatTheKeyMay() {
        createTables("unseen");
        sql(ADMIN, "CREATE TABLE amended (id INT PRIMARY KEY, n INT) WITH (partitions = 1)")
                .ok();
        String both = post(
                        ADMIN,
                        "/v1/keys",
                        Map.of("principal", "amender", "write", List.of("amended"), "delete", List.of("amended")))
                .ok()
                .get("key")
                .asText();

        for (String form :
                List.of("UPDATE amended SET n = (%s)", "INSERT INTO amended REPLACE WHERE id = 1 SELECT 1, (%s)")) {
            for (String right : List.of("read", "write", "delete")) {
                String partial = key("other", right, "amended");
                String plain = form.formatted("1");
                expect(false, sql(partial, plain));
                expect(false, post(partial, "/v1/sql", Map.of("sql", plain, "producer", "p", "sequence", 0)));
            }
            expect(false, sql(both, form.formatted("SELECT count(*) FROM unseen")));
            sql(both, form.formatted("1")).ok();
        }
    }

    @Test
    void eraseNeedsARightOfItsOwn() {
        createTables("wiped");
        sql(ADMIN, "INSERT INTO wiped VALUES (1)").ok();
        String eraser = key("eraser", "erase", "wiped");

        for (String right : List.of("read", "write", "delete")) {
            expect(false, sql(key("other", right, "wiped"), "ERASE FROM wiped"));
        }
        expect(false, sql(eraser, "DELETE FROM wiped"));
        assertThat(sql(eraser, "ERASE FROM wiped").ok().get("rows").asInt()).isOne();
    }

    @Test
    void aPrincipalsProducersAreItsOwnAndOutliveItsKeys() {
        createTables("shared");
        String first = key("alice", "write", "shared");
        String other = key("bob", "write", "shared");
        int partition = write(first, "shared", "p", 0).ok().get("partition").asInt();

        JsonNode fence = post(other, "/v1/tables/shared/status", Map.of("producer", "p", "sequence", 1_000))
                .ok();
        assertThat(fence.get("next_sequence").asLong()).isZero();
        write(ADMIN, "shared", "alice%00p", 1).error(400, "INVALID_REQUEST");
        JsonNode unscoped = write(ADMIN, "shared", "p", 0).ok();
        assertThat(unscoped.get("duplicate").asBoolean()).isFalse();
        assertThat(unscoped.get("partition").asInt()).isEqualTo(partition);
        write(first, "shared", "p", 1).ok();
        write(first, "shared", "x".repeat(256), 0).ok();

        String second = key("alice", "write", "shared");
        revoke(first);
        assertThat(write(second, "shared", "p", 1).ok().get("duplicate").asBoolean())
                .isTrue();
        assertThat(write(key("admin", "write", "shared"), "shared", "p", 0)
                        .ok()
                        .get("duplicate")
                        .asBoolean())
                .isTrue();
        try (TidewaterClient client = cluster.client().key(second).build();
                Producer producer = client.table("shared").producer("p")) {
            assertThat(producer.nextSequence()).isEqualTo(2);
            producer.add(2L);
        }
        assertThat(sql(ADMIN, "FROM shared").ok().get("rows")).hasSize(5);
    }

    @Test
    void aRevocationReachesOpenConnectionsAndStreams() throws IOException, InterruptedException {
        createTables("watched");
        String key = key("guest", "admin", "watched");
        try (TidewaterClient client = cluster.client().key(key).build();
                HttpClient http = HttpClient.newHttpClient()) {
            var table = client.table("watched");
            Producer producer = table.producer("p");
            producer.add(1L);
            producer.flush().join();
            assertThat(client.query("FROM watched")).hasSize(1);
            var stream = http.send(
                    as(key, 2, "/v1/tables/watched/watermarks/stream").build(),
                    HttpResponse.BodyHandlers.ofInputStream());
            assertThat(stream.statusCode()).isEqualTo(200);

            revoke(key);

            assertThatThrownBy(() -> stream.body().readAllBytes()).isInstanceOf(IOException.class);
            assertFails(ErrorCode.UNAUTHENTICATED, () -> client.query("SELECT 1"));
            producer.add(2L);
            assertFails(ErrorCode.UNAUTHENTICATED, producer::close);
        }
        sql(key, "SELECT 1").error(401, "UNAUTHENTICATED");
        assertThat(sql(ADMIN, "FROM watched").ok().get("rows")).hasSize(1);
    }

    @Test
    void aRevocationBreaksOffACopy() throws SQLException {
        createTables("copied");
        write(ADMIN, "copied", "p", 0).ok();
        String key = key("copier", "read", "copied");
        try (Connection connection = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/tidewater".formatted(cluster.port(1) + 2), "tidewater", key)) {
            // It is more than the sockets hold.
            CopyOut copy = connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (SELECT id, repeat('x', 1000) FROM copied, generate_series(1, 100000)) TO STDOUT");
            assertThat(copy.readFromCopy()).isNotEmpty();

            revoke(key);

            assertThatThrownBy(() -> new PGCopyInputStream(copy).transferTo(OutputStream.nullOutputStream()))
                    .isInstanceOf(IOException.class);
        }
        // The error ends the connection, and the driver then tells only of that.
        String listing = "SELECT error FROM system.queries WHERE principal = 'copier'";
        assertThat(sql(ADMIN, listing).ok().toString()).contains("has been revoked");
    }

    @Test
    void aRevocationEndsAReadThatHasSentNothingYet() {
        createTables("followed");
        String key = key("follower", "read", "followed");
        String cut = sql(key, "FROM followed").ok().get("cut").asText();
        CompletableFuture<Answer> following = CompletableFuture.supplyAsync(() -> post(
                key,
                "/v1/sql",
                Map.of("sql", "FROM followed", "since", cut, "follow", "replicated", "timeout_ms", 240_000)));
        String listing = "FROM system.queries WHERE state = 'planning' AND principal = 'follower'";
        InProcessCluster.eventually(() -> !sql(ADMIN, listing).ok().get("rows").isEmpty());

        revoke(key);

        Deadline.afterMillis(60_000).await(following).error(401, "UNAUTHENTICATED");
    }

    @Test
    void aRefusalNamesOnlyWhatTheCallerNamed() {
        createTables("staff", "layoffs");
        Stream.of(
                        "CREATE VIEW report AS SELECT id FROM staff JOIN layoffs USING (id)",
                        "CREATE VIEW layoffs_list AS FROM layoffs",
                        "CREATE VIEW digest AS SELECT id FROM staff JOIN layoffs_list USING (id)",
                        "CREATE MATERIALIZED VIEW tally AS SELECT id, count(*) AS n FROM layoffs GROUP BY id")
                .forEach(statement -> sql(ADMIN, statement).ok());
        String key = key("clerk", "admin", "staff");

        for (String view : List.of("report", "digest", "tally")) {
            for (String start : List.of(
                    "FROM ",
                    "DESCRIBE ",
                    "EXPLAIN FROM ",
                    "SHOW CREATE VIEW ",
                    "INSERT INTO staff SELECT id FROM ",
                    "CREATE VIEW peek AS SELECT 1 AS n FROM staff, ")) {
                assertThat(sql(key, start + view).error(403, "FORBIDDEN").toString())
                        .contains(view)
                        .doesNotContain("layoffs");
            }
        }
        assertThat(sql(key, "DROP VIEW tally").error(403, "FORBIDDEN").toString())
                .doesNotContain("layoffs");
    }

    @Test
    void aTokenDoesNotGiveItsTablesNameAway() {
        createTables("mergers", "menus");
        String key = key("cook", "read", "menus");
        String token = write(ADMIN, "mergers", "p", 0).ok().get("token").asText();

        assertThat(List.of(
                        post(key, "/v1/progress", Map.of("tokens", token)),
                        post(key, "/v1/wait", Map.of("tokens", token, "stage", "durable")),
                        post(key, "/v1/wait", Map.of("tokens", token, "stage", "erased"))))
                .noneMatch(answer -> answer.error(403, "FORBIDDEN").toString().contains("mergers"));
    }

    @Test
    void aRightFollowsItsTableAndNeverPassesToANamesake() {
        createTables("open_data", "payroll");
        String key = key("visitor", "read", "open_data");
        sql(ADMIN, "INSERT INTO payroll VALUES (987654321)").ok();

        sql(ADMIN, "ALTER TABLE open_data RENAME TO swapped").ok();
        sql(ADMIN, "ALTER TABLE payroll RENAME TO open_data").ok();
        sql(ADMIN, "ALTER TABLE swapped RENAME TO payroll").ok();

        expect(false, sql(key, "FROM open_data"));
        expect(true, sql(key, "FROM payroll"));
        assertThat(sql(key, "SELECT sql FROM system.queries").ok().toString())
                .contains("FROM payroll")
                .doesNotContain("987654321");
        sql(ADMIN, "DROP TABLE payroll").ok();
        createTables("payroll");
        expect(false, sql(key, "FROM payroll"));
    }

    @Test
    void aRefusedInsertIsNotShownToThoseWhoMayReadOnlyItsTarget() {
        createTables("summary", "salaries");
        String writer = key("clerk", "write", "summary");
        expect(false, sql(writer, "INSERT INTO summary SELECT id FROM salaries WHERE id = 123454321"));
        sql(writer, "INSERT INTO summary VALUES (777)").ok();
        sql(ADMIN, "SELECT count(*) FROM summary, system.tables WHERE id = 123454321")
                .ok();

        assertThat(sql(key("guest", "read", "summary"), "SELECT sql FROM system.queries")
                        .ok()
                        .toString())
                .contains("777")
                .doesNotContain("123454321");
    }

    @Test
    void anEditAndItsPartsAreShownOnlyToThoseWhoMayReadAllItsTables() {
        createTables("usage", "accounts");
        sql(ADMIN, "INSERT INTO accounts VALUES (1)").ok();
        sql(ADMIN, "INSERT INTO usage VALUES (1)").ok();
        String failing = "SELECT ('secret' || id)::INT FROM accounts";
        List.of(
                        "INSERT INTO usage (id) REPLACE WHERE id IN (%s) VALUES (1)".formatted(failing),
                        "INSERT INTO usage (id) REPLACE WHERE id = 1 " + failing,
                        "INSERT INTO usage (id) REPLACE WHERE id = 1 SELECT 'secret' FROM absent",
                        "CREATE TABLE secret WITH (key = absent) AS FROM accounts")
                .forEach(statement -> assertThat(sql(ADMIN, statement).status()).isBetween(400, 404));
        sql(ADMIN, "ERASE FROM usage WHERE id IN (SELECT id + 5 FROM accounts)").ok();

        String listing = "SELECT sql, error FROM system.queries";
        for (String table : List.of("usage", "accounts")) {
            assertThat(sql(key(table + "_reader", "read", table), listing).ok().toString())
                    .doesNotContain("secret", "ERASE");
        }
        assertThat(sql(ADMIN, listing).ok().toString()).contains("secret1");
    }

    @Test
    void onlyATablesAdminBringsItBackAndEachStatementShowsWhoseItIs() {
        createTables("audited");
        String owner = key("olga", "admin", "audited");
        String reader = key("rita", "read", "audited");
        sql(owner, "DROP TABLE audited").ok();
        expect(false, sql(reader, "UNDROP TABLE audited"));
        expect(false, sql(reader, "PURGE TABLE audited"));
        assertThat(sql(reader, "FROM system.dropped_tables").ok().get("rows")).isEmpty();
        assertThat(sql(ADMIN, "FROM system.dropped_tables").ok().toString()).contains("olga");
        sql(owner, "UNDROP TABLE audited").ok();
        expect(true, sql(reader, "FROM audited"));
        assertThat(sql(ADMIN, "SELECT principal FROM system.queries WHERE sql = 'UNDROP TABLE audited' ORDER BY 1")
                        .ok()
                        .get("rows"))
                .hasToString("[[\"olga\"],[\"rita\"]]");
    }

    @Test
    void aPlainViewLendsNobodyItsMakersRights() {
        createTables("shown", "hidden");
        String owner = key("owner", "admin", "shown");
        String sql = "CREATE VIEW together AS FROM shown UNION ALL FROM hidden";
        expect(false, sql(owner, sql));
        sql(ADMIN, sql).ok();
        expect(false, sql(owner, "FROM together"));
        expect(false, sql(owner, "DESCRIBE together"));

        sql(ADMIN, "CREATE VIEW above AS FROM together WHERE id = 4711").ok();
        sql(ADMIN, "CREATE VIEW own AS FROM shown WHERE id = 815").ok();
        String definitions = "SELECT definition FROM system.tables";
        assertThat(sql(owner, definitions).ok().get("rows").toString())
                .contains("815")
                .doesNotContain("hidden", "4711");
        assertThat(sql(ADMIN, definitions).ok().get("rows").toString()).contains("hidden", "4711");

        expect(true, sql(owner, "SHOW CREATE VIEW own"));
        expect(false, sql(owner, "SHOW CREATE VIEW above"));
        expect(false, sql(owner, "SHOW CREATE TABLE hidden"));
        sql(ADMIN, "CREATE VIEW replaced_view AS FROM hidden").ok();
        expect(false, sql(owner, "CREATE OR REPLACE VIEW replaced_view AS FROM shown"));
        expect(false, sql(owner, "CREATE OR REPLACE VIEW own AS FROM hidden"));
        expect(true, sql(owner, "CREATE OR REPLACE VIEW own AS FROM shown"));
    }

    @Test
    void aKeyIsShownOnceAndMustBeGivenWhole() {
        String key = key("auditor", "read", "*");
        createTables("later");

        expect(true, sql(key, "FROM later"));
        assertThat(get(ADMIN, "/v1/keys").text()).contains(idOf(key)).doesNotContain(key.substring(20), "hashes");
        for (String wrong : List.of(key.substring(0, key.length() - 1), key + "0", idOf(key), "between-nodes")) {
            assertThat(sql(wrong, "SELECT 1").error(401, "UNAUTHENTICATED").toString())
                    .doesNotContain(wrong);
        }
        assertThat(post(ADMIN, "/v1/keys/revoke", Map.of("id", key))
                        .error(404, "NOT_FOUND")
                        .toString())
                .doesNotContain(key);
        post(ADMIN, "/v1/keys", Map.of("principal", "nobody")).error(400, "INVALID_REQUEST");
        post(ADMIN, "/v1/keys", Map.of("principal", "", "read", List.of("*"))).error(400, "INVALID_REQUEST");
        post(ADMIN, "/v1/keys", Map.of("principal", "x", "read", List.of("typo")))
                .error(404, "NOT_FOUND");
    }

    /** It waits less than the 60 s after which any unread result is dropped. */
    @Test
    void aNativeResultEndsWhenItsNextPageIsRefused() {
        String key = key("pager", "read", "*");
        String running = "SELECT count(*) FROM system.queries WHERE state = 'running' AND principal = 'pager'";
        try (TidewaterClient client = cluster.client().key(key).build();
                QueryResult result = client.query("FROM range(30000000)")) {
            assertThat(sql(ADMIN, running).ok().at("/rows/0/0").asInt()).isOne();
            revoke(key);

            assertFails(ErrorCode.UNAUTHENTICATED, () -> result.forEach(_ -> {}));

            Waiting.await(
                    "the query ends",
                    Deadline.afterMillis(30_000),
                    () -> sql(ADMIN, running).ok().at("/rows/0/0").asInt() == 0);
        }
    }

    @Test
    void aKeysRateLimitsItsQueriesOnEveryPortButNotItsWritesOrOtherKeys() {
        createTables("rated");
        String key = limitedKey("rated", "queries_per_second");
        long startNanos = System.nanoTime();
        int answered = 0;
        Answer answer = sql(key, "FROM rated");
        for (; answer.status() == 200; answer = sql(key, "FROM rated")) {
            assertThat(++answered).isLessThanOrEqualTo(1 + (int) ((System.nanoTime() - startNanos) / 1_000_000_000));
        }

        assertThat(answered).isPositive();
        assertThat(answer.status()).isEqualTo(429);
        assertThat(answer.text()).contains("1 queries a second", "retry_after_ms");
        sql(key, "INSERT INTO rated VALUES (1)").ok();
        for (int insert = 0; insert < 3; insert++) {
            sql(key, "/* app=meters */ INSERT INTO rated VALUES (1)").ok();
        }
        write(key, "rated", "p", 0).ok();
        sql(key("unrated", "read", "rated"), "FROM rated").ok();
        try (TidewaterClient client = cluster.client().key(key).build()) {
            Query hasty = Query.of("FROM rated").timeout(Duration.ofMillis(450));
            InProcessCluster.eventually(() -> client.queryAsync(hasty)
                    .handle((_, failure) ->
                            failure != null && failure.getMessage().contains("queries a second"))
                    .join());
        }
        assertThat(get(ADMIN, "/v1/keys").ok().toString()).contains("\"queries_per_second\":1");
        post(ADMIN, "/v1/keys", Map.of("principal", "p", "read", List.of("*"), "queries_per_second", 0))
                .error(400, "INVALID_REQUEST");
    }

    @Test
    void aKeyRunsOnlySoManyQueriesAtOnceAndGetsItsPlaceBack() {
        createTables("crowded");
        write(ADMIN, "crowded", "p", 0).ok();
        String key = limitedKey("crowded", "concurrent_queries");
        String endless = "SELECT sum(i + id) FROM crowded, range(1000000000000) r(i)";
        CompletableFuture<Answer> running = CompletableFuture.supplyAsync(() -> sql(key, endless));
        String listing = "SELECT query_id FROM system.queries WHERE state = 'running' AND principal = 'crowded'";
        InProcessCluster.eventually(() -> !sql(ADMIN, listing).ok().get("rows").isEmpty());

        assertThat(sql(key, "FROM crowded").text()).contains("OVERLOADED", "1 queries at once");

        String id = sql(ADMIN, listing).ok().get("rows").get(0).get(0).asText();
        sql(ADMIN, "CANCEL QUERY '%s'".formatted(id)).ok();
        running.join();
        InProcessCluster.eventually(() -> sql(key, "FROM crowded").status() == 200);
    }

    /** It has all rights on the table, and this limit at 1. */
    private static String limitedKey(String table, String limit) {
        return post(ADMIN, "/v1/keys", Map.of("principal", table, "admin", List.of(table), limit, 1))
                .ok()
                .get("key")
                .asText();
    }

    private static void addRow(TidewaterClient client, String table, String producerId, Object... values) {
        try (Producer producer = client.table(table).producer(producerId)) {
            producer.add(values);
        }
    }

    private static void createTables(String... names) {
        for (String name : names) {
            sql(ADMIN, "CREATE TABLE %s (id BIGINT) WITH (partitions = 7)".formatted(name))
                    .ok();
        }
    }

    private static String key(String principal, String right, String table) {
        return post(ADMIN, "/v1/keys", Map.of("principal", principal, right, List.of(table)))
                .ok()
                .get("key")
                .asText();
    }

    private static void revoke(String key) {
        post(ADMIN, "/v1/keys/revoke", Map.of("id", idOf(key))).ok();
    }

    private static String idOf(String key) {
        return key.substring(3, key.lastIndexOf('_'));
    }

    private static void expect(boolean allowed, Answer answer) {
        assertThat(answer.status())
                .as("%s: %s", answer.response().uri(), answer.text())
                .isEqualTo(allowed ? 200 : 403);
    }

    private static void assertFails(ErrorCode code, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        TidewaterException.class, e -> assertThat(e.code()).isEqualTo(code));
    }

    private static Answer sql(String key, String sql) {
        return post(key, "/v1/sql", Map.of("sql", sql));
    }

    private static Answer write(String key, String table, String producer, int sequence) {
        return cluster.send(
                as(key, 1, "/v1/tables/%s/rows?producer=%s&sequence=%d".formatted(table, producer, sequence))
                        .header("Content-Type", "application/x-ndjson")
                        .POST(HttpRequest.BodyPublishers.ofString("{\"id\": %d}".formatted(sequence))));
    }

    private static Answer get(String key, String path) {
        return cluster.send(as(key, 2, path));
    }

    /** Keys are made on one node and used on others. */
    private static Answer post(String key, String path, Map<String, ?> body) {
        return cluster.send(as(key, key.equals(ADMIN) ? 0 : 1, path)
                .POST(HttpRequest.BodyPublishers.ofString(
                        Json.MAPPER.valueToTree(body).toString())));
    }

    private static HttpRequest.Builder as(String key, int node, String path) {
        return cluster.request(node, path).header("Authorization", "Bearer " + key);
    }
}
