package io.tidewater.control;

import static io.tidewater.control.TestCluster.VOTERS;
import static io.tidewater.control.TestCluster.get;
import static io.tidewater.control.TestCluster.soon;
import static io.tidewater.spi.testing.Waiting.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.core.Deadline;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.DefinitionsLease;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a cluster does when the store's record is another's, missing or damaged, or shows its voters elsewhere. */
class ClusterRecordTest extends ClusterFixture {
    @Test
    void aSecondClusterOnTheSameStoreWaitsForAnOperatorWhoseWordEndsTheFirst() {
        startWithTable();
        try (TestCluster second = new TestCluster(root.resolve("second"), nodes.store)) {
            second.start(VOTERS);
            second.awaitWaitingFor("n1", "a cluster whose voters are at");
            nodes.create(Tables.table(12, "notes", 3));
            assertThat(record().get("incarnation").asLong()).isEqualTo(1);

            get(second.part("n1").discardLogs(soon()));
            assertThat(second.awaitLeaders().tables()).containsOnlyKeys(11L, 12L);
            nodes.awaitWaitingFor("n1", "replaced by incarnation 2");

            nodes.killAll();
            nodes.readsMayGo = new CompletableFuture<>();
            nodes.start(VOTERS);
            nodes.awaitWaitingFor("n1", "the object store to say what it holds");
            nodes.readsMayGo.complete(null);
            nodes.awaitWaitingFor("n1", "replaced by incarnation 2");
            assertThat(VOTERS).allMatch(id -> nodes.cluster(id).state().equals(ClusterState.UNKNOWN));
            assertThat(record().get("incarnation").asLong()).isEqualTo(2);
        }
    }

    @Test
    void aLeaderWithoutALeaseServesThoughTwoReadsOfTheRecordOutlastALease() {
        startWithTable();
        nodes.killAll();
        nodes.leaderLatencyMillis = DefinitionsLease.MILLIS / 2 + 1;

        nodes.start(VOTERS);

        VOTERS.forEach(id -> await(id + " serves", () -> nodes.cluster(id).holdsLease()));
    }

    @Test
    void aLiveClusterErasesAClaimAndWritesALostRecordAgain() {
        startWithTable();
        long clusterId = record().get("clusterId").asLong();
        assertThat(clusterId).isNotZero();
        nodes.store.put(RECORD, record().put("claim", 7).toString().getBytes(UTF_8), soon());
        await("the claim is erased", () -> record().get("claim").asLong() == 0);

        nodes.store.delete(List.of(RECORD), soon());
        await("the record is back", () -> nodes.store.get(RECORD, soon()).isPresent());
        assertThat(record().get("clusterId").asLong()).isEqualTo(clusterId);
    }

    @Test
    void aDamagedRecordIsAFailureUntilItIsPutBack() {
        startWithTable();
        byte[] whole = nodes.store.get(RECORD, soon()).orElseThrow().bytes();

        nodes.store.put(RECORD, "{".getBytes(UTF_8), soon());
        await("it is named", () -> nodes.namesFailure(RECORD));

        nodes.store.put(RECORD, whole, soon());
        await("it works again", () -> !nodes.namesFailure(RECORD));
    }

    @Test
    void aStoreIsConfirmedOnlyWhileItHoldsThisCluster() {
        startWithTable();
        get(nodes.cluster("n1").confirmStore(soon()));

        nodes.store.put(RECORD, record().put("clusterId", 7).toString().getBytes(UTF_8), soon());

        assertThatThrownBy(() -> get(nodes.cluster("n1").confirmStore(soon())))
                .hasMessageContaining("does not hold this cluster's record");
    }

