package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Query;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.server.sql.Answer;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Conditions as the first build of level 5 stored them, in a cluster that is then raised to level 6. Each table has the IDs 0 to 9,
 * each at that hour of one day.
 */
class ConversionTest {
    private static final String ID = "CAST(\"f3\" AS INTEGER)";
    private static final String TIME = "CAST(\"f4\" AS TIMESTAMPTZ)";
    private static final String CODE = "CAST(\"f5\" AS TEXT)";

    /** It takes 6 in winter and 5 in summer. */
    private static final String AT_SIX_IN_LONDON =
            "(\"hour\"(\"timezone\"('Europe/London', CAST(" + TIME + " AS TIME WITH TIME ZONE))) = 6)";

    /** The user wrote {@code TRY(code::INTEGER = 3 OR id > 7)}. */
    private static final String GUARDED_IN_TRY =
            "TRY((TRY((CAST(" + CODE + " AS INTEGER) = 3)) OR TRY((" + ID + " > 7))))";

    /** It fails on every row but 4, and made its table unreadable. */
    private static final String IN_ITS_ZONE = "(\"hour\"(\"timezone\"(" + CODE + ", " + TIME + ")) = 4)";

    private static final Instant DAY = Instant.parse("2027-01-05T00:00:00Z");

    enum Kind {
        DELETE,
        KEYED_DELETE,
        ERASE
    }

    /** @param taken the ID that the statement counted */
    record Old(String name, String condition, int taken, Kind kind) {
        String table() {
            return (name + "_" + kind).toLowerCase(Locale.ROOT);
        }
    }

    private static final Map<Old, Token> BEFORE = new HashMap<>();
    private static final Map<Old, Token> AFTER = new HashMap<>();

    /** What was read at that cut before the raise. */
    private static final Map<Old, String> SHOWN = new HashMap<>();

    /** The table for which no positions can be stored. */
    private static volatile long heldTableId;

    private static Path folder;
    private static InProcessCluster cluster;
    private static TidewaterClient client;
    private static Cluster controller;
    private static Catalog catalog;

    static Stream<Old> statements() {
        return Stream.of(Kind.values())
                .flatMap(kind -> Stream.of(
                        new Old("sound", "(" + ID + " = 2)", 2, kind),
                        new Old("tried", GUARDED_IN_TRY, 3, kind),
                        new Old("failing", IN_ITS_ZONE, 4, kind),
                        new Old("summer", AT_SIX_IN_LONDON, 5, kind),
                        new Old("winter", AT_SIX_IN_LONDON, 6, kind)));
    }

