package io.tidewater.control.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.ControlProtocol.Sync;
import io.tidewater.control.protocol.SyncReport;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.StateDelta;
import io.tidewater.control.state.StateDraft;
import io.tidewater.control.store.RecordCheck;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.Peers;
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

/** The test plays the leader, and two real links pass its news on over sockets. */
@Timeout(60)
class RelayTest {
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
    void aNodeFetchesWhatItLacksFromTheSourceAndIsReadyForMoreIfThatFails() {
        Node leader = start("leader");
        Node source = start("source");
        Node target = start("target");
        LoopbackNode.introduce(List.of(leader.sockets(), source.sockets()));
        LoopbackNode.introduce(List.of(leader.sockets(), target.sockets()));
        StateDelta first = adding(ControlState.EMPTY, source.member());
        StateDelta second = adding(first.applyTo(ControlState.EMPTY), target.member());
        Sync referral = Sync.referringTo(source.member(), target.member().runId());

        sync(
                leader,
                source,
                Sync.carrying(List.of(first.encode()), source.member().runId()));
        assertThat(sync(leader, target, referral).version()).isEqualTo(first.version());
        sync(
                leader,
                source,
                Sync.carrying(List.of(second.encode()), source.member().runId()));
        assertThat(sync(leader, target, referral).version()).isEqualTo(second.version());
        assertThat(target.link().state().members()).containsOnlyKeys("source", "target");

        source.link().close();
        assertThat(sync(leader, target, referral).version()).isEqualTo(second.version());
    }

    /** Returns the first report that is ready for more news. */
    private static SyncReport sync(Node leader, Node node, Sync sync) {
        Peers peers = leader.sockets().context().peers();
        SyncReport report = peers.call(node.member().id(), ControlProtocol.SYNC, sync, 30_000)
                .join();
        while (report.applying()) {
            Sync heartbeat = Sync.carrying(List.of(), sync.runId());
            report = peers.call(node.member().id(), ControlProtocol.SYNC, heartbeat, 30_000)
                    .join();
        }
        return report;
    }

    private static StateDelta adding(ControlState state, Member member) {
        StateDraft draft = new StateDraft(state);
        draft.members().put(member.id(), member);
        return draft.toChange();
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
                List.of("leader"),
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
