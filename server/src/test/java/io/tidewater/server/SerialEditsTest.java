package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.Cut;
import io.tidewater.core.Token;
import io.tidewater.server.EditOrders.Change;
import io.tidewater.server.EditOrders.Keys;
import io.tidewater.server.EditOrders.Kind;
import io.tidewater.server.EditOrders.Made;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.log.PartitionLogs;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Stops a change between its read and its commit, runs others meanwhile, and accepts only what some order of them all gives. A turn only
 * spares wasted work, so the one that stops gives it up. {@code -Dedits.seed} and {@code -Dedits.rounds} pick other runs.
 */
@Timeout(600)
class SerialEditsTest {
    /** Where a statement stops. One that writes no file stops at the second in either case. */
    private enum Stop {
        BEFORE_ITS_FILES,
        BEFORE_ITS_COMMIT
    }

    private record Pause(Stop stop, Runnable meanwhile) {}

    private static final AtomicReference<@Nullable Pause> PAUSE = new AtomicReference<>();

    /** By table, the positions that leaders give as replicated, as if followers were slow until somebody waits for more. */
    private static final Map<Long, long[]> REPLICATED = new ConcurrentHashMap<>();

    private static final AtomicInteger PRODUCERS = new AtomicInteger();
    /** Rises at least once for each query that runs a transaction's conditions again. */
    private static final AtomicInteger RERUNS = new AtomicInteger();

    private static final AtomicInteger NOTES = new AtomicInteger();

    /** Runs once, when a statement has chosen its cut and is about to read. */
    private static final AtomicReference<@Nullable Runnable> BEFORE_READ = new AtomicReference<>();

    /** Runs once, before a statement joins a queue, as an edit that is ahead of it there does. */
    private static final AtomicReference<@Nullable Runnable> BEFORE_TURN = new AtomicReference<>();

    @TempDir
    private static Path directory;

    private static InProcessCluster cluster;
    private static LocalDate today;

    @BeforeAll
    static void start() throws IOException {
        today = LocalDate.now(ZoneOffset.UTC);
        cluster = new InProcessCluster(
                directory, Map.of("seal.interval", "1h", "retention.grace", "1ms"), new Interposer() {
                    @Override
                    public PartitionLogs logsForStages(PartitionLogs real) {
                        return StandIn.overridden(
                                PartitionLogs.class,
                                real,
                                Map.of(
                                        "await",
                                        (arguments, call) -> {
                                            for (Object awaited : (List<?>) arguments[0]) {
                                                Token.Mark mark = (Token.Mark) awaited;
                                                REPLICATED.computeIfPresent(
                                                        mark.tableId(),
                                                        (_, held) -> mark.position() > held[0] ? null : held);
                                            }
                                            return call.get();
                                        },
                                        "provePositions",
                                        (arguments, _) -> {
                                            long tableId = (long) arguments[0];
                                            return real.provePositions(tableId)
                                                    .thenApply(positions -> positions.length > 0 && positions[0] >= 0
                                                            ? REPLICATED
                                                                    .getOrDefault(tableId, positions)
                                                                    .clone()
                                                            : positions);
                                        }));
                    }

                    @Override
                    public Cluster clusterForEdits(Cluster real) {
                        return StandIn.overridden(Cluster.class, real, Map.of("state", (_, call) -> {
                            if (isWithin(frame -> frame.getClassName().endsWith(".HeldCondition"))) {
                                RERUNS.incrementAndGet();
                            }
                            return call.get();
                        }));
                    }

                    @Override
                    public Catalog catalogForQueries(Catalog real) {
                        return StandIn.overridden(
                                Catalog.class,
                                real,
                                Map.of(
                                        "edits",
                                        (_, _) -> withoutTurns(real.edits()),
                                        "pin",
                                        (_, call) -> {
                                            if (BEFORE_READ.get() != null
                                                    && isWithin(frame ->
                                                            frame.getClassName().endsWith(".Inserts"))) {
                                                runOnce(BEFORE_READ);
                                            }
                                            return call.get();
                                        },
                                        "isStoreDown",
                                        (_, call) -> {
                                            if (isWithin(frame ->
                                                    frame.getMethodName().equals("awaitDurable"))) {
                                                reach(Stop.BEFORE_ITS_COMMIT);
                                            }
                                            return call.get();
                                        }));
                    }
                });
    }

