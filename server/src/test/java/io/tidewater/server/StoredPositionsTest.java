package io.tidewater.server;

import static io.tidewater.server.StandIn.overridden;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Query;
import io.tidewater.client.TidewaterClient;
import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.schema.Column;
import io.tidewater.server.sql.Answer;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The positions that DELETE and ERASE store. In statements, @ stands for the test's own table. */
class StoredPositionsTest {
    /** By the name of the catalog's method. */
    private static final Map<String, StandIn> OVERRIDES = new ConcurrentHashMap<>();

    private static InProcessCluster cluster;
    private static TidewaterClient client;
    private static Cluster controller;
    private static Catalog catalog;
    private static int tableCount;

    private String table;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(
                directory, Map.of("gc.grace", "300ms", "hot.max_bytes", "128MiB"), new Interposer() {
                    @Override
                    public Catalog catalogForQueries(Catalog real) {
                        catalog = real;
                        return overridden(Catalog.class, real, OVERRIDES);
                    }

                    @Override
                    public Cluster clusterForTables(Cluster real) {
                        controller = real;
                        return real;
                    }
                });
        client = cluster.client().build();
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    @BeforeEach
    void nameTable() {
        table = "t" + ++tableCount;
        OVERRIDES.clear();
    }

    @Test
    void aDeleteRunsAsItWasWritten() {
        run("CREATE TABLE @ (id BIGINT) WITH (partitions = 2)", "INSERT INTO @ FROM range(100000)");
        change(50_000, "DELETE FROM @ WHERE id IN (SELECT 2 * id FROM @)");
        change(49_999, "DELETE FROM @ a WHERE EXISTS (FROM @ b WHERE b.id = a.id + 2)");
        assertThat(rows(query("FROM @"))).isEqualTo("[[99999]]");
    }

    @Test
    void allReadersAgreeOnMorePositionsThanAStatementHasRoomFor() {
        run(
                "CREATE TABLE @ (id INTEGER, day DATE) WITH (partitions = 2, key = id, time = day)",
                "CREATE MATERIALIZED VIEW @_rest AS SELECT id % 8 AS rest, count(*) AS n FROM @ GROUP BY 1");
        for (int first = 0; first < 2_400_000; first += 400_000) {
            run("INSERT INTO @ SELECT range, DATE '2027-01-01' + (range %% 8 = 0)::INTEGER FROM range(%s, %s)"
                    .formatted(first, first + 400_000));
        }
        change(300_000, "DELETE FROM @ WHERE day >= DATE '2027-01-03' - INTERVAL 1 DAY");
        List<Token> deleted = IntStream.rangeClosed(1, 5)
                .mapToObj(rest -> change(300_000, "DELETE FROM @ WHERE id % 8 = " + rest))
                .toList();
        assertThat(catalog.edits()
                        .require(definition().id(), 6, Deadline.afterMillis(10_000))
                        .removed())
                .map(deletion -> deletion.positions() == null)
                .containsExactly(true, false, false, false, false, false);
        Runnable read = () -> {
            assertThat(rows(query("SELECT count(*), min(id) FROM @"))).isEqualTo("[[600000, 6]]");
            assertThat(rows(query("SELECT id FROM @ WHERE id IN (0, 1, 2, 3, 4, 5, 6)")))
                    .isEqualTo("[[6]]");
            assertThat(rows(query("FROM @_rest ORDER BY 1"))).isEqualTo("[[6, 300000], [7, 300000]]");
            assertThat(rows(query("SELECT count(*) FROM @ a JOIN @ b USING (id)")))
                    .isEqualTo("[[600000]]");
            assertThat(rows(query("SELECT count(*), min(id) FROM @").at(deleted.get(3))))
                    .isEqualTo("[[900000, 5]]");
            assertThat(rows(query("SELECT id, _sign FROM @ WHERE id < 8 ORDER BY 1")
                            .since(deleted.get(2))
                            .changes()))
                    .isEqualTo("[[4, -1], [5, -1]]");
        };
        read.run();
        client.whenReached("published", deleted).join();
        read.run();
    }

    @Test
    void aDeletedRowHidesTheSameVersionThatIsSentAgain() {
        String rows = "INSERT INTO @ SELECT range, 1 FROM range(10000)";
        run("CREATE TABLE @ (id BIGINT PRIMARY KEY, v INTEGER) WITH (partitions = 3, key = id, version = v)", rows);
        change(5_000, "DELETE FROM @ WHERE id % 2 = 0");
        run(rows, "INSERT INTO @ VALUES (2, 2)");
        assertThat(rows(query("SELECT count(*) FROM @"))).isEqualTo("[[5001]]");
        assertThat(rows(query("FROM @ WHERE id IN (0, 1, 2) ORDER BY 1"))).isEqualTo("[[1, 1], [2, 2]]");
    }

