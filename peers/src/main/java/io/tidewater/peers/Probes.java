package io.tidewater.peers;

import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.node.Peers;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Tells a frozen node from a busy one, by probes that its network thread answers. Nothing is sent unless someone asks. */
final class Probes {
    static final Method<Empty, Empty> PROBE = Method.of(799, "probe", Method.Lane.CONTROL, Empty.class, Empty.class);

    private static final long TIMEOUT_MILLIS = 10_000;

    private record Probe(CompletableFuture<Empty> answer, long sentNanos) {}

    private final Peers peers;
    private final Map<String, Probe> probes = new HashMap<>();

    Probes(Peers peers) {
        this.peers = peers;
    }

    synchronized long silentMillis(String nodeId) {
        long now = System.nanoTime();
        Probe last = probes.get(nodeId);
        if (last == null || last.answer().isDone()) {
            // A failure may be long past, so only a probe that is under way counts against the node.
            last = new Probe(peers.call(nodeId, PROBE, Empty.VALUE, TIMEOUT_MILLIS), now);
            probes.put(nodeId, last);
        }
        return TimeUnit.NANOSECONDS.toMillis(now - last.sentNanos());
    }
}
