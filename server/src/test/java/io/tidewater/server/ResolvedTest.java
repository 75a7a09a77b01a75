package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.Producer;
import io.tidewater.client.Query;
import io.tidewater.client.QueryResult;
import io.tidewater.client.Table;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.objects.s3.StoreClient;
import io.tidewater.server.sql.Answer;
import io.tidewater.server.sql.PlainDuck;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.stage.DerivedStages;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that use the lists of the stage {@code resolved}, against a plain DuckDB that applies the definition to all that was written. */
class ResolvedTest extends ClientFixture {
    private static final String COLUMNS =
            "meter BIGINT, ts TIMESTAMP, feeder INTEGER, wh BIGINT, volts DOUBLE, note TEXT, v INTEGER";
    private static final int PARTITIONS = 3;
    private static final Map<String, String> VIEWS = Map.of(
            "sums",
                    "SELECT date_trunc('hour', ts) AS hour, feeder, count(*) AS n, sum(wh) AS wh, count(wh) AS known FROM r GROUP BY 1, 2",
            "bare", "SELECT ts, meter, note, sum(wh) AS wh FROM r WHERE feeder <> 2 GROUP BY 1, 2, 3",
            "peaks",
                    "SELECT meter % 7 AS lot, min(wh), max(volts), count(*) FILTER (v = 1) AS firsts FROM r GROUP BY 1",
            "others", "SELECT feeder, sum(volts), max(note), count(DISTINCT wh) FROM r GROUP BY 1");

    @SuppressWarnings("TimeInStaticInitializer") // Rows only need to be under an hour old.
    private static final LocalDateTime NOW =
            LocalDateTime.now(ZoneOffset.UTC).withNano(0).withSecond(1);

    private static final String RECENT = "'%s'".formatted(NOW.minusMinutes(30));
    private static final List<String> QUERIES = List.of(
            "FROM r",
            "SELECT feeder, count(*), sum(wh) FROM r WHERE ts >= " + RECENT + " GROUP BY 1",
            "SELECT note, sum(wh * v) FROM r WHERE feeder = 1 GROUP BY 1",
            "SELECT meter, ts FROM r ORDER BY ts DESC, meter LIMIT 9",
            "SELECT meter, ts, wh FROM r WHERE matches(note, 'oil') AND feeder = 0",
            "SELECT sum(n), sum(wh) FROM sums WHERE feeder = 1",
            "FROM bare WHERE ts >= " + RECENT);

    private record Deleted(Cut cut, String condition) {}

