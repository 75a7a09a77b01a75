package io.tidewater.server;

import static io.tidewater.server.InProcessCluster.eventually;
import static io.tidewater.server.StandIn.overridden;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An ERASE on a table with a version column, beside other changes and through faults. In statements, @ stands for the test's own table. */
class EraseHoldsTest {
    private static final String ERASE = "ERASE FROM @ WHERE id = 1";
    private static final String DOWN = "{\"down\": true}";
    private static final String HELD = "being erased";

    /** By the name of the catalog's or the cluster's method. */
    private static final Map<String, StandIn> OVERRIDES = new ConcurrentHashMap<>();

    private static InProcessCluster cluster;
    private static volatile Cluster controller;
    private static int tableCount;
    private static Path root;

    private final AtomicInteger scans = new AtomicInteger();
    private String table;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        root = directory;
        cluster = new InProcessCluster(directory, Map.of("hot.max_bytes", "128MiB"), new Interposer() {
            @Override
            public Catalog catalogForQueries(Catalog real) {
                return overridden(Catalog.class, real, OVERRIDES);
            }

            @Override
            public Cluster clusterForEdits(Cluster real) {
                controller = real;
                return overridden(Cluster.class, real, OVERRIDES);
            }
        });
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void createTable() {
        table = "t" + ++tableCount;
        cluster.createTable(0, table + " (id INTEGER PRIMARY KEY, v INTEGER) WITH (partitions = 1, version = v)");
        run(0, "INSERT INTO @ VALUES (1, 5), (2, 5)").ok();
        afterFirstScan(() -> {});
    }

    @AfterEach
    void endFaults() {
        OVERRIDES.clear();
        cluster.healStore();
        eventually(() -> definition().erasures().holds() == null);
        // The controller makes one change at a time, so this table's upkeep could take the turn that the next scene
        // needs.
        run(0, "DROP TABLE @ PURGE").ok();
        eventually(() -> savedHolds() == 0);
    }

    private static long savedHolds() {
        return Stream.of(Objects.requireNonNull(root.toFile().listFiles()))
                .map(node -> node.toPath().resolve("holds").toFile().list())
                .mapToLong(names -> names == null ? 0 : names.length)
                .sum();
    }

    @Test
    void anEraseThatLosesARaceToUpkeepDoesNotScanAgain() {
        beforeFirstEdit(next -> next.erasures().latest() > 0, this::raiseRevision);

        run(0, ERASE).ok();

        assertThat(scans).hasValue(1);
        assertThat(rows()).isEqualTo("[[2,5]]");
    }

    @Test
    void anEraseThatLosesARaceToANewSchemaVersionScansAgain() {
        beforeFirstEdit(next -> next.erasures().latest() > 0, this::raiseSchemaVersion);

        run(0, ERASE).ok();

        assertThat(scans).hasValue(2);
        assertThat(rows()).isEqualTo("[[2,5]]");
    }

    @Test
    void aScanThatIsAlreadyOvertakenTakesNoHold() {
        afterFirstScan(this::raiseSchemaVersion);
        AtomicInteger scansAtHold = new AtomicInteger();
        beforeFirstEdit(next -> next.erasures().holds() != null, () -> scansAtHold.set(scans.get()));

        run(0, ERASE).ok();

        assertThat(scansAtHold).hasValue(2);
    }

    @Test
    void anEraseWaitsForTheHoldOfAnother() {
        CompletableFuture<InProcessCluster.Answer> second = new CompletableFuture<>();
        beforeFirstEdit(next -> next.erasures().latest() > 0, () -> {
            long revision = definition().revision();
            var _ = second.completeAsync(() -> run(1, "ERASE FROM @ WHERE id = 2"), Thread::startVirtualThread);
            eventually(() -> scans.get() == 2);
            assertThat(cluster.post(2, "/v1/sql", Map.of("sql", "ERASE FROM " + table, "timeout_ms", 2_000))
                            .text())
                    .contains("not_written");
            assertThat(definition().revision()).isEqualTo(revision);
        });

        run(0, ERASE).ok();

        second.join().ok();
        assertThat(rows()).isEqualTo("[]");
    }

    @Test
    void aHoldIsWithdrawnThoughTheTableChangesDuringEachWait() {
        OVERRIDES.put("whenSettled", (_, real) -> {
            raiseRevision();
            return real.get();
        });

        run(0, ERASE).ok();

        eventually(() -> definition().erasures().holds() == null);
    }

    @Test
    void cancellingAScanOfAnEraseCancelsTheErase() {
        afterFirstScan(() -> {
            String scan = run(
                            0,
                            "SELECT max(query_id) FROM system.queries WHERE state = 'finished' AND sql LIKE 'ERASE%' AND tables = ['@']")
                    .ok()
                    .at("/rows/0/0")
                    .asText();
            run(1, "CANCEL QUERY '%s'".formatted(scan)).ok();
        });

        assertThat(run(0, ERASE).text()).contains("cancelled", "not_written");
        assertThat(rows()).isEqualTo("[[1,5],[2,5]]");
    }

    @Test
    void anOutageLetsHeldRowsInAndTheEraseThenScansAgain() {
        beforeFirstEdit(next -> next.erasures().latest() > 0, () -> {
            cluster.setStoreFaults(DOWN);
            eventually(() -> write(1).status() == 200);
            restart(List.of(1, 2));
            eventually(() -> write(3).status() == 200);
            cluster.setStoreFaults("{}");
        });

        run(0, ERASE).ok();

        assertThat(rows()).isEqualTo("[[2,5],[3,1]]");
    }

