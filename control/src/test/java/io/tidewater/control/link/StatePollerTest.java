package io.tidewater.control.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.ControlProtocol.Known;
import io.tidewater.control.protocol.ControlProtocol.Sync;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.StateDelta;
import io.tidewater.control.state.StateDraft;
import io.tidewater.control.store.RecordCheck;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The test plays the controller's leader, which stops syncing one of two nodes. */
@Timeout(30)
class StatePollerTest {
    private record Node(LoopbackNode sockets, Member member, ControllerLink link) {}

    private final List<AutoCloseable> opened = new ArrayList<>();

    @TempDir
    private Path folder;

    @AfterEach
    void close() throws Exception {
        for (AutoCloseable each : opened.reversed()) {
            each.close();
        }
    }

    @Test
    void aNodeThatNoSyncReachesGetsItsOwnClustersNewsFromAnother() throws InterruptedException {
        Node voter = start("voter");
        Node cutOff = start("cut-off");
        LoopbackNode.introduce(List.of(voter.sockets(), cutOff.sockets()));
        StateDraft bootstrap = new StateDraft(ControlState.EMPTY);
        bootstrap.leap(1, 10, 1, 100);
        bootstrap.members().putAll(Map.of("voter", voter.member(), "cut-off", cutOff.member()));
        StateDelta first = bootstrap.toChange();
        ControlState known = first.applyTo(ControlState.EMPTY);
        sync(voter, first);
        sync(cutOff, first);
        StateDraft next = new StateDraft(known);
        next.setRing(List.of("voter"));
        StateDelta second = next.toChange();

        sync(voter, second);

        awaitVersion(cutOff, second.version());
        assertThat(cutOff.link().holdsLease()).isFalse();
        long clusterId = known.metadata().clusterId();
        for (Known stranger :
                List.of(new Known(clusterId + 1, 1, known.version()), new Known(clusterId, 2, known.version()))) {
            var news = cutOff.sockets().context().peers().call("voter", ControlProtocol.POLL_STATE, stranger, 20_000);
            assertThat(news.join().changes()).isEmpty();
        }
    }

    private static void sync(Node node, StateDelta change) throws InterruptedException {
        Sync sync = Sync.carrying(List.of(change.encode()), node.member().runId());
        while (node.link().state().version() < change.version()) {
            node.sockets()
                    .context()
                    .peers()
                    .call(node.member().id(), ControlProtocol.SYNC, sync, 20_000)
                    .join();
            Thread.sleep(1);
        }
    }

    private static void awaitVersion(Node node, long version) throws InterruptedException {
        while (node.link().state().version() < version) {
            Thread.sleep(10);
        }
    }

    private Node start(String id) {
        LoopbackNode sockets = new LoopbackNode(id, folder, Map.of());
        Member member = new Member(
                id,
                sockets.context().runId(),
                sockets.address(),
                "",
                "",
                Set.of(Member.Role.INGEST),
                Member.State.UP,
                false);
        ControllerLink link = new ControllerLink(
                member,
                sockets.context().peers(),
                List.of("voter"),
                () -> 0,
                () -> null,
                new RecordCheck(new MemoryObjectStore(), member),
                new PlacementFile(sockets.context(), ""),
                () -> false);
        link.start(new CompletableFuture<>(), ControlProtocol.Folder.EMPTY);
        opened.addAll(List.of(sockets, link));
        return new Node(sockets, member, link);
    }
}
