package io.tidewater.server;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.PartitionId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prints how long the other 1,999 partitions' waits and reads take while one is frozen. It runs only when it is named. */
class FrozenPartitionMeasurements {
    private static final int PARTITIONS = 2_000;
    private static final int FROZEN = PartitionId.ofProducer("stuck", PARTITIONS);
    private static final int ROUNDS = 3;
    private static final int SAMPLES = 70;
    private static final String ROWS =
            IntStream.range(0, 500).mapToObj("{\"id\":%d}"::formatted).collect(Collectors.joining("\n"));

    private final Freezer freezer = new Freezer(FROZEN);
    private final Map<String, List<Double>> millis = new TreeMap<>();
    private InProcessCluster cluster;
    private int stuckSequence;

    @Test
    void print(@TempDir Path directory) throws IOException, InterruptedException {
        try (InProcessCluster started = new InProcessCluster(directory, Map.of(), freezer)) {
            cluster = started;
            cluster.sql(0, "CREATE TABLE t (id BIGINT) WITH (partitions = %d)".formatted(PARTITIONS));
            cluster.sql(0, "CREATE MATERIALIZED VIEW totals AS SELECT id, count(*) AS n FROM t GROUP BY id");
            AtomicBoolean done = new AtomicBoolean();
            Thread load = Thread.ofPlatform().start(() -> {
                while (!done.get()) {
                    writeToAnother();
                }
            });
            try {
                for (int round = 0; round <= ROUNDS; round++) {
                    measureEachState();
                    if (round == 0) {
                        millis.clear();
                    }
                }
            } finally {
                done.set(true);
                load.join();
            }
        }
        millis.forEach((name, times) -> {
            Collections.sort(times);
            System.out.printf(
                    "%s: p50 %.1f ms, p99 %.1f ms%n",
                    name, times.get(times.size() / 2), times.get(times.size() * 99 / 100));
        });
    }

    private void measureEachState() {
        measure("normal");
        JsonNode last = writeToFrozen("replicated");
        awaitView(last.get("token").asText());
        freezer.freezeViewsAt(last.get("position").asLong());
        String stuck = writeToFrozen("replicated").get("token").asText();
        measure("view frozen");
        freezer.thaw();
        awaitView(stuck);
        writeToFrozen("durable");
        measureWhollyFrozen("wholly frozen");
        // A stale read cannot use the piece that holds these rows.
        awaitView(writeToFrozen("replicated").get("token").asText());
        measureWhollyFrozen("wholly frozen, with rows that are not durable");
    }

    private void measureWhollyFrozen(String state) {
        freezer.freezeWholly();
        time("first read, " + state, () -> read(writeToAnother()));
        measure(state);
        freezer.thaw();
        read(writeToAnother());
    }

    private void measure(String state) {
        for (int sample = 0; sample < SAMPLES; sample++) {
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(20_000_000));
            String token = writeToAnother();
            time("wait, " + state, () -> awaitView(token));
            String latest = writeToAnother();
            time("read, " + state, () -> read(latest));
        }
    }

    private void read(String token) {
        String sql = "SELECT n FROM totals WHERE id = 7";
        cluster.post(2, "/v1/sql", Map.of("sql", sql, "after", List.of(token), "stale_ok", true))
                .ok();
    }

    private void time(String name, Runnable call) {
        long start = System.nanoTime();
        call.run();
        millis.computeIfAbsent(name, _ -> new ArrayList<>()).add((System.nanoTime() - start) / 1e6);
    }

    private JsonNode writeToFrozen(String level) {
        return cluster.write(0, "t", "producer=stuck&level=" + level + "&sequence=" + stuckSequence++, ROWS)
                .ok();
    }

    private String writeToAnother() {
        String producer = Stream.generate(
                        () -> "p" + ThreadLocalRandom.current().nextLong())
                .filter(id -> PartitionId.ofProducer(id, PARTITIONS) != FROZEN)
                .findFirst()
                .orElseThrow();
        return cluster.write(1, "t", "producer=" + producer + "&sequence=0", ROWS)
                .ok()
                .get("token")
                .asText();
    }

    private void awaitView(String token) {
        cluster.post(2, "/v1/wait", Map.of("tokens", List.of(token), "stage", "view:totals"))
                .ok();
    }
}
