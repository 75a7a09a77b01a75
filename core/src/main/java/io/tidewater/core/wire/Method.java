package io.tidewater.core.wire;

import org.jspecify.annotations.Nullable;

/**
 * One kind of request. IDs are fixed for good and come in blocks: clients 1 to 99, controller 100, log 200, lake 300,
 * scans 400, SQL 500, views and search 600, watermarks and forwarding 700, mirrors 800.
 *
 * @param takesDetours whether a node's call may go through a third node while the direct link is broken
 * @param reach which nodes may call it
 */
public record Method<Q, R>(
        int id, String name, Lane lane, Codec<Q> request, Codec<R> response, boolean takesDetours, Reach reach) {
    /** Methods from this ID on are for nodes alone. */
    public static final int FIRST_PEER_ID = 100;

    /** Two nodes have a connection for each lane in use, so that big messages do not delay urgent ones. */
    public enum Lane {
        /** Probes and small questions, which must not wait behind a flood on the threads of clients' sockets. */
        CONTROL("control"),
        BULK(null),
        /** The log's streams. The log works on this thread too, so records cross no queue on their way. */
        LOG("log"),
        /** The log's pings. */
        PING("log"),
        /** Short reads. Mirrors work on this thread too. */
        READS("reads"),
        /** Short reads that have no mirror. */
        TRIPS("trips"),
        /** The controller's heartbeats and Raft, whose silence starts failovers. */
        CONTROLLER("heartbeats");

        /** The thread that carries the lane at both ends and does nothing else, if it has one. */
        final @Nullable String ownThread;

        Lane(@Nullable String ownThread) {
            this.ownThread = ownThread;
        }
    }

    public enum Reach {
        /** Nodes with the receiver's store and cluster. */
        CLUSTER,
        /** Nodes with the receiver's store. */
        STORE,
        ALL
    }

    public Method(int id, String name, Lane lane, Codec<Q> request, Codec<R> response) {
        this(id, name, lane, request, response, false, Reach.CLUSTER);
    }

    /** For work that only one node can do, in calls that need no order and keep nothing for a connection. */
    public Method<Q, R> withDetours() {
        return new Method<>(id, name, lane, request, response, true, reach);
    }

    /** For the calls by which nodes find out whether they belong together. */
    public Method<Q, R> openTo(Reach callers) {
        return new Method<>(id, name, lane, request, response, takesDetours, callers);
    }

    public static <Q, R> Method<Q, R> of(int id, String name, Lane lane, Class<Q> request, Class<R> response) {
        return new Method<>(
                id, name, lane, id < FIRST_PEER_ID ? Codec.ofRequest(request) : Codec.of(request), Codec.of(response));
    }
}