    private static boolean isWithin(Predicate<StackWalker.StackFrame> caller) {
        return StackWalker.getInstance().walk(frames -> frames.anyMatch(caller));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static EditStore withoutTurns(EditStore real) {
        return StandIn.overridden(
                EditStore.class,
                real,
                Map.of(
                        "takeTurn",
                        (_, call) -> {
                            runOnce(BEFORE_TURN);
                            EditStore.Turn turn = (EditStore.Turn) call.get();
                            if (PAUSE.get() != null) {
                                turn.start().thenRun(turn::close);
                            }
                            return turn;
                        },
                        "put",
                        (_, call) -> {
                            NOTES.incrementAndGet();
                            return call.get();
                        },
                        "writeRows",
                        (_, call) -> {
                            reach(Stop.BEFORE_ITS_FILES);
                            return call.get();
                        }));
    }

    private static void runOnce(AtomicReference<@Nullable Runnable> hook) {
        Runnable action = hook.getAndSet(null);
        if (action != null) {
            CompletableFuture.runAsync(action, Thread::startVirtualThread).join();
        }
    }

    private static void reach(Stop stop) {
        Pause pause = PAUSE.get();
        if (pause != null && stop.compareTo(pause.stop) >= 0 && PAUSE.compareAndSet(pause, null)) {
            pause.meanwhile.run();
        }
    }

    /** Runs the statement on the first node, and the others while it has stopped. */
    private static InProcessCluster.Answer around(Stop stop, Map<String, ?> statement, Runnable meanwhile) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        PAUSE.set(new Pause(
                stop,
                () -> done.completeAsync(
                                () -> {
                                    meanwhile.run();
                                    return null;
                                },
                                Thread::startVirtualThread)
                        .exceptionally(_ -> null)
                        .join()));
        InProcessCluster.Answer answer = send(0, statement);
        if (PAUSE.getAndSet(null) == null) {
            done.join();
        }
        return answer;
    }

    private static InProcessCluster.Answer send(int node, Map<String, ?> statement) {
        Map<String, Object> body = new HashMap<>(statement);
        body.put("timeout_ms", 120_000);
        return cluster.post(node, "/v1/sql", body);
    }

    private static Map<String, Object> once(String sql) {
        return Map.of("sql", sql, "producer", "p" + PRODUCERS.incrementAndGet(), "sequence", 0);
    }

    private static List<String> rows(String select) {
        List<String> rows = new ArrayList<>();
        InProcessCluster.eventually(() -> {
            InProcessCluster.Answer answer = send(1, Map.of("sql", select));
            if (answer.status() != 503) {
                answer.ok().get("rows").forEach(row -> rows.add(row.toString()));
            }
            return answer.status() != 503;
        });
        return rows.stream().sorted().toList();
    }

    private static Connection begin() throws SQLException {
        Connection connection = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/tidewater?user=tidewater".formatted(cluster.port(2) + 2));
        connection.setAutoCommit(false);
        return connection;
    }

    private static void assertState(String state, ThrowingCallable call) {
        assertThatThrownBy(call).hasFieldOrPropertyWithValue("SQLState", state);
    }

    /** It has had an edit, so that no later one changes its definition. */
    private static void create(String table, Keys keys) {
        cluster.createTable(
                0,
                "%s (r INT, id INT, day DATE, grp INT, a INT, b INT, v INT%s) WITH (partitions = %s, time = day%s)"
                        .formatted(
                                table,
                                keys == Keys.NONE ? "" : ", PRIMARY KEY (r, id, day)",
                                keys == Keys.KEY ? 1 : 2,
                                keys == Keys.VERSION ? ", version = v" : ""));
        send(0, once("INSERT INTO %s VALUES (-1, 1, DATE '%s', 0, 0, 0, 1)".formatted(table, today)))
                .ok();
    }

