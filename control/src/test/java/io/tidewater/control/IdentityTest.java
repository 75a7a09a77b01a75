package io.tidewater.control;

import static io.tidewater.control.TestCluster.VOTERS;
import static io.tidewater.control.TestCluster.get;
import static io.tidewater.control.TestCluster.soon;
import static io.tidewater.spi.testing.Waiting.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.raft.ChecksummedFile;
import io.tidewater.control.store.RecordStore;
import io.tidewater.core.wire.Records;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Folders, stores and clusters that do not belong together. */
class IdentityTest extends ClusterFixture {
    @Test
    void aNodeWithAnotherStoreStaysOutWithItsFolderOrWithout() throws IOException {
        startWithTable();
        MemoryObjectStore mistyped = new MemoryObjectStore() {
            @Override
            public String address() {
                return "s3://memory/typo";
            }
        };
        nodes.kill("n3");
        nodes.otherStores.put("n3", mistyped);
        nodes.start("n3");
        nodes.awaitWaitingFor("n3", "does not hold that cluster");

        nodes.kill("n3");
        nodes.wipe("n3");
        nodes.start("n3");
        nodes.awaitWaitingFor("n3", "voters n1, n2 do not see what this node wrote");
        assertThat(nodes.current().members().get("n3").runId()).isNotEqualTo(nodes.runId("n3"));
        assertThat(mistyped.get(RECORD, soon())).isEmpty();
    }

    @Test
    void nodesThatAreLeftOnTheOldCopyOfAStoreStayOutWhetherTheyRestartOrRunOn() {
        startWithTable();
        nodes.start(List.of("n4", "n5"));
        await(
                "all have joined",
                () -> Stream.of("n1", "n2", "n3", "n4", "n5")
                        .allMatch(id -> Files.exists(root.resolve(id + "/membership"))));
        nodes.kill(List.of("n1", "n2", "n3", "n4"));
        moveVotersToACopy();

        nodes.start(List.of("n1", "n2", "n3", "n4"));

        nodes.awaitWaitingFor("n4", "do not see what this node wrote");
        get(nodes.part("n5").whenReplaced());
        assertThat(nodes.cluster("n5").holdsLease()).isFalse();
    }

    @Test
    void nodesThatKnowOneStoreByDifferentNamesRestartInAnOutage() {
        VOTERS.forEach(id -> nodes.storeNames.put(id, "the proxy of " + id));
        startWithTable();
        await("all have joined", () -> VOTERS.stream().allMatch(id -> Files.exists(root.resolve(id + "/membership"))));
        nodes.killAll();
        nodes.store.setDown(true);

        nodes.start(VOTERS);
        nodes.trustDisks();

        nodes.awaitLeaders();
    }

    @Test
    void nodesThatKnowOneStoreByDifferentNamesAreUpgradedInAnOutageAndCommitOnceItIsProved() throws IOException {
        VOTERS.forEach(id -> nodes.storeNames.put(id, "the proxy of " + id));
        startWithTable();
        await("all have joined", () -> VOTERS.stream().allMatch(id -> Files.exists(root.resolve(id + "/membership"))));
        nodes.killAll();
        record MembershipOfRelease030(long clusterId, String storeAddress) {}
        for (String id : VOTERS) {
            ChecksummedFile.write(
                    root.resolve(id + "/membership"),
                    Records.toBytes(new MembershipOfRelease030(nodes.record().clusterId(), nodes.storeNames.get(id))));
        }
        nodes.store.setDown(true);

        nodes.start(VOTERS);
        nodes.trustDisks();

        nodes.awaitLeaders();
        VOTERS.forEach(id -> get(nodes.cluster(id).refresh(soon())));
        nodes.killAll();
        nodes.start(VOTERS);
        nodes.trustDisks();

        nodes.awaitLeaders();
        assertThat(VOTERS).allMatch(id -> nodes.cluster(id).doubtsStore());
        nodes.store.setDown(false);
        VOTERS.forEach(
                id -> await(id + " has its proof", () -> !nodes.cluster(id).doubtsStore()));
    }

    @Test
    void aNodeThatRunsOnWithItsOldStoreDownDoubtsItOnceTheVotersHaveMoved() {
        startWithTable();
        nodes.start("n4");
        await("n4 has joined", () -> Files.exists(root.resolve("n4/membership")));
        await("it is sure", () -> !nodes.cluster("n4").doubtsStore());
        nodes.kill(VOTERS);
        moveVotersToACopy();
        nodes.store.setDown(true);

        nodes.start(VOTERS);

        await("it doubts", nodes.cluster("n4")::doubtsStore);
        nodes.store.setDown(false);
        get(nodes.part("n4").whenReplaced());
        assertThat(nodes.cluster("n4").doubtsStore()).isTrue();
    }

    @Test
    void noClusterBeginsUnderAPrefixThatOtherEnginesWouldMisread() {
        nodes.otherStores.put("n1", new MemoryObjectStore() {
            @Override
            public String locationOf(String key) {
                return "s3://memory/a#b/" + key;
            }
        });
        nodes.start("n1");
        nodes.awaitWaitingFor("n1", "store.prefix cannot hold");
    }

