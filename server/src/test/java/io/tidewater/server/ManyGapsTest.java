package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.log.HotTier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every other row has left the hot tier before its step, and the catch-up is held until all have. */
class ManyGapsTest {
    private static final int ROWS = 12;

    private final AtomicLong stepped = new AtomicLong();
    private final Set<Long> soughtHot = ConcurrentHashMap.newKeySet();
    private volatile CompletableFuture<Void> released = CompletableFuture.completedFuture(null);

    private final Interposer interposer = new Interposer() {
        @Override
        public HotTier hotTierForQueries(HotTier real) {
            return StandIn.overridden(HotTier.class, real, Map.of("pin", (arguments, call) -> {
                PositionRanges wanted = (PositionRanges) arguments[1];
                long last = wanted.isEmpty() ? 0 : Position.index(wanted.through(0));
                if (isOn("stage-step")) {
                    stepped.set(last);
                }
                if (isOn("stage-gaps")) {
                    soughtHot.add(last);
                }
                return last % 2 == 1 && (isOn("stage-step") || isOn("stage-gaps"))
                        ? real.pin((long) arguments[0], PositionRanges.EMPTY)
                        : call.get();
            }));
        }

        @Override
        public Catalog catalogForQueries(Catalog real) {
            return StandIn.overridden(Catalog.class, real, Map.of("pin", (_, call) -> {
                if (isOn("stage-gaps")) {
                    released.join();
                }
                return call.get();
            }));
        }
    };

    @Test
    void oneScanFillsThemAll(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of(), interposer)) {
            fill(
                    cluster,
                    "a",
                    "CREATE MATERIALIZED VIEW v AS SELECT note, sum(n) AS total FROM a GROUP BY note",
                    "view:v");
            assertThat(cluster.sql(0, "SELECT total FROM v").get("rows"))
                    .hasToString("[[%d]]".formatted((1 << ROWS) - 1));

            fill(cluster, "b", "CREATE SEARCH INDEX i ON b (note)", "index:i");
            assertThat(cluster.sql(0, "SELECT sum(n) FROM b WHERE matches(note, 'fault')")
                            .get("rows"))
                    .hasToString("[[%d]]".formatted((1 << ROWS) - 1));
        }
    }

    private void fill(InProcessCluster cluster, String table, String create, String stage) {
        cluster.createTable(0, table + " (note TEXT, n INTEGER) WITH (partitions = 1)");
        cluster.sql(0, create);
        write(cluster, table, 0, "replicated", 0);
        await(cluster, write(cluster, table, 1, "replicated", 0), stage);
        long before = catchUps(cluster);
        released = new CompletableFuture<>();
        stepped.set(0);
        soughtHot.clear();
        String token = "";
        try {
            for (int row = 0; row < ROWS; row++) {
                int sequence = row + 2;
                token = write(cluster, table, sequence, row == ROWS - 1 ? "durable" : "replicated", 1 << row);
                InProcessCluster.eventually(() -> stepped.get() == sequence + 1);
            }
        } finally {
            released.complete(null);
        }
        await(cluster, token, stage);
        // The first gap may have been planned before the others were there.
        assertThat(catchUps(cluster) - before).isBetween(1L, 2L);
        assertThat(soughtHot).as("later gaps are sought in the hot tier first").contains(ROWS + 1L);
    }

    private static String write(InProcessCluster cluster, String table, int sequence, String level, int n) {
        return cluster.write(
                        0,
                        table,
                        "producer=p&sequence=%d&level=%s".formatted(sequence, level),
                        "{\"note\":\"a fault\",\"n\":%d}".formatted(n))
                .ok()
                .get("token")
                .asText();
    }

    private static void await(InProcessCluster cluster, String token, String stage) {
        cluster.post(0, "/v1/wait", Map.of("tokens", List.of(token), "stage", stage))
                .ok();
    }

    private static long catchUps(InProcessCluster cluster) {
        return IntStream.range(0, InProcessCluster.NODES)
                .mapToLong(node -> cluster.metric(node, "piece_catch_ups_total"))
                .sum();
    }

    private static boolean isOn(String threads) {
        return Thread.currentThread().getName().startsWith(threads);
    }
}
