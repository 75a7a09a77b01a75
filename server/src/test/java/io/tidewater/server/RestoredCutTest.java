package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Query;
import io.tidewater.client.TidewaterClient;
import io.tidewater.client.TokenSet;
import io.tidewater.core.Cut;
import io.tidewater.core.Position;
import io.tidewater.core.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every partition gets a new epoch while the store is down, and then all disks are lost, and its start record with them. */
class RestoredCutTest {
    private static final String COUNT = "SELECT count(*) FROM kept";

    private static InProcessCluster cluster;
    private static List<String> cuts;
    private static String cutOfLostRows;
    private static String adoptedBefore;
    private static String original;
    /** It has a row in one partition, and stands at a start record in the others. */
    private static String durableCut;

    @BeforeAll
    static void restore(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of());
        cluster.createTable(0, "kept (id BIGINT) WITH (partitions = 3)");
        cluster.createTable(0, "lost (id BIGINT) WITH (partitions = 1)");
        original = writeOnce();
        durableCut = cutOf(COUNT);
        post("/v1/wait", Map.of("tokens", List.of(durableCut), "stage", "durable"))
                .ok();
        cluster.setStoreFaults("{\"down\": true}");
        write("lost", "replicated");
        for (int node = 0; node < InProcessCluster.NODES; node++) {
            cluster.stop(node);
            cluster.start(node);
            cluster.awaitServing(node);
        }
        cutOfLostRows = atStartRecords(1, () -> cutOf("FROM lost"));
        cuts = List.of(atStartRecords(3, () -> cutOf(COUNT)), atStartRecords(3, RestoredCutTest::replicatedWatermark));
        adoptedBefore = cluster.adopt(withPositionsAlone(cuts.getFirst()));
        IntStream.range(0, InProcessCluster.NODES).forEach(cluster::stop);
        for (String node : List.of("n1", "n2", "n3")) {
            PathUtils.deleteDirectory(directory.resolve(node));
        }
        cluster.setStoreFaults("{}");
        IntStream.range(0, InProcessCluster.NODES).forEach(cluster::start);
        IntStream.range(0, InProcessCluster.NODES).forEach(cluster::awaitServing);
        write("kept", "durable");
        write("kept", "durable");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aCutWhoseRowsAllSurvivedIsRead() {
        for (String cut : cuts) {
            assertThat(Token.parse(cut).starts()).hasSize(3);
            assertThat(count(Map.of("at", List.of(cut)))).isEqualTo(1);
            assertThat(count(Map.of("after", List.of(cut)))).isEqualTo(3);
            assertThat(count(Map.of("since", List.of(cut)))).isEqualTo(2);
            assertThat(count(Map.of("since", List.of(cut), "at", List.of(cut)))).isZero();
            assertThat(count(Map.of("since", List.of(cut), "follow", "replicated")))
                    .isEqualTo(2);
        }
    }

    @Test
    void theCutOfAResultIsReadAgainFromTheSameStart() {
        Token start = Token.parse(durableCut);
        assertThat(start.starts()).isNotEmpty();
        String result = post("/v1/sql", Map.of("sql", COUNT, "since", List.of(durableCut), "at", cuts))
                .ok()
                .get("cut")
                .asText();

        for (String from : List.of(
                durableCut, Token.of(start.cuts()).inHistory(firstHistory()).toString())) {
            for (String end : List.of(result, cuts.getFirst())) {
                assertThat(count(Map.of("since", List.of(from), "at", List.of(end))))
                        .isZero();
                assertThat(count(Map.of("after", List.of(from), "at", List.of(end))))
                        .isEqualTo(1);
            }
        }
    }

    @Test
    void aStartRecordWithRowsBeforeItThatTheCutLacksIsBeyondIt() {
        Cut start = Token.parse(cuts.getFirst()).cuts().getFirst();
        Token empty = Token.of(List.of(start.withPositions(new long[3]))).inHistory(firstHistory());

        post("/v1/sql", Map.of("sql", COUNT, "since", List.of(cuts.getFirst()), "at", List.of(empty.toString())))
                .error(400, "INVALID_REQUEST");
    }

