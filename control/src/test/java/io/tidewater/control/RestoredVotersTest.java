package io.tidewater.control;

import static io.tidewater.control.TestCluster.VOTERS;
import static io.tidewater.control.TestCluster.get;
import static io.tidewater.control.TestCluster.soon;
import static io.tidewater.spi.testing.Waiting.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Voters whose disks are of different incarnations, after a restore or a rehearsal of one. */
class RestoredVotersTest extends ClusterFixture {
    private static final List<String> OLD = List.of("n1", "n2");

    private byte[] recordBeforeRestore = {};

    /** The third voter answers from the later incarnation, which the store cannot confirm. */
    @Test
    void disksFromBeforeARestoreDoNotGoOnWithoutAVoterThatWasGoneThen() throws IOException {
        long restored = putBackDisksFromBeforeARestoreInAnOutage(Map.of());

        nodes.start(OLD);

        for (String id : OLD) {
            await(
                    id + " has heard n3",
                    () -> nodes.cluster(id).holdsLease()
                            || String.valueOf(nodes.part(id).describe().votingTrouble())
                                    .contains("the object store to confirm"));
        }
        assertThat(OLD).noneMatch(id -> nodes.cluster(id).holdsLease());
        nodes.store.setDown(false);
        assertThat(nodes.awaitLeaders().incarnation()).isEqualTo(restored);
    }

    /** Nothing that the two can reach knows of the restore. */
    @Test
    void disksFromBeforeARestoreWaitWhileTheStoreAndTheLaterVoterAreSilent() throws IOException {
        long restored = putBackDisksFromBeforeARestoreInAnOutage(Map.of());
        nodes.kill("n3");

        nodes.start(OLD);

        assertFails(nodes.cluster("n1").refresh(Deadline.afterMillis(4_000)), ErrorCode.UNAVAILABLE, "declare-gone n3");
        assertThat(OLD).noneMatch(id -> nodes.cluster(id).holdsLease());
        nodes.store.setDown(false);
        assertFails(nodes.cluster("n1").refresh(Deadline.afterMillis(3_000)), ErrorCode.UNAVAILABLE, "Gave up");
        nodes.start("n3");
        assertThat(nodes.awaitLeaders().incarnation()).isEqualTo(restored);
    }

    @Test
    void aColdStartWithoutAGoneVoterWaitsForTheStoreAndOneVotersRestartDoesNot() {
        startWithTable();
        nodes.kill("n3");
        get(nodes.part("n1").declareGone("n3", soon()));
        get(nodes.cluster("n2").refresh(soon()));
        nodes.store.setDown(true);
        nodes.kill("n2");
        nodes.start("n2");
        get(nodes.cluster("n2").refresh(soon()));

        nodes.kill(OLD);
        nodes.start(OLD);
        nodes.awaitWaitingFor("n1", "the object store to confirm that they are still gone");
        nodes.store.setDown(false);

        assertThat(nodes.awaitLeaders().tables()).containsOnlyKeys(11L);
    }

    @Test
    void disksFromBeforeARestoreStopForGoodOnceTheLaterVoterStarts() throws IOException {
        serveFromOldDisks();

        nodes.start("n3");

        await(
                "both have logged it",
                () -> OLD.stream().allMatch(id -> nodes.part(id).hasLoggedSuccessor()));
        nodes.kill("n3");
        await(
                "neither serves",
                () -> OLD.stream().noneMatch(id -> nodes.cluster(id).holdsLease()));
        nodes.kill(OLD);
        nodes.start(OLD);
        nodes.part("n1").declareGone("n3", soon());
        nodes.awaitWaitingFor("n1", "the object store to say what it holds (");
        assertFails(
                nodes.part("n1").trustDisks(soon()), ErrorCode.INVALID_REQUEST, "changes that the voters' disks lack");
        assertThat(OLD).noneMatch(id -> nodes.cluster(id).holdsLease());
    }

