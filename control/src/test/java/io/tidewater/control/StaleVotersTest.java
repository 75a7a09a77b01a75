package io.tidewater.control;

import static io.tidewater.control.TestCluster.VOTERS;
import static io.tidewater.control.TestCluster.get;
import static io.tidewater.control.TestCluster.soon;
import static io.tidewater.spi.testing.Waiting.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PartitionId;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The voters come back without the changes that made a table and moved all replicas to other nodes. */
class StaleVotersTest extends ClusterFixture {
    private static final List<String> MAJORITY = List.of("n1", "n2");
    private static final List<String> HOLDERS = List.of("n4", "n5", "n6");

    private final List<ClusterState> heard = new CopyOnWriteArrayList<>();
    private long lostVersion;

    @Test
    void aStaleSurvivorTakesThePlacementOfRunningNodes() throws IOException {
        startWithTable();
        moveAllWithoutN3();
        nodes.loseDisks(MAJORITY);

        nodes.start(VOTERS);

        assertReplicasStay();
    }

    @ParameterizedTest
    @ValueSource(strings = {"6", "7"})
    void oldDisksWaitForTheRestartedNodesThatHaveThePlacement(String level) throws IOException {
        nodes.set("cluster.initial_level", level);
        moveAllAndPutBackOldDisks(false);

        nodes.start(VOTERS);
        nodes.awaitWaitingFor("n1", "n4, n5, n6 to say where the replicas are");
        nodes.start(HOLDERS);
        nodes.cluster("n4").subscribe(heard::add);

        assertReplicasStay();
    }

    @Test
    void anOperatorCanDeclareGoneANodeThatIsAskedInVain() throws IOException {
        startWithTable();
        moveAllWithoutN3();
        nodes.loseDisks(List.of("n1", "n2", "n6"));
        nodes.start(VOTERS);
        nodes.awaitWaitingFor("n1", "declare-gone n6");

        get(nodes.part("n1").declareGone("n6", soon()));

        assertThat(nodes.awaitLeaders().members().get("n6").state()).isEqualTo(Member.State.GONE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"6", "7"})
    void logsThatNoNodeCanPlaceWaitForAnOperator(String level) throws IOException {
        nodes.set("cluster.initial_level", level);
        startWithTable();
        moveAllWithoutN3();
        nodes.killAll();
        nodes.loseDisks(MAJORITY);
        for (String id : HOLDERS) {
            Files.delete(root.resolve(id + "/placement"));
        }

        nodes.start(VOTERS);
        nodes.start(HOLDERS);

        nodes.awaitWaitingFor("n1", "n4, n5, n6 hold");
        get(nodes.part("n1").discardLogs(soon()));
        assertThat(nodes.awaitLeaders().tables()).containsOnlyKeys(11L, 12L);
    }

    @Test
    void oldDisksThatAnOperatorHasVouchedForStopForANodeThatRegistersLate() throws IOException {
        startOldDisksAloneInAnOutage(false);
        nodes.trustDisks();
        assertThat(nodes.awaitLeaders().version()).isLessThan(lostVersion);

        nodes.start("n4");
        nodes.cluster("n4").subscribe(heard::add);
        nodes.awaitWaitingFor("n4", "the object store to say what it holds");
        nodes.store.setDown(false);
        nodes.start("n5");
        nodes.start("n6");

        assertReplicasStay();
    }

    /** The risk that {@code trust-disks} states: versions no longer show which state is the later. */
    @Test
    void oldDisksThatAnOperatorHasVouchedForKeepTheirPlacementOnceTheyHaveMadeMoreChangesThanTheyLost()
            throws IOException {
        startOldDisksAloneInAnOutage(false);
        nodes.trustDisks();
        nodes.awaitState("it has overtaken", state -> {
            Assignment assignment = state.table(11).assignments().getFirst();
            if (state.version() <= lostVersion) {
                nodes.cluster(assignment.leader()).requestEpochs(Map.of(new PartitionId(11, 0), assignment.epoch()));
            }
            return state.version() > lostVersion;
        });
        heard.clear();
        nodes.start("n4");
        nodes.cluster("n4").subscribe(heard::add);

        await("n4 has heard", () -> !heard.isEmpty());
        assertThat(heard).noneMatch(StaleVotersTest::isOnHolders);
    }

