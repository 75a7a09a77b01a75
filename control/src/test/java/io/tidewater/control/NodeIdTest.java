package io.tidewater.control;

import static io.tidewater.control.TestCluster.get;
import static io.tidewater.control.TestCluster.soon;
import static io.tidewater.spi.testing.Waiting.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.leader.ControllerTimeouts;
import io.tidewater.control.raft.ChecksummedFile;
import io.tidewater.core.Build;
import io.tidewater.core.Deadline;
import io.tidewater.core.wire.Records;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.testing.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Processes and folders that contend for one node's ID. */
class NodeIdTest extends ClusterFixture {
    @Test
    void aReplacedNodeThatStartsAgainFromItsFolderStaysOutWhileItsSuccessorIsDown() throws IOException {
        startWithTable();
        join("n4");
        long successor = replace("n4");

        nodes.putBackDisk("n4");
        nodes.machines.put("n4", "first, after a reboot");
        nodes.start("n4");

        assertStaysOut("n4", successor, "has a later folder");
        get(nodes.part("n1").declareGone("n4", soon()));
        get(nodes.cluster("n4").refresh(soon()));
    }

    @Test
    void aFolderOfAnEarlierReleaseKeepsItsIdThroughAnUpgradeButNotThroughAReplacement() throws IOException {
        record MembershipOfRelease030(long clusterId, String storeAddress) {}
        startWithTable();
        Path file = Files.createDirectory(root.resolve("n4")).resolve("membership");
        byte[] old = Records.toBytes(new MembershipOfRelease030(nodes.record().clusterId(), nodes.store.address()));
        for (String boot : List.of("first boot", "second boot")) {
            nodes.kill(List.of("n4"));
            ChecksummedFile.write(file, old);
            nodes.machines.put("n4", boot);
            join("n4");
        }
        long successor = replace("n4");

        nodes.machines.put("n4", "third boot");
        ChecksummedFile.write(file, old);
        nodes.start("n4");

        assertStaysOut("n4", successor, "has a later folder");
    }

    @Test
    void aFolderKeepsItsIdThroughARebootARollbackAndAMove() throws IOException {
        startWithTable();
        join("n4");
        nodes.kill("n4");
        nodes.saveDisk("n4");

        nodes.machines.put("n4", "second boot");
        join("n4");
        nodes.kill("n4");
        nodes.putBackDisk("n4");
        nodes.machines.put("n4", "third boot");
        join("n4");
        nodes.cutOff("n4").close();
        join("n4");

        assertThat(nodes.current().members().get("n4").runId()).isEqualTo(nodes.runId("n4"));
    }

    @Test
    void aFolderComesBackFromAddressesAtWhichItWasRegisteredButNeverReached() {
        startWithTable();
        join("n4");
        for (int attempt = 0; attempt < 2; attempt++) {
            String wrong = "127.0.0.1:" + TestPorts.take(1);
            nodes.kill("n4");
            nodes.advertised.put("n4", wrong);
            nodes.start("n4");
            nodes.awaitState(
                    "n4 is at " + wrong,
                    state -> state.members().get("n4").nativeAddress().equals(wrong));
        }

        nodes.kill("n4");
        nodes.advertised.clear();
        nodes.start("n4");

        awaitAnswer("n4", "an operator");
        assertThat(nodes.current().members().get("n4").runId()).isEqualTo(nodes.runId("n4"));
    }

    @Test
    void theCopyThatAMoveHasLeftBehindStaysOut() throws IOException {
        startWithTable();
        join("n4");
        String home = nodes.current().members().get("n4").nativeAddress();
        nodes.cutOff("n4").close();
        nodes.saveDisk("n4");
        join("n4");
        long moved = nodes.runId("n4");
        nodes.kill("n4");

        nodes.putBackDisk("n4");
        nodes.advertised.put("n4", home);
        nodes.start("n4");

        assertStaysOut("n4", moved, "has a later folder");
    }

    @Test
    void thatCopyStaysOutAtANewAddressTooAndTheMovedFolderCanMoveAgain() throws IOException {
        startWithTable();
        join("n4");
        nodes.cutOff("n4").close();
        nodes.saveDisk("n4");
        join("n4");
        long moved = nodes.runId("n4");
        nodes.cutOff("n4").close();
        Path current = Files.move(root.resolve("n4"), root.resolve("current"));

        nodes.putBackDisk("n4");
        nodes.start("n4");
        assertStaysOut("n4", moved, "has a later folder");

        nodes.cutOff("n4").close();
        nodes.wipe("n4");
        Files.move(current, root.resolve("n4"));
        join("n4");
    }

