package io.tidewater.control;

import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.state.ControlState;
import io.tidewater.core.wire.Empty;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.Peers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a follower ready to lead the controller. It holds a connection open to every node, so that a new leader need
 * not dial them during a failover. It also tracks since when each node has been down, so that an election does not
 * restart the wait to replace it. The controller's thread owns it.
 */
final class StandbyConnections {
    private final Peers peers;
    private final List<String> voters;
    private final Map<String, String> located = new HashMap<>();
    private final Map<String, Long> downSinceMillis = new HashMap<>();
    private Map<String, Member> known = Map.of();

    StandbyConnections(Peers peers, List<String> voters) {
        this.peers = peers;
        this.voters = voters;
    }

    @SuppressWarnings("ReferenceEquality")
    void follow(ControlState state, long nowMillis) {
        if (state.members() == known) {
            return;
        }
        state.members().forEach((nodeId, member) -> {
            Member before = known.get(nodeId);
            if (before != null && before.runId() == member.runId() && before.state() == member.state()) {
                return;
            }
            downSinceMillis.compute(nodeId, (_, _) -> member.state() == Member.State.DOWN ? nowMillis : null);
            if (member.state().isRunning()) {
                locate(member);
                peers.send(nodeId, ControlProtocol.GREET, Empty.VALUE);
            }
        });
        known = state.members();
        downSinceMillis.keySet().retainAll(known.keySet());
        located.keySet().retainAll(known.keySet());
    }

    /** A voter is where the settings say: its stored address may be from before it moved. */
    void locate(Member member) {
        if (!voters.contains(member.id())
                && !member.nativeAddress().equals(located.put(member.id(), member.nativeAddress()))) {
            peers.locate(member.id(), member.nativeAddress());
        }
    }

    Map<String, Long> downSinceMillis() {
        return downSinceMillis;
    }
}
