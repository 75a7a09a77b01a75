package io.tidewater.control;

import static io.tidewater.control.TestCluster.VOTERS;
import static io.tidewater.control.TestCluster.get;
import static io.tidewater.control.TestCluster.soon;
import static io.tidewater.spi.testing.Waiting.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class FailoverTest extends ClusterFixture {
    @Test
    void aNodeLearnsFromTheStoreThatTheControllerGoesOnWithoutIt() {
        startWithTable();
        nodes.start(List.of("n4", "n5"));
        get(nodes.cluster("n4").refresh(soon()));
        get(nodes.cluster("n5").refresh(soon()));
        try (ControlPart alone = nodes.cutOff("n4")) {
            await("the record has it", () -> nodes.record().downNodes().contains("n4"));
            nodes.kill(TestCluster.VOTERS);

            await("it knows", () -> alone.describe().cutOff());
            assertThat(nodes.part("n5").describe().cutOff()).isFalse();
        }
    }

    @Test
    void aNodeThatOnlyTheControllersLeaderCannotReachIsUpThroughAnother() throws IOException {
        long before = startWithTable().version();
        String leader = nodes.leader();
        String cut = nodes.votersOtherThan(leader).getFirst();
        AtomicBoolean wasDown = new AtomicBoolean();
        nodes.cluster(leader).subscribe(state -> {
            if (state.version() > before && state.members().get(cut).state() == Member.State.DOWN) {
                wasDown.set(true);
            }
        });
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            nodes.misdirect(leader, cut, "127.0.0.1:" + silent.getLocalPort());
            await("it is taken for down", wasDown::get);

            await(
                    "it is up again",
                    () -> nodes.cluster(leader).state().members().get(cut).state() == Member.State.UP);
            assertThat(nodes.leader()).isEqualTo(leader);
        }
    }

    @Test
    void aNodeReplacedForItsBrokenLinksGetsNothingBackUntilTheyWork() throws IOException, InterruptedException {
        nodes.set("cluster.replace_after", "500ms");
        ClusterState before = startWithTable();
        List<String> peers = List.of("n4", "n5");
        nodes.start(peers);
        peers.forEach(id -> get(nodes.cluster(id).refresh(soon())));
        String cut = nodes.votersOtherThan(nodes.leader()).getFirst();
        BooleanSupplier holds = () -> Tables.assignments(nodes.cluster("n4").state())
                .anyMatch(assignment -> assignment.replicas().contains(cut));
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            peers.forEach(id -> nodes.misdirect(id, cut, "127.0.0.1:" + silent.getLocalPort()));
            await("it is replaced", () -> {
                peers.forEach(id -> nodes.cluster(id).suspect(cut));
                return !holds.getAsBoolean();
            });

            Thread.sleep(4_000);
            assertThat(holds.getAsBoolean()).isFalse();

            peers.forEach(
                    id -> nodes.misdirect(id, cut, before.members().get(cut).nativeAddress()));
            await("it holds replicas again", holds);
        }
    }

    @Test
    void theControllersOwnLeaderIsReplacedWithoutTheStoreAndGetsItsShareBack() {
        ClusterState before = startWithTable();
        nodes.store.setDown(true);
        String leader = nodes.leader();

        nodes.kill(leader);
        ClusterState after = nodes.awaitLeaders();

        assertThat(after.members().get(leader).state()).isEqualTo(Member.State.DOWN);
        assertThat(after.table(11).committer()).isNotEqualTo(leader);
        for (int partition = 0; partition < 30; partition++) {
            Assignment old = before.table(11).assignments().get(partition);
            if (old.leader().equals(leader)) {
                assertThat(after.table(11).assignments().get(partition).epoch()).isGreaterThan(old.epoch());
            }
        }
        nodes.start(leader);
        nodes.awaitState("leaders are even", state -> Tables.leaderCounts(state).getOrDefault(leader, 0L) == 10);
    }

    @Test
    void aRestartOfAllKeepsEverythingAndGivesNewEpochsAndTerms() {
        TablePlacement before = startWithTable().table(11);
        nodes.killAll();
        nodes.store.setDown(true);
        nodes.start(VOTERS);
        nodes.trustDisks();

        ClusterState after = nodes.awaitLeaders();
        assertThat(after.incarnation()).isEqualTo(1);
        assertThat(after.table(11).definition()).isEqualTo(READINGS);
        assertThat(after.table(11).committerTerm()).isGreaterThan(before.committerTerm());
        for (int partition = 0; partition < 30; partition++) {
            assertThat(after.table(11).assignments().get(partition).epoch())
                    .isGreaterThan(before.assignments().get(partition).epoch());
        }
    }

    @Test
    void aLeavingNodeHandsOverAndAStoppingClusterDoesNotWait() {
        startWithTable();
        nodes.part("n2").leave(soon());
        assertThat(Tables.leaderCounts(nodes.current())).containsOnlyKeys("n1", "n3");

        Deadline deadline = soon();
        nodes.part("n1").leave(deadline);
        nodes.part("n3").leave(deadline);
        assertThat(deadline.hasPassed()).isFalse();
    }

    /** Its Raft server goes on answering here, so nothing but a handover ends its lead. */
    @Test
    void aLeaderThatStopsHandsTheLeadOverFirst() {
        startWithTable();
        String leader = nodes.leader();
        ControlPart other = nodes.part(nodes.votersOtherThan(leader).getFirst());

        await("another voter leads", () -> {
            nodes.part(leader).retire();
            return nodes.votersOtherThan(leader)
                    .contains(String.valueOf(other.describe().leader()));
        });
        nodes.kill(leader);

        assertThat(nodes.awaitLeaders().tables()).containsOnlyKeys(11L);
    }

    @Test
    void aNodeIsAddedDrainedAndRemoved() {
        startWithTable();
        assertFails(nodes.part("n1").drain("n2", soon()), ErrorCode.INVALID_REQUEST, "Add a node");
        nodes.start("n4");
        nodes.awaitState("n4 has its share", state -> Tables.leaderCounts(state).getOrDefault("n4", 0L) >= 6);
        assertFails(nodes.part("n1").remove("n4", soon()), ErrorCode.INVALID_REQUEST, "still holds");
        assertFails(nodes.part("n1").declareGone("n4", soon()), ErrorCode.INVALID_REQUEST, "is running");

        get(nodes.part("n1").drain("n4", soon()));
        nodes.awaitState(
                "n4 is empty",
                state -> Tables.assignments(state)
                        .allMatch(assignment ->
                                assignment.isActive() && !assignment.replicas().contains("n4")));
        nodes.kill("n4");
        nodes.awaitState("n4 is down", state -> state.members().get("n4").state() == Member.State.DOWN);
        get(nodes.part("n1").remove("n4", soon()));
        get(nodes.part("n1").remove("n4", soon()));
        assertFails(nodes.part("n1").remove("n44", soon()), ErrorCode.NOT_FOUND, "No node has ID n44");

        assertThat(nodes.current().members()).containsOnlyKeys(VOTERS);
    }
}
