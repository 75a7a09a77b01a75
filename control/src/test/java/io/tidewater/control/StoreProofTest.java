package io.tidewater.control;

import static io.tidewater.control.TestCluster.VOTERS;
import static io.tidewater.control.TestCluster.get;
import static io.tidewater.control.TestCluster.soon;
import static io.tidewater.spi.testing.Waiting.await;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.store.RecordStore;
import io.tidewater.core.Deadline;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A copy of a store has its probes too. */
class StoreProofTest extends ClusterFixture {
    private static final String PROBES = "cluster/probes/";

    @Test
    void aProbeThatIsCopiedWithTheStoreProvesNothing() {
        startWaitingNode();

        moveVotersTo(new MemoryObjectStore());

        assertStaysOut();
    }

    @Test
    void aCopyThatKeepsUpWithTheOldStoreProvesNothing() {
        startWaitingNode();

        moveVotersTo(new MemoryObjectStore() {
            @Override
            public synchronized Optional<Versioned> get(String key, Deadline deadline) {
                return super.get(key, deadline).or(() -> nodes.store.get(key, deadline));
            }
        });

        assertStaysOut();
    }

    @Test
    void aNodeWhoseProbeIsLostWritesAnother() {
        startWaitingNode();
        nodes.store.delete(
                nodes.store.list(PROBES, "", soon()).stream()
                        .map(ObjectStore.Entry::key)
                        .toList(),
                soon());

        nodes.start(VOTERS);

        await("n4 has joined", this::hasJoined);
    }

    /** The copy has the cluster's ID and incarnation, and the longer log. */
    @Test
    void votersThatComeBackOneByOneFromCopiedFoldersTakeNothingFromTheCopy() throws IOException {
        rehearseOn(new MemoryObjectStore());
        nodes.create(Tables.table(12, "rehearsed", 3));

        comeBack(List.of("n1", "n2"));
        get(nodes.part("n3").whenReplaced());
        comeBack(List.of("n3"));

        assertThat(nodes.awaitLeaders().tables()).containsOnlyKeys(11L);
    }

    @Test
    void aNodeThatRunsOnACopyIsNotAdmitted() throws IOException {
        MemoryObjectStore copy = new MemoryObjectStore();
        rehearseOn(copy);
        nodes.otherStores.put("n4", copy);
        nodes.storeNames.put("n4", "s3://memory/copy");
        startSureNode();

        comeBack(VOTERS);

        await(
                "n4 is let in or gives up",
                () -> nodes.part("n4").whenReplaced().isDone()
                        || nodes.cluster("n1").state().members().containsKey("n4"));
        assertThat(nodes.current().members()).containsOnlyKeys(VOTERS);
    }

    @Test
    void aNodeGoesOnCommittingThoughItsOnlyVoterHasAnotherNameForTheStore() {
        startWithSureNode();
        nodes.kill("n3");
        nodes.storeNames.put("n3", "its own proxy");
        nodes.start("n3");
        nodes.awaitVoting("n3");

        nodes.kill(List.of("n1", "n2"));

        await("n4 misses the controller", () -> !nodes.cluster("n4").hearsController());
        Deadline end = Deadline.afterMillis(5_000);
        await("it has asked the voters several times", end::hasPassed);
        await("it is sure", () -> !nodes.cluster("n4").doubtsStore());
    }

    @Test
    void expectedFailureOfANodeThatKeepsADeadEndpointWhichTheVotersHaveLeft() {
        startWithSureNode();
        nodes.kill(VOTERS);
        nodes.cutFromStore.add("n4");
        VOTERS.forEach(id -> nodes.storeNames.put(id, "the new endpoint"));

        nodes.start(VOTERS);
        goOnWithoutN4();
        nodes.create(Tables.table(12, "notes", 3));

        await("it doubts", nodes.cluster("n4")::doubtsStore);
        await("it has no lease", () -> !nodes.cluster("n4").holdsLease());
        assertThat(nodes.cluster("n4").state().tables()).doesNotContainKey(12L);
    }

    /** As with cloned disks, or under a snapshot that is rolled back later. */
    @Test
    void aNodeWhoseStoreIsDownFollowsNoRehearsalInTheVotersOwnFolders() {
        startWithSureNode();
        nodes.kill(VOTERS);
        nodes.cutFromStore.add("n4");

        moveVotersTo(new MemoryObjectStore());

        assertDoesNotFollow();
    }

    @Test
    void aNodeInACopiedFolderFollowsNoVotersThatHaveLeftItsStore() throws IOException {
        startWithSureNode();
        nodes.kill("n4");
        nodes.saveDisk("n4");
        nodes.putBackDisk("n4");
        startSureNode();
        await("it serves", nodes.cluster("n4")::holdsLease);
        nodes.kill(VOTERS);
        nodes.cutFromStore.add("n4");

        moveVotersTo(new MemoryObjectStore());

        assertDoesNotFollow();
    }