    @BeforeAll
    static void storeAndRaise(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(
                directory, Map.of("cluster.initial_level", "5", "gc.grace", "300ms"), new Interposer() {
                    @Override
                    public Catalog catalogForQueries(Catalog real) {
                        catalog = real;
                        return failingWhileHeld(real);
                    }

                    @Override
                    public Cluster clusterForTables(Cluster real) {
                        controller = real;
                        return real;
                    }
                });
        client = cluster.client().build();
        statements().forEach(old -> BEFORE.put(old, create(old.table(), old.kind == Kind.KEYED_DELETE)));
        statements().filter(old -> old.kind != Kind.ERASE).forEach(ConversionTest::store);
        create("own", false);
        client.query("DELETE FROM own WHERE TRY(TRY(code::INTEGER = 3) OR TRY(id > 7))");
        client.query("DELETE FROM own WHERE (id = 0 OR TRY(code::INTEGER) = 9)::INTEGER IN (1, 5)");
        client.query("CREATE TABLE named (name TEXT) WITH (partitions = 1)");
        client.query("INSERT INTO named VALUES ('zqnamed')");
        client.query("DELETE FROM named WHERE name = 'zqnamed'");
        folder = directory;
        cluster.post(0, "/v1/cluster/raise-level", Map.of("confirm", true)).ok();
        // One that was pending at the raise looks the same, and these cannot be rewritten before it.
        statements().filter(old -> old.kind == Kind.ERASE).forEach(ConversionTest::store);
        InProcessCluster.eventually(() -> controller.refresh(soon()).join().tables().values().stream()
                .map(TablePlacement::definition)
                .allMatch(table -> table.erasures().pending().isEmpty()
                        && table.deletions().stream().allMatch(deletion -> deletion.positions() != null)));
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @MethodSource("statements")
    void everyReadLacksJustTheRowThatWasMeant(Old old) {
        String rest = "[[9, " + (45 - old.taken) + "]]";
        for (String sql : List.of(
                "SELECT count(*), sum(id) FROM @",
                "SELECT count(*), sum(id) FROM @ WHERE id IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9)",
                "SELECT sum(n), sum(ids) FROM @_codes")) {
            assertThat(rows(Query.of(sql.replace("@", old.table())))).as(sql).isEqualTo(rest);
        }
        assertThat(rows(Query.of("SELECT id, _sign FROM " + old.table())
                        .since(BEFORE.get(old))
                        .changes()
                        .withoutErased()))
                .isEqualTo(old.kind == Kind.ERASE ? "[]" : "[[" + old.taken + ", -1]]");
    }

    static Stream<Old> deletes() {
        return statements().filter(old -> old.kind != Kind.ERASE);
    }

    @ParameterizedTest
    @MethodSource("deletes")
    void aCutExpiresJustIfItsRowsHaveChanged(Old old) {
        Query at = idsOf(old).at(AFTER.get(old));
        Query changes = idsOf(old).since(AFTER.get(old)).changes();
        if (rows(idsOf(old)).equals(SHOWN.get(old))) {
            assertThat(rows(at)).isEqualTo(SHOWN.get(old));
            assertThat(rows(changes)).isEqualTo("[]");
        } else {
            for (Query query : List.of(at, changes)) {
                assertThatThrownBy(() -> rows(query))
                        .isInstanceOfSatisfying(
                                TidewaterException.class,
                                e -> assertThat(e.code()).isEqualTo(ErrorCode.CUT_EXPIRED));
            }
        }
        Token fresh = Token.parse(cluster.sql(0, idsOf(old).sql()).get("cut").asText());
        assertThat(rows(idsOf(old).at(fresh))).isEqualTo(rows(idsOf(old).after(AFTER.get(old))));
        assertThat(rows(idsOf(old).since(fresh).changes())).isEqualTo("[]");
    }

    @Test
    void noFileHasTheValueOfAConvertedDeleteAfterAnErase() {
        Token erased = Token.parse(cluster.sql(0, "ERASE FROM named WHERE name = 'zqnamed'")
                .get("token")
                .asText());

        client.whenReached("erased", List.of(erased)).join();

        assertThat(new MarkerSearch("zqnamed").filesIn(folder)).isEmpty();
    }

    @Test
    void erasedWaitsForTheConversionOfADeleteThatHasItsValue() {
        client.query("CREATE TABLE late (name TEXT) WITH (partitions = 1)");
        Token written = Token.parse(cluster.sql(0, "INSERT INTO late VALUES ('zqlate')")
                .get("token")
                .asText());
        client.whenReached("durable", List.of(written)).join();
        Token.Mark end = written.marks().getFirst();
        TableDefinition table =
                controller.refresh(soon()).join().table(end.tableId()).definition();
        heldTableId = table.id();
        Deletion old = new Deletion(
                2,
                List.of(end.position()),
                "TRY(CAST((CAST(\"f3\" AS TEXT) = 'zqlate') AS BOOLEAN))",
                List.of(3),
                Long.MAX_VALUE);
        controller.alterTable(table.withDeletion(old), soon()).join();
        Token erased = Token.parse(cluster.sql(0, "ERASE FROM late WHERE name = 'zqlate'")
                .get("token")
                .asText());

        InProcessCluster.eventually(() -> cluster.post(
                        0,
                        "/v1/wait",
                        Map.of("tokens", List.of(erased.toString()), "stage", "erased", "timeout_ms", 500))
                .text()
                .contains("old conditions to be converted"));
        heldTableId = 0;

        client.whenReached("erased", List.of(erased)).join();
        assertThat(new MarkerSearch("zqlate").filesIn(folder)).isEmpty();
    }

    private static Catalog failingWhileHeld(Catalog real) {
        return (Catalog) Proxy.newProxyInstance(
                Catalog.class.getClassLoader(), new Class<?>[] {Catalog.class}, (_, method, arguments) -> {
                    if (method.getName().equals("storePositions") && arguments[0].equals(heldTableId)) {
                        throw new TidewaterException(ErrorCode.UNAVAILABLE, "Held by the test");
                    }
                    try {
                        return method.invoke(real, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    /** A scan and a lookup, which could disagree about a wrong text. */
    private static Query idsOf(Old old) {
        return Query.of(
                "SELECT id FROM %s UNION ALL SELECT id FROM %<s WHERE id IN (8, 9) ORDER BY 1".formatted(old.table()));
    }

    @Test
    void guardsThatTheUserWroteStay() {
        assertThat(rows(Query.of("SELECT id FROM own ORDER BY 1"))).isEqualTo("[[1], [2], [4], [5], [6], [7]]");
    }

    private static Token create(String table, boolean hasKey) {
        client.query(
                "CREATE TABLE %s (id INTEGER, ts TIMESTAMPTZ, code TEXT%s) WITH (partitions = 1, key = id, time = ts)"
                        .formatted(table, hasKey ? ", PRIMARY KEY (id, ts)" : ""));
        client.query(
                "CREATE MATERIALIZED VIEW %s_codes AS SELECT code, count(*) AS n, sum(id) AS ids FROM %<s GROUP BY 1"
                        .formatted(table));
        client.query(
                "INSERT INTO " + table
                        + " SELECT range, $1 + to_hours(range), CASE range WHEN 3 THEN '3' WHEN 4 THEN 'UTC' ELSE '' END FROM range(10)",
                DAY);
        Token cut = Token.parse(
                cluster.sql(0, "SELECT count(*) FROM " + table).get("cut").asText());
        client.whenReached("durable", List.of(cut)).join();
        return cut;
    }

    private static void store(Old old) {
        Cut cut = BEFORE.get(old).cuts().getFirst();
        TableDefinition table =
                controller.refresh(soon()).join().table(cut.tableId()).definition();
        int version = table.schema().version() + 1;
        List<Long> boundary = List.of(cut.position(0));
        String predicate = "TRY(CAST(" + old.condition + " AS BOOLEAN))";
        long dayMicros = TimeUnit.SECONDS.toMicros(DAY.getEpochSecond());
        if (old.kind == Kind.ERASE) {
            long position = cut.position(0) - 9 + old.taken;
            Erasure.Footprint footprint = new Erasure.Footprint(
                    version,
                    new PositionRanges.Builder().add(0, position - 1, position).build(),
                    dayMicros,
                    dayMicros + TimeUnit.DAYS.toMicros(1) - 1);
            ErasureCondition condition = ErasureCondition.upTo(boundary, predicate, List.of(3, 4, 5), List.of());
            controller
                    .alterTable(
                            table.withErasure(catalog.prepareErasure(table.id(), condition, footprint, soon())), soon())
                    .join();
        } else {
            long lastTime = dayMicros + TimeUnit.HOURS.toMicros(old.taken);
            controller
                    .alterTable(
                            table.withDeletion(new Deletion(version, boundary, predicate, List.of(3, 4, 5), lastTime)),
                            soon())
                    .join();
            // The lists of dead rows then have what the text takes today.
            Token after = Token.parse(cluster.sql(0, "SELECT count(*) FROM " + old.table())
                    .get("cut")
                    .asText());
            client.whenReached("published", List.of(after)).join();
            AFTER.put(old, after);
            SHOWN.put(old, rows(idsOf(old).at(after)));
        }
    }

    private static String rows(Query query) {
        return Answer.of(client.query(query)).rows().toString();
    }

    private static Deadline soon() {
        return Deadline.afterMillis(60_000);
    }
}