    @Test
    void aFolderOfRelease040BecomesCurrentByAStartAtItsAddress() throws IOException {
        record MembershipOfRelease040(
                long clusterId, String storeAddress, Map<String, String> aliases, long folderId, String joinedAt) {}
        startWithTable();
        join("n4");
        Member before = nodes.current().members().get("n4");
        nodes.kill("n4");
        ChecksummedFile.write(
                root.resolve("n4/membership"),
                Records.toBytes(new MembershipOfRelease040(
                        nodes.record().clusterId(),
                        nodes.store.address(),
                        Map.of(),
                        before.folderId(),
                        before.nativeAddress())));
        nodes.machines.put("n4", "second boot");
        nodes.advertised.put("n4", "127.0.0.1:" + TestPorts.take(1));
        nodes.start("n4");
        assertStaysOut("n4", before.runId(), "start it at that address");

        nodes.kill("n4");
        nodes.advertised.clear();
        join("n4");
        nodes.cutOff("n4").close();
        join("n4");
    }

    @Test
    void aSecondProcessUnderALiveNodesIdStaysOutWhenThatNodeCrashes() {
        startWithTable();
        join("n4");
        try (TestCluster mistake = new TestCluster(root.resolve("mistake"), nodes.store)) {
            mistake.set("cluster.voters", nodes.setting("cluster.voters"));
            mistake.start("n4");
            mistake.awaitWaitingFor("n4", "was running when this one started");
            long real = nodes.runId("n4");

            nodes.kill("n4");
            // The next leader has never seen the two together.
            String leader = nodes.leader();
            nodes.kill(leader);
            nodes.awaitState("n4 is down", state -> state.members().get("n4").state() == Member.State.DOWN);
            Deadline end = Deadline.afterMillis(2_000);
            await("it has asked that leader", end::hasPassed);

            assertThat(nodes.current().members().get("n4").runId()).isEqualTo(real);
            join("n4");
        }
    }

    /** The two would otherwise displace each other without end. */
    @Test
    void aCopyOnAnotherMachineDoesNotDisplaceANodeThatAnswersAtItsAddress() {
        startWithTable();
        join("n4");
        Member real = nodes.current().members().get("n4");
        Member copy = new Member(
                "n4",
                real.runId() + 1,
                real.nativeAddress(),
                "",
                "",
                real.roles(),
                Member.State.UP,
                false,
                "second",
                real.folderId(),
                false,
                Member.Duty.ON,
                Build.THIS,
                null);

        nodes.register("n4", copy);

        assertThat(nodes.current().members().get("n4").runId()).isEqualTo(real.runId());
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
            Deadline end = Deadline.afterMillis(3 * ControllerTimeouts.STORE_POLL_MILLIS);
            await(
                    "it has asked the store again",
                    () -> end.hasPassed() || old.cluster().holdsLease());
            assertThat(old.cluster().holdsLease()).isFalse();
        }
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

    /** Returns once its folder knows. */
    private void join(String id) {
        nodes.start(id);
        CompletableFuture<ClusterState> heard = new CompletableFuture<>();
        nodes.cluster(id).subscribe(heard::complete);
        get(heard);
    }

    /** Saves the node's disk, and returns the run that has had its ID and address from an empty one, and is down. */
    private long replace(String id) throws IOException {
        nodes.kill(id);
        nodes.saveDisk(id);
        nodes.wipe(id);
        nodes.machines.put(id, "second");
        join(id);
        long successor = nodes.runId(id);
        nodes.kill(id);
        nodes.awaitState(id + " is down", state -> state.members().get(id).state() == Member.State.DOWN);
        return successor;
    }

    private void assertStaysOut(String id, long holder, String reason) {
        awaitAnswer(id, reason);
        assertThat(nodes.current().members().get(id).runId()).isEqualTo(holder);
    }

    /** Until the node is in, or is told that. */
    private void awaitAnswer(String id, String reason) {
        await(
                id + " has its answer",
                () -> nodes.cluster(id).holdsLease()
                        || String.valueOf(nodes.part(id).describe().waitingFor())
                                .contains(reason));
    }
}
