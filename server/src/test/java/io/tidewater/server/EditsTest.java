package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.client.Query;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Deadline;
import io.tidewater.core.Token;
import io.tidewater.objects.s3.StoreClient;
import io.tidewater.server.EditedModel.Kind;
import io.tidewater.server.EditedModel.Row;
import io.tidewater.server.EditedModel.Snapshot;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Compares edited tables with a model, beside everything else that can happen to a table. {@code -Dedits.seed} picks another run. */
@Timeout(300)
class EditsTest {
    private static final int ROUNDS = 12;
    private static final int DELETES_PER_ROUND = 7;
    private static final int IDS = 60;
    private static final int OLD_DAYS = 100;

    @TempDir
    private static Path directory;

    private static InProcessCluster cluster;
    private static TidewaterClient client;
    private static StoreClient store;

    @TempDir
    private Path scratch;

    private final Random random = new Random(Long.getLong("edits.seed", 1));
    private final LocalDate today = LocalDate.now(ZoneOffset.UTC);
    private final Map<String, EditedModel> models = new TreeMap<>(Map.of(
            "keyed",
            new EditedModel(Kind.VERSIONED),
            "latest",
            new EditedModel(Kind.LATEST),
            "plain",
            new EditedModel(Kind.PLAIN)));
    private final Map<String, Long> sequences = new HashMap<>();
    private final Map<String, Integer> generations = new HashMap<>();
    private long written;
    private int downNode = -1;

    @BeforeAll
    static void start() throws IOException {
        cluster = new InProcessCluster(
                directory,
                Map.of(
                        "gc.grace",
                        "300ms",
                        "gc.sweep_interval",
                        "300ms",
                        "gc.down_node_grace",
                        "300ms",
                        "catalog.snapshot_retention",
                        "2s",
                        "view.save_interval",
                        "500ms"));
        client = cluster.client().build();
        store = new StoreClient(
                new Settings(Map.of(
                        "store.url", cluster.storeUrl(), "store.access_key", "access", "store.secret_key", "secret")),
                new Metrics());
    }

    @AfterAll
    static void stop() {
        store.close();
        client.close();
        cluster.close();
    }

    @Test
    void everyReaderAgreesWithTheModel() throws Exception {
        models.keySet().forEach(EditsTest::create);
        for (int round = 0; round < ROUNDS; round++) {
            for (String table : models.keySet()) {
                write(table, false);
                write(table, round > 0);
                write(table, false);
                for (int count = 0; count < DELETES_PER_ROUND; count++) {
                    delete(table);
                    models.get(table)
                            .snapshots
                            .add(new Snapshot(
                                    client.query("SELECT count(*) FROM " + table)
                                            .cut(),
                                    models.get(table).live()));
                }
            }
            disturb(round);
            models.keySet().forEach(this::compare);
        }
        for (String table : models.keySet()) {
            assertThat(models.get(table)
                            .snapshots
                            .getLast()
                            .cut()
                            .cuts()
                            .getFirst()
                            .edits())
                    .as("runs of runs have been folded")
                    .isGreaterThan(65);
            assertThat(OutsideTable.load(cluster, EditsTest::bytesAt, 0, table).values("n", scratch))
                    .isEqualTo(numbersOf(models.get(table).live(), _ -> true));
        }
    }

    private static void create(String table) {
        cluster.createTable(
                0,
                table + " (id INT, day DATE, kind INT, v INT, n BIGINT, note TEXT"
                        + switch (table) {
                            case "keyed" ->
                                ", PRIMARY KEY (id, day)) WITH (partitions = 3, key = id, time = day, version = v)";
                            case "latest" -> ", PRIMARY KEY (id, day)) WITH (partitions = 1, key = id, time = day)";
                            default -> ") WITH (partitions = 3, key = id, time = day)";
                        });
        client.query(
                "CREATE MATERIALIZED VIEW %1$s_kinds AS SELECT day, kind, sum(n)::BIGINT AS total FROM %1$s GROUP BY 1, 2"
                        .formatted(table));
        client.query("CREATE SEARCH INDEX %1$s_notes ON %1$s (note)".formatted(table));
    }

    private void disturb(int round) throws IOException {
        switch (round) {
            case 1 ->
                models.keySet().forEach(table -> client.query("ALTER TABLE %s ADD COLUMN extra INT".formatted(table)));
            case 2 -> models.keySet().forEach(this::erase);
            case 3 -> cluster.setStoreFaults("{\"lose_reply\": 0.03, \"apply_late\": 0.01}");
            case 4 -> cluster.setStoreFaults("{}");
            case 5 -> models.keySet().forEach(this::expire);
            case 6, 7, 8 -> stopDuringDeletes(round % InProcessCluster.NODES);
            case 9 -> loseAllDisks();
            default -> {}
        }
    }