    @Test
    void oldDisksAloneInAnOutageDecideNothingAndTakeNoWordOnceANodeKnowsBetter() throws IOException {
        startOldDisksAloneInAnOutage(true);
        nodes.awaitWaitingFor("n1", "trust-disks");
        assertFails(nodes.cluster("n1").refresh(Deadline.afterMillis(1_000)), ErrorCode.UNAVAILABLE, "trust-disks");

        nodes.start("n4");
        nodes.cluster("n4").subscribe(heard::add);
        nodes.awaitWaitingFor("n4", "the object store to say what it holds (");
        assertFails(nodes.part("n1").trustDisks(soon()), ErrorCode.INVALID_REQUEST, "the voters' disks lack");
        assertThat(VOTERS).allMatch(id -> nodes.cluster(id).state().equals(ClusterState.UNKNOWN));
        nodes.store.setDown(false);
        nodes.start(List.of("n5", "n6"));

        assertReplicasStay();
    }

    @Test
    void aRevokedKeyDoesNotComeBack() throws IOException {
        startWithTable();
        get(nodes.part("n1").putCredential("key", "hash", soon()));
        saveDisks(VOTERS);
        get(nodes.part("n1").removeCredential("key", soon()));
        putBackDisks(VOTERS);
        nodes.store.setDown(true);

        nodes.start(VOTERS);

        List<Map<String, String>> served = new CopyOnWriteArrayList<>();
        ControlPart part = nodes.part("n1");
        part.cluster().subscribe(_ -> served.add(part.credentials()));
        nodes.awaitWaitingFor("n1", "trust-disks");
        nodes.store.setDown(false);
        nodes.awaitLeaders();
        assertThat(served).isNotEmpty().allMatch(Map::isEmpty);
    }

    /** The record has no more than their names, and the old disks have never heard of them. */
    @Test
    void movesToSparesThatTheStoreHasMissedAreFound() throws IOException {
        moveAllInAnOutageAndPutBackOldDisks();

        nodes.start(VOTERS);
        nodes.awaitWaitingFor("n1", "n4, n5, n6 to say where the replicas are");
        nodes.start(HOLDERS);
        nodes.cluster("n4").subscribe(heard::add);

        assertReplicasStay();
    }

    @Test
    void logsThatAreLaterThanEverySavedPlacementAreNotDiscarded() throws IOException {
        moveAllInAnOutageAndPutBackOldDisks();
        for (String id : HOLDERS) {
            Files.delete(root.resolve(id + "/placement"));
        }

        nodes.start(VOTERS);
        nodes.start(HOLDERS);

        nodes.awaitWaitingFor("n4", "what the logs on n4, n5, n6 hold");
        assertFails(nodes.part("n1").trustDisks(soon()), ErrorCode.INVALID_REQUEST, "the voters' disks lack");
        assertThat(nodes.cluster("n4").state()).isEqualTo(ClusterState.UNKNOWN);
    }

    @Test
    void aNodeGetsNoReplicaBeforeTheRecordListsIt() {
        startWithTable();
        nodes.readsMayGo = new CompletableFuture<>();
        nodes.start("n4");
        nodes.awaitState("n4 has joined", state -> state.members().containsKey("n4"));

        assertFails(nodes.part("n1").drain("n1", soon()), ErrorCode.INVALID_REQUEST, "would leave 2 ingest nodes");

        nodes.readsMayGo.complete(null);
        await("the record lists it", () -> nodes.record().ingestNodes().contains("n4"));
        nodes.drain("n1");
    }

    @Test
    void aNodeThatWasRemovedInAnOutageIsNotWaitedFor() {
        startWithTable();
        nodes.start("n4");
        await("the record lists it", () -> nodes.record().ingestNodes().contains("n4"));
        nodes.store.setDown(true);
        nodes.drain("n4");
        nodes.awaitState(
                "it holds nothing",
                state -> state.table(11).assignments().stream()
                        .allMatch(held -> held.isActive() && !held.replicas().contains("n4")));
        nodes.kill("n4");
        nodes.awaitState(
                "it is down", state -> !state.members().get("n4").state().isRunning());
        get(nodes.part("n1").remove("n4", soon()));
        get(nodes.part("n1").declareGone("n4", soon()));
        nodes.killAll();
        nodes.store.setDown(false);

        nodes.start(VOTERS);

        assertThat(nodes.awaitLeaders().members()).containsOnlyKeys(VOTERS);
    }

    @Test
    void aRollingRestartNeedsNoStoreAndSkipsNoEpochs() {
        ClusterState before = startWithTable();
        nodes.store.setDown(true);

        for (String id : VOTERS) {
            nodes.kill(id);
            nodes.start(id);
            nodes.awaitVoting(id);
            nodes.awaitLeaders();
        }

        assertThat(nodes.current().version()).isLessThan(before.version() + 1_000);
    }