    @Test
    void anEraseListsRowsThatRetentionHasHiddenButNotYetRemoved() {
        run("CREATE TABLE @ (id INTEGER, day DATE) WITH (partitions = 1, time = day)");
        Token written = change(2, "INSERT INTO @ VALUES (1, DATE '2020-01-01'), (2, current_date)");
        client.whenReached("durable", List.of(written)).join();
        long position = client.query(query("SELECT _position FROM @ WHERE id = 1"))
                .toList()
                .getFirst()
                .getLong(0);
        Deadline deadline = Deadline.afterMillis(120_000);
        try (TableVersion old = catalog.pinCurrent(definition().id(), deadline).join()) {
            run("ALTER TABLE @ SET (retention = '30 days')");
            InProcessCluster.eventually(() -> !latestFloors().isEmpty());
            Floors floors = latestFloors();
            // Once the real file has gone, only the stand-in can give the row.
            InProcessCluster.eventually(
                    () -> rows(query("SELECT sum(row_count) FROM system.files WHERE table_name = '@'"))
                            .equals("[[1]]"));
            TableVersion unrewritten =
                    overridden(TableVersion.class, old, Map.of("floors", (_, _) -> floors, "close", (_, _) -> null));
            List<ErasureCondition> stored = new CopyOnWriteArrayList<>();
            OVERRIDES.put(
                    "pin",
                    (arguments, real) -> arguments[0].equals(definition().id())
                            ? CompletableFuture.completedFuture(unrewritten)
                            : real.get());
            OVERRIDES.put(
                    "pinFor",
                    (arguments, real) ->
                            ((Cut) arguments[0]).tableId() == definition().id()
                                    ? CompletableFuture.completedFuture(unrewritten)
                                    : real.get());
            OVERRIDES.put("prepareErasure", (arguments, real) -> {
                OVERRIDES.remove("pin");
                OVERRIDES.remove("pinFor");
                stored.add((ErasureCondition) arguments[1]);
                return real.get();
            });
            change(0, "ERASE FROM @ WHERE id = 1");
            assertThat(PositionSet.of(stored.getFirst().positions()).newTest().contains(0, position))
                    .isTrue();
        }
    }

    @Test
    void anEraseIsNotRemovedWhileAFileHasItsRows() {
        run("CREATE TABLE @ (id INTEGER) WITH (partitions = 1)", "INSERT INTO @ VALUES (1), (2)");
        OVERRIDES.put("prepareErasure", (arguments, real) -> {
            // By this, the rewrite skips every file.
            ColumnFilter wrong = new ColumnFilter(Column.FIRST_USER_FIELD_ID, 9L, 9L, List.of());
            arguments[1] = ((ErasureCondition) arguments[1]).withFilters(List.of(wrong));
            return real.get();
        });
        client.whenReached("erased", List.of(change(1, "ERASE FROM @ WHERE id = 1")))
                .join();
        assertThat(rows(query("FROM @"))).isEqualTo("[[2]]");
    }

    @Test
    void aRowThatWasReadAsReplacedDuringAnEraseGoesWithItsKey() {
        run(
                "CREATE TABLE @ (id INTEGER PRIMARY KEY, v INTEGER) WITH (partitions = 2, key = id, version = v)",
                "INSERT INTO @ VALUES (1, 5), (2, 5)");
        duringErase(() -> {
            run("INSERT INTO @ VALUES (1, 4)");
            assertThat(rows(query("FROM @ ORDER BY 1"))).isEqualTo("[[1, 5], [2, 5]]");
        });
        Token erased = change(2, "ERASE FROM @ WHERE id = 1");

        assertThat(rows(query("FROM @"))).isEqualTo("[[2, 5]]");
        client.whenReached("erased", List.of(erased)).join();
        assertThat(rows(query("FROM @").at(erased))).isEqualTo("[[2, 5]]");
    }