    private void write(String table, boolean asEdit) {
        List<Row> rows = Stream.generate(() -> new Row(
                        random.nextInt(IDS),
                        List.of(0, 2, OLD_DAYS).get(random.nextInt(3)),
                        random.nextInt(4),
                        (int) (written / 400) + random.nextInt(2),
                        ++written))
                .limit(30)
                .toList();
        String sql = rows.stream()
                .map(row -> row.asValues(today))
                .collect(Collectors.joining(
                        ", ", "INSERT INTO %s (id, day, kind, v, n, note) VALUES ".formatted(table), ""));
        if (asEdit) {
            send(table, sql, 1 + random.nextInt(300));
            assertThat(sendUntilAnswered(table, sql).get("rows").asInt()).isEqualTo(rows.size());
            sequences.merge(table, 1L, Long::sum);
        } else {
            client.query(sql);
        }
        rows.forEach(row -> models.get(table).write(row, asEdit));
    }

    /** Some attempts get too little time, and are then sent again or settled by a status call. */
    private void delete(String table) {
        EditedModel model = models.get(table);
        List<Row> live =
                model.live().stream().sorted(Comparator.comparingLong(Row::n)).toList();
        Row picked = live.get(random.nextInt(live.size()));
        boolean isSingle = random.nextBoolean();
        String sql = "DELETE FROM %s WHERE %s".formatted(table, isSingle ? "n = " + picked.n() : "id = " + picked.id());
        long rows = model.delete(row -> isSingle ? row.equals(picked) : row.id() == picked.id());
        int style = downNode < 0 ? random.nextInt(4) : 1 + random.nextInt(3);
        if (style == 0) {
            assertThat(cluster.sql(anyNode(), sql).get("rows").asLong()).isEqualTo(rows);
            return;
        }
        if (style > 1) {
            send(table, sql, 1 + random.nextInt(150));
        }
        if (style == 3) {
            settle(table, sql);
        }
        JsonNode answer = sendUntilAnswered(table, sql);
        assertThat(answer.get("rows").asLong()).as(sql).isEqualTo(rows);
        sequences.merge(table, 1L, Long::sum);
    }

    /** Whichever its answer, the next read must agree with it. */
    private void settle(String table, String sql) {
        JsonNode status = untilAnswered(
                () -> cluster.post(anyNode(), "/v1/tables/%s/status".formatted(table), sequenceOf(table)));
        generations.put(table, status.get("generation").asInt());
        assertThat(client.query(sql.replace("DELETE", "SELECT n")).toList().isEmpty())
                .as("%s is %s", sql, status)
                .isEqualTo(status.get("state").asText().equals("written"));
    }

    private Map<String, Object> sequenceOf(String table) {
        return new HashMap<>(Map.of(
                "producer",
                "editor",
                "sequence",
                sequences.getOrDefault(table, 0L),
                "generation",
                generations.getOrDefault(table, 0)));
    }

    private InProcessCluster.Answer send(String table, String sql, int timeoutMillis) {
        Map<String, Object> body = sequenceOf(table);
        body.putAll(Map.of("sql", sql, "timeout_ms", timeoutMillis));
        return cluster.post(anyNode(), "/v1/sql", body);
    }

    private JsonNode sendUntilAnswered(String table, String sql) {
        return untilAnswered(() -> send(table, sql, 20_000));
    }

    private static JsonNode untilAnswered(Supplier<InProcessCluster.Answer> call) {
        InProcessCluster.Answer answer = call.get();
        for (int attempt = 0; attempt < 20 && (answer.status() == 503 || answer.status() == 504); attempt++) {
            answer = call.get();
        }
        return answer.ok();
    }

    private int anyNode() {
        int node = random.nextInt(InProcessCluster.NODES);
        return node == downNode ? (node + 1) % InProcessCluster.NODES : node;
    }

