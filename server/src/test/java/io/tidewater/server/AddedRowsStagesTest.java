package io.tidewater.server;

import static io.tidewater.server.InProcessCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.Position;
import io.tidewater.core.Token;
import io.tidewater.spi.lake.Catalog;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stage passes the rows that an edit has added only once it has taken them in. Their partition is 2 here. */
class AddedRowsStagesTest {
    private static InProcessCluster cluster;

    /** The class whose work waits as it reads the catalog. */
    private static volatile String held = "";

    private static volatile CompletableFuture<Void> released = new CompletableFuture<>();

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of(), new Interposer() {
            @Override
            public Catalog catalogForQueries(Catalog real) {
                return holding(real);
            }
        });
    }

    @AfterEach
    void release() {
        held = "";
        released.complete(null);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"view", "index"})
    void waitsProgressAndWatermarksStayBeforeTheRows(String kind) {
        String table = "for_" + kind;
        String stage = kind + ":" + table + "_stage";
        cluster.createTable(0, table + " (id BIGINT, note TEXT) WITH (partitions = 2)");
        cluster.sql(
                0,
                kind.equals("view")
                        ? "CREATE MATERIALIZED VIEW %s_stage AS SELECT count(*) AS n FROM %s".formatted(table, table)
                        : "CREATE SEARCH INDEX %s_stage ON %s (note)".formatted(table, table));
        await(add(table, 0), stage, 120_000).ok();
        hold("Backfill");

        String token = add(table, 1);

        await(token, stage, 300).error(504, "TIMEOUT");
        assertThat(waiting(token, stage)).hasToString("[2]");
        eventually(() -> !watermark(table, stage).get("behind").isEmpty());
        JsonNode watermark = watermark(table, stage);
        assertThat(watermark.at("/behind/0/partition").asInt()).isEqualTo(2);
        assertThat(editsOf(watermark)).isEqualTo(1);
        assertThat(cluster.sql(1, "SELECT partition_id FROM system.watermarks WHERE behind AND stage = '" + stage + "'")
                        .get("rows"))
                .hasToString("[[2]]");

        release();
        await(token, stage, 120_000).ok();
        assertThat(waiting(token, stage)).isEmpty();
        assertThat(editsOf(watermark(table, stage))).isEqualTo(2);
        assertThat(watermark(table, stage).get("behind")).isEmpty();
    }

    /** Its committer cannot tell it from a stage that is being made again, whose watermark had passed the rows. */
    @Test
    void aStageThatBeginsAfterTheRowsHasNoWatermarkUntilItHasThem() {
        cluster.createTable(0, "imported (id BIGINT, note TEXT) WITH (partitions = 2)");
        String token = add("imported", 0);
        hold("Backfill");

        cluster.sql(0, "CREATE SEARCH INDEX late ON imported (note)");

        await(token, "index:late", 300).error(504, "TIMEOUT");
        assertThat(watermark("imported", "index:late").hasNonNull("token")).isFalse();
        release();
        await(token, "index:late", 120_000).ok();
        eventually(() -> watermark("imported", "index:late").hasNonNull("token"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void resolvedIsWaitedForThoughNoLogHasARow(int earlierEdits) {
        String table = "keyed_" + earlierEdits;
        cluster.createTable(
                0, table + " (id BIGINT, note TEXT, v BIGINT, PRIMARY KEY (id)) WITH (partitions = 2, version = 'v')");
        if (earlierEdits > 0) {
            await(change("INSERT INTO " + table + " VALUES (1, 'a', 1)", 0), "resolved", 120_000)
                    .ok();
        }
        List<Integer> epochs = awaitResolvedStarts(table);
        hold("Resolver");

        String token = change("INSERT INTO " + table + " VALUES (1, 'b', 2)", earlierEdits);

        await(token, "resolved", 300).error(504, "TIMEOUT");
        assertThat(waiting(token, "resolved")).hasToString("[2]");
        eventually(() -> {
            // A log is behind too only if its leader has changed, since the held resolver lacks the new start record.
            List<Integer> now = epochsOf(watermark(table, "replicated"));
            List<String> expected = IntStream.rangeClosed(0, 2)
                    .filter(partition -> partition == 2 || now.get(partition) > epochs.get(partition))
                    .mapToObj(Integer::toString)
                    .toList();
            return watermark(table, "resolved").findValuesAsText("partition").stream()
                    .sorted()
                    .toList()
                    .equals(expected);
        });
        release();
        await(token, "resolved", 120_000).ok();
        assertThat(waiting(token, "resolved")).isEmpty();
    }

    /** Gives the logs' epochs. A new table's stage has a token before it has passed their start records, so that tells nothing. */
    private static List<Integer> awaitResolvedStarts(String table) {
        AtomicReference<List<Integer>> epochs = new AtomicReference<>(List.of());
        eventually(() -> {
            epochs.set(epochsOf(watermark(table, "resolved")));
            return !epochs.get().contains(0) && epochs.get().equals(epochsOf(watermark(table, "replicated")));
        });
        return epochs.get();
    }

    /** By log, and 0 where the stage has no figure. */
    private static List<Integer> epochsOf(JsonNode watermark) {
        return IntStream.range(0, 2)
                .mapToObj(partition -> Position.epoch(
                        Math.max(0, watermark.at("/positions/" + partition).asLong())))
                .toList();
    }

    private static void hold(String className) {
        released = new CompletableFuture<>();
        held = className;
    }

    private static Catalog holding(Catalog real) {
        return (Catalog) Proxy.newProxyInstance(
                Catalog.class.getClassLoader(), new Class<?>[] {Catalog.class}, (_, method, args) -> {
                    String className = "." + held;
                    if ((method.getName().startsWith("pin") || held.equals("Resolver"))
                            && StackWalker.getInstance()
                                    .<Boolean>walk(frames -> frames.anyMatch(
                                            frame -> frame.getClassName().endsWith(className)))) {
                        released.join();
                    }
                    try {
                        return method.invoke(real, args);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    private static String add(String table, int sequence) {
        return change("INSERT INTO " + table + " SELECT i, 'oil leak' FROM range(10) r(i)", sequence);
    }

    private static String change(String sql, int sequence) {
        return post("sql", Map.of("sql", sql, "producer", "p", "sequence", sequence))
                .ok()
                .get("token")
                .asText();
    }

    private static InProcessCluster.Answer await(String token, String stage, int timeoutMillis) {
        return post("wait", Map.of("tokens", List.of(token), "stage", stage, "timeout_ms", timeoutMillis));
    }

    private static JsonNode waiting(String token, String stage) {
        return post("progress", Map.of("tokens", List.of(token))).ok().at("/tables/0/stages/" + stage + "/waiting");
    }

    private static JsonNode watermark(String table, String stage) {
        return cluster.send(cluster.request(0, "/v1/tables/" + table + "/watermarks"))
                .ok()
                .at("/stages/" + stage);
    }

    private static int editsOf(JsonNode watermark) {
        return Token.parse(watermark.get("token").asText()).cuts().getFirst().edits();
    }

    private static InProcessCluster.Answer post(String call, Map<String, ?> body) {
        return cluster.post(0, "/v1/" + call, body);
    }
}