    @Test
    void anEqualVersionThatIsWrittenDuringAnEraseGoesOnlyIfItIsDead() {
        run(
                "CREATE TABLE @ (id TEXT, day DATE, v INTEGER, PRIMARY KEY (id, day)) WITH (partitions = 1, time = day, version = v)",
                "INSERT INTO @ VALUES ('deleted', current_date, 5), ('live', current_date, 5)");
        change(1, "DELETE FROM @ WHERE id = 'deleted'");
        duringErase(
                () -> run(
                        "INSERT INTO @ VALUES ('deleted', current_date, 5), ('live', current_date, 5), ('new', current_date, 1)"));

        change(3, "ERASE FROM @");

        assertThat(rows(query("SELECT id FROM @ ORDER BY 1"))).isEqualTo("[[live], [new]]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BIGINT", "TEXT", "UUID", "BLOB", "DECIMAL(30, 2)", "TIMESTAMPTZ"})
    void aLowerVersionWaitsOnceAnEraseHasLookedForTheLastTime(String type) {
        String key = switch (type) {
            case "UUID" -> "md5('%s')::UUID";
            case "TIMESTAMPTZ" -> "'2027-01-0%s'::TIMESTAMPTZ";
            default -> "'%s'::" + type;
        };
        String insert = "INSERT INTO @ VALUES (" + key + ", %s)";
        run(
                "CREATE TABLE @ (id " + type + " PRIMARY KEY, v INTEGER) WITH (partitions = 2, version = v)",
                insert.formatted(1, 5));
        List<Token> cuts = new CopyOnWriteArrayList<>();
        Map<String, Object> lower = Map.of("sql", query(insert.formatted(1, 3)).sql(), "timeout_ms", 300);
        duringErase(() -> {
            run(insert.formatted(1, 4));
            duringErase(() -> {
                cluster.post(0, "/v1/sql", lower);
                run(insert.formatted(2, 1));
                cuts.add(Token.parse(cluster.sql(0, query("SELECT v FROM @").sql())
                        .get("cut")
                        .asText()));
            });
        });

        change(2, "ERASE FROM @ WHERE id = " + key.formatted(1));

        assertThat(rows(query("SELECT v FROM @").at(cuts.getFirst()).withoutErased()))
                .isEqualTo("[[1]]");
        run(insert.formatted(1, 3));
        assertThat(rows(query("SELECT v FROM @ ORDER BY 1"))).isEqualTo("[[1], [3]]");
    }

    @Test
    void anEraseThatFailsHoldsNoRowBack() {
        run(
                "CREATE TABLE @ (id INTEGER PRIMARY KEY, v INTEGER) WITH (partitions = 2, version = v)",
                "INSERT INTO @ VALUES (1, 5)");
        duringErase(() -> {
            run("INSERT INTO @ VALUES (1, 4)");
            OVERRIDES.put("prepareErasure", (_, _) -> {
                throw new TidewaterException(ErrorCode.TOO_LARGE, "No room");
            });
        });

        assertThatThrownBy(() -> run("ERASE FROM @")).hasMessageContaining("No room");

        run("INSERT INTO @ VALUES (1, 3)");
        InProcessCluster.eventually(() -> definition().erasures().holds() == null);
        assertThat(rows(query("FROM @"))).isEqualTo("[[1, 5]]");
    }

    @Test
    void theHoldOfANodeThatHasDiedIsWithdrawn() {
        run("CREATE TABLE @ (id INTEGER PRIMARY KEY, v INTEGER) WITH (partitions = 2, version = v)");
        Erasures held = definition().erasures().withHolds(List.of(new Erasures.Hold(7, 1)));
        controller
                .alterTable(definition().withErasures(held), Deadline.afterMillis(60_000))
                .join();

        InProcessCluster.eventually(() -> definition().erasures().holds() == null);

        change(1, "INSERT INTO @ VALUES (1, 1)");
    }

    @Test
    void anEraseLeavesLiveRowsThatAreWrittenWhileItRuns() {
        run(
                "CREATE TABLE @ (id INTEGER PRIMARY KEY, v INTEGER, consent BOOLEAN) WITH (partitions = 2, key = id, version = v)",
                "INSERT INTO @ VALUES (1, 5, false), (2, 5, true)");
        duringErase(() -> run("INSERT INTO @ VALUES (1, 6, true), (3, 1, true)"));
        Token erased = change(1, "ERASE FROM @ WHERE id NOT IN (SELECT id FROM @ WHERE consent)");
        client.whenReached("erased", List.of(erased)).join();
        assertThat(rows(query("SELECT id, v FROM @ ORDER BY 1"))).isEqualTo("[[1, 6], [2, 5], [3, 1]]");
    }

    @Test
    void anEraseEndsIfRetentionTakesAStepWhileItRuns() {
        run(
                "CREATE TABLE @ (id INTEGER, day DATE, v INTEGER, PRIMARY KEY (id, day))"
                        + " WITH (partitions = 1, time = day, version = v, retention = '30 days')",
                "INSERT INTO @ VALUES (1, current_date, 1), (2, current_date, 1)");
        duringErase(() -> {
            Token expired = change(1, "INSERT INTO @ VALUES (3, DATE '2020-01-01', 1)");
            client.whenReached("durable", List.of(expired)).join();
            InProcessCluster.eventually(() -> rows(query("FROM @ WHERE id = 3")).equals("[]"));
        });
        client.whenReached("erased", List.of(change(1, "ERASE FROM @ WHERE id = 1")))
                .join();
        assertThat(rows(query("SELECT id FROM @"))).isEqualTo("[[2]]");
    }

