package io.tidewater.control;

import static io.tidewater.control.TestCluster.VOTERS;
import static io.tidewater.control.TestCluster.get;
import static io.tidewater.control.TestCluster.soon;
import static io.tidewater.spi.testing.Waiting.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.control.leader.Timing;
import io.tidewater.control.raft.CheckedFile;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.control.store.RecordStore;
import io.tidewater.core.Deadline;
import io.tidewater.core.Position;
import io.tidewater.core.schema.Schema;
import io.tidewater.core.wire.Records;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.DefinitionsLease;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Folders, stores and clusters that do not belong together. */
class IdentityTest extends ClusterFixture {
    private static final String RECORD = "cluster/record.json";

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
            nodes.awaitWaitingFor("n1", "has not been replaced");
            nodes.readsMayGo.complete(null);
            nodes.awaitWaitingFor("n1", "replaced by incarnation 2");
            assertThat(VOTERS).allMatch(id -> nodes.cluster(id).state().equals(ClusterState.UNKNOWN));
            assertThat(record().get("incarnation").asLong()).isEqualTo(2);
        }
    }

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
            CheckedFile.write(
                    root.resolve(id + "/membership"),
                    Records.toBytes(new MembershipOfRelease030(nodes.record().clusterId(), nodes.storeNames.get(id))));
        }
        nodes.store.setDown(true);

        nodes.start(VOTERS);

        nodes.awaitLeaders();
        VOTERS.forEach(id -> get(nodes.cluster(id).refresh(soon())));
        nodes.killAll();
        nodes.start(VOTERS);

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
        assertThat(nodes.awaitLeaders().members()).containsOnlyKeys(VOTERS);

        nodes.store.setDown(false);
        nodes.awaitState("n4 joins", state -> state.members().containsKey("n4"));
        await(
                "no probe is left",
                () -> nodes.store.list("cluster/probes/", "", soon()).isEmpty());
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
    void nodesLoseTheirLeasesOnAnotherClustersStoreUntilTheirOwnIsBack() throws IOException {
        startWithTable();
        byte[] own = nodes.store.get(RECORD, soon()).orElseThrow().bytes();
        nodes.store.put(RECORD, record().put("clusterId", 7).toString().getBytes(UTF_8), soon());

        // A leader that is elected during the outage has seen no record, so it serves. The scene needs one term.
        Deadline patience = Deadline.afterMillis(120_000);
        List<String> ballots;
        List<String> serving;
        do {
            nodes.store.setDown(false);
            ballots = nodes.ballots();
            await("the controller knows", () -> nodes.namesFailure("holds another cluster"));
            nodes.store.setDown(true);
            Deadline end = Deadline.afterMillis(DefinitionsLease.MILLIS);
            await("earlier leases have run out", end::hasPassed);
            serving =
                    VOTERS.stream().filter(id -> nodes.cluster(id).holdsLease()).toList();
        } while (!nodes.ballots().equals(ballots) && !patience.hasPassed());
        assertThat(serving).isEmpty();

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

    /** Each draws its first epoch, so there is a third in case two meet by chance. */
    @Test
    void clustersThatGoOnFromOnePlainCopyStartAtOtherEpochs() throws IOException {
        startWithTable();
        int ceiling = nodes.record().epochCeiling();
        byte[] copy = nodes.store.get(RECORD, soon()).orElseThrow().bytes();

        int first = goOnFrom(copy);

        assertThat(first).isGreaterThan(ceiling);
        assertThat(Position.of(first, 0)).isLessThan(1L << 53);
        assertThat(List.of(goOnFrom(copy), goOnFrom(copy))).anyMatch(later -> later != first);
    }

    /** Those tables' pointers are of the incarnation that the record would lead to. */
    @Test
    void aRecordThatIsOlderThanItsTablesLeadsAboveTheirIncarnationAndEpochs() throws IOException {
        startWithTable();
        int issuedSince = nodes.record().epochCeiling() + 1;
        nodes.catalog.highestEpoch = issuedSince;

        int first = goOnFrom(nodes.store.get(RECORD, soon()).orElseThrow().bytes());

        assertThat(first).isGreaterThan(issuedSince + 10_000);
        assertThat(nodes.record().incarnation()).isEqualTo(3);
    }

    @Test
    void aBackupStartsAboveTheEpochsAndSchemasOfItsEarlierRestoresAndOfItsOwnCluster() throws IOException {
        startWithTable();
        ClusterRecord backup = nodes.record();
        Instant takenAt = Instant.now();
        int first = restore(backup, takenAt);
        Schema once = nodes.current().table(11).definition().schema();
        long firstVersion = nodes.current().version();
        assertThat(restore(backup, takenAt)).isGreaterThan(first);
        // Clients keep their routes until they see a higher version, however many changes the first cluster made.
        assertThat(nodes.current().version()).isGreaterThan(firstVersion + 1_000_000);
        Schema twice = nodes.current().table(11).definition().schema();

        assertThat(twice.columns()).isEqualTo(READINGS.schema().columns());
        assertThat(nodes.current().table(11).definition().fieldCount())
                .isEqualTo(READINGS.schema().lastFieldId());
        assertThat(twice.version()).isGreaterThan(once.version());
        assertThat(twice.lastFieldId())
                .isNotEqualTo(once.lastFieldId())
                .isGreaterThanOrEqualTo(READINGS.schema().lastFieldId() + 1_000);

        // This one's ceiling is ahead of the clock, and its cluster goes on just above that after losing its disks.
        backup = nodes.record();
        assertThat(restore(backup, Instant.now().minusSeconds(100))).isGreaterThan(backup.epochCeiling() + 100);
    }

    @Test
    void aRunThatAnotherHasDisplacedServesNoRevokedKeyAndGetsNoLeaseAgain() {
        startWithTable();
        nodes.start("n4");
        get(nodes.part("n4").putCredential("key", "hash", soon()));
        try (ControlPart old = nodes.cutOff("n4")) {
            nodes.start("n4");
            get(nodes.cluster("n4").refresh(soon()));

            get(nodes.part("n1").removeCredential("key", soon()));
            assertThat(old.cluster().holdsLease()).isFalse();

            get(nodes.part("n1").putCredential("key", "hash", soon()));
            Deadline end = Deadline.afterMillis(3 * Timing.STORE_POLL_MILLIS);
            await(
                    "it has asked the store again",
                    () -> end.hasPassed() || old.cluster().holdsLease());
            assertThat(old.cluster().holdsLease()).isFalse();
        }
    }

    @Test
    void theFolderOfADisplacedRunStaysOutUntilAnOperatorLetsItIn() throws IOException {
        startWithTable();
        nodes.start("n4");
        get(nodes.cluster("n4").refresh(soon()));
        ControlPart old = nodes.part("n4");
        long oldRun = nodes.runId("n4");
        Member known = old.cluster().state().members().get("n4");
        Member successor = new Member(
                        "n4", oldRun + 1, known.nativeAddress(), "", "", known.roles(), Member.State.UP, false)
                .at("elsewhere");
        // It asks again as a real node does, since an election loses a registration.
        await("the old run gives way", () -> {
            nodes.register("n4", successor);
            return old.whenReplaced().isDone();
        });

        nodes.kill("n4");
        nodes.start("n4");
        assertThat(nodes.part("n4").describe().waitingFor()).contains("another process has taken this node's ID");

        Files.delete(root.resolve("n4/superseded"));
        get(nodes.cluster("n4").refresh(soon()));
    }

    @Test
    void aRevocationWaitsForARunWhoseAddressHasMovedToAnotherMachine() {
        startWithTable();
        nodes.start("n4");
        get(nodes.cluster("n4").refresh(soon()));
        get(nodes.part("n4").putCredential("key", "hash", soon()));
        long oldRun = nodes.runId("n4");
        try (ControlPart old = nodes.takeAddressOf("n4")) {
            nodes.machines.put("n4", "second");
            nodes.start("n4");
            get(nodes.cluster("n4").refresh(soon()));

            get(nodes.part("n1").removeCredential("key", soon()));

            assertThat(old.cluster().holdsLease()).isFalse();
            assertThat(nodes.record().displacedRuns()).containsExactly(oldRun);
        }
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

    private void moveVotersToACopy() {
        MemoryObjectStore copy = secondStore();
        copy.put(RECORD, nodes.store.get(RECORD, soon()).orElseThrow().bytes(), soon());
        VOTERS.forEach(id -> nodes.otherStores.put(id, copy));
    }

    private int restore(ClusterRecord backup, Instant takenAt) throws IOException {
        nodes.loseDisks(VOTERS);
        plant(backup, takenAt);
        return firstEpochAfterStart();
    }

    private int goOnFrom(byte[] copiedRecord) throws IOException {
        nodes.loseDisks(VOTERS);
        nodes.store.put(RECORD, copiedRecord, soon());
        return firstEpochAfterStart();
    }

    private int firstEpochAfterStart() {
        nodes.start(VOTERS);
        return Tables.assignments(nodes.awaitLeaders())
                .mapToInt(Assignment::epoch)
                .min()
                .orElseThrow();
    }

    private void plant(ClusterRecord backup, Instant takenAt) {
        nodes.store.delete(List.of(RECORD), soon());
        new RecordStore(nodes.store).plant(backup, takenAt);
    }

    private ObjectNode record() {
        try {
            ObjectNode record = (ObjectNode) new ObjectMapper()
                    .readTree(nodes.store.get(RECORD, soon()).orElseThrow().bytes());
            return record.without("crc32c");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