    private final Random random = new Random(1);
    private final List<Cut> cuts = new ArrayList<>();
    private final List<Deleted> deletions = new ArrayList<>();
    private final List<String> views = new ArrayList<>();
    private PlainDuck duck;
    private String key;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        startCluster(directory, Map.of("view.save_interval", "500ms", "view.delete_after", "2s", "gc.grace", "300ms"));
    }

    @AfterEach
    void closeDuck() throws SQLException {
        duck.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void readsAtAnyCutUseTheListsAndAreExact(boolean hasKey) throws SQLException {
        create(hasKey);
        for (int round = 0; round < 6; round++) {
            write(4, 60, round % 3 == 2 ? 50 : 0);
            if (round == 1 || round == 3) {
                delete(round == 1 ? "wh = 1" : "feeder = 0 AND meter < 9");
            }
            if (round == 2) {
                createViews("peaks", "others");
            }
            compareAt(mixOf(cuts.subList(cuts.size() - 4, cuts.size())));
        }
        compareAt(mixOf(cuts));
        awaitListsAlone();
        compareAt(freshCut());
    }

    @Test
    void theListsOutliveTheirNodeLostPartialsAndRetention() throws SQLException {
        create(true);
        write(3, 700, 50);
        client.whenReached("durable", List.of(tokenOf(freshCut()))).join();
        InProcessCluster.eventually(() -> metric("resolver_saves_total") > 0 && metric("resolver_unsaved_pieces") == 0);
        harmObjects(
                ".piece", (store, name) -> store.delete(List.of(name), soon()).requireNone());
        for (int node = 0; node < InProcessCluster.NODES; node++) {

            cluster.stop(node);
            cluster.start(node);
            cluster.awaitServing(node);
            write(1, 50, 50);
        }
        awaitListsAlone();
        compareAt(mixOf(cuts));

        client.whenReached("durable", List.of(tokenOf(freshCut()))).join();
        client.query("ALTER TABLE r SET (retention = '20 days')");
        InProcessCluster.eventually(() -> !freshCut().floors().isEmpty());
        // Otherwise the next floor would remove these late rows too, and the cut would expire.
        client.query("ALTER TABLE r SET (retention = '200 days')");
        write(3, 200, 50);
        client.whenReached("resolved", List.of(tokenOf(freshCut()))).join();
        compareAt(freshCut());
    }

    @Test
    void aRowThatLostToAnErasedOneWins() throws SQLException {
        create(true);
        write(3, 100, 0);
        awaitListsAlone();
        String token = (String) client.query("ERASE FROM r WHERE meter < 15")
                .toList()
                .getFirst()
                .get("token");
        duck.execute("DELETE FROM written WHERE meter < 15");
        write(2, 40, 0);
        compareAt(freshCut());

        client.whenReached("erased", List.of(Token.parse(token))).join();
        awaitListsAlone();
        compareAt(freshCut());
    }

    @Test
    void anEraseKeepsTheListsAndPatchesTheirPartials() throws SQLException {
        create(true);
        write(3, 400, 50);
        client.whenReached("durable", List.of(tokenOf(freshCut()))).join();
        client.whenReached("resolved", List.of(tokenOf(freshCut()))).join();
        awaitListsAlone();
        InProcessCluster.eventually(() -> metric("resolver_unsaved_pieces") == 0);
        for (int meter : List.of(3, 4)) {
            long inherited = metric("resolver_inherited_pieces_total");
            String token = (String) client.query("ERASE FROM r WHERE meter = " + meter)
                    .toList()
                    .getFirst()
                    .get("token");
            duck.execute("DELETE FROM written WHERE meter = " + meter);
            client.whenReached("erased", List.of(Token.parse(token))).join();
            compareAt(freshCut());
            assertThat(metric("resolver_inherited_pieces_total")).isGreaterThan(inherited);
        }
        write(2, 100, 50);
        compareAt(freshCut());
    }

    @Test
    void mirrorsAnswerLookupsOfTimesThatNoDeleteReaches() throws SQLException {
        create(true);
        write(2, 300, 50);
        delete("wh = 1 AND ts < " + RECENT);
        String recent = "SELECT ts, wh, note FROM r WHERE meter IN (3, 4) AND ts >= " + RECENT;
        for (String path : List.of("short_reads_total", "trip_reads_total")) {
            // No mirror takes a statement in parentheses.
            String sql = path.equals("short_reads_total") ? recent : "(" + recent + " AND feeder = 1)";
            long before = metric(path);
            InProcessCluster.eventually(() -> {
                IntStream.range(0, 8).forEach(_ -> client.query(sql).toList());
                return metric(path) > before;
            });
            write(1, 300, 0);
            expect(freshCut());
            long answered = metric(path);
            assertThat(Answer.of(client.query(sql)).differenceFrom(duck.query(sql), false))
                    .isEmpty();
            assertThat(metric(path)).isEqualTo(answered + 1);
        }
        String always = "SELECT ts, wh, note FROM r WHERE meter IN (1, 2, 3, 4, 5, 6, 7, 8)";
        for (int repeat = 0; repeat < 40; repeat++) {
            assertThat(Answer.of(client.query(always)).differenceFrom(duck.query(always), false))
                    .isEmpty();
        }
    }

    @Test
    void aDamagedListIsMadeAgainOnceASearchHasFailedOnIt() throws SQLException {
        create(true);
        // So many that the list does not travel with the tasks.
        client.query(
                "INSERT INTO r SELECT range // 2, '2027-01-01', 2, 1, 1, if(range < 6, 'oil', NULL), range % 2 FROM range(140000)");
        client.whenReached("resolved", List.of(tokenOf(freshCut()))).join();
        client.whenReached("durable", List.of(tokenOf(freshCut()))).join();
        InProcessCluster.eventually(() -> metric("resolver_unsaved_pieces") == 0);
        harmObjects(".dead", (store, name) -> {
            byte[] bytes = store.get(name, soon()).orElseThrow().bytes();
            bytes[Integer.BYTES] ^= 1;
            store.delete(List.of(name), soon()).requireNone();
            store.put(name, bytes, soon());
        });
        Map<String, String> search = Map.of("sql", "SELECT count(*) FROM r WHERE matches(note, 'oil')");

        assertThat(cluster.post(0, "/v1/sql", search).text()).contains("damaged");

        InProcessCluster.eventually(() -> cluster.post(0, "/v1/sql", search).status() == 200);
        assertThat(cluster.post(0, "/v1/sql", search).ok().get("rows")).hasToString("[[3]]");
    }

    private static Deadline soon() {
        return Deadline.afterMillis(10_000);
    }

    private static void harmObjects(String ending, BiConsumer<ObjectStore, String> harm) {
        Settings settings = new Settings(
                Map.of("store.url", cluster.storeUrl(), "store.access_key", "access", "store.secret_key", "secret"));
        try (StoreClient objects = new StoreClient(settings, new Metrics())) {
            String folder = "derived/%x/%x/".formatted(freshCut().tableId(), DerivedStages.RESOLVED_ID);
            List<String> keys = objects.store().list(folder, "", soon()).stream()
                    .map(ObjectStore.Entry::key)
                    .filter(name -> name.endsWith(ending))
                    .toList();
            assertThat(keys).isNotEmpty();
            keys.forEach(name -> harm.accept(objects.store(), name));
        }
    }

    /** Until a scan and a view take all their dead rows from the resolver, and the view reads no row of the table. Without a key, the scan has them from the edits. */
    private void awaitListsAlone() {
        InProcessCluster.eventually(() -> {
            long answered = metric("resolved_reads_total");
            long otherWork = metric("resolved_read_lookups_total") + metric("resolved_recomputed_groups_total");
            client.query("SELECT count(*) FROM r").toList();
            long tasks = metric("scan_tasks_total");
            client.query("FROM sums").toList();
            return metric("scan_tasks_total") == tasks
                    && metric("resolved_reads_total") == answered + (key.equals("part, place") ? 1 : 2)
                    && metric("resolved_read_lookups_total") + metric("resolved_recomputed_groups_total") == otherWork;
        });
    }

    private void create(boolean hasKey) throws SQLException {
        key = hasKey ? "meter, ts" : "part, place";
        client.query("DROP TABLE IF EXISTS r PURGE");
        client.query("CREATE TABLE r (%s%s partitions = %d, key = meter, time = ts)"
                .formatted(COLUMNS, hasKey ? ", PRIMARY KEY (meter, ts)) WITH (version = v," : ") WITH (", PARTITIONS));
        client.query("CREATE SEARCH INDEX notes ON r (note)");
        duck = new PlainDuck();
        duck.execute("CREATE MACRO matches(text, word) AS contains(text, word)");
        duck.execute("CREATE TABLE written (%s, part INTEGER, place BIGINT)".formatted(COLUMNS));
        duck.execute("CREATE TABLE r (%s)".formatted(COLUMNS));
        createViews("sums", "bare");
    }

    private void createViews(String... names) throws SQLException {
        for (String name : names) {
            client.query("CREATE MATERIALIZED VIEW %s AS %s".formatted(name, VIEWS.get(name)));
            duck.execute("CREATE VIEW %s AS %s".formatted(name, VIEWS.get(name)));
            views.add(name);
        }
    }

    /** Batches are sent together, so that one step has several. Half of the rows are so many days old. */
    private void write(int batchCount, int rowCount, int days) throws SQLException {
        Table table = client.table("r");
        Cut cut = freshCut();
        List<List<Object>> written = new ArrayList<>();
        for (int batch = 0; batch < batchCount; batch++) {
            List<List<Object>> rows = Stream.generate(() -> Arrays.<Object>asList(
                            random.nextLong(30),
                            NOW.minusMinutes(random.nextInt(3)).minusDays(random.nextBoolean() ? days : 0),
                            random.nextInt(9) == 0 ? null : random.nextInt(3),
                            random.nextInt(5) == 0 ? null : random.nextLong(-2, 3),
                            random.nextInt(900) / 4.0,
                            random.nextBoolean() ? "oil leak" : "blown fuse",
                            random.nextInt(2 + cuts.size() / 8)))
                    .limit(rowCount)
                    .toList();
            BatchBuilder builder = table.newBatch();
            rows.forEach(row -> builder.addRow(row.toArray()));
            try (Producer producer = table.producer("head-end-" + cuts.size())) {
                WriteAck ack = producer.send(builder.build()).join();
                for (int row = 0; row < rowCount; row++) {
                    written.add(Stream.concat(
                                    rows.get(row).stream(),
                                    Stream.of(ack.partition(), ack.position() - rowCount + 1 + row))
                            .toList());
                }
                cut = cut.withPositions(cut.positions().clone());
                cut.positions()[ack.partition()] = ack.position();
                cuts.add(cut);
            }
        }
        duck.execute(written.stream()
                .map(row -> row.stream()
                        .map(value -> value == null ? "NULL" : "'" + value + "'")
                        .collect(Collectors.joining(", ", "(", ")")))
                .collect(Collectors.joining(", ", "INSERT INTO written VALUES ", "")));
    }

    private void delete(String condition) {
        String token = (String) client.query("DELETE FROM r WHERE " + condition)
                .toList()
                .getFirst()
                .get(1);
        deletions.add(new Deleted(Token.parse(token).cuts().getFirst(), condition));
        cuts.add(freshCut());
    }

    /** Each partition, and the DELETEs, as at one of these cuts. */
    private Cut mixOf(List<Cut> some) {
        Supplier<Cut> any = () -> some.get(random.nextInt(some.size()));
        return any.get()
                .withPositions(IntStream.range(0, PARTITIONS)
                        .mapToLong(partition -> any.get().position(partition))
                        .toArray());
    }

    private void expect(Cut cut) throws SQLException {
        StringBuilder live =
                new StringBuilder("CREATE OR REPLACE TABLE r AS SELECT * EXCLUDE (part, place) FROM " + winnersAt(cut));
        for (Deleted deleted : deletions) {
            if (cut.edits() >= deleted.cut.edits() && cut.covers(deleted.cut.positions())) {
                live.append(" ANTI JOIN (FROM %s WHERE %s) USING (%s, v)"
                        .formatted(winnersAt(deleted.cut), deleted.condition, key));
            }
        }
        duck.execute(live.toString());
    }

    private void compareAt(Cut cut) throws SQLException {
        expect(cut);
        for (String sql : Stream.concat(QUERIES.stream(), views.stream().map(view -> "FROM " + view))
                .toList()) {
            assertThat(Answer.of(client.query(Query.of(sql).at(tokenOf(cut)))).differenceFrom(duck.query(sql), false))
                    .as("%s at %s", sql, cut)
                    .isEmpty();
        }
    }

    private String winnersAt(Cut cut) {
        String kept = cut.floors().all().stream()
                .map(floor -> " AND NOT (epoch_us(ts) < %d AND place <= %s[part + 1])"
                        .formatted(floor.time(), Arrays.toString(floor.through())))
                .collect(Collectors.joining());
        return "(FROM written WHERE place <= %s[part + 1]%s QUALIFY row_number() OVER (PARTITION BY %s ORDER BY v DESC, part DESC, place DESC) = 1)"
                .formatted(Arrays.toString(cut.positions()), kept, key);
    }

    private static Cut freshCut() {
        try (QueryResult result = client.query("SELECT count(*) FROM r WHERE meter = -1")) {
            return result.cut().cuts().getFirst();
        }
    }

    private static Token tokenOf(Cut cut) {
        return Token.parse(cluster.adopt(Token.of(List.of(cut)).toString()));
    }

    private static long metric(String name) {
        return IntStream.range(0, InProcessCluster.NODES)
                .mapToLong(node -> cluster.metric(node, name))
                .sum();
    }
}
