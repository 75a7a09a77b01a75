package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.Query;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Deadline;
import io.tidewater.core.Token;
import io.tidewater.objects.s3.StoreClient;
import io.tidewater.server.EditedModel.Kind;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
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
    private static final int EDITS_PER_ROUND = 6;

    @TempDir
    private static Path directory;

    private static InProcessCluster cluster;
    private static TidewaterClient client;
    private static StoreClient store;

    @TempDir
    private Path scratch;

    private final Random random = new Random(Long.getLong("edits.seed", 1));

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
        List<EditedTable> tables = Stream.of(Kind.values())
                .map(kind ->
                        new EditedTable(cluster, client, kind.name().toLowerCase(Locale.ROOT), kind, random.nextLong()))
                .toList();
        for (int round = 0; round < ROUNDS; round++) {
            boolean isFirst = round == 0;
            forEach(tables, table -> {
                table.write(45);
                if (!isFirst) {
                    table.insertAsEdit();
                }
                for (int count = 0; count < EDITS_PER_ROUND; count++) {
                    table.write(3);
                    table.edit();
                }
            });
            disturb(round, tables);
            forEach(tables, EditedTable::compare);
        }
        for (EditedTable table : tables) {
            assertThat(table.model.snapshots.getLast().cut().cuts().getFirst().edits())
                    .as("runs of runs have been folded")
                    .isGreaterThan(65);
            assertThat(OutsideTable.load(cluster, EditsTest::bytesAt, 0, table.name)
                            .values("n", scratch))
                    .isEqualTo(EditedTable.numbersOf(table.model.live(), _ -> true));
        }
    }

    private static <T> void forEach(List<T> all, Consumer<T> action) {
        Threads.inParallel(all, one -> {
            action.accept(one);
            return one;
        });
    }

    private void disturb(int round, List<EditedTable> tables) throws IOException {
        switch (round) {
            case 1 ->
                forEach(tables, table -> client.query("ALTER TABLE %s ADD COLUMN extra INT".formatted(table.name)));
            case 2 -> forEach(tables, EditedTable::erase);
            case 3 -> cluster.setStoreFaults("{\"lose_reply\": 0.03, \"apply_late\": 0.01}");
            case 4 -> cluster.setStoreFaults("{}");
            case 5 -> forEach(tables, EditedTable::expire);
            case 6, 7, 8 -> stopDuringEdits(round % InProcessCluster.NODES, tables);
            case 9 -> {
                forEach(tables, EditedTable::insertAsEdit);
                loseAllDisks();
            }
            default -> {}
        }
    }

    /** The node coordinates one edit of each table as it goes, and may be a table's committer or the producer's leader. */
    private void stopDuringEdits(int node, List<EditedTable> tables) {
        List<Runnable> retries =
                tables.stream().map(table -> table.beginEditOn(node)).toList();
        Threads.backOff(random.nextInt(60));
        cluster.stop(node);
        forEach(retries, Runnable::run);
        cluster.start(node);
        cluster.awaitServing(node);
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

    private static List<Long> numbers(Query query) {
        return client.query(query).toList().stream()
                .map(row -> (Long) row.get(0))
                .sorted()
                .toList();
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
    void mirrorsAndBatchesGoOnBesideAnImport() {
        cluster.createTable(0, "imported (id INT, ts TIMESTAMP, n BIGINT) WITH (partitions = 3, key = id, time = ts)");
        client.query(
                "CREATE MATERIALIZED VIEW imported_hours AS SELECT date_trunc('hour', ts) AS hour, id, sum(n) AS n FROM imported GROUP BY 1, 2");
        LocalDateTime hour = LocalDateTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.HOURS);
        client.query("INSERT INTO imported VALUES (1, $1, 1)", hour.plusMinutes(1));
        String add = "INSERT INTO imported VALUES (1, $1, $2)";
        client.query(Query.of(add, hour.minusDays(400), 10).once("import", 0));
        Query ofKey = Query.of("SELECT n FROM imported WHERE id = $1 AND ts >= $2", 1, hour);
        Query ofView = Query.of("SELECT n FROM imported_hours WHERE id = $1 AND hour >= $2", 1, hour);
        Query rollup = Query.of("SELECT count(*) FROM imported WHERE ts >= $1", hour);
        Query history = Query.of("SELECT n FROM imported WHERE id = $1", 1);

        awaitAnswersBy("short_reads_total", ofKey, "[1]");
        awaitAnswersBy("short_reads_total", ofView, "[1]");
        awaitAnswersBy("trip_reads_total", rollup, "[1]");
        awaitAnswersBy("trip_reads_total", history, "[1, 10]");
        assertThat(numbers(Query.of("SELECT n FROM imported")
                        .at(client.query(ofKey).cut())))
                .containsExactly(1L, 10L);

        client.query(Query.of(add, hour.plusMinutes(2), 100).once("import", 1));
        awaitAnswersBy("trip_reads_total", ofKey, "[1, 100]");
        awaitAnswersBy("trip_reads_total", ofView, "[101]");
        awaitAnswersBy("trip_reads_total", rollup, "[2]");
    }

    /** Every answer on the way must be right too. */
    private static void awaitAnswersBy(String counter, Query query, String expected) {
        LongSupplier count = () -> IntStream.range(0, InProcessCluster.NODES)
                .mapToLong(node -> cluster.metric(node, counter))
                .sum();
        long before = count.getAsLong();
        InProcessCluster.eventually(() -> {
            for (int run = 0; run < 20; run++) {
                assertThat(client.query(query).toList().stream()
                                .map(row -> row.get(0).toString())
                                .sorted()
                                .toList())
                        .hasToString(expected);
            }
            return count.getAsLong() > before;
        });
    }

    @Test
    void mirrorsAnswerForTimesThatNoEditReachesAndAnOutageHidesNoEdit() {
        cluster.createTable(0, "mirrored (id INT, day DATE, n BIGINT) WITH (partitions = 3, key = id, time = day)");
        LocalDate today = LocalDate.now(ZoneOffset.UTC);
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
            cluster.healStore();
        }
    }
}