    @Test
    void anEraseThatAnOutageLeavesUndecidedStopsOnlyItsOwnKeysAfterRestarts() {
        leaveEraseUndecided();

        IntStream.range(0, 3).forEach(node -> restart(List.of(node)));

        eventually(() -> write(3).status() == 200);
        eventually(() -> write(1).text().contains(HELD));
    }

    @Test
    void anUndecidedEraseStopsOnlyItsOwnKeysOnceAllNodesHaveRestartedAtOnce() {
        leaveEraseUndecided();

        restart(List.of(0, 1, 2));

        eventually(() -> write(3).status() == 200);
        eventually(() -> write(1).text().contains(HELD));
        assertThat(savedHolds()).isEqualTo(3);
    }

    @Test
    void anOutageLetsInTheRowsUnderADueFloorAndTheNextFloorTakesThem() {
        table += "_timed";
        String expired = "{\"id\": 1, \"day\": \"2020-01-05\", \"v\": %s}";
        cluster.createTable(
                0,
                table
                        + " (id INTEGER, day DATE, v INTEGER, PRIMARY KEY (id, day)) WITH (partitions = 1, time = day, version = v)");
        cluster.write(0, table, "level=durable&timeout_ms=120000", expired.formatted(2))
                .ok();
        long tableId = definition().id();
        AtomicBoolean wasDue = new AtomicBoolean();
        // The committer asks the leaders for their ends before it extends the floor.
        OVERRIDES.put("state", (_, real) -> {
            ClusterState state = (ClusterState) real.get();
            synchronized (wasDue) {
                if (state.table(tableId).definition().floorIsDue() && !wasDue.getAndSet(true)) {
                    cluster.setStoreFaults(DOWN);
                }
            }
            return state;
        });
        run(0, "ALTER TABLE @ SET (retention = '30 days')");
        eventually(wasDue::get);

        eventually(() ->
                cluster.write(0, table, "timeout_ms=300", expired.formatted(1)).status() == 200);
        assertThat(run(0, "SELECT v FROM @").ok().get("rows")).hasToString("[[2]]");
        cluster.setStoreFaults("{}");

        eventually(() -> run(0, "SELECT count(*) FROM @ WHERE v = 2").text().contains("[[0]]"));
        assertThat(rows()).isEqualTo("[]");
    }

    private void leaveEraseUndecided() {
        OVERRIDES.put("alterTable", (arguments, real) -> {
            TableDefinition next = (TableDefinition) arguments[0];
            if (!next.name().equals(table) || next.erasures().latest() == 0) {
                return real.get();
            }
            OVERRIDES.remove("alterTable");
            cluster.setStoreFaults("{\"latency_ms\": 1000}");
            Object edit = real.get();
            // The edit reaches the controller while the store is still up.
            IntStream.range(0, 3).forEach(_ -> definition());
            cluster.setStoreFaults(DOWN);
            return edit;
        });
        assertThat(run(0, ERASE).text()).contains("store is down", "unknown");
    }

    private static void restart(List<Integer> nodes) {
        nodes.forEach(cluster::stop);
        nodes.forEach(cluster::start);
        if (nodes.size() > 1) {
            ColdStarts.trustDisks(cluster, nodes);
        }
        nodes.forEach(cluster::awaitServing);
        eventually(() -> nodes.stream()
                .noneMatch(node ->
                        cluster.send(cluster.request(node, "/health")).json().hasNonNull("voting_waits_for")));
    }

    private void afterFirstScan(Runnable step) {
        OVERRIDES.put("prepareErasure", (_, real) -> {
            if (scans.incrementAndGet() == 1) {
                step.run();
            }
            return real.get();
        });
    }

    private void beforeFirstEdit(Predicate<TableDefinition> test, Runnable step) {
        OVERRIDES.put("alterTable", (arguments, real) -> {
            TableDefinition next = (TableDefinition) arguments[0];
            if (next.name().equals(table) && test.test(next)) {
                OVERRIDES.remove("alterTable");
                step.run();
            }
            return real.get();
        });
    }

    /** If that loses a race, the winner has raised it. */
    private void raiseRevision() {
        TableDefinition now = definition();
        controller
                .alterTable(now.withErasures(now.erasures()), Deadline.afterMillis(60_000))
                .exceptionally(_ -> null)
                .join();
    }

    private void raiseSchemaVersion() {
        controller
                .alterTable(definition().skipping(0), Deadline.afterMillis(60_000))
                .join();
    }

    private TableDefinition definition() {
        return controller.refresh(Deadline.afterMillis(60_000)).join().tables().values().stream()
                .map(TablePlacement::definition)
                .filter(each -> each.name().equals(table))
                .findFirst()
                .orElseThrow();
    }

    private InProcessCluster.Answer write(int id) {
        return cluster.write(0, table, "timeout_ms=300", "{\"id\": %s, \"v\": 1}".formatted(id));
    }

    private String rows() {
        return run(0, "FROM @ ORDER BY 1").ok().get("rows").toString();
    }

    private InProcessCluster.Answer run(int node, String sql) {
        return cluster.post(node, "/v1/sql", Map.of("sql", sql.replace("@", table), "timeout_ms", 120_000));
    }
}