    /** The node coordinates one DELETE of each table as it goes, and may be a table's committer or the producer's leader. */
    private void stopDuringDeletes(int node) {
        Map<String, String> statements = new TreeMap<>();
        Map<String, Long> counts = new HashMap<>();
        models.forEach((table, model) -> {
            int id = random.nextInt(IDS);
            statements.put(table, "DELETE FROM %s WHERE id = %s".formatted(table, id));
            counts.put(table, model.delete(row -> row.id() == id));
            Map<String, Object> body = sequenceOf(table);
            body.put("sql", statements.get(table));
            var _ = CompletableFuture.runAsync(() -> cluster.post(node, "/v1/sql", body));
        });
        Threads.backOff(random.nextInt(60));
        downNode = node;
        cluster.stop(node);
        statements.forEach((table, sql) -> {
            assertThat(sendUntilAnswered(table, sql).get("rows").asLong()).isEqualTo(counts.get(table));
            sequences.merge(table, 1L, Long::sum);
            delete(table);
        });
        cluster.start(node);
        cluster.awaitServing(node);
        downNode = -1;
    }

    private void erase(String table) {
        int id = random.nextInt(IDS);
        client.query("ERASE FROM %s WHERE id = %s".formatted(table, id));
        models.get(table).remove(row -> row.id() == id);
    }

    private void expire(String table) {
        client.query("ALTER TABLE %s SET (retention = '30 days')".formatted(table));
        InProcessCluster.eventually(() -> client.query("FROM %s WHERE day < $1".formatted(table), today.minusDays(30))
                .toList()
                .isEmpty());
        client.query("ALTER TABLE %s RESET (retention)".formatted(table));
        models.get(table).remove(row -> row.age() == OLD_DAYS);
    }

    /** The last statements were edits, so every row is durable. */
    private static void loseAllDisks() throws IOException {
        IntStream.range(0, InProcessCluster.NODES).forEach(cluster::stop);
        for (String node : List.of("n1", "n2", "n3")) {
            PathUtils.deleteDirectory(directory.resolve(node));
        }
        IntStream.range(0, InProcessCluster.NODES).forEach(cluster::start);
        IntStream.range(0, InProcessCluster.NODES).forEach(cluster::awaitServing);
    }

    private void compare(String table) {
        List<Snapshot> snapshots = models.get(table).snapshots;
        compareAt(table, models.get(table).live(), UnaryOperator.identity());
        int first = random.nextInt(snapshots.size());
        Snapshot earlier = snapshots.get(first);
        Snapshot later = snapshots.get(first + random.nextInt(snapshots.size() - first));
        compareAt(
                table,
                earlier.live(),
                query -> query.at(earlier.cut()).withoutErased().withoutExpired());

        Query changes = Query.of("SELECT n * _sign FROM " + table)
                .since(earlier.cut())
                .at(later.cut())
                .changes()
                .withoutErased()
                .withoutExpired();
        assertThat(numbers(changes))
                .as("changes of %s", table)
                .isEqualTo(Stream.concat(
                                later.live().stream()
                                        .filter(row -> !earlier.live().contains(row))
                                        .map(Row::n),
                                earlier.live().stream()
                                        .filter(row -> !later.live().contains(row))
                                        .map(row -> -row.n()))
                        .sorted()
                        .toList());
    }

    private void compareAt(String table, Set<Row> live, UnaryOperator<Query> cut) {
        int id = random.nextInt(IDS);
        assertThat(numbers(cut.apply(Query.of("SELECT n FROM " + table))))
                .as(table)
                .isEqualTo(numbersOf(live, _ -> true));
        assertThat(numbers(cut.apply(Query.of("SELECT n FROM %s WHERE id = $1".formatted(table), id))))
                .isEqualTo(numbersOf(live, row -> row.id() == id));
        assertThat(numbers(
                        cut.apply(Query.of("SELECT n FROM %s WHERE day <= $1".formatted(table), today.minusDays(1)))))
                .isEqualTo(numbersOf(live, row -> row.age() > 0));
        assertThat(numbers(cut.apply(Query.of("SELECT n FROM %s WHERE matches(note, 'leak')".formatted(table)))))
                .isEqualTo(numbersOf(live, Row::leaks));
        assertThat(numbers(cut.apply(Query.of("SELECT total FROM %s_kinds".formatted(table)))))
                .isEqualTo(live.stream()
                        .collect(Collectors.groupingBy(
                                row -> List.of(row.age(), row.kind()), Collectors.summingLong(Row::n)))
                        .values()
                        .stream()
                        .sorted()
                        .toList());
    }

    private static List<Long> numbers(Query query) {
        return client.query(query).toList().stream()
                .map(row -> (Long) row.get(0))
                .sorted()
                .toList();
    }

    private static List<Long> numbersOf(Set<Row> rows, Predicate<Row> wanted) {
        return rows.stream().filter(wanted).map(Row::n).sorted().toList();
    }

    private static byte[] bytesAt(String location) {
        return store.store()
                .get(location.substring(location.indexOf("tables/")), Deadline.afterMillis(10_000))
                .orElseThrow()
                .bytes();
    }

