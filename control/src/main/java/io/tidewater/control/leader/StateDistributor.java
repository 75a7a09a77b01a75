package io.tidewater.control.leader;

import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.state.DeltaBuffer;
import io.tidewater.spi.cluster.Member;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses whether a node gets state changes from the leader or from another node. A large change, such as the whole
 * state or a new table, grows with the cluster, so the cost of sending it to every node would grow with the square. The
 * leader sends it within a budget of bytes, which an ordinary failover fits into. Beyond that it names a node that has
 * the change already. Each node that gets it serves a few more, so it spreads along a tree of the quickest nodes.
 */
final class StateDistributor {
    /** News this small costs less than a second call would. */
    private static final int SMALL_BYTES = 1_024;

    private static final long BURST_BYTES = 2 << 20;
    private static final long BYTES_PER_MILLI = 512;
    private static final int SERVED_BY_EACH = 4;
    private static final int MAX_VERSIONS = 8;

    private final DeltaBuffer deltas;

    /** By version, the nodes that have it, each once for every other that it may still serve. */
    private final NavigableMap<Long, Deque<Member>> sources = new TreeMap<>();

    private long budgetBytes = BURST_BYTES;
    private long budgetedAtMillis;

    StateDistributor(DeltaBuffer deltas, long nowMillis) {
        this.deltas = deltas;
        this.budgetedAtMillis = nowMillis;
    }

    /** The node has just reached this version. */
    void offer(Member source, long version) {
        Deque<Member> turns = sources.computeIfAbsent(version, _ -> new ArrayDeque<>());
        for (int turn = 0; turn < SERVED_BY_EACH; turn++) {
            turns.addLast(source);
        }
        if (sources.size() > MAX_VERSIONS) {
            sources.pollFirstEntry();
        }
    }

    /**
     * A sync that brings the node beyond its version, or null if it must wait for its turn.
     *
     * @param directly whether another node has already failed to serve it
     */
    ControlProtocol.@Nullable Sync news(
            Member member, long version, boolean directly, Predicate<Member> isFitToServe, long nowMillis) {
        List<byte[]> changes = deltas.since(version);
        long sizeBytes = changes.stream().mapToLong(change -> change.length).sum();
        if (sizeBytes > SMALL_BYTES) {
            budgetBytes = Math.min(BURST_BYTES, budgetBytes + (nowMillis - budgetedAtMillis) * BYTES_PER_MILLI);
            budgetedAtMillis = nowMillis;
            if (budgetBytes <= 0 && !directly) {
                Member source = takeSource(version, isFitToServe);
                return source == null ? null : ControlProtocol.Sync.referringTo(source, member.runId());
            }
            budgetBytes = Math.max(-BURST_BYTES, budgetBytes - sizeBytes);
        }
        return ControlProtocol.Sync.carrying(changes, member.runId());
    }

    private @Nullable Member takeSource(long aboveVersion, Predicate<Member> isFitToServe) {
        for (Deque<Member> turns :
                sources.tailMap(aboveVersion, false).reversed().values()) {
            for (Member source = turns.poll(); source != null; source = turns.poll()) {
                if (isFitToServe.test(source)) {
                    return source;
                }
            }
        }
        return null;
    }
}