    /** Nothing that they acknowledge there could become durable. An outage is no sign that the store is theirs again. */
    @Test
    void nodesLoseTheirLeasesOnAnotherClustersStoreUntilTheirOwnIsBack() {
        startWithTable();
        byte[] own = nodes.store.get(RECORD, soon()).orElseThrow().bytes();
        nodes.store.put(RECORD, record().put("clusterId", 7).toString().getBytes(UTF_8), soon());

        await("the controller knows", () -> nodes.namesFailure("holds another cluster"));
        // A leader that falls before it has logged its finding leaves the next one to serve.
        await(
                "it is in the log",
                () -> VOTERS.stream().anyMatch(id -> nodes.part(id).hasLoggedSuccessor()));
        nodes.store.setDown(true);
        Deadline end = Deadline.afterMillis(DefinitionsLease.MILLIS);
        await("earlier leases have run out", end::hasPassed);
        assertThat(VOTERS).noneMatch(id -> nodes.cluster(id).holdsLease());

        nodes.store.setDown(false);
        nodes.store.put(RECORD, own, soon());
        VOTERS.forEach(id -> await(id + " serves", () -> nodes.cluster(id).holdsLease()));
        nodes.create(Tables.table(12, "notes", 3));
    }

    @Test
    void emptyNodesDoNotReplaceAClusterOfAnEarlierReleaseUnasked() throws IOException {
        startWithTable();
        nodes.loseDisks(VOTERS);
        ObjectNode old = record().remove(List.of("clusterId", "voters", "claim", "places"));
        nodes.store.put(RECORD, old.toString().getBytes(UTF_8), soon());

        nodes.start(VOTERS);

        nodes.awaitWaitingFor("n1", "nothing proves that the store's cluster has stopped");
        assertThat(record()).isEqualTo(old);
    }

    @Test
    void tablesWithoutARecordAreNoEmptyStoreAndPuttingItBackEndsTheWait() throws IOException {
        startWithTable();
        nodes.loseDisks(VOTERS);
        byte[] record = nodes.store.get(RECORD, soon()).orElseThrow().bytes();
        nodes.store.delete(List.of(RECORD), soon());
        nodes.store.put("tables/000000000000000b/pointer", new byte[1], soon());

        nodes.start(VOTERS);
        nodes.awaitWaitingFor("n1", RECORD + " is missing");
        nodes.store.put(RECORD, record, soon());

        assertThat(nodes.awaitLeaders().tables()).containsOnlyKeys(11L);
    }

    @Test
    void votersThatHaveLeftTheirMachineServeOnlyOnceTheStoreKnows() throws IOException {
        startWithTable();
        await("all have joined", () -> VOTERS.stream().allMatch(id -> Files.exists(root.resolve(id + "/membership"))));
        await("the store vouches for them", () -> nodes.isVouchedFor("first"));
        nodes.killAll();
        Path elsewhere = Files.createDirectory(root.resolve("moved"));
        for (String id : VOTERS) {
            Files.move(root.resolve(id), elsewhere.resolve(id));
        }
        nodes.logs.clear();
        try (TestCluster moved = new TestCluster(elsewhere, nodes.store)) {
            moved.machine = "second";
            moved.cutFromStore.addAll(VOTERS);
            moved.start(VOTERS);
            moved.awaitWaitingFor("n1", "trust-disks");
            moved.part("n1").trustDisks(soon());
            moved.awaitWaitingFor("n1", "has not been replaced (");
            assertThat(VOTERS).noneMatch(id -> moved.cluster(id).holdsLease());

            moved.cutFromStore.clear();
            moved.awaitLeaders();
            moved.cutFromStore.addAll(VOTERS);
            nodes.start(VOTERS);

            nodes.awaitWaitingFor("n1", "an operator");
            assertThat(nodes.record().incarnation()).isEqualTo(1);
            assertThat(nodes.isVouchedFor("first")).isFalse();
        }
    }

    @Test
    void aMovedVoterThatWinsAnElectionInAnOutageGivesWay() {
        startWithTable();
        await("all have joined", () -> VOTERS.stream().allMatch(id -> Files.exists(root.resolve(id + "/membership"))));
        await("the store vouches for them", () -> nodes.isVouchedFor("first"));
        String stays = nodes.leader();
        nodes.store.setDown(true);
        for (String id : nodes.votersOtherThan(stays)) {
            nodes.kill(id);
            nodes.machines.put(id, "second");
            nodes.start(id);
            nodes.awaitVoting(id);
            nodes.awaitLeaders();
        }

        // Only a moved voter can win now.
        nodes.kill(stays);
        nodes.awaitWaitingFor(nodes.votersOtherThan(stays).getFirst(), "has not been replaced");
        nodes.start(stays);

        nodes.awaitLeaders();
        assertThat(nodes.leader()).isEqualTo(stays);
    }
}