    @Test
    void aNodeWhoseStoreIsDownFollowsNoVotersInCopiedFolders() throws IOException {
        startWithSureNode();
        nodes.kill(VOTERS);
        nodes.cutFromStore.add("n4");
        for (String id : VOTERS) {
            nodes.saveDisk(id);
            nodes.putBackDisk(id);
        }

        moveVotersTo(new MemoryObjectStore());

        assertDoesNotFollow();
    }

    /** The folders are the very ones that the rehearsal ran in, as after a file system's snapshot is rolled back. */
    @Test
    void aNodeWhoseCopyIsDownFollowsNoVotersThatWereRolledBack() throws IOException {
        MemoryObjectStore copy = new MemoryObjectStore();
        rehearseOn(copy);
        nodes.otherStores.put("n4", copy);
        nodes.storeNames.put("n4", "s3://memory/copy");
        startSureNode();
        nodes.kill(VOTERS);
        copy.setDown(true);
        for (String id : VOTERS) {
            Files.copy(root.resolve(id + "-old/membership"), root.resolve(id + "/membership"), REPLACE_EXISTING);
            nodes.otherStores.remove(id);
            nodes.storeNames.remove(id);
        }

        nodes.start(VOTERS);
        goOnWithoutN4();

        assertDoesNotFollow();
    }

    @Test
    void aNodeThatRunsOnFollowsVotersThatComeBackWithAnotherNameForItsStore() {
        startWithSureNode();
        nodes.kill(VOTERS);
        VOTERS.forEach(id -> nodes.storeNames.put(id, "the proxy of " + id));

        nodes.start(VOTERS);
        nodes.create(Tables.table(12, "notes", 3));

        await("n4 hears of it", () -> nodes.cluster("n4").state().tables().containsKey(12L));
        await("it is sure", () -> !nodes.cluster("n4").doubtsStore());
        assertThat(nodes.part("n4").whenReplaced()).isNotDone();
    }

    private void startWithSureNode() {
        startWithTable();
        awaitVotersJoined();
        startSureNode();
    }

    private void awaitVotersJoined() {
        await(
                "the voters have joined",
                () -> VOTERS.stream().allMatch(id -> Files.exists(root.resolve(id + "/membership"))));
    }

    private void startSureNode() {
        nodes.start("n4");
        await("n4 has joined", this::hasJoined);
        await("it is sure", () -> !nodes.cluster("n4").doubtsStore());
        RecordStore own = new RecordStore(nodes.otherStores.getOrDefault("n4", nodes.store));
        await("it is listed", () -> own.find().orElseThrow().ingestNodes().contains("n4"));
    }

    private void assertDoesNotFollow() {
        nodes.create(Tables.table(12, "notes", 3));
        Cluster node = nodes.cluster("n4");
        await("it doubts", node::doubtsStore);
        Deadline end = Deadline.afterMillis(5_000);
        await("it has asked the voters several times", end::hasPassed);
        assertThat(node.state().tables()).doesNotContainKey(12L);
    }

    private void rehearseOn(MemoryObjectStore copy) throws IOException {
        startWithTable();
        awaitVotersJoined();
        await("the store vouches for them", () -> nodes.isVouchedFor("first"));
        nodes.killAll();
        for (String id : VOTERS) {
            nodes.saveDisk(id);
        }
        moveVotersTo(copy);
        VOTERS.forEach(nodes::awaitVoting);
    }

    private void comeBack(List<String> ids) throws IOException {
        nodes.kill(ids);
        for (String id : ids) {
            nodes.putBackDisk(id);
            nodes.otherStores.remove(id);
            nodes.storeNames.remove(id);
            nodes.start(id);
        }
    }

    private void startWaitingNode() {
        startWithTable();
        nodes.killAll();
        nodes.start("n4");
        nodes.awaitWaitingFor("n4", "most voters must be up");
    }

    private void moveVotersTo(MemoryObjectStore copy) {
        for (ObjectStore.Entry entry : nodes.store.list("", "", soon())) {
            nodes.store.get(entry.key(), soon()).ifPresent(object -> copy.put(entry.key(), object.bytes(), soon()));
        }
        for (String id : VOTERS) {
            nodes.otherStores.put(id, copy);
            nodes.storeNames.put(id, "s3://memory/copy");
        }
        nodes.start(VOTERS);
        if (nodes.record().ingestNodes().contains("n4")) {
            goOnWithoutN4();
        }
        nodes.awaitLeaders();
    }

    /** It may have replicas, and does not talk to voters that have another store. */
    private void goOnWithoutN4() {
        nodes.awaitWaitingFor("n1", "n4 to say where the replicas are");
        get(nodes.part("n1").trustDisks(soon()));
    }

    private void assertStaysOut() {
        await(
                "n4 is let in or refused",
                () -> hasJoined()
                        || String.valueOf(nodes.part("n4").describe().waitingFor())
                                .contains("compare store.url"));
        assertThat(nodes.current().members()).containsOnlyKeys(VOTERS);
    }

    private boolean hasJoined() {
        return Files.exists(root.resolve("n4/membership"));
    }
}