    /** Releases before 0.4.0 gave such tokens. Nothing in one, or in the store, shows whether a row lay before its start record. */
    @Test
    void aCutWithoutItsLastRowsIsAdoptedAfterARestoreOnItsHoldersWord() {
        String bare = withPositionsAlone(cuts.getFirst());
        assertThat(post("/v1/tokens/adopt", Map.of("token", bare))
                        .error(400, "INVALID_TOKEN")
                        .toString())
                .contains("--surviving-rows");

        String adopted = post("/v1/tokens/adopt", Map.of("token", bare, "surviving_rows", true))
                .ok()
                .get("token")
                .asText();

        assertThat(Token.parse(adopted).lastRows())
                .isEqualTo(Token.parse(cuts.getFirst()).lastRows());
        assertStandsForTheFirstRow(adopted);
    }

    @Test
    void oneThatWasAdoptedBeforeTheRestoreOutlastsIt() {
        assertStandsForTheFirstRow(adoptedBefore);
    }

    private static void assertStandsForTheFirstRow(String cut) {
        assertThat(count(Map.of("at", cut))).isEqualTo(1);
        assertThat(count(Map.of("after", cut))).isEqualTo(3);
        assertThat(count(Map.of("since", cut))).isEqualTo(2);
    }

    private static String withPositionsAlone(String cut) {
        return Token.of(Token.parse(cut).cuts()).toString();
    }

    @Test
    void itReachesItsStagesAlsoWhenMerged() {
        TokenSet merged = new TokenSet();
        merged.add(Token.parse(cuts.getFirst()));
        for (String token : List.of(cuts.getFirst(), merged.token().toString())) {
            post("/v1/wait", Map.of("tokens", List.of(token), "stage", "durable"))
                    .ok();
            post("/v1/progress", Map.of("tokens", List.of(token))).ok();
            assertThat(count(Map.of("at", List.of(token)))).isEqualTo(1);
        }
    }

    @Test
    void aCutThatLostRowsBeforeItsStartRecordIsLost() {
        assertThat(Token.parse(cutOfLostRows).lastRows()).hasSize(1);
        for (String use : List.of("at", "after", "since")) {
            post("/v1/sql", Map.of("sql", "FROM lost", use, List.of(cutOfLostRows)))
                    .error(410, "POSITION_LOST");
        }
        post("/v1/wait", Map.of("tokens", List.of(cutOfLostRows), "stage", "durable"))
                .error(410, "POSITION_LOST");
    }

    /** Each is what another cluster would give out if its epochs had met this one's: the first as it ran on, or a second restore. */
    @Test
    void theSamePositionsInAnotherHistoryAreLostOnEveryPath() {
        Token own = Token.parse(cutOf(COUNT));
        assertThat(historyOf(own)).isNotIn(Token.NO_HISTORY, firstHistory());

        for (long other : List.of(firstHistory(), 7L)) {
            TokenSet merged = new TokenSet();
            merged.add(own);
            merged.add(own.inHistory(other));
            List<String> foreign = List.of(own.inHistory(other).toString());
            for (String use : List.of("at", "after", "since")) {
                post("/v1/sql", Map.of("sql", COUNT, use, foreign)).error(410, "POSITION_LOST");
            }
            post("/v1/sql", Map.of("sql", COUNT, "since", foreign, "follow", "durable"))
                    .error(410, "POSITION_LOST");
            post("/v1/progress", Map.of("tokens", foreign)).error(410, "POSITION_LOST");
            post("/v1/wait", Map.of("tokens", List.of(merged.token().toString()), "stage", "durable"))
                    .error(410, "POSITION_LOST");
            post("/v1/sql", Map.of("sql", "FROM lost", "after", foreign)).ok();
        }
    }

