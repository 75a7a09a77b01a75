package io.tidewater.lake.seal;

import io.tidewater.core.Deadline;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.Codecs;
import io.tidewater.spi.node.GroupMethod;
import io.tidewater.spi.node.Peers;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells a table's committer which seals and edits are still on their way to it, so that it does not condemn their files. */
public final class PendingSeals {
    private static final long ASK_MILLIS = 2_000;

    /** For a table's ID, the oldest basis among a node's seals and edits. */
    private static final GroupMethod<Long, Empty, Long> OLDEST_BASIS = new GroupMethod<>(
            340, "lake.uploads", Method.Lane.CONTROL, Codecs.LONG, Codecs.NOTHING, Codecs.LONG, false);

    private PendingSeals() {}

    /**
     * Blocks, and asks every node. One that runs and does not answer may have any seal. Those of one that is down may be condemned,
     * and are then made again.
     */
    public static long oldestBasis(Peers peers, ClusterState state, long tableId) {
        Map<String, Empty> asked = state.members().values().stream()
                .filter(member -> member.state() != Member.State.GONE)
                .collect(Collectors.toMap(Member::id, _ -> Empty.VALUE));
        return peers.fanout().ask(OLDEST_BASIS, tableId, asked, Deadline.afterMillis(ASK_MILLIS)).entrySet().stream()
                .mapToLong(call -> Deadline.awaitWithoutLimit(call.getValue()
                        .exceptionally(_ -> basisOfSilent(state.members().get(call.getKey())))))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private static long basisOfSilent(@Nullable Member member) {
        return member != null && member.state().isRunning() ? 0 : Long.MAX_VALUE;
    }

    public static void serve(Peers peers, LongUnaryOperator oldestBasis) {
        peers.fanout()
                .serve(
                        OLDEST_BASIS,
                        (tableId, _, _) -> CompletableFuture.completedFuture(oldestBasis.applyAsLong(tableId)));
    }
}
