package io.tidewater.derived.read;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.node.Peers;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Waits for a reply that another node could give instead. A busy node may take until the deadline. A frozen one is given
 * up without the controller's word, which may come late or, with no quorum, never.
 */
final class ReplyWait {
    private static final long CHECK_MILLIS = 50;
    /** As long as the log's replicas wait for each other. */
    private static final long MAX_SILENCE_MILLIS = 1_000;

    private ReplyWait() {}

    /** Fails with UNAVAILABLE once the node is frozen or no longer {@code running}. */
    static <T> T await(
            Peers peers, String node, CompletableFuture<T> reply, Deadline deadline, BooleanSupplier running) {
        // A short deadline must leave time to ask elsewhere.
        long limitMillis = Math.min(MAX_SILENCE_MILLIS, deadline.remainingMillis() / 4);
        while (true) {
            try {
                return deadline.atMostMillis(CHECK_MILLIS).await(reply);
            } catch (TidewaterException e) {
                if (reply.isDone()) {
                    return deadline.await(reply);
                }
                if (deadline.hasPassed() || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
            }
            if (!running.getAsBoolean() || peers.silentMillis(node) > limitMillis) {
                throw new TidewaterException(
                        ErrorCode.UNAVAILABLE, "Node %s stopped answering during the query".formatted(node));
            }
        }
    }
}
