package io.tidewater.control;

import static io.tidewater.control.TestCluster.VOTERS;
import static io.tidewater.control.TestCluster.get;
import static io.tidewater.control.TestCluster.soon;
import static io.tidewater.spi.testing.Waiting.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.control.store.ClusterRecord;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DefinitionsTest extends ClusterFixture {
    @Test
    void aChangeIsInTheStoreAndOnEveryNodeWhenItReturns() {
        nodes.start(VOTERS);
        nodes.create(READINGS);

        assertThat(nodes.catalog.definitions).containsEntry(11L, READINGS);
        VOTERS.forEach(id ->
                assertThat(nodes.cluster(id).state().findTable("READINGS")).isPresent());
        assertThat(Tables.leaderCounts(nodes.current())).isEqualTo(Map.of("n1", 10L, "n2", 10L, "n3", 10L));

        TableDefinition altered = Tables.withView(READINGS, "totals");
        get(nodes.cluster("n2").alterTable(altered, soon()));
        assertThat(nodes.catalog.definitions).containsEntry(11L, altered);
        VOTERS.forEach(id ->
                assertThat(nodes.cluster(id).state().findTableOfView("totals")).isPresent());

        Cluster cluster = nodes.cluster("n3");
        assertFails(cluster.alterTable(Tables.withView(READINGS, "late"), soon()), ErrorCode.UNAVAILABLE, "meanwhile");
        assertFails(cluster.createTable(Tables.table(12, "Totals", 1), soon()), ErrorCode.INVALID_SQL, "View Totals");
        assertFails(cluster.createTable(Tables.table(12, "none", 0), soon()), ErrorCode.INVALID_SQL, "partitions");

        assertFails(cluster.dropTable(11, 1, soon()), ErrorCode.UNAVAILABLE, "meanwhile");
        get(cluster.dropTable(11, 2, soon()));
        assertThat(nodes.catalog.dropped).containsExactly(11L);
        VOTERS.forEach(id -> assertThat(nodes.cluster(id).state().tables()).isEmpty());
        assertFails(cluster.dropTable(11, 2, soon()), ErrorCode.NOT_FOUND, "11");
    }

    @Test
    void aDropWaitsForAMemberThatIsDownUntilItIsBack() {
        startWithTable();
        String away = nodes.votersOtherThan(nodes.leader()).getFirst();
        Cluster cluster = nodes.cluster(nodes.leader());
        nodes.kill(away);

        CompletableFuture<Void> dropping = cluster.dropTable(READINGS.id(), 1, soon());
        long version = nodes.awaitState("it is dropped", state -> state.tables().isEmpty())
                .version();
        assertFails(cluster.whenSettled(version, Deadline.afterMillis(100)), ErrorCode.UNAVAILABLE, "is made");
        assertThat(dropping).isNotDone();

        nodes.start(away);
        get(dropping);
    }

    @Test
    void aTableThatTheNodesCannotHoldIsRefusedBeforeItIsStored() {
        startWithTable();

        assertFails(
                nodes.cluster("n2").createTable(Tables.table(12, "huge", 100_000), soon()),
                ErrorCode.TOO_LARGE,
                "allows 128 MiB");

        assertThat(nodes.catalog.definitions).doesNotContainKey(12L);
        nodes.create(Tables.table(13, "small", 3));
    }

    @Test
    void ofRacingNamesakesExactlyOneIsCreated() {
        startWithTable();
        List<CompletableFuture<Boolean>> attempts = IntStream.range(0, 9)
                .mapToObj(i -> nodes.cluster(VOTERS.get(i % 3))
                        .createTable(Tables.table(100 + i, "same", 2), soon())
                        .handle((_, failure) -> failure == null))
                .toList();

        assertThat(attempts.stream().filter(TestCluster::get)).hasSize(1);
        assertThat(nodes.catalog.definitions).hasSize(2);
    }

    /** The controller keeps no turn for a node whose change it has refused, so one that is slower to make the next can always lose. */
    @Test
    void expectedFailureAnOvertakenChangeLosesToEveryLaterOneThatIsQuicker() {
        startWithTable();
        TableDefinition table = READINGS;

        for (int round = 0; round < 3; round++) {
            TableDefinition slow = Tables.withView(table, "slow");
            table = Tables.withView(table, "quick" + round);
            get(nodes.cluster("n1").alterTable(table, soon()));

            assertFails(nodes.cluster("n2").alterTable(slow, soon()), ErrorCode.UNAVAILABLE, "meanwhile");
        }
    }

    @Test
    void aCreateOutlivesTheLeaderThatBeganIt() {
        startWithTable();
        String leader = nodes.leader();
        nodes.catalog.failure = ErrorCode.UNAVAILABLE;
        nodes.catalog.attempts.set(0);
        CompletableFuture<Void> creating = nodes.cluster(
                        nodes.votersOtherThan(leader).getFirst())
                .createTable(Tables.table(12, "notes", 3), soon());
        await("the catalog is asked", () -> nodes.catalog.attempts.get() > 0);
        assertThat(nodes.current().findTable("notes")).isEmpty();

        nodes.kill(leader);
        nodes.catalog.failure = null;

        get(creating);
        assertThat(nodes.awaitLeaders().findTable("notes")).isPresent();
    }

    @Test
    void aLeaderThatAloneCannotReachTheStoreGivesWay() {
        startWithTable();
        String cutOff = nodes.leader();
        nodes.cutFromStore.add(cutOff);
        nodes.part(cutOff).reportImpaired(true);

        await("another voter leads", () -> nodes.votersOtherThan(cutOff).contains(String.valueOf(nodes.leader())));

        get(nodes.cluster(nodes.votersOtherThan(cutOff).getFirst()).createTable(Tables.table(12, "notes", 3), soon()));
        assertThat(nodes.catalog.definitions).containsKey(12L);
    }

    @Test
    void aDefinitionThatTheCatalogRefusesHoldsNothingUp() {
        startWithTable();
        nodes.catalog.failure = ErrorCode.INVALID_SQL;
        assertFails(
                nodes.cluster("n1").createTable(Tables.table(12, "bad", 3), soon()), ErrorCode.INVALID_SQL, "will not");

        nodes.catalog.failure = null;
        nodes.create(Tables.table(13, "good", 3));
        assertThat(nodes.current().tables()).containsOnlyKeys(11L, 13L);
    }

    @Test
    void anEditThatTheOutageHasCaughtHalfWayIsOfUnknownOutcome() {
        startWithTable();
        nodes.catalog.failure = ErrorCode.UNAVAILABLE;
        CompletableFuture<Void> started = nodes.cluster("n1").createTable(Tables.table(12, "notes", 3), soon());
        await("it is in the record", () -> nodes.record().tables().size() == 2);
        nodes.store.setDown(true);

        assertThatThrownBy(() -> get(started))
                .hasMessageContaining("has started")
                .isInstanceOfSatisfying(
                        TidewaterException.class,
                        failure -> assertThat(failure.problem().outcome()).isEqualTo(Outcome.UNKNOWN));

        nodes.catalog.failure = null;
        nodes.store.setDown(false);
        nodes.awaitState("it is made", state -> state.tables().containsKey(12L));
    }

    @Test
    void aMarkFitsWhenCredentialsAreFull() {
        nodes.start(VOTERS);
        ControlPart part = nodes.part("n1");
        get(part.putCredential("a", "x".repeat((1 << 20) - 4), soon()));
        assertFails(part.putCredential("b", "x", soon()), ErrorCode.TOO_LARGE, "credentials");

        get(part.putCredential("mark", ClusterRecord.MARK, soon()));
        get(part.removeCredential("b", soon()));

        assertThat(part.credentials()).containsOnlyKeys("a", "mark");
    }

    @Test
    void nothingIsAcknowledgedWhileTheStoreIsDown() {
        startWithTable();
        nodes.store.setDown(true);
        assertFails(
                nodes.part("n1").putCredential("a", "b", Deadline.afterMillis(1_000)),
                ErrorCode.UNAVAILABLE,
                "Gave up");
        assertThat(nodes.part("n1").credentials()).isEmpty();

        nodes.store.setDown(false);
        get(nodes.part("n1").putCredential("key", "hash", soon()));
        assertThat(nodes.part("n2").credentials()).containsEntry("key", "hash");
        get(nodes.part("n3").removeCredential("key", soon()));
        assertThat(nodes.part("n2").credentials()).doesNotContainKey("key");
    }
}
