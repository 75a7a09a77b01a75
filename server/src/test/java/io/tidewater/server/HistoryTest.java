package io.tidewater.server;

import static io.tidewater.server.InProcessCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.Deadline;
import io.tidewater.objects.s3.StoreClient;
import io.tidewater.server.InProcessCluster.Answer;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tables, views and searches are compared with a model, at old and new cuts, while days are sorted, layers are made and folded, rows come late,
 * ERASEs run and nodes stop without handing anything over. A day is several merges large.
 * For a longer run, set {@code -Dtidewater.seed} and {@code -Dtidewater.queries}.
 */
class HistoryTest {
    private static final long SEED = Long.getLong("tidewater.seed", 1);
    private static final int ROUNDS = Integer.getInteger("tidewater.queries", 6);
    private static final int METERS = 3_000;
    private static final int FEEDERS = 40;
    private static final int DAYS = 2;
    private static final int BATCH_ROWS = 6_000;
    private static final LocalDateTime START = LocalDateTime.of(2025, 1, 1, 0, 0);

    /** @param id rises with each row, and is its version */
    private record Reading(long id, int meter, int minute, long position) {
        int feeder() {
            return meter * 7 % FEEDERS;
        }

        String note() {
            return id % 97 == 0 ? "oil leak" : id % 11 == 0 ? "blown fuse" : "";
        }
    }

    private record Saved(String cut, List<Reading> rows, long lastId) {}

    private final Random random = new Random(SEED);
    private InProcessCluster cluster;
    /** One that is running. */
    private int node;

    @Test
    void everyCutKeepsItsRows(@TempDir Path directory) throws IOException, SQLException {
        Map<String, String> settings = Map.of(
                "compaction.target_bytes",
                "24KiB",
                "seal.interval",
                "300ms",
                "gc.grace",
                "1s",
                "view.save_interval",
                "300ms",
                "view.fold_interval",
                "1s",
                "hot.max_bytes",
                "64MiB");
        try (InProcessCluster started = new InProcessCluster(directory.resolve("cluster"), settings)) {
            cluster = started;
            List<Table> tables = List.of(
                    new Table("plain", "UUID", ""),
                    new Table("corrected", "TEXT", ""),
                    new Table("clustered", "BIGINT", ", cluster_by = 'feeder, meter'"));
            for (Table table : tables) {
                IntStream.range(0, 16).forEach(_ -> table.write(BATCH_ROWS));
                table.save();
            }
            eventually(() -> count("system.files WHERE sorted") > 0);
            tables.forEach(Table::derive);
            for (int round = 0; round < ROUNDS; round++) {
                int stopped = round % 3 == 0 ? random.nextInt(3) : -1;
                if (stopped >= 0) {
                    node = (stopped + 1) % 3;
                    cluster.stop(stopped);
                }
                for (Table table : tables) {
                    table.write(round == 3 ? 3 * BATCH_ROWS : 1 + random.nextInt(200));
                    if (round == 2) {
                        table.deleteFeeder();
                    }
                    if (round % 3 == 2) {
                        table.erase(1 + random.nextInt(METERS - 1));
                    }
                    table.save();
                    table.check();
                }
                if (stopped >= 0) {
                    cluster.start(stopped);
                    cluster.awaitServing(stopped);
                }
            }
            for (Table table : tables) {
                table.awaitSorted();
                table.check();
                table.checkThatLookupsSkipFiles();
                table.eraseMeter();
                table.checkFromOutside(directory);
            }
        }
    }

    private final class Table {
        private final String name;
        private final String keyType;
        /** The table with a text key has one. */
        private final boolean hasPrimaryKey;

        private final Map<Long, Reading> live = new HashMap<>();
        private final List<Saved> saved = new ArrayList<>();
        private long lastId;
        private int batches;
        private final List<String> erasures = new ArrayList<>();

        Table(String name, String keyType, String options) {
            this.name = name;
            this.keyType = keyType;
            this.hasPrimaryKey = keyType.equals("TEXT");
            cluster.createTable(
                    0,
                    name + " (id BIGINT, ts TIMESTAMP, feeder INTEGER, note TEXT, meter "
                            + (hasPrimaryKey
                                    ? "TEXT, PRIMARY KEY (meter, ts)) WITH (version = 'id', "
                                    : keyType + ") WITH (")
                            + "partitions = 4, key = 'meter', time = 'ts'" + options + ")");
        }