    /** Release 0.4.0 gave such tokens. Nothing tells another cluster's from this one's. */
    @Test
    void aTokenThatNamesNoHistoryIsRefusedOnEveryWayInUntilItIsAdopted() throws SQLException {
        Token own = Token.parse(cutOf(COUNT));
        Token unnamed = own.inHistory(Token.NO_HISTORY);
        TokenSet merged = new TokenSet();
        merged.add(own);
        merged.add(unnamed);
        String advice = "tidewater token adopt TOKEN";

        try (TidewaterClient client = cluster.client().build();
                Connection postgres = DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:%d/tidewater?user=tidewater".formatted(cluster.port(0) + 2));
                Statement session = postgres.createStatement()) {
            for (Token token : List.of(unnamed, merged.token())) {
                for (String use : List.of("at", "after", "since")) {
                    post("/v1/sql", Map.of("sql", COUNT, use, token)).error(400, "INVALID_TOKEN");
                    assertThatThrownBy(() -> session.execute("SET tidewater.%s = '%s'".formatted(use, token)))
                            .hasMessageContaining(advice);
                }
                post("/v1/wait", Map.of("tokens", token, "stage", "durable")).error(400, "INVALID_TOKEN");
                post("/v1/progress", Map.of("tokens", token)).error(400, "INVALID_TOKEN");
                assertThatThrownBy(() -> client.query(Query.of(COUNT).after(token)))
                        .hasMessageContaining(advice);
                assertThatThrownBy(client.whenReached("durable", List.of(token))::join)
                        .hasMessageContaining(advice);
                assertThat(count(Map.of("at", cluster.adopt(token.toString())))).isEqualTo(3);
            }
        }
    }

    @Test
    void adoptionPassesNeitherLostRowsNorAnotherHistory() {
        Token lostRows = Token.parse(cutOfLostRows).inHistory(Token.NO_HISTORY);
        for (Token token : List.of(lostRows, Token.parse(cutOf(COUNT)).inHistory(7))) {
            post("/v1/tokens/adopt", Map.of("token", token, "surviving_rows", true))
                    .error(410, "POSITION_LOST");
        }
    }

    @Test
    void aShortReadChecksTheHistoryOfAnAck() {
        cluster.createTable(0, "meters (id BIGINT, ts TIMESTAMP) WITH (partitions = 1, key = 'id', time = 'ts')");
        Token ack = Token.parse(
                cluster.write(0, "meters", "timeout_ms=120000", "{\"id\": 7, \"ts\": \"2027-01-01 00:00:00\"}")
                        .ok()
                        .get("token")
                        .asText());
        String lookup = "SELECT id FROM meters WHERE id = 7";

        Token cut = Token.parse(cutOfAShortRead(Map.of("sql", lookup, "after", List.of(ack.toString()))));

        assertThat(historyOf(ack)).isEqualTo(historyOf(cut)).isNotIn(Token.NO_HISTORY, firstHistory());
        post("/v1/sql", Map.of("sql", lookup, "after", List.of(ack.inHistory(7).toString())))
                .error(410, "POSITION_LOST");
    }

    /** The first cluster could have altered the table after the copy, and this one could give that version to other columns. */
    @Test
    void aCutUnderASchemaFromBeyondTheForkIsLost() {
        cluster.sql(0, "ALTER TABLE lost ADD COLUMN added BIGINT");
        Cut altered = Token.parse(cutOf("FROM lost")).cuts().getFirst().withPositions(new long[1]);
        List<String> tokens =
                List.of(Token.of(List.of(altered)).inHistory(firstHistory()).toString());

        post("/v1/sql", Map.of("sql", "FROM lost", "at", tokens)).error(410, "POSITION_LOST");
        post("/v1/sql", Map.of("sql", "FROM lost", "after", tokens)).error(410, "POSITION_LOST");
    }

