package io.tidewater.control;

import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.SyncReport;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.Placement;
import io.tidewater.control.state.StateDelta;
import io.tidewater.core.wire.Empty;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.Peers;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Sends the controller leader's syncs, which are its heartbeats. They use a direct connection, on which they wait
 * behind no other traffic. Syncs to a node that is marked down may go through a third node until it answers directly
 * again, because nodes that only this leader cannot reach may be a partition's quorum.
 */
final class SyncCalls {
    private final Peers peers;
    private final long timeoutMillis;
    private final Set<String> unreached = ConcurrentHashMap.newKeySet();

    SyncCalls(Peers peers, long timeoutMillis) {
        this.peers = peers;
        this.timeoutMillis = timeoutMillis;
    }

    /** The last placement that the node has heard, in this run or an earlier one. */
    CompletableFuture<Optional<Placement>> askForPlacement(String nodeId, ControlState own) {
        return peers.call(
                        nodeId,
                        ControlProtocol.POLL_STATE,
                        ControlProtocol.Known.askingForPlacement(own),
                        timeoutMillis)
                .thenApplyAsync(
                        news -> news.changes().stream()
                                .findFirst()
                                .map(StateDelta::decode)
                                .map(Placement::new),
                        Thread::startVirtualThread);
    }

    CompletableFuture<SyncReport> send(Member member, ControlProtocol.Sync sync, long syncMillis) {
        String nodeId = member.id();
        if (member.state() == Member.State.DOWN) {
            unreached.add(nodeId);
        } else if (unreached.contains(nodeId)) {
            peers.call(nodeId, ControlProtocol.GREET, Empty.VALUE, syncMillis).thenRun(() -> unreached.remove(nodeId));
        } else {
            return peers.call(nodeId, ControlProtocol.SYNC, sync, syncMillis);
        }
        return peers.call(nodeId, ControlProtocol.SYNC_WITH_DETOURS, sync, syncMillis);
    }
}
