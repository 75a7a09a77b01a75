package io.tidewater.spi.node;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.wire.Method;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Messages between nodes. Any thread may call. Handlers and the futures' callbacks run on network threads and must not
 * block. A message to this node itself goes straight to the handler, unencoded.
 */
public interface Peers extends Calls {
    /** Sends without an answer. One thread's messages on one lane arrive in order, though some may be lost. */
    <Q> void send(String nodeId, Method<Q, ?> method, Q message);

    /** For putting one question to many nodes. */
    Fanout fanout();

    /** The thread that runs the handlers of a lane that has its own. What it sends on that lane goes straight to the socket. */
    EventExecutor loopOf(Method.Lane lane);

    /** Records a node's native {@code host:port}. The controller's client calls this for voters and members. */
    void locate(String nodeId, String address);

    /** Names this node's cluster. From then on, calls pass between it and another's nodes only as their {@link Method#reach} allows. */
    void belongTo(long clusterId);

    /**
     * Gives the addresses that are known to lead to this node's object store. Calls pass between nodes that share none only
     * as their {@link Method#reach} allows. A node that gives none talks to all.
     */
    void nameStore(Set<String> storeAddresses);

    /** Hears a node's ID when a connection to it breaks or is refused: the first sign of {@code kill -9}. */
    void onDisconnect(Consumer<String> listener);

    /** How long the node has left a probe unanswered. Asking sends one, so ask again and again while waiting for the node. */
    long silentMillis(String nodeId);

    /** How long ago the node's connection for this lane last brought any bytes, or the largest value if it has none. */
    long quietMillis(String nodeId, Method.Lane lane);

    /** Drops the log's connections to a node that has gone silent, and the others if they stay so. The next message opens a fresh one. */
    void reconnect(String nodeId);
}