    @Test
    void aSequenceTakesEffectOnceAndIsSharedWithBatches() {
        cluster.createTable(0, "once (n BIGINT) WITH (partitions = 2)");
        cluster.write(0, "once", "producer=p&sequence=0", "{\"n\": 1}").ok();
        Query first = Query.of("DELETE FROM once WHERE n = $1", 1).once("p", 1);
        Token token = client.query(first).cut();
        assertThat(client.query(Query.of("DELETE FROM once WHERE n = 2").once("p", 2))
                        .toList()
                        .getFirst()
                        .get(0))
                .isEqualTo(0L);
        cluster.write(0, "once", "producer=p&sequence=3", "{\"n\": 1}\n{\"n\": 2}")
                .ok();

        assertThat(client.query(first).cut()).isEqualTo(token);
        assertThat(client.query(Query.of("DELETE FROM once WHERE n = 2").once("p", 2))
                        .toList()
                        .getFirst()
                        .get(0))
                .isEqualTo(0L);
        assertThat(client.table("once").status("p", 1).join().token()).isEqualTo(token);
        assertThat(numbers(Query.of("FROM once"))).containsExactly(1L, 2L);

        Function<Integer, InProcessCluster.Answer> deleteAll = sequence ->
                cluster.post(1, "/v1/sql", Map.of("sql", "DELETE FROM once", "producer", "p", "sequence", sequence));
        deleteAll.apply(0).error(409, "SEQUENCE_REUSED");
        deleteAll.apply(1).error(409, "SEQUENCE_REUSED");
        deleteAll.apply(5).error(409, "SEQUENCE_GAP");
        cluster.write(0, "once", "producer=p&sequence=1", "{\"n\": 1}").error(409, "SEQUENCE_REUSED");
        assertThat(client.table("once").status("p", 4, 0).join().written()).isFalse();
        deleteAll.apply(4).error(409, "FENCED");
        cluster.post(1, "/v1/sql", Map.of("sql", "FROM once", "producer", "p", "sequence", 4))
                .error(400, "INVALID_REQUEST");
        assertThat(numbers(Query.of("FROM once"))).containsExactly(1L, 2L);
    }

    @Test
    void rivalsTakeTurnsAndLeaveTheDefinitionAsItIs() {
        cluster.createTable(0, "shared (n BIGINT) WITH (partitions = 2)");
        cluster.sql(0, "INSERT INTO shared FROM range(40)");
        int version = client.query("DELETE FROM shared WHERE n = 0")
                .cut()
                .cuts()
                .getFirst()
                .schemaVersion();

        List<Long> counts = Threads.inParallel(
                IntStream.range(0, 24).boxed().toList(),
                rival -> cluster.sql(
                                rival % InProcessCluster.NODES,
                                "DELETE FROM shared WHERE n = (SELECT min(n) FROM shared)")
                        .get("rows")
                        .asLong());

        assertThat(counts).containsOnly(1L);
        assertThat(numbers(Query.of("FROM shared"))).hasSize(15).startsWith(25L);
        assertThat(client.query("FROM shared").cut().cuts().getFirst().schemaVersion())
                .isEqualTo(version);
    }

    @Test
    void mirrorsAnswerForTimesThatNoEditReachesAndAnOutageHidesNoEdit() {
        create("mirrored");
        cluster.sql(
                0,
                "INSERT INTO mirrored (id, day, n) SELECT 1, DATE '%s' - range::INT, range FROM range(4)"
                        .formatted(today));
        client.query("DELETE FROM mirrored WHERE n = 3");
        Query recent = Query.of("SELECT n FROM mirrored WHERE id = $1 AND day >= $2", 1, today.minusDays(1));
        LongSupplier mirrored = () -> IntStream.range(0, InProcessCluster.NODES)
                .mapToLong(node -> cluster.metric(node, "short_reads_total"))
                .sum();
        long before = mirrored.getAsLong();
        InProcessCluster.eventually(() ->
                IntStream.range(0, 20).allMatch(_ -> numbers(recent).equals(List.of(0L, 1L)))
                        && mirrored.getAsLong() > before);

        client.query("DELETE FROM mirrored WHERE n = 2");
        assertThat(numbers(Query.of("SELECT n FROM mirrored")
                        .at(client.query(recent).cut())))
                .containsExactly(0L, 1L);
        client.query("DELETE FROM mirrored WHERE n = 1");
        cluster.setStoreFaults("{\"down\": true}");
        try {
            assertThat(numbers(recent)).containsExactly(0L);
        } finally {
            cluster.setStoreFaults("{}");
        }
    }
}