    @Test
    void aFolderOfAnotherClusterStaysOutEvenWhileTheStoreIsDown() throws IOException {
        startWithTable();
        try (TestCluster other = new TestCluster(root.resolve("other"))) {
            other.start(VOTERS);
            other.start("n4");
            await("n4 has joined", () -> Files.exists(root.resolve("other/n4/membership")));
        }
        Files.move(root.resolve("other/n4"), root.resolve("n4"));
        nodes.cutFromStore.add("n4");
        nodes.start("n4");
        nodes.awaitWaitingFor("n4", "empty the folder of node n4");
        assertThat(nodes.current().members()).doesNotContainKey("n4");
    }

    @Test
    void aKeptProofLetsNodesRestartInAnOutageButANewNodeWaits() {
        startWithTable();
        await("all have joined", () -> VOTERS.stream().allMatch(id -> Files.exists(root.resolve(id + "/membership"))));
        nodes.killAll();
        nodes.store.setDown(true);
        nodes.start(List.of("n1", "n2", "n3", "n4"));
        nodes.awaitWaitingFor("n4", "store is down");
        nodes.trustDisks();
        assertThat(nodes.awaitLeaders().members()).containsOnlyKeys(VOTERS);

        nodes.store.setDown(false);
        nodes.awaitState("n4 joins", state -> state.members().containsKey("n4"));
        await(
                "no probe is left",
                () -> nodes.store.list("cluster/probes/", "", soon()).isEmpty());
    }

    @Test
    void oldFoldersStayOutOfABackupThatIsRestoredInPlace() throws IOException {
        startWithTable();
        await("all have joined", () -> VOTERS.stream().allMatch(id -> Files.exists(root.resolve(id + "/membership"))));
        nodes.killAll();
        plant(nodes.record(), Instant.now());

        nodes.start(VOTERS);
        VOTERS.forEach(id -> nodes.awaitWaitingFor(id, "does not hold that cluster"));
    }

    @Test
    void votersThatComeBackOneByOneFromARestoredBackupKeepTheirLogs() throws IOException {
        comeBackFromATrialOn(trial -> new RecordStore(trial).plant(nodes.record(), Instant.now()));
    }

    /** The trial has the cluster's own ID. */
    @Test
    void votersThatComeBackOneByOneFromAPlainCopyKeepTheirLogs() throws IOException {
        comeBackFromATrialOn(trial ->
                trial.put(RECORD, nodes.store.get(RECORD, soon()).orElseThrow().bytes(), soon()));
    }

    @Test
    void emptyVotersOnAnEmptyStoreTakeNoStateFromTheClusterBefore() throws IOException {
        startWithTable();
        List<String> first = List.of("n1", "n2");
        nodes.loseDisks(first);
        MemoryObjectStore empty = secondStore();
        VOTERS.forEach(id -> nodes.otherStores.put(id, empty));

        nodes.start(first);
        awaitVotersWaitingForTheThird();
        nodes.loseDisks(List.of("n3"));
        nodes.start("n3");

        assertThat(nodes.current().tables()).isEmpty();
    }

    private void comeBackFromATrialOn(Consumer<MemoryObjectStore> fill) throws IOException {
        long incarnation = startWithTable().incarnation();
        await("the store vouches for them", () -> nodes.isVouchedFor("first"));
        MemoryObjectStore trial = secondStore();
        fill.accept(trial);
        nodes.create(Tables.table(12, "notes", 3));
        nodes.killAll();
        for (String id : VOTERS) {
            nodes.saveDisk(id);
            nodes.wipe(id);
            nodes.otherStores.put(id, trial);
        }
        nodes.start(VOTERS);
        assertThat(nodes.awaitLeaders().incarnation()).isGreaterThan(incarnation);

        for (String id : VOTERS) {
            if (id.equals("n3")) {
                awaitVotersWaitingForTheThird();
            }
            nodes.kill(id);
            nodes.putBackDisk(id);
            nodes.logs.put(id, incarnation);
            nodes.otherStores.remove(id);
            nodes.start(id);
        }

        assertThat(nodes.awaitLeaders().tables()).containsOnlyKeys(11L, 12L);
        assertThat(VOTERS).allSatisfy(id -> assertThat(root.resolve(id)).isDirectoryNotContaining("glob:**unused*"));
    }

    private void awaitVotersWaitingForTheThird() {
        for (String id : List.of("n1", "n2")) {
            await(
                    id + " has heard the other, and not n3",
                    () -> String.valueOf(nodes.part(id).describe().votingTrouble())
                            .contains("voters n3 to answer"));
        }
    }

    private static MemoryObjectStore secondStore() {
        return new MemoryObjectStore() {
            @Override
            public String address() {
                return "s3://memory/second";
            }
        };
    }

    @Test
    void aNodeThatHasRunSinceTheFirstStartStaysOutOfARestoredBackup() throws IOException {
        nodes.start("n4");
        startWithTable();
        get(nodes.cluster("n4").refresh(soon()));
        nodes.loseDisks(VOTERS);
        plant(nodes.record(), Instant.now());

        nodes.start(VOTERS);
        get(nodes.part("n1").discardLogs(soon()));

        nodes.awaitWaitingFor("n4", "empty the folder of node n4");
        assertThat(nodes.awaitLeaders().members()).containsOnlyKeys(VOTERS);
    }

    private void moveVotersToACopy() {
        MemoryObjectStore copy = secondStore();
        copy.put(RECORD, nodes.store.get(RECORD, soon()).orElseThrow().bytes(), soon());
        VOTERS.forEach(id -> nodes.otherStores.put(id, copy));
    }
}
