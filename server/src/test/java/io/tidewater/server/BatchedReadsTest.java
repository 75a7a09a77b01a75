package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Query;
import io.tidewater.client.QueryResult;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each read that runs in a batch is compared with the general path's answer at the same cut, while rows keep coming. The
 * statements stand in parentheses, which keeps mirrors from taking them.
 */
class BatchedReadsTest {
    private static final int KEYS = 12;

    private static LocalDateTime start;
    private static InProcessCluster cluster;
    private static TidewaterClient client;

    private final Random random = new Random(3);
    private int written;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        start = LocalDateTime.now(ZoneOffset.UTC).minusMinutes(4).withSecond(0).withNano(0);
        cluster = new InProcessCluster(directory, Map.of("seal.interval", "700ms", "view.save_interval", "1s"));
        client = cluster.client().build();
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void everyKindOfShortReadIsExactAndFresh() {
        create("kinds", "TEXT", "'it''s ' || (i % 12)");
        Supplier<Token> write = () -> write("kinds", "'it''s ' || (i % 12)");
        client.whenReached("durable", List.of(write.get())).join();
        List<IntFunction<Query>> reads = List.of(
                n -> Query.of("(SELECT * FROM kinds WHERE k = $1 AND ts >= $2)", "it's " + n, start),
                n -> Query.of(
                        "(SELECT _position, wh FROM kinds WHERE k IN ('it''s %d', 'it''s 3', 'no'))".formatted(n)),
                n -> Query.of("(SELECT ts, id FROM kinds WHERE k = $1 ORDER BY ts DESC, id LIMIT 2)", "it's " + n),
                n -> Query.of(
                        "(SELECT id FROM kinds WHERE k = $1 ORDER BY ts DESC NULLS FIRST, id LIMIT 2)", "it's " + n),
                n -> Query.of("(SELECT count(*), sum(wh) FROM kinds WHERE k = $1)", "it's " + n),
                n -> Query.of(
                        "(SELECT date_trunc('minute', ts), count(*), max(wh) FROM kinds WHERE ts >= $1 GROUP BY 1)",
                        start.plusMinutes(n % 3)),
                n -> Query.of("(SELECT * FROM kinds_v WHERE k = $1 AND minute >= $2)", "it's " + n, start),
                _ -> Query.of("(SELECT minute, sum(n) FROM kinds_v GROUP BY 1)"),
                n -> Query.of("(SELECT count(*), sum(wh) FROM kinds WHERE matches(note, $1))", "word" + n % 5),
                n -> Query.of("(SELECT id FROM kinds WHERE matches(note, 'word%d') AND wh > 5)".formatted(n % 5)),
                n -> Query.of(
                        "(SELECT id FROM kinds WHERE matches(note, $1) ORDER BY id DESC LIMIT 3)", "word" + n % 5));
        reads.forEach(read -> compareUntilCarried(read, write));
    }

    @Test
    void aDashboardsStatementsAreBatchedWhicheverColumnTheyNameAndWhoeverFinishesThem() {
        create("panels", "BIGINT", "i % 12");
        Supplier<Token> write = () -> write("panels", "i % 12");
        client.whenReached("durable", List.of(write.get())).join();
        for (String sql : List.of(
                "SELECT time_bucket(INTERVAL 10 SECOND, ts) AS t, sum(wh) FROM panels WHERE k = $1 AND ts >= $2 GROUP BY t",
                "SELECT avg(id), median(id) FROM panels WHERE k = $1 AND ts >= $2 AND id % 2 = 1",
                "SELECT id, upper(note) FROM panels WHERE wh = $1 AND ts >= $2 AND (id > 300 OR k IN (1, 2))",
                "WITH c AS (FROM panels WHERE wh = $1 AND ts >= $2) SELECT date_trunc('minute', ts), count(*) FROM c GROUP BY 1")) {
            compareUntilCarried(n -> Query.of("(" + sql + ")", n, start), write);
        }
    }

    @Test
    void rollupsThatDifferOnlyInTheirStartShareABatch() {
        create("windows", "BIGINT", "i % 12");
        IntFunction<Query> read = n -> Query.of(
                "(SELECT date_trunc('second', ts), count(*), sum(wh) FROM windows WHERE ts >= $1 GROUP BY 1)",
                start.plusSeconds(n));
        compareUntilCarried(read, () -> write("windows", "i % 12"));

        InProcessCluster.eventually(() -> {
            long readsBefore = counted("trip_reads_total");
            long tripsBefore = counted("trips_total");
            List<CompletableFuture<QueryResult>> answers = IntStream.range(0, 120)
                    .mapToObj(n -> client.queryAsync(read.apply(n)))
                    .toList();
            answers.forEach(CompletableFuture::join);
            boolean haveShared = counted("trip_reads_total") - readsBefore > counted("trips_total") - tripsBefore;
            for (int n = 0; n < answers.size(); n++) {
                QueryResult answer = answers.get(n).join();
                assertThat(rowsOf(answer))
                        .containsExactlyInAnyOrderElementsOf(
                                rowsOf(client.query(read.apply(n).at(answer.cut()))));
            }
            return haveShared;
        });
    }