        /** A fifth of the rows are of one meter. */
        void write(int count) {
            List<Reading> rows = Stream.generate(() -> new Reading(
                            ++lastId,
                            random.nextInt(5) == 0 ? 0 : random.nextInt(METERS),
                            random.nextInt(DAYS * 1_440),
                            0))
                    .limit(count)
                    .toList();
            String lines = rows.stream()
                    .map(row -> "{\"id\":%s,\"ts\":\"%s:00\",\"feeder\":%s,\"note\":\"%s\",\"meter\":%s}"
                            .formatted(
                                    row.id(),
                                    START.plusMinutes(row.minute()),
                                    row.feeder(),
                                    row.note(),
                                    meter(row.meter()).replace('\'', '"')))
                    .collect(Collectors.joining("\n"));
            String query = "level=durable&sequence=0&producer=p" + batches++;
            long position = patiently(() -> cluster.write(node, name, query, lines))
                            .get("position")
                            .asLong()
                    - count;
            for (Reading row : rows) {
                live.put(
                        hasPrimaryKey ? (long) row.meter() << 32 | row.minute() : row.id(),
                        new Reading(row.id(), row.meter(), row.minute(), ++position));
            }
        }

        /** The first view can subtract rows and is divided by day. The second is neither. */
        void derive() {
            Stream.of(
                            "MATERIALIZED VIEW @_hourly AS SELECT date_trunc('hour', ts) AS hour, feeder, count(*) AS n, sum(id) AS ids FROM @ GROUP BY 1, 2",
                            "MATERIALIZED VIEW @_latest AS SELECT feeder, max(id) AS id FROM @ GROUP BY 1",
                            "SEARCH INDEX @_notes ON @ (note)")
                    .forEach(what -> sql(Map.of(
                            "sql",
                            "CREATE "
                                    + what.replaceFirst("@", "IF NOT EXISTS @").replace("@", name))));
        }

        /** It does not wait, so the next faults and reads meet its steps. */
        void erase(int meter) {
            erasures.add(sql(Map.of("sql", "ERASE FROM " + name + " WHERE meter = " + meter(meter)))
                    .get("token")
                    .asText());
            live.values().removeIf(row -> row.meter() == meter);
            saved.replaceAll(at -> new Saved(
                    at.cut(),
                    at.rows().stream().filter(row -> row.meter() != meter).toList(),
                    at.lastId()));
        }

        void deleteFeeder() {
            int feeder = 1 + random.nextInt(FEEDERS - 1);
            sql(Map.of("sql", "DELETE FROM " + name + " WHERE feeder = " + feeder));
            live.values().removeIf(row -> row.feeder() == feeder);
        }

        void save() {
            String cut =
                    sql(Map.of("sql", "FROM " + name + " LIMIT 0")).get("cut").asText();
            saved.add(new Saved(cut, List.copyOf(live.values()), lastId));
        }

        void check() {
            Saved old = saved.get(random.nextInt(saved.size()));
            for (Saved at : List.of(saved.getFirst(), old, saved.getLast())) {
                int meter = random.nextInt(METERS);
                int feeder = random.nextInt(FEEDERS);
                Map<String, Predicate<Reading>> conditions = Map.of(
                        "true",
                        _ -> true,
                        "meter = " + meter(meter),
                        row -> row.meter() == meter,
                        "meter IN (%s, %s)".formatted(meter(0), meter(meter)),
                        row -> row.meter() == 0 || row.meter() == meter,
                        "feeder = " + feeder,
                        row -> row.feeder() == feeder,
                        "ts < '2025-01-01 00:10'",
                        row -> row.minute() < 10,
                        "matches(note, 'oil')",
                        row -> row.note().contains("oil"));
                conditions.forEach((condition, holds) -> assertThat(totals("1", condition, "at", at.cut(), false))
                        .as("%s where %s, with seed %s", name, condition, SEED)
                        .isEqualTo(totals(at.rows().stream().filter(holds))));
                checkViews(at, feeder);
            }
            List<Long> before = totals(old.rows().stream());
            List<Long> now = totals(live.values().stream());
            assertThat(totals("_sign", "true", "since", old.cut(), true))
                    .isEqualTo(IntStream.range(0, 3)
                            .mapToObj(at -> now.get(at) - before.get(at))
                            .toList());
        }

        private void checkViews(Saved at, int feeder) {
            Map<String, Long> expected = Map.of(
                    "sum(ids) FROM @_hourly",
                    at.rows().stream().mapToLong(Reading::id).sum(),
                    "sum(n * hour(hour)) FROM @_hourly WHERE hour >= '2025-01-02' AND feeder = " + feeder,
                    at.rows().stream()
                            .filter(row -> row.minute() >= 1_440 && row.feeder() == feeder)
                            .mapToLong(row -> row.minute() / 60 % 24)
                            .sum(),
                    "sum(id) FROM @_latest",
                    at.rows().stream()
                            .collect(Collectors.toMap(Reading::feeder, Reading::id, Math::max))
                            .values()
                            .stream()
                            .mapToLong(Long::longValue)
                            .sum());
            expected.forEach((select, value) -> assertThat(sql(Map.of(
                                    "sql",
                                    "SELECT " + select.replace("@", name),
                                    "at",
                                    List.of(at.cut()),
                                    "without_erased",
                                    true))
                            .at("/rows/0/0")
                            .asLong())
                    .as("%s of %s, with seed %s", select, name, SEED)
                    .isEqualTo(value));
        }