    @Test
    void aRehearsalsVoterStopsNobodyInAnOutage() throws IOException {
        putBackDisksFromBeforeARestoreInAnOutage(Map.of("n1", "a copy", "n2", "a copy", "n3", "a copy"));

        startOnAnOperatorsWord();

        await("the leader has long tried the store", () -> nodes.namesFailure("The object store is down"));
        await("both serve", () -> OLD.stream().allMatch(id -> nodes.cluster(id).holdsLease()));
        assertThat(OLD).noneMatch(id -> nodes.part(id).hasLoggedSuccessor());
    }

    @Test
    void aRehearsalsFolderWithTheRealSettingsStopsNobodyInAnOutage() throws IOException {
        putBackDisksFromBeforeARestoreInAnOutage(Map.of("n1", "a copy", "n2", "a copy", "n3", "a copy"));
        nodes.kill("n3");
        nodes.storeNames.remove("n3");
        nodes.store.setDown(false);
        nodes.store.put(RECORD, recordBeforeRestore, soon());
        nodes.start(OLD);
        await("both serve", () -> OLD.stream().allMatch(id -> nodes.cluster(id).holdsLease()));
        nodes.start("n3");
        await(
                "n3 has proved the store",
                () -> !String.valueOf(nodes.part("n3").describe().waitingFor()).contains("proof that"));
        nodes.store.setDown(true);

        nodes.kill(OLD);
        startOnAnOperatorsWord();

        await("the leader has long tried the store", () -> nodes.namesFailure("The object store is down"));
        assertThat(OLD).noneMatch(id -> nodes.part(id).hasLoggedSuccessor());
        await("both serve", () -> OLD.stream().allMatch(id -> nodes.cluster(id).holdsLease()));
    }

    /** That voter's folder is just what a real restore leaves, so only the store can refute it. */
    @Test
    void expectedFailureAVoterFromARehearsalAtTheStoresAddressStopsASoundClusterInAnOutage() throws IOException {
        serveFromOldDisks();
        nodes.cutFromStore.addAll(VOTERS);
        nodes.store.setDown(false);
        nodes.store.put(RECORD, recordBeforeRestore, soon());

        nodes.start("n3");

        await("both stop", () -> OLD.stream().allMatch(id -> nodes.part(id).hasLoggedSuccessor()));
        assertFails(nodes.cluster("n1").refresh(Deadline.afterMillis(500)), ErrorCode.UNAVAILABLE, "Gave up");
        nodes.cutFromStore.clear();
        assertThat(nodes.current().incarnation()).isEqualTo(1);
    }

    private void serveFromOldDisks() throws IOException {
        putBackDisksFromBeforeARestoreInAnOutage(Map.of());
        nodes.kill("n3");
        startOnAnOperatorsWord();
        await("both serve", () -> OLD.stream().allMatch(id -> nodes.cluster(id).holdsLease()));
    }

    private void startOnAnOperatorsWord() {
        nodes.start(OLD);
        CompletableFuture<Void> declared = nodes.part("n1").declareGone("n3", soon());
        nodes.trustDisks();
        get(declared);
    }

    /** Those disks have n3 as gone. It alone runs on, in the incarnation that is returned. */
    private long putBackDisksFromBeforeARestoreInAnOutage(Map<String, String> laterStoreNames) throws IOException {
        startWithTable();
        nodes.kill("n3");
        get(nodes.part("n1").declareGone("n3", soon()));
        get(nodes.cluster("n2").refresh(soon()));
        nodes.kill(OLD);
        for (String id : OLD) {
            nodes.saveDisk(id);
        }
        recordBeforeRestore = nodes.store.get(RECORD, soon()).orElseThrow().bytes();
        nodes.loseDisks(VOTERS);
        nodes.storeNames.putAll(laterStoreNames);
        nodes.start(VOTERS);
        get(nodes.part("n3").discardLogs(soon()));
        long restored = nodes.awaitLeaders().incarnation();
        get(nodes.cluster("n3").refresh(soon()));
        nodes.kill(OLD);
        for (String id : OLD) {
            nodes.putBackDisk(id);
            nodes.logs.remove(id);
            nodes.storeNames.remove(id);
        }
        nodes.store.setDown(true);
        return restored;
    }
}
