package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.PartitionId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes few keys and versions by batches and by edits, in a seeded order, and compares each kind of read with a model. */
final class TiedWrites {
    private static final int PARTITIONS = 4;
    private static final int KEYS = 12;
    private static final int WRITES = 48;

    /** @param partition the highest in which a batch has had this key and version */
    private record Row(int version, int partition, long value) {}

    private final InProcessCluster cluster;
    private final Random random;
    private final Map<Integer, Row> rows = new HashMap<>();
    private final Map<String, Map<Integer, Long>> byCut = new LinkedHashMap<>();
    private final int[] sequences = new int[PARTITIONS];

    TiedWrites(InProcessCluster cluster, long seed) {
        this.cluster = cluster;
        this.random = new Random(seed);
    }

    static String producerIn(int partition, int partitions) {
        return IntStream.range(0, 100)
                .mapToObj(number -> "p" + number)
                .filter(name -> PartitionId.ofProducer(name, partitions) == partition)
                .findFirst()
                .orElseThrow();
    }

    void run() {
        cluster.createTable(
                0, "tied (id BIGINT PRIMARY KEY, v BIGINT, n BIGINT) WITH (partitions = 4, key = id, version = v)");
        cluster.sql(0, "CREATE MATERIALIZED VIEW tied_sums AS SELECT id, sum(n) AS n FROM tied GROUP BY id");
        for (int write = 1; write <= WRITES; write++) {
            write(write);
            // From a DELETE on, DuckDB ranks the rows of lookups and changes.
            if (write == WRITES / 2) {
                cluster.sql(0, "INSERT INTO tied VALUES (-1, 0, 0)");
                cluster.sql(0, "DELETE FROM tied WHERE id = -1");
            }
            if (write % 3 == 0) {
                check();
            }
        }
        byCut.forEach((cut, then) ->
                assertThat(read("SELECT id, n FROM tied", Map.of("at", cut))).isEqualTo(then));
    }

    private void write(long value) {
        int first = random.nextInt(KEYS);
        int end = Math.min(KEYS, first + 4);
        int version = (int) (value + random.nextInt(8)) / 20;
        int partition = random.nextInt(PARTITIONS);
        String producer = producerIn(partition, PARTITIONS);
        switch (random.nextInt(4)) {
            case 0 -> {
                cluster.sql(0, "UPDATE tied SET n = %s WHERE id >= %s AND id < %s".formatted(value, first, end));
                IntStream.range(first, end)
                        .forEach(id ->
                                rows.computeIfPresent(id, (_, old) -> new Row(old.version, old.partition, value)));
            }
            case 1 -> {
                String insert = "INSERT INTO tied SELECT range, %s, %s FROM range(%s, %s)"
                        .formatted(version, value, first, end);
                cluster.post(
                                1,
                                "/v1/sql",
                                Map.of("sql", insert, "producer", producer, "sequence", sequences[partition]++))
                        .ok();
                IntStream.range(first, end)
                        .forEach(id -> rows.merge(
                                id,
                                new Row(version, 0, value),
                                (old, row) -> old.version > version
                                        ? old
                                        : old.version < version ? row : new Row(version, old.partition, value)));
            }
            default -> {
                String lines = IntStream.range(first, end)
                        .mapToObj(id -> "{\"id\":%s,\"v\":%s,\"n\":%s}\n".formatted(id, version, value))
                        .collect(Collectors.joining());
                cluster.write(2, "tied", "producer=%s&sequence=%s".formatted(producer, sequences[partition]++), lines)
                        .ok();
                IntStream.range(first, end)
                        .forEach(id -> rows.merge(
                                id,
                                new Row(version, partition, value),
                                (old, row) ->
                                        old.version > version || (old.version == version && old.partition > partition)
                                                ? old
                                                : row));
            }
        }
    }

    private void check() {
        Map<Integer, Long> expected = new HashMap<>();
        rows.forEach((id, row) -> expected.put(id, row.value));
        String keys = IntStream.range(0, KEYS).mapToObj(Integer::toString).collect(Collectors.joining(", "));
        assertThat(read("SELECT id, n FROM tied", Map.of())).isEqualTo(expected);
        assertThat(read("SELECT id, n FROM tied WHERE id IN (%s)".formatted(keys), Map.of()))
                .isEqualTo(expected);
        assertThat(read("SELECT id, n FROM tied_sums", Map.of())).isEqualTo(expected);
        byCut.keySet().stream().skip(random.nextInt(byCut.size() + 1)).limit(1).forEach(cut -> {
            Map<Integer, Long> followed = new HashMap<>(byCut.get(cut));
            read("SELECT id, sum(_sign * n) FROM tied GROUP BY id", Map.of("since", cut, "changes", true))
                    .forEach((id, change) -> followed.merge(id, change, Long::sum));
            assertThat(followed).isEqualTo(expected);
        });
        byCut.put(cluster.sql(0, "SELECT count(*) FROM tied").get("cut").asText(), expected);
    }

    private Map<Integer, Long> read(String sql, Map<String, ?> terms) {
        Map<String, Object> body = new HashMap<>(terms);
        body.put("sql", sql);
        Map<Integer, Long> found = new HashMap<>();
        for (JsonNode row : cluster.post(0, "/v1/sql", body).ok().get("rows")) {
            assertThat(found.put(row.get(0).asInt(), row.get(1).asLong())).isNull();
        }
        return found;
    }
}