    @ParameterizedTest
    @EnumSource
    void changesAtOnceGiveWhatSomeOrderOfThemGives(Keys keys) throws SQLException {
        String table = "drawn_" + keys.name().toLowerCase(Locale.ROOT);
        create(table, keys);
        Random random = new Random(3 * Long.getLong("edits.seed", 1) + keys.ordinal());
        List<Kind> edits = Stream.of(Kind.UPDATE, Kind.DELETE, Kind.REPLACE, Kind.REPLACE, Kind.INSERT_WITH_PRODUCER)
                .filter(kind -> kind != Kind.UPDATE || keys != Keys.NONE)
                .toList();
        List<String> wrong = new ArrayList<>();
        int rounds = Integer.getInteger("edits.rounds", 48);
        int committed = 0;
        for (int round = 0; round < rounds; round++) {
            EditOrders orders = new EditOrders(table, keys, round, today, random);
            cluster.sql(1, orders.insertOfFirstRows());
            Change outer = orders.draw(round % 12 == 5 ? Kind.ERASE : edits.get(random.nextInt(edits.size())));
            List<Change> inner = new ArrayList<>();
            for (int count = 1 + random.nextInt(2); count > 0; count--) {
                inner.add(orders.draw(random.nextInt(3) == 0 ? Kind.STREAM : edits.get(random.nextInt(edits.size()))));
            }
            // These take longer, so each has few rounds.
            Kind slow =
                    Map.of(2, Kind.ERASE, 7, Kind.SWAP_COLUMNS, 11, Kind.EXPIRE).get(round % 12);
            if (slow != null) {
                inner.set(random.nextInt(inner.size()), orders.draw(slow));
            }
            List<Made> inTurn = new ArrayList<>();
            Runnable meanwhile =
                    () -> inner.forEach(change -> run(change, table).ifPresent(inTurn::add));
            Stop stop = Stop.values()[random.nextInt(2)];
            boolean isHeld = random.nextInt(3) > 0 && outer.kind().compareTo(Kind.REPLACE) <= 0;
            Optional<Made> made = isHeld
                    ? runInTransaction(outer, meanwhile)
                    : madeBy(outer, around(stop, requestOf(outer), meanwhile));

            committed += made.isPresent() ? 1 : 0;
            List<String> left = rows("SELECT id, grp, a, b FROM %s WHERE r = %s".formatted(table, round));
            if (!orders.outcomes(inTurn, made.stream().toList()).contains(left)) {
                wrong.add("Round %s left %s. It ran %s (%s), and meanwhile %s"
                        .formatted(
                                round,
                                left,
                                made.map(SerialEditsTest::describe).orElse("in vain " + outer.sql()),
                                isHeld ? "in a transaction" : stop,
                                inTurn.stream().map(SerialEditsTest::describe).toList()));
            }
        }
        assertThat(wrong).isEmpty();
        assertThat(committed).as("refusing is no way to pass").isGreaterThan(rounds / 3);
    }

    private static String describe(Made made) {
        return made.change().sql() + " for " + made.count();
    }

    private static Map<String, Object> requestOf(Change change) {
        return change.kind() == Kind.INSERT_WITH_PRODUCER ? once(change.sql()) : Map.of("sql", change.sql());
    }

    private static Optional<Made> run(Change change, String table) {
        switch (change.kind()) {
            case EXPIRE -> expire(table);
            case SWAP_COLUMNS -> swapColumns(table);
            default -> {
                return madeBy(change, send(1, requestOf(change)));
            }
        }
        return Optional.of(new Made(change, 0));
    }

    private static Optional<Made> madeBy(Change change, InProcessCluster.Answer answer) {
        if (answer.status() != 200) {
            // No request is lost here, so one whose outcome is called unknown has been refused too.
            assertThat(answer.text()).containsAnyOf("UNAVAILABLE", "INVALID_ROW");
            return Optional.empty();
        }
        return Optional.of(new Made(change, answer.ok().get("rows").asLong()));
    }