        void awaitSorted() {
            erasures.forEach(token -> await(token, "erased"));
            Stream.of("view:@_hourly", "view:@_latest", "index:@_notes")
                    .forEach(stage -> await(saved.getLast().cut(), stage.replace("@", name)));
            eventually(() ->
                    count("system.files WHERE NOT sorted AND row_count > 500 AND table_name = '" + name + "'") == 0
                            && total("lake_compaction_debt_bytes") == 0);
        }

        void checkFromOutside(Path scratch) throws IOException, SQLException {
            await(saved.getLast().cut(), "published");
            Settings store = new Settings(Map.of(
                    "store.url", cluster.storeUrl(), "store.access_key", "access", "store.secret_key", "secret"));
            try (StoreClient client = new StoreClient(store, new Metrics())) {
                int prefix = client.store().locationOf("").length();
                OutsideTable outside = OutsideTable.load(
                        cluster,
                        location -> client.store()
                                .get(location.substring(prefix), Deadline.afterMillis(10_000))
                                .orElseThrow()
                                .bytes(),
                        node,
                        name);
                assertThat(outside.values("id", scratch))
                        .isEqualTo(
                                live.values().stream().map(Reading::id).sorted().toList());
            }
        }

        void checkThatLookupsSkipFiles() {
            long before = total("scan_rows_total");
            sql(Map.of("sql", "FROM " + name + " WHERE meter = " + meter(METERS / 3)));
            assertThat(total("scan_rows_total") - before).as(name).isLessThan(lastId / 5);
        }

        /** In each day, its rows are in one or two of the sorted files, and as many of the late ones. */
        void eraseMeter() {
            int meter = live.values().stream()
                    .mapToInt(Reading::meter)
                    .filter(any -> any > METERS / 2)
                    .min()
                    .orElseThrow();
            String files = "SELECT path FROM system.files WHERE sorted AND table_name = '" + name + "'";
            List<String> before = column(sql(Map.of("sql", files)));
            erase(meter);
            await(erasures.getLast(), "erased");
            List<String> after = column(sql(Map.of("sql", files)));
            assertThat(before).hasSizeGreaterThan(20 * DAYS);
            assertThat(before.stream().filter(path -> !after.contains(path))).hasSizeBetween(1, 4 * DAYS);
            save();
            check();
        }

        private String meter(int number) {
            return switch (keyType) {
                case "TEXT" -> "'meter-" + number + "'";
                case "UUID" -> "'" + new UUID(number * 0x9E3779B97F4A7C15L, number) + "'";
                default -> Integer.toString(number);
            };
        }

        private List<Long> totals(String sign, String condition, String option, String cut, boolean changes) {
            String select = "SELECT sum(?), sum(? * id), sum(? * (id + _position) % 1009 ) FROM ".replace("?", sign);
            JsonNode row = sql(Map.of(
                            "sql",
                            select + name + " WHERE " + condition,
                            option,
                            List.of(cut),
                            "changes",
                            changes,
                            "without_erased",
                            true))
                    .at("/rows/0");
            return IntStream.range(0, 3).mapToObj(at -> row.get(at).asLong()).toList();
        }

        private static List<Long> totals(Stream<Reading> some) {
            List<Reading> rows = some.toList();
            return List.of(
                    (long) rows.size(),
                    rows.stream().mapToLong(Reading::id).sum(),
                    rows.stream()
                            .mapToLong(row -> (row.id() + row.position()) % 1009)
                            .sum());
        }
    }

    private void await(String token, String stage) {
        patiently(() -> cluster.post(node, "/v1/wait", Map.of("tokens", List.of(token), "stage", stage)));
    }

    private long total(String metric) {
        return IntStream.range(0, 3)
                .mapToLong(each -> cluster.metric(each, metric))
                .sum();
    }

    private long count(String from) {
        return sql(Map.of("sql", "SELECT count(*) FROM " + from))
                .at("/rows/0/0")
                .asLong();
    }

    private static List<String> column(JsonNode answer) {
        return answer.get("rows").valueStream().map(row -> row.get(0).asText()).toList();
    }

    private JsonNode sql(Map<String, ?> request) {
        return patiently(() -> cluster.post(node, "/v1/sql", request));
    }

    /** A node that has stopped may cost time, and no answer. */
    private static JsonNode patiently(Supplier<Answer> request) {
        AtomicReference<Answer> last = new AtomicReference<>();
        eventually(() -> !Set.of(429, 503, 504)
                .contains(last.updateAndGet(_ -> request.get()).status()));
        return last.get().ok();
    }
}