    @Test
    void anEraseTriesAgainHoweverManyRacesItLoses() {
        run("CREATE TABLE @ (id INTEGER) WITH (partitions = 1)", "INSERT INTO @ VALUES (1), (2)");
        AtomicInteger attempts = new AtomicInteger();
        OVERRIDES.put("prepareErasure", (_, real) -> {
            if (attempts.incrementAndGet() <= 40) {
                controller
                        .alterTable(definition().skipping(0), Deadline.afterMillis(60_000))
                        .join();
            }
            return real.get();
        });
        cluster.post(
                        0,
                        "/v1/sql",
                        Map.of("sql", query("ERASE FROM @ WHERE id = 1").sql(), "timeout_ms", 120_000))
                .ok();
        assertThat(attempts).hasValue(41);
        assertThat(rows(query("FROM @"))).isEqualTo("[[2]]");
    }

    @Test
    void resolvedStaysBeforeADeleteUntilThatIsListed() {
        run("CREATE TABLE @ (id INTEGER PRIMARY KEY) WITH (partitions = 1)");
        client.whenReached("resolved", List.of(change(2, "INSERT INTO @ VALUES (1), (2)")))
                .join();
        stopListing();
        Token deleted = change(1, "DELETE FROM @ WHERE id = 1");

        Token held = resolvedWatermark();
        assertThat(progressOfResolved(0, held)).isEqualTo("waiting [], unproven []");
        assertThat(progressOfResolved(0, deleted)).isEqualTo("waiting [0], unproven []");

        OVERRIDES.clear();
        client.whenReached("resolved", List.of(deleted)).join();
        assertThat(rows(query("SELECT count(*) FROM @").at(held))).isEqualTo("[[2]]");
        assertThat(rows(query("SELECT count(*) FROM @").at(resolvedWatermark())))
                .isEqualTo("[[1]]");
    }

    /** A new generation, as after an ERASE, gives the table a new resolver without lists. */
    @Test
    void aNewResolverDoesNotTakeBackADelete() {
        run("CREATE TABLE @ (id INTEGER PRIMARY KEY) WITH (partitions = 1)", "INSERT INTO @ VALUES (1), (2), (3)");
        Token deleted = change(1, "DELETE FROM @ WHERE id = 1");
        InProcessCluster.eventually(() -> progressOfResolved(0, deleted).startsWith("waiting []"));
        stopListing();
        TableDefinition before = definition();
        controller
                .alterTable(before.backTo(before, List.of()), Deadline.afterMillis(60_000))
                .join();
        assertThat(definition().erasures().generation())
                .isGreaterThan(before.erasures().generation());

        assertThat(progressOfResolved(0, deleted)).isEqualTo("waiting [], unproven []");
        assertThat(progressOfResolved(1, deleted)).isEqualTo("waiting [0], unproven [0]");
    }

    private static void stopListing() {
        OVERRIDES.put("positionsOf", (_, _) -> {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "Not now");
        });
    }

    private Token resolvedWatermark() {
        return Token.parse(cluster.send(cluster.request(0, "/v1/tables/" + table + "/watermarks"))
                .ok()
                .findValue("resolved")
                .get("token")
                .asText());
    }

    private static String progressOfResolved(int node, Token token) {
        var stage = cluster.post(node, "/v1/progress", Map.of("tokens", List.of(token.toString())))
                .ok()
                .findValue("resolved");
        return "waiting %s, unproven %s".formatted(stage.get("waiting"), stage.get("unproven"));
    }

    /** Runs it once, when the next ERASE has found its rows and is not yet in force. */
    private static void duringErase(Runnable step) {
        OVERRIDES.put("prepareErasure", (_, real) -> {
            OVERRIDES.remove("prepareErasure");
            step.run();
            return real.get();
        });
    }

    private Floors latestFloors() {
        try (TableVersion latest = catalog.pinCurrent(definition().id(), Deadline.afterMillis(60_000))
                .join()) {
            return latest.floors();
        }
    }

    private TableDefinition definition() {
        return controller.refresh(Deadline.afterMillis(60_000)).join().tables().values().stream()
                .map(TablePlacement::definition)
                .filter(each -> each.name().equals(table))
                .findFirst()
                .orElseThrow();
    }

    private Token change(long count, String statement) {
        var answer = cluster.sql(0, query(statement).sql());
        assertThat(answer.get("rows").asLong()).isEqualTo(count);
        return Token.parse(answer.get("token").asText());
    }

    private void run(String... statements) {
        Stream.of(statements).map(this::query).forEach(client::query);
    }

    private static String rows(Query query) {
        return Answer.of(client.query(query)).rows().toString();
    }

    private Query query(String sql) {
        return Query.of(sql.replace("@", table));
    }
}