    /** This cluster has the same start records, but after a row. */
    @Test
    void aStartRecordBeyondTheForkGivesWayToItsLastRow() {
        Cut cut = Token.parse(cuts.getFirst()).cuts().getFirst();
        long[] ahead = Arrays.stream(Token.parse(cutOf(COUNT)).cuts().getFirst().positions())
                .map(position -> Position.of(Position.epoch(position), 0))
                .toArray();
        List<String> tokens = List.of(Token.of(List.of(cut.withPositions(ahead)))
                .withLastRows(List.of(Position.NONE, Position.NONE, Position.NONE))
                .inHistory(firstHistory())
                .toString());

        assertThat(count(Map.of("at", tokens))).isZero();
        assertThat(count(Map.of("since", tokens, "follow", "durable"))).isEqualTo(3);
    }

    @Test
    void aRetryAfterTheRestoreGetsTheTokenOfItsOriginal() {
        assertThat(writeOnce()).isEqualTo(original);
        assertThat(historyOf(Token.parse(original))).isEqualTo(firstHistory());
    }

    @Test
    void aTokenThatCountsAnEditWhichTheTableLacksIsLost() {
        Token cut = Token.parse(cutOf(COUNT));
        Token counting = cut.mapCuts(each -> each.withEdits(each.edits() + 1));

        post("/v1/sql", Map.of("sql", COUNT, "at", List.of(counting.toString())))
                .error(410, "POSITION_LOST");
    }

    private static long firstHistory() {
        return historyOf(Token.parse(durableCut));
    }

    private static long historyOf(Token token) {
        return token.byHistory().keySet().iterator().next();
    }

    @Test
    void theCutOfAShortReadNamesItsLastRowsToo() {
        cluster.createTable(0, "idle (id BIGINT, ts TIMESTAMP) WITH (partitions = 1, key = 'id', time = 'ts')");

        assertThat(Token.parse(cutOfAShortRead(Map.of("sql", "SELECT id FROM idle WHERE id = 7")))
                        .lastRows()
                        .values())
                .containsExactly(Position.NONE);
    }

    /** A watermark can still be from before the last failover. */
    private static String atStartRecords(int count, Supplier<String> tokens) {
        String[] token = new String[1];
        InProcessCluster.eventually(() -> {
            token[0] = tokens.get();
            return Token.parse(token[0]).starts().size() == count;
        });
        assertThat(Token.parse(token[0]).lastRows()).hasSize(count);
        return token[0];
    }

    /** EXPLAIN reads no file, so it does without the store. */
    private static String cutOf(String query) {
        return post("/v1/sql", Map.of("sql", "EXPLAIN " + query))
                .ok()
                .get("cut")
                .asText();
    }

    private static String cutOfAShortRead(Map<String, ?> terms) {
        String[] cut = new String[1];
        InProcessCluster.eventually(() -> {
            long before = shortReads();
            InProcessCluster.Answer answer = post("/v1/sql", terms);
            cut[0] = answer.json().path("cut").asText();
            return answer.status() == 200 && shortReads() > before;
        });
        return cut[0];
    }

    private static long shortReads() {
        return cluster.metric(0, "short_reads_total") + cluster.metric(0, "trip_reads_total");
    }

    private static String replicatedWatermark() {
        String[] token = new String[1];
        InProcessCluster.eventually(() -> {
            token[0] = cluster.send(cluster.request(1, "/v1/tables/kept/watermarks"))
                    .ok()
                    .at("/stages/replicated/token")
                    .asText("");
            return !token[0].isEmpty();
        });
        return token[0];
    }

    private static String writeOnce() {
        return cluster.write(0, "kept", "timeout_ms=120000&level=durable&producer=p&sequence=0", "{\"id\": 1}")
                .ok()
                .get("token")
                .asText();
    }

    private static void write(String table, String level) {
        cluster.write(0, table, "timeout_ms=120000&level=" + level, "{\"id\": 1}")
                .ok();
    }

    private static long count(Map<String, ?> terms) {
        Map<String, Object> body = new HashMap<>(terms);
        body.put("sql", COUNT);
        return post("/v1/sql", body).ok().at("/rows/0/0").asLong(-1);
    }

    private static InProcessCluster.Answer post(String path, Map<String, ?> terms) {
        Map<String, Object> body = new HashMap<>(terms);
        body.put("timeout_ms", 120_000);
        return cluster.post(0, path, body);
    }
}