    @Test
    void readsThatShareABatchEachGetTheirOwnRows() {
        create("crowd", "BIGINT", "i % 12");
        IntFunction<Query> read = n -> Query.of("(SELECT k, id FROM crowd WHERE k = $1)", n % KEYS);
        compareUntilCarried(read, () -> write("crowd", "i % 12"));

        InProcessCluster.eventually(() -> {
            long readsBefore = counted("trip_reads_total");
            long tripsBefore = counted("trips_total");
            List<CompletableFuture<QueryResult>> answers = IntStream.range(0, 200)
                    .mapToObj(n -> client.queryAsync(read.apply(n)))
                    .toList();
            Token cut = answers.getLast().join().cut();
            List<List<String>> expected = IntStream.range(0, KEYS)
                    .mapToObj(n -> rowsOf(client.query(read.apply(n).at(cut))))
                    .toList();
            for (int n = 0; n < answers.size(); n++) {
                assertThat(rowsOf(answers.get(n).join())).isEqualTo(expected.get(n % KEYS));
            }
            return counted("trip_reads_total") - readsBefore > counted("trips_total") - tripsBefore;
        });
    }

    @Test
    void aKeptPlanNeverOutlivesItsColumnsItsNameOrItsRows() {
        create("changing", "INTEGER", "i % 12");
        IntFunction<Query> read = n -> Query.of("(SELECT * FROM changing WHERE k = $1)", n);
        Supplier<Token> write = () -> write("changing", "i % 12");
        compareUntilCarried(read, write);

        client.query("ALTER TABLE changing ADD COLUMN extra INTEGER");
        assertThat(client.query(read.apply(1)).columns().getLast().name()).isEqualTo("extra");
        client.query("ALTER TABLE changing SET (retention = '1h')");
        InProcessCluster.eventually(() ->
                rowsOf(client.query("SELECT id FROM changing WHERE id < 0")).isEmpty());
        compareUntilCarried(read, write);
        compareUntilCarried(_ -> Query.of("(SELECT count(*) FROM changing WHERE ts >= $1)", start), write);
        compareUntilCarried(n -> Query.of("(SELECT n FROM changing_v WHERE k = $1 AND minute >= $2)", n, start), write);

        client.query("ALTER TABLE changing RENAME TO moved");
        assertThatThrownBy(() -> client.query(read.apply(1))).hasMessageContaining("no table");
    }

    /** Its first rows are days old, and have negative IDs. */
    private static void create(String table, String keyType, String key) {
        client.query(
                "CREATE TABLE %s (id BIGINT, k %s, ts TIMESTAMP, wh BIGINT, note TEXT) WITH (partitions = 6, key = 'k', time = 'ts')"
                        .formatted(table, keyType));
        client.query(
                "CREATE MATERIALIZED VIEW %s_v AS SELECT date_trunc('minute', ts) AS minute, k, count(*) AS n FROM %<s GROUP BY 1, 2"
                        .formatted(table));
        client.query("CREATE SEARCH INDEX %s_notes ON %<s (note)".formatted(table));
        client.query(
                "INSERT INTO %s SELECT -1 - i, %s, $1::TIMESTAMP, i, 'word1' FROM range(50) r(i)".formatted(table, key),
                start.minusDays(3));
    }

    private Token write(String table, String key) {
        written += 40;
        return client.query("""
                        INSERT INTO %s (id, k, ts, wh, note)
                        SELECT i, %s, $1::TIMESTAMP + to_seconds(i * 7 %% 180), nullif(i %% 11, 4), 'a word' || (i %% 5)
                        FROM range(%d, %d) r(i)""".formatted(table, key, written - 40, written), start)
                .write()
                .orElseThrow()
                .token();
    }

    /** The write's token is not passed on, since any read must have its rows. */
    private void compareUntilCarried(IntFunction<Query> read, Supplier<Token> write) {
        long before = counted("trip_reads_total");
        InProcessCluster.eventually(() -> {
            for (int count = 0; count < 4; count++) {
                Token token = write.get();
                Query query = read.apply(random.nextInt(KEYS));
                QueryResult result = client.query(query);
                assertThat(result.cut().cuts().getFirst().provesAll(List.of(token)))
                        .isTrue();
                assertThat(rowsOf(result)).as(query.toString()).isEqualTo(rowsOf(client.query(query.at(result.cut()))));
            }
            return counted("trip_reads_total") >= before + 8;
        });
    }

    private static List<String> rowsOf(QueryResult result) {
        return result.toList().stream().map(Object::toString).sorted().toList();
    }

    private static long counted(String metric) {
        long sum = 0;
        for (int node = 0; node < InProcessCluster.NODES; node++) {
            String page = cluster.send(cluster.request(node, "/metrics")).text();
            Matcher line =
                    Pattern.compile("(?m)^tidewater_%s (.+)$".formatted(metric)).matcher(page);
            sum += line.find() ? (long) Double.parseDouble(line.group(1)) : 0;
        }
        return sum;
    }
}
