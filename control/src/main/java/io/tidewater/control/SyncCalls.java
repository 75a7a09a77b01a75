package io.tidewater.control;

import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.Report;
import io.tidewater.core.wire.Empty;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.Peers;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Sends one leadership's syncs. They go directly, where they queue behind nothing. But nodes that only this leader cannot reach
 * may be a partition's quorum, so those to a node that is down may take a detour, until it answers directly again.
 */
final class SyncCalls {
    private final Peers peers;
    private final long timeoutMillis;
    private final Set<String> unreached = ConcurrentHashMap.newKeySet();

    SyncCalls(Peers peers, long timeoutMillis) {
        this.peers = peers;
        this.timeoutMillis = timeoutMillis;
    }

    CompletableFuture<Report> send(Member member, ControlProtocol.Sync sync) {
        String nodeId = member.id();
        if (member.state() == Member.State.DOWN) {
            unreached.add(nodeId);
        } else if (unreached.contains(nodeId)) {
            peers.call(nodeId, ControlProtocol.GREET, Empty.VALUE, timeoutMillis)
                    .thenRun(() -> unreached.remove(nodeId));
        } else {
            return peers.call(nodeId, ControlProtocol.SYNC, sync, timeoutMillis);
        }
        return peers.call(nodeId, ControlProtocol.SYNC_WITH_DETOURS, sync, timeoutMillis);
    }
}