    private static Optional<Made> runInTransaction(Change change, Runnable meanwhile) throws SQLException {
        try (Connection connection = begin();
                Statement statement = connection.createStatement()) {
            int count = statement.executeUpdate(change.sql());
            meanwhile.run();
            connection.commit();
            return Optional.of(new Made(change, count));
        } catch (SQLException e) {
            if (!e.getSQLState().equals("40001")) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private static void expire(String table) {
        // Retention takes only durable rows, and a DELETE waits for that.
        cluster.sql(1, "DELETE FROM %s WHERE r = -2".formatted(table));
        cluster.sql(1, "ALTER TABLE %s SET (retention = '30 days')".formatted(table));
        InProcessCluster.eventually(
                () -> rows("SELECT id FROM %s WHERE id = 0".formatted(table)).isEmpty());
        cluster.sql(1, "ALTER TABLE %s RESET (retention)".formatted(table));
    }

    private static void swapColumns(String table) {
        for (String names : List.of("a TO spare", "b TO a", "spare TO b")) {
            cluster.sql(1, "ALTER TABLE %s RENAME COLUMN %s".formatted(table, names));
        }
    }

    private static void createWithRows(String table, Keys keys) {
        create(table, keys);
        cluster.sql(1, new EditOrders(table, keys, 0, today, new Random(0)).insertOfFirstRows());
    }

    private static String restating(String table, String condition) {
        return "INSERT INTO %1$s REPLACE WHERE %2$s SELECT r, id, day, grp, a + 10, b, v FROM %1$s WHERE %2$s"
                .formatted(table, condition);
    }

    @Test
    void aStatementHasOneClockInAllItsParts() {
        cluster.createTable(0, "clocked (ts TIMESTAMPTZ) WITH (partitions = 1)");
        assertThat(cluster.sql(0, "INSERT INTO clocked REPLACE WHERE ts = now() SELECT now()")
                        .get("rows")
                        .asInt())
                .isOne();
    }

    @Test
    void anInsertReadsAgainAfterAnEditOfItsRowsAndLeavesAStreamedRowAsItIs() {
        createWithRows("copied", Keys.KEY);
        String copy = "INSERT INTO copied SELECT r, id, day, grp, a + 10, b, v FROM copied WHERE r = 0";

        around(Stop.BEFORE_ITS_FILES, once(copy), () -> cluster.sql(1, "DELETE FROM copied WHERE id = 0"))
                .ok();
        assertThat(rows("SELECT id, a FROM copied WHERE r = 0")).containsExactly("[1,12]", "[2,13]");

        String streamed = "INSERT INTO copied VALUES (0, 1, DATE '%s', 0, 500, 0, 1)".formatted(today);
        around(Stop.BEFORE_ITS_FILES, once(copy), () -> cluster.sql(1, streamed))
                .ok();
        assertThat(rows("SELECT id, a FROM copied WHERE r = 0")).containsExactly("[1,500]", "[2,23]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            back_deleted | DELETE FROM $t WHERE id = 1 | [2,12]
            back_updated | UPDATE $t SET a = 100 WHERE id = 1 | [1,110] [2,12]
            back_erased | ERASE FROM $t WHERE id = 1 | [2,12]
            """)
    void aSmallInsertWritesBackNoRowThatAnEditHasChanged(String name, String edit, String left) throws SQLException {
        for (boolean isAutocommit : List.of(false, true)) {
            String table = name + "_" + isAutocommit;
            String insert = "INSERT INTO %1$s SELECT id, a + 10 FROM %1$s WHERE id < 3".formatted(table);
            createPair(table);
            BEFORE_READ.set(() -> cluster.sql(1, edit.replace("$t", table)));

            if (isAutocommit) {
                // The driver's statement is held until its Sync.
                try (Connection connection = begin();
                        Statement statement = connection.createStatement()) {
                    connection.setAutoCommit(true);
                    statement.execute("SET statement_timeout = 120000");
                    assertThat(statement.executeUpdate(insert)).isEqualTo(left.split(" ").length);
                }
            } else {
                send(0, Map.of("sql", insert)).ok();
            }

            assertThat(BEFORE_READ.getAndSet(null)).isNull();
            assertThat(rows("FROM %s WHERE id < 3".formatted(table))).containsExactly(left.split(" "));
        }
    }

    @Test
    void aSmallInsertTakesNoTurnBesideAnEditOfOtherKeys() {
        createPair("unqueued");
        createPair("unqueued_source");
        BEFORE_READ.set(() -> {
            cluster.sql(1, "DELETE FROM unqueued WHERE id = 3");
            BEFORE_TURN.set(() -> {});
        });

        cluster.sql(0, "INSERT INTO unqueued SELECT id, a + 10 FROM unqueued WHERE id < 3");
        cluster.sql(0, "INSERT INTO unqueued SELECT id + 10, a FROM unqueued");
        cluster.sql(0, "INSERT INTO unqueued FROM unqueued_source WHERE id = 1");

        assertThat(BEFORE_TURN.getAndSet(null)).isNotNull();
        assertThat(rows("FROM unqueued")).containsExactly("[1,1]", "[11,11]", "[12,12]", "[2,12]");
    }

    @Test
    void erasesOfOtherRowsDoNotStarveASmallInsert() {
        createPair("thinned");
        createPair("summary");
        cluster.sql(0, "INSERT INTO thinned SELECT i, 0 FROM range(10, 20) r(i)");
        AtomicInteger erased = new AtomicInteger();
        BEFORE_READ.set(new Runnable() {
            @Override
            public void run() {
                cluster.sql(1, "ERASE FROM thinned WHERE id = " + (10 + erased.getAndIncrement()));
                BEFORE_READ.set(erased.get() < 10 ? this : null);
            }
        });

        cluster.sql(0, "INSERT INTO summary SELECT 9, sum(a) FROM thinned WHERE id < 10");

        assertThat(BEFORE_READ.getAndSet(null)).isNotNull();
        assertThat(rows("FROM summary WHERE id = 9")).containsExactly("[9,6]");
    }

    /** In either order, the row with ID 1 should be gone, or have the UPDATE's 100 or 110. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            late_deleted | DELETE FROM $t WHERE id = 1
            late_updated | UPDATE $t SET a = 100 WHERE id = 1
            late_erased | ERASE FROM $t WHERE id = 1
            """)
    void expectedFailureASmallInsertUndoesAnEditThatHasReadAndNotCommitted(String table, String edit) {
        createPair(table);

        around(
                        Stop.BEFORE_ITS_COMMIT,
                        Map.of("sql", edit.replace("$t", table)),
                        () -> cluster.sql(1, "INSERT INTO %1$s SELECT id, a + 10 FROM %1$s".formatted(table)))
                .ok();

        assertThat(rows("FROM %s WHERE id = 1".formatted(table))).containsExactly("[1,11]");
    }

    /** COMMIT should fail with 40001, as it does while the source is there. */
    @Test
    void expectedFailureATransactionWritesAnErasedRowOfAPurgedTable() throws SQLException {
        createPair("kept_copy");
        createPair("purged_source");
        try (Connection connection = begin();
                Statement statement = connection.createStatement()) {
            statement.execute("INSERT INTO kept_copy SELECT id + 10, a FROM purged_source");
            cluster.sql(1, "ERASE FROM purged_source WHERE id = 1");
            cluster.sql(1, "DROP TABLE purged_source PURGE");
            connection.commit();
        }
        assertThat(rows("FROM kept_copy WHERE id = 11")).containsExactly("[11,1]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            held_deleted | $t | DELETE FROM $t WHERE id = 1 | true
            held_updated | $t | UPDATE $t SET a = 100 WHERE id = 1 | true
            held_erased | $t_source | ERASE FROM $t_source WHERE id = 1 | true
            held_beside | $t | DELETE FROM $t WHERE id = 3 | false
            held_source | $t_source | DELETE FROM $t_source WHERE id = 1 | false
            """)
    void aTransactionWritesBackNoRowThatAnEditHasChanged(String table, String source, String edit, boolean fails)
            throws SQLException {
        createPair(table);
        createPair(table + "_source");
        try (Connection connection = begin();
                Statement statement = connection.createStatement()) {
            statement.execute("INSERT INTO $t SELECT id, a + 10 FROM %s WHERE abs(id) < 3"
                    .formatted(source)
                    .replace("$t", table));
            cluster.sql(1, edit.replace("$t", table));

            if (fails) {
                assertState("40001", connection::commit);
            } else {
                connection.commit();
            }
        }
        assertThat(rows("SELECT a FROM %s WHERE id = 2".formatted(table))).containsExactly(fails ? "[2]" : "[12]");
    }

    private static void createPair(String table) {
        cluster.createTable(0, table + " (id INT PRIMARY KEY, a INT) WITH (partitions = 1)");
        cluster.sql(0, "INSERT INTO %s VALUES (1, 1), (2, 2), (3, 3)".formatted(table));
    }

    @Test
    void anInsertOutranksTheRowsThatItIsToComeAfter() {
        createWithRows("corrected", Keys.KEY);
        Cut before = Token.parse(cluster.sql(0, "FROM corrected").get("cut").asText())
                .cuts()
                .getFirst();
        String insert = "INSERT INTO corrected VALUES (0, 1, DATE '%s', 0, %s, 0, 1)";
        REPLICATED.put(before.tableId(), new long[] {before.position(0)});
        try {
            JsonNode estimate = send(0, Map.of("sql", insert.formatted(today, 5), "level", "accepted"))
                    .ok();
            Map<String, Object> correction = new HashMap<>(once(insert.formatted(today, 6)));
            correction.put("after", List.of(estimate.get("token").asText()));
            send(0, correction).ok();
        } finally {
            REPLICATED.clear();
        }
        assertThat(rows("SELECT a FROM corrected WHERE r = 0 AND id = 1")).containsExactly("[6]");
    }

    @Test
    void withoutAKeyNoCopyOutlivesAnEraseOrAFloor() throws SQLException {
        createWithRows("plain", Keys.NONE);
        around(
                        Stop.BEFORE_ITS_COMMIT,
                        Map.of("sql", "ERASE FROM plain WHERE id = 2"),
                        () -> cluster.sql(1, restating("plain", "r = 0")))
                .ok();
        assertThat(rows("SELECT id FROM plain WHERE r = 0")).containsExactly("[0]", "[1]");

        // A stopped statement has no turn here, so the scrub of an ERASE in its table could condemn its files.
        createWithRows("aged", Keys.NONE);
        cluster.sql(1, restating("aged", "r = 0"));
        cluster.sql(1, "DELETE FROM aged WHERE id = 2");
        try (Connection connection = begin();
                Statement statement = connection.createStatement()) {
            statement.executeUpdate(restating("aged", "r = 0"));
            around(Stop.BEFORE_ITS_COMMIT, Map.of("sql", restating("aged", "id = 0")), () -> expire("aged"))
                    .ok();
            assertState("40001", connection::commit);
        }
        assertThat(rows("SELECT id FROM aged WHERE r = 0")).containsExactly("[1]");
    }

    @Test
    void aTransactionsInsertBringsNoErasedRowBack() throws SQLException {
        createWithRows("doubled", Keys.NONE);
        try (Connection connection = begin();
                Statement statement = connection.createStatement()) {
            statement.executeUpdate("INSERT INTO doubled SELECT * FROM doubled");
            cluster.sql(1, "ERASE FROM doubled WHERE id = 2");
            assertState("40001", connection::commit);

            statement.executeUpdate("INSERT INTO doubled SELECT * FROM doubled WHERE id = 0");
            connection.commit();
        }
        assertThat(rows("SELECT id FROM doubled WHERE r = 0")).containsExactly("[0]", "[0]", "[1]");
    }

    @Test
    void transactionsOnOtherRowsCommitSideBySide() throws SQLException {
        createWithRows("apart", Keys.VERSION);
        List<String> statements = List.of(
                restating("apart", "r = 0 AND id = 0"),
                "UPDATE apart SET a = 7 WHERE r = 0 AND id = 1",
                "DELETE FROM apart WHERE r = 0 AND id = 2",
                "INSERT INTO apart REPLACE WHERE r = 0 AND id = 3 VALUES (0, 3, current_date, 5, 5, 5, 1)");
        List<Connection> open = new ArrayList<>();
        for (String sql : statements) {
            open.add(begin());
            try (Statement statement = open.getLast().createStatement()) {
                assertThat(statement.executeUpdate(sql)).isOne();
            }
        }
        cluster.sql(1, "INSERT INTO apart VALUES (0, 9, current_date, 0, 9, 0, 1)");
        for (Connection connection : open) {
            try (connection) {
                connection.commit();
            }
        }
        assertThat(rows("SELECT id, a FROM apart WHERE r = 0")).containsExactly("[0,11]", "[1,7]", "[3,5]", "[9,9]");
    }

    @Test
    void anyConditionConflictsOnlyWithAnEditThatBringsARowIntoIt() throws SQLException {
        createWithRows("unfiltered", Keys.KEY);
        cluster.sql(1, "CREATE TABLE wanted AS SELECT 7 AS grp");
        int id = 10;
        for (String sql : List.of(
                "UPDATE unfiltered SET a = a + ? WHERE abs(grp) = 7 AND day <= now()",
                "UPDATE unfiltered SET a = a + ? FROM wanted WHERE unfiltered.grp = wanted.grp",
                "INSERT INTO unfiltered REPLACE WHERE abs(grp) = 7 VALUES (1, ?, current_date, 7, 0, 0, 1)",
                "DELETE FROM unfiltered WHERE grp * ? IN (FROM wanted)")) {
            for (int grp : List.of(7, 8)) {
                String insert = "INSERT INTO unfiltered VALUES (1, %s, DATE '%s', %s, 0, 0, 1)";
                cluster.sql(1, insert.formatted(id++, today, 7));
                try (Connection connection = begin();
                        PreparedStatement statement = connection.prepareStatement(sql)) {
                    statement.setInt(1, 1);
                    assertThat(statement.executeUpdate()).isPositive();
                    send(1, once(insert.formatted(id++, today, grp))).ok();
                    if (grp == 7) {
                        assertState("40001", connection::commit);
                    } else {
                        connection.commit();
                    }
                }
            }
        }
    }

    @Test
    void aCommitJudgesABatchsConditionsTogether() throws SQLException {
        create("batched", Keys.KEY);
        cluster.sql(0, "CREATE TABLE factor AS SELECT 1 AS n");
        String insert = "INSERT INTO batched SELECT 1, range, DATE '" + today + "', %s, 0, 0, 1 FROM range(%s, %s)";
        int id = 100;
        for (String sql : List.of(
                "UPDATE batched SET a = ? WHERE abs(grp) = ?",
                "UPDATE batched SET a = ? FROM factor WHERE abs(grp) * n = ?",
                "DELETE FROM batched b WHERE abs(b.grp) * ? = ?")) {
            cluster.sql(1, "DELETE FROM batched WHERE id >= 100");
            send(1, once(insert.formatted("range", 0, 40))).ok();
            for (int grp : List.of(33, 77)) {
                try (Connection connection = begin();
                        PreparedStatement statement = connection.prepareStatement(sql)) {
                    for (int each = 0; each < 40; each++) {
                        statement.setInt(1, 1);
                        statement.setInt(2, each);
                        statement.addBatch();
                    }
                    statement.executeBatch();
                    send(1, once(insert.formatted(grp, id, ++id))).ok();
                    RERUNS.set(0);
                    if (grp == 33) {
                        assertState("40001", connection::commit);
                    } else {
                        connection.commit();
                        assertThat(RERUNS.get()).as(sql).isBetween(1, 39);
                    }
                }
            }
        }
    }

    @Test
    void aPlainViewCountsAsTheTablesThatItReads() throws SQLException {
        createWithRows("viewed", Keys.KEY);
        cluster.sql(0, "CREATE TABLE chosen AS SELECT 1 AS id");
        cluster.sql(0, "CREATE VIEW of_chosen AS SELECT id FROM chosen");
        cluster.sql(0, "CREATE VIEW of_viewed AS SELECT min(id) + 1 AS id FROM viewed");
        cluster.sql(0, "CREATE VIEW of_view AS SELECT id FROM of_viewed");
        for (String view : List.of("of_chosen", "of_view")) {
            try (Connection connection = begin();
                    Statement statement = connection.createStatement()) {
                statement.executeUpdate("UPDATE viewed SET a = 5 WHERE abs(id) IN (SELECT id FROM %s)".formatted(view));
                cluster.sql(1, "UPDATE viewed SET a = 6 WHERE id = 2");
                if (view.equals("of_chosen")) {
                    connection.commit();
                } else {
                    assertState("40001", connection::commit);
                }
            }
        }
    }

    /** In each, the condition's text would no longer take the row that the other edit brings into it. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            by_view | DELETE FROM $t WHERE abs(g) IN (FROM $t_view) | CREATE OR REPLACE VIEW $t_view AS FROM $t_other WHERE n < 2 | g
            by_replace | INSERT INTO $t REPLACE WHERE abs(g) IN (FROM $t_view) SELECT 1, 1, 5 | CREATE OR REPLACE VIEW $t_view AS FROM $t_other WHERE n < 2 | g
            by_table | UPDATE $t SET a = 1 WHERE abs(g) IN (FROM $t_other) | DROP VIEW $t_view; ALTER TABLE $t_other RENAME TO $t_all; CREATE VIEW $t_other AS FROM $t_all WHERE n < 2 | g
            by_case | DELETE FROM $t WHERE abs(g) IN (FROM $t_view) | DROP VIEW $t_view; CREATE VIEW $t_VIEW AS FROM $t_other WHERE n < 2 | g
            by_column | DELETE FROM $t WHERE abs(g) < 3 | ALTER TABLE $t RENAME COLUMN g TO h; ALTER TABLE $t RENAME COLUMN a TO g | h
            """)
    void aConditionIsNotRunAgainOnceItsNamesMeanOtherwise(String table, String held, String changes, String column)
            throws SQLException {
        cluster.createTable(0, table + " (id INT PRIMARY KEY, g INT, a INT) WITH (partitions = 1)");
        cluster.sql(0, "INSERT INTO %s VALUES (1, 1, 1), (8, 8, 8)".formatted(table));
        cluster.sql(0, "CREATE TABLE %s_other AS SELECT 1 AS n UNION ALL SELECT 2".formatted(table));
        cluster.sql(0, "CREATE VIEW %s_view AS FROM %s_other".formatted(table, table));
        try (Connection connection = begin();
                Statement statement = connection.createStatement()) {
            assertThat(statement.executeUpdate(held.replace("$t", table))).isEqualTo(1);
            changes.replace(';', '\n').lines().forEach(change -> cluster.sql(1, change.replace("$t", table)));
            cluster.sql(1, "UPDATE %s SET %s = 2 WHERE id = 8".formatted(table, column));

            assertState("40001", connection::commit);
        }
    }

    @Test
    void aTransactionWritesOnlyUnderTheColumnsThatItHasRead() throws SQLException {
        createWithRows("altered", Keys.KEY);
        List<Runnable> alterations =
                List.of(() -> swapColumns("altered"), () -> cluster.sql(1, "ALTER TABLE altered ADD COLUMN c INT"));
        for (Runnable alter : alterations) {
            for (String sql : List.of(
                    "UPDATE altered SET grp = '5' WHERE id = ?",
                    "INSERT INTO altered REPLACE WHERE id = ? SELECT * FROM altered WHERE id = 1")) {
                try (Connection connection = begin();
                        Statement read = connection.createStatement();
                        PreparedStatement write = connection.prepareStatement(sql)) {
                    read.execute("SELECT count(*) FROM altered");
                    alter.run();
                    write.setObject(1, "1", Types.OTHER);
                    assertState("40001", write::executeUpdate);
                }
                cluster.sql(1, "ALTER TABLE altered DROP COLUMN IF EXISTS c");
            }
        }
    }

    @Test
    void aCommitNamesTheTablesThatItHasCopiedFrom() throws SQLException {
        createWithRows("origin", Keys.NONE);
        create("target", Keys.NONE);
        String copy = "INSERT INTO target REPLACE WHERE r = 0 SELECT * FROM origin WHERE r = 0";
        try (Connection connection = begin();
                Statement statement = connection.createStatement()) {
            statement.executeUpdate(copy);
            cluster.sql(1, "ERASE FROM origin WHERE id = 2");
            assertState("40001", connection::commit);

            statement.executeUpdate(copy);
            int notes = NOTES.get();
            connection.commit();
            assertThat(NOTES.get()).isEqualTo(notes + 1);
        }
        assertThat(rows("SELECT id FROM target WHERE r = 0")).containsExactly("[0]", "[1]");
    }

    @Test
    void bothPortsRefuseAnUpdateWithoutItsWhereOrWithASeries() throws SQLException {
        createWithRows("checked", Keys.KEY);
        try (Connection connection = begin();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(true);
            for (String value : List.of("0 b", "b b", "0 AS a", "generate_series(1, 2)", "1 + generate_series(1, 0)")) {
                String sql = "UPDATE checked SET a = " + value;
                assertThatThrownBy(() -> statement.executeUpdate(sql)).as(sql).hasMessageContaining("one value");
                assertThat(send(0, Map.of("sql", sql)).status()).as(sql).isEqualTo(400);
            }
            assertThat(
                            statement.executeUpdate(
                                    "UPDATE checked SET a = (SELECT max(n) FROM generate_series(1, 2) n), b = b::INT WHERE r = 0"))
                    .isEqualTo(3);
        }
    }

    @Test
    void theRetryOfAnEditWithoutRowsHasADurableToken() {
        cluster.createTable(0, "cleared (n INT) WITH (partitions = 8)");
        Map<String, Object> delete = once("DELETE FROM cleared WHERE n = 9");
        send(0, delete).ok();
        for (int writer = 0; writer < 16; writer++) {
            cluster.write(0, "cleared", "sequence=0&producer=w" + writer, "{\"n\": 1}")
                    .ok();
        }

        String token = send(0, delete).ok().get("token").asText();

        String durable = cluster.send(cluster.request(0, "/v1/tables/cleared/watermarks"))
                .ok()
                .at("/stages/durable/token")
                .asText();
        assertThat(countAt("cleared", durable)).isGreaterThanOrEqualTo(countAt("cleared", token));
    }

    private static int countAt(String table, String token) {
        return send(0, Map.of("sql", "SELECT count(*) FROM " + table, "at", List.of(token)))
                .ok()
                .at("/rows/0/0")
                .asInt();
    }

    @Test
    void anInsertAnswersWithItsSourcesCutAndItsRetryMustReadTheSame() {
        cluster.createTable(0, "feed (n INT) WITH (partitions = 1)");
        cluster.createTable(0, "fed (n INT) WITH (partitions = 1)");
        String start = cluster.sql(0, "FROM feed").get("cut").asText();
        cluster.sql(0, "INSERT INTO feed VALUES (1)");
        Map<String, Object> step = new HashMap<>(once("INSERT INTO fed FROM feed"));
        step.put("since", List.of(start));

        JsonNode first = send(0, step).ok();
        assertThat(first.get("cut")).isEqualTo(cluster.sql(0, "FROM feed").get("cut"));
        assertThat(cluster.sql(0, "CREATE TABLE kept AS FROM feed").get("cut")).isEqualTo(first.get("cut"));
        cluster.sql(0, "INSERT INTO feed VALUES (2)");
        assertThat(send(1, step).ok()).isEqualTo(first);

        step.put("since", List.of(first.get("cut").asText()));
        send(0, step).error(409, "SEQUENCE_REUSED");
        step.put("sequence", 1);
        send(0, step).ok();
        assertThat(rows("FROM fed")).containsExactly("[1]", "[2]");
    }
}