    @Test
    void aLeaderThatAloneCannotReachTheStoreAfterARestartOfAllGivesWay() {
        startWithTable();
        nodes.kill("n3");
        get(nodes.part("n1").putCredential("later", "entry", soon()));
        nodes.killAll();
        // Only these two can win the first election.
        nodes.cutFromStore.addAll(MAJORITY);

        nodes.start(VOTERS);

        nodes.awaitLeaders();
    }

    private void moveAllInAnOutageAndPutBackOldDisks() throws IOException {
        startWithTable();
        nodes.create(Tables.table(12, "notes", 3));
        saveDisks(VOTERS);
        nodes.start(HOLDERS);
        await("the record lists them", () -> nodes.record().ingestNodes().containsAll(HOLDERS));
        nodes.store.setDown(true);
        VOTERS.forEach(nodes::drain);
        nodes.awaitState("all has moved", StaleVotersTest::isOnHolders);
        HOLDERS.forEach(id -> get(nodes.cluster(id).refresh(soon())));
        awaitSavedPlacements();
        putBackDisks(VOTERS);
        nodes.store.setDown(false);
    }

    private void awaitSavedPlacements() {
        HOLDERS.forEach(id -> await(
                id + " has saved its placement", () -> nodes.savedHolders(id).equals(Set.copyOf(HOLDERS))));
    }

    private void saveDisks(List<String> voters) throws IOException {
        nodes.killAll();
        for (String id : voters) {
            nodes.saveDisk(id);
        }
        nodes.start(VOTERS);
        VOTERS.forEach(nodes::awaitVoting);
        nodes.awaitLeaders();
    }

    private void saveDisksInTurn() throws IOException {
        for (String id : VOTERS) {
            nodes.kill(id);
            nodes.saveDisk(id);
            nodes.start(id);
            nodes.awaitVoting(id);
            nodes.awaitLeaders();
        }
    }

    private void putBackDisks(List<String> voters) throws IOException {
        nodes.killAll();
        for (String id : voters) {
            nodes.putBackDisk(id);
        }
    }

    private void startOldDisksAloneInAnOutage(boolean lackALeap) throws IOException {
        moveAllAndPutBackOldDisks(lackALeap);
        nodes.store.setDown(true);
        nodes.start(VOTERS);
    }

    /** @param lackALeap whether a restart of all voters is among the lost changes, which puts the old disks 2^32 versions behind */
    private void moveAllAndPutBackOldDisks(boolean lackALeap) throws IOException {
        startWithTable();
        if (lackALeap) {
            saveDisks(VOTERS);
        } else {
            saveDisksInTurn();
        }
        moveAllWithoutN3();
        putBackDisks(VOTERS);
    }

    private void moveAllWithoutN3() {
        nodes.awaitLeaders();
        nodes.kill("n3");
        nodes.start(HOLDERS);
        await("the record lists them", () -> nodes.record().ingestNodes().containsAll(HOLDERS));
        VOTERS.forEach(nodes::drain);
        nodes.create(Tables.table(12, "notes", 3));
        nodes.awaitState("all has moved", StaleVotersTest::isOnHolders);
        HOLDERS.forEach(id -> get(nodes.cluster(id).refresh(soon())));
        awaitSavedPlacements();
        long version = nodes.cluster("n4").state().version();
        lostVersion = version;
        nodes.cluster("n4").subscribe(state -> {
            if (state.version() >= version) {
                heard.add(state);
            }
        });
    }

    @Override
    ClusterState startWithTable() {
        nodes.start(VOTERS);
        VOTERS.forEach(nodes::awaitVoting);
        nodes.create(Tables.table(11, "readings", 1));
        return nodes.awaitLeaders();
    }

    private void assertReplicasStay() {
        ClusterState after = nodes.awaitLeaders();
        assertThat(after.incarnation()).isEqualTo(1);
        assertThat(after.tables()).containsOnlyKeys(11L, 12L);
        await("n4 has heard", () -> !heard.isEmpty() && heard.getLast().version() >= after.version());
        assertThat(heard).allMatch(StaleVotersTest::isOnHolders);
    }

    private static boolean isOnHolders(ClusterState state) {
        return Tables.assignments(state)
                .allMatch(assignment -> assignment.isActive() && HOLDERS.containsAll(assignment.replicas()));
    }
}
