package io.tidewater.core.wire;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first request on every connection.
 *
 * @param nodeId the caller, if it is a node
 * @param secret a node's cluster secret or a client's API key
 * @param lane what a node will use the connection for
 * @param callee the node that a node means to reach
 * @param clusterId a node's cluster, once it knows that
 * @param storeNames digests of the addresses that a node knows for its object store
 */
public record Hello(
        int protocolVersion,
        @Nullable String nodeId,
        @Nullable String secret,
        Method.@Nullable Lane lane,
        @Nullable String callee,
        @Nullable Long clusterId,
        @Nullable List<String> storeNames) {
    private static final int CLIENT_VERSION = 1;

    /** It keeps out the releases from before feature levels. It must not rise, or no two builds could run together. */
    private static final int NODE_VERSION = 7;

    static final Method<Hello, Empty> METHOD =
            Method.of(0, "hello", Method.Lane.CONTROL, Hello.class, Empty.class).openTo(Method.Reach.ALL);

    public static Hello ofClient(@Nullable String key) {
        return new Hello(CLIENT_VERSION, null, key, null, null, null, null);
    }

    public static Hello ofNode(String nodeId, @Nullable String secret) {
        return new Hello(NODE_VERSION, nodeId, secret, null, null, null, null);
    }

    public Hello to(String node, Method.Lane chosen) {
        return new Hello(protocolVersion, nodeId, secret, chosen, node, clusterId, storeNames);
    }

    public Hello inCluster(long id) {
        return new Hello(protocolVersion, nodeId, secret, lane, callee, id, storeNames);
    }

    public Hello onStore(@Nullable List<String> names) {
        return new Hello(protocolVersion, nodeId, secret, lane, callee, clusterId, names);
    }

    void requireKnownVersion() {
        int known = nodeId == null ? CLIENT_VERSION : NODE_VERSION;
        if (protocolVersion != known) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    nodeId == null
                            ? "This node speaks protocol %s to clients, not %s".formatted(known, protocolVersion)
                            : "This node speaks protocol %s to nodes, and node %s speaks %s. Run one release on all nodes"
                                    .formatted(known, nodeId, protocolVersion));
        }
    }

    @Override
    public String toString() {
        return "Hello[version %s, node %s]".formatted(protocolVersion, nodeId);
    }
}
