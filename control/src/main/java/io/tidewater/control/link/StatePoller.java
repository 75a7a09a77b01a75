package io.tidewater.control.link;

import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.state.ControlState;
import io.tidewater.spi.node.Peers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Polls the other voters for state changes when the controller's leader cannot reach this node. The node stays marked
 * down, and gets no lease from this, but it learns which nodes lead the partitions. Any thread may call.
 */
final class StatePoller {
    private static final long TIMEOUT_MILLIS = 1_500;

    private final Peers peers;
    private final List<String> sources;
    private volatile int source;

    StatePoller(Peers peers, List<String> voters, String self) {
        this.peers = peers;
        this.sources = voters.stream().filter(voter -> !voter.equals(self)).toList();
        this.source = ThreadLocalRandom.current().nextInt(voters.size());
    }

    /** The changes after this state. If there are none, or the call fails, the next goes to another voter. */
    CompletableFuture<List<byte[]>> ask(ControlState known) {
        if (sources.isEmpty() || known.incarnation() == 0) {
            return CompletableFuture.completedFuture(List.of());
        }
        int asked = source % sources.size();
        return peers.call(
                        sources.get(asked), ControlProtocol.POLL_STATE, ControlProtocol.Known.of(known), TIMEOUT_MILLIS)
                .handle((news, failure) -> {
                    List<byte[]> changes = failure == null ? news.changes() : List.of();
                    source = changes.isEmpty() ? asked + 1 : asked;
                    return changes;
                });
    }
}
