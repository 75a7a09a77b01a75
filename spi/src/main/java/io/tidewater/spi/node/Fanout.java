package io.tidewater.spi.node;

import io.tidewater.core.Deadline;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Puts a question to many nodes. No answer is kept for later, so each is made by its node after the question was asked.
 *
 * <p>Any thread may call. Handlers and the futures' callbacks run on network threads and must not block.
 */
public interface Fanout {
    /** A call whose relay fails is made again, so a handler may run more than once. Only one of its answers is given. */
    interface Handler<C, P, R> {
        CompletableFuture<R> handle(C common, P part, String originNodeId);
    }

    <C, P, R> void serve(GroupMethod<C, P, R> method, Handler<C, P, R> handler);

    /** Whether so few nodes hold logs that reads do without relays. */
    boolean isDirect();

    /** Every query waits for such a node, so long work is better done on another. */
    boolean isRelay(String nodeId);

    /** What this node's questions have shown of the others. Those who ask keep it up. */
    LateNodes lateNodes();

    /**
     * Gives a future for each node. One fails with the handler's error, with TIMEOUT, or with UNAVAILABLE if its node is dead
     * or frozen. A busy node may take until the deadline. This node's own part goes to the handler unencoded.
     */
    <C, P, R> Map<String, CompletableFuture<R>> ask(
            GroupMethod<C, P, R> method, C common, Map<String, P> partsByNode, Deadline deadline);

    /** A question that the node's network thread answers, however busy the node is. It fails like any other. */
    CompletableFuture<?> ping(String node, Deadline deadline);

    /** Asks one node, by the same route. */
    default <C, P, R> CompletableFuture<R> ask(
            GroupMethod<C, P, R> method, C common, String node, P part, Deadline deadline) {
        return Objects.requireNonNull(
                ask(method, common, Map.of(node, part), deadline).get(node));
    }
}
