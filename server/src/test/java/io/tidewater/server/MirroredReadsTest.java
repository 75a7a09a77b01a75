package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Query;
import io.tidewater.client.QueryResult;
import io.tidewater.core.Token;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each read that a mirror answers is compared with the general path's answer at the same cut, while rows keep coming. */
class MirroredReadsTest extends ClientFixture {
    private static final int KEYS = 20;

    private final Random random = new Random(7);
    private final LocalDateTime start =
            LocalDateTime.now(ZoneOffset.UTC).minusMinutes(3).withNano(0);
    private int rowNumber;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        startCluster(directory, Map.of("seal.interval", "500ms"));
    }

    @ParameterizedTest
    @CsvSource({"BIGINT,", "TEXT,'meter '"})
    void lookupsAndViewsAreExactAndFresh(String keyType, String prefix) {
        String table = create(keyType);
        client.query(
                "CREATE MATERIALIZED VIEW %s_v AS SELECT date_trunc('minute', ts) AS minute, k, count(*) AS n, count(wh) AS c, sum(wh) AS wh, max(volts) AS top FROM %<s GROUP BY 1, 2"
                        .formatted(table));
        IntFunction<Object> key = number -> prefix == null ? (Object) (long) (number - 3) : prefix + "'" + number;
        IntFunction<String> literal = number -> prefix == null
                ? key.apply(number).toString()
                : "'" + key.apply(number).toString().replace("'", "''") + "'";
        write(table, key, 2_000);
        List<IntFunction<Query>> reads = List.of(
                n -> Query.of("SELECT * FROM %s WHERE k = $1 AND ts >= $2".formatted(table), key.apply(n), start),
                n -> Query.of("SELECT _position, note, price FROM %s WHERE k = %s".formatted(table, literal.apply(n))),
                n -> Query.of(
                        "SELECT k, count(*), sum(wh) FROM %s WHERE k IN (%s, %s, %<s) AND ts > TIMESTAMP '%s' GROUP BY k"
                                .formatted(table, literal.apply(n), literal.apply(n + 1), start.plusSeconds(n + 1))),
                n -> Query.of(
                        "SELECT ts, id FROM %s WHERE k = $1 ORDER BY ts DESC, id LIMIT 2".formatted(table),
                        key.apply(n)),
                n -> Query.of("SELECT * FROM %s_v WHERE k = $1 AND minute >= $2".formatted(table), key.apply(n), start),
                n -> Query.of(
                        "SELECT avg(id), max(upper(note)) FROM %s WHERE k = $1 AND volts > 0.3".formatted(table),
                        key.apply(n)),
                n -> Query.of("SELECT minute, wh / n FROM %s_v WHERE k = $1".formatted(table), key.apply(n)),
                n -> Query.of("SELECT ts FROM %s WHERE k = $1 ORDER BY ts DESC LIMIT 1".formatted(table), key.apply(n)),
                _ -> Query.of("SELECT minute, sum(n) FROM %s_v GROUP BY 1".formatted(table)));

        for (IntFunction<Query> read : reads) {
            compareUntilMirrored(read, () -> write(table, key, 30));
        }
    }

    @Test
    void rowsWithoutATimeAreTheLatestIfNullsComeFirst() {
        String table = "timeless";
        client.query("CREATE TABLE timeless (id INTEGER, k BIGINT, ts TIMESTAMP) WITH (key = 'k', time = 'ts')");
        IntFunction<Token> write = timeless -> {
            rowNumber += 150;
            return client.query(
                            "INSERT INTO timeless SELECT $1 + i, i % 25, CASE WHEN i >= $2 THEN $3 END FROM range(150) r(i)",
                            rowNumber, timeless, start)
                    .write()
                    .orElseThrow()
                    .token();
        };
        client.query("INSERT INTO timeless SELECT -i, 100 + i, '2020-01-01' FROM range(200000) r(i)");
        client.whenReached("durable", List.of(write.apply(KEYS / 2))).join();
        client.whenReached("replicated", List.of(write.apply(3))).join();
        long bytes = total("mirror_bytes");
        for (String rest : List.of("", "AND ts >= '%s'".formatted(start))) {
            String sql = "SELECT id, ts FROM %s WHERE k = $1 %s ORDER BY ts DESC NULLS FIRST, id DESC LIMIT 5"
                    .formatted(table, rest);
            compareUntilMirrored(key -> Query.of(sql, key), () -> write.apply(1));
        }
        assertThat(total("mirror_bytes")).as("no old rows").isLessThan(bytes + (4 << 20));
        client.query("DROP TABLE timeless PURGE");
    }

    @Test
    void aMirrorNeverOutlivesItsColumnsItsNameOrItsRows() {
        String table = create("INTEGER");
        IntFunction<Query> read = n -> Query.of("SELECT * FROM %s WHERE k = $1".formatted(table), n);
        Supplier<Token> write = () -> write(table, number -> number, 30);
        compareUntilMirrored(read, write);

        client.query("ALTER TABLE %s ADD COLUMN extra INTEGER".formatted(table));
        assertThat(client.query(read.apply(1)).columns().getLast().name()).isEqualTo("extra");
        client.query("ALTER TABLE %s SET (retention = '1h')".formatted(table));
        client.whenReached("durable", List.of(write.get())).join();
        InProcessCluster.eventually(
                () -> client.query("SELECT count(*) FROM %s WHERE ts < now() - INTERVAL 2 DAY".formatted(table))
                                .toList()
                                .getFirst()
                                .getLong(0)
                        == 0);
        for (int key = 0; key < KEYS; key++) {
            compare(read.apply(key), null);
        }
        compareUntilMirrored(
                n -> Query.of("SELECT id FROM %s WHERE k = $1 AND ts >= $2".formatted(table), n, start), write);

        client.query("DROP TABLE " + table);
        assertThatThrownBy(() -> client.query(read.apply(1))).hasMessageContaining("no table");
        client.query("UNDROP TABLE " + table);
        compareUntilMirrored(
                n -> Query.of("SELECT id FROM %s WHERE k = $1 AND ts >= $2".formatted(table), n, start), write);
        client.query("ALTER TABLE %s RENAME TO moved".formatted(table));
        assertThatThrownBy(() -> client.query(read.apply(1))).hasMessageContaining("no table");
    }

    @Test
    void aZeroThatStandsForSeveralHasNoSignOnAnyPath() {
        client.query("CREATE TABLE zeros (k BIGINT, ts TIMESTAMP, x DOUBLE, r REAL) WITH (key = 'k', time = 'ts')");
        client.query("CREATE MATERIALIZED VIEW lows AS SELECT k, min(x) AS x, max(r) AS r FROM zeros GROUP BY 1");
        Supplier<Token> write = () -> client.query(
                        "INSERT INTO zeros SELECT k, $1, x::DOUBLE, x::REAL FROM range(%d) t(k), (VALUES ('-0.0'), ('0.0')) v(x)"
                                .formatted(KEYS),
                        start)
                .write()
                .orElseThrow()
                .token();
        List<String> mirrored = List.of(
                "SELECT min(x), max(r) FROM zeros WHERE k = %d",
                "SELECT x, r FROM lows WHERE k = %d",
                "SELECT min(-x), max(-r) FROM zeros WHERE k = %d",
                "SELECT min(x)::TEXT, max(r)::TEXT FROM zeros WHERE k = %d");
        mirrored.forEach(sql -> compareUntilMirrored(key -> Query.of(sql.formatted(key)), write));

        List<String> others = List.of(
                "SELECT DISTINCT x, r FROM zeros ORDER BY x",
                "SELECT min(x) OVER w, max(-r) OVER w FROM zeros WINDOW w AS (ORDER BY signbit(x) DESC) LIMIT 1",
                "SELECT x, -r FROM zeros WHERE k = %d AND ts > TIMESTAMP '2000-01-01' GROUP BY ALL",
                "SELECT x, r FROM zeros UNION SELECT -x, -r FROM zeros ORDER BY 1",
                "SELECT min(x)::TEXT, max(r)::TEXT FROM zeros",
                "WITH a AS (FROM zeros), b AS (SELECT min(x) AS m, max(r) AS n FROM a) SELECT m::TEXT, n::TEXT FROM b");
        for (String sql : Stream.concat(mirrored.stream(), others.stream()).toList()) {
            assertThat(client.query(sql.formatted(1)).toList())
                    .as(sql)
                    .extracting(row -> row.get(0) + " " + row.get(1))
                    .containsExactly("0.0 0.0");
        }
        assertThat(client.query("SELECT x FROM zeros WHERE signbit(x) LIMIT 1").toList())
                .extracting(row -> row.get(0))
                .containsExactly(-0.0);
    }

    /** Each of these mirrors would take 80 MB of it, and a node has 128 MiB for them all. */
    @Test
    void oneLargeBatchNeverTakesMirrorsFarPastTheirBudget() {
        client.query("CREATE TABLE tall (k BIGINT, a INT, b INT, c INT, d INT) WITH (partitions = 1, key = 'k')");
        client.query("INSERT INTO tall VALUES (7, 1, 1, 1, 1)");
        List<Query> lookups = Stream.of(
                        "a", "b", "c", "d", "a, b", "a, c", "a, d", "b, c", "b, d", "c, d", "a, b, c", "b, c, d")
                .map(columns -> Query.of("SELECT %s FROM tall WHERE k = $1".formatted(columns), 7))
                .toList();
        for (Query lookup : lookups) {
            long before = mirroredReads();
            InProcessCluster.eventually(() -> {
                IntStream.range(0, 10).forEach(_ -> client.query(lookup).toList());
                return mirroredReads() >= before + 20;
            });
        }

        client.query("INSERT INTO tall SELECT 100 + i, i, i, i, i FROM range(1000000) AS r(i)");

        CompletableFuture<?> reads = CompletableFuture.allOf(lookups.stream()
                .map(lookup -> CompletableFuture.runAsync(
                        () -> assertThat(client.query(lookup).toList()).hasSize(1), Thread::startVirtualThread))
                .toArray(CompletableFuture[]::new));
        while (!reads.isDone()) {
            IntStream.range(0, 3)
                    .forEach(node ->
                            assertThat(cluster.metric(node, "mirror_bytes")).isLessThan(144 << 20));
        }
        reads.join();
        client.query("DROP TABLE tall PURGE");
    }

    private String create(String keyType) {
        String table = "t_" + keyType.toLowerCase(Locale.ROOT);
        client.query(
                "CREATE TABLE %s (id INTEGER, k %s, ts TIMESTAMP, wh BIGINT, volts REAL, note TEXT, price DECIMAL(30,2), ok BOOLEAN) WITH (partitions = 6, key = 'k', time = 'ts')"
                        .formatted(table, keyType));
        return table;
    }

    /** Some rows are days late, and any value may be null. */
    private Token write(String table, IntFunction<Object> key, int count) {
        List<Object> values = new ArrayList<>();
        List<String> rows = new ArrayList<>();
        for (int row = 0; row < count; row++) {
            values.add(rowNumber++);
            Stream.of(
                            key.apply(random.nextInt(KEYS)),
                            start.plusSeconds(random.nextInt(180)).minusDays(random.nextInt(8) == 0 ? 3 : 0),
                            random.nextLong(-5, 1L << 62),
                            random.nextFloat(),
                            "é".repeat(random.nextInt(4)),
                            BigDecimal.valueOf(random.nextLong(), 2),
                            random.nextBoolean())
                    .forEach(value -> values.add(random.nextInt(12) == 0 ? null : value));
            rows.add(IntStream.rangeClosed(8 * row + 1, 8 * row + 8)
                    .mapToObj(number -> "$" + number)
                    .collect(Collectors.joining(", ", "(", ")")));
        }
        return client.query(
                        "INSERT INTO %s (id, k, ts, wh, volts, note, price, ok) VALUES %s"
                                .formatted(table, String.join(", ", rows)),
                        values.toArray())
                .write()
                .orElseThrow()
                .token();
    }

    private void compareUntilMirrored(IntFunction<Query> read, Supplier<Token> write) {
        long before = mirroredReads();
        InProcessCluster.eventually(() -> {
            for (int count = 0; count < 6; count++) {
                compare(read.apply(random.nextInt(KEYS)), write.get());
            }
            return mirroredReads() >= before + 20;
        });
    }

    /** The write's token is not passed on, since any read must have it. */
    private static void compare(Query query, Token written) {
        QueryResult result = client.query(query);
        List<String> rows = result.toList().stream().map(Object::toString).toList();
        assertThat(written == null || result.cut().cuts().getFirst().provesAll(List.of(written)))
                .as("fresh")
                .isTrue();
        assertThat(rows)
                .as(query.toString())
                .containsExactlyInAnyOrderElementsOf(client.query(query.at(result.cut())).toList().stream()
                        .map(Object::toString)
                        .toList());
    }

    private static long mirroredReads() {
        return total("short_reads_total");
    }

    private static long total(String metric) {
        return IntStream.range(0, 3)
                .mapToLong(node -> cluster.metric(node, metric))
                .sum();
    }
}
