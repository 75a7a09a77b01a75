package io.tidewater.core.wire;

import org.jspecify.annotations.Nullable;

/**
 * The first request on every connection.
 *
 * @param nodeId the caller, if it is a node
 * @param secret a node's cluster secret or a client's API key
 * @param lane what a node will use the connection for
 */
public record Hello(
        int protocolVersion,
        @Nullable String nodeId,
        @Nullable String secret,
        Method.@Nullable Lane lane) {
    public static final int PROTOCOL_VERSION = 1;

    static final Method<Hello, Empty> METHOD = Method.of(0, "hello", Method.Lane.CONTROL, Hello.class, Empty.class);

    public static Hello ofClient(@Nullable String key) {
        return new Hello(PROTOCOL_VERSION, null, key, null);
    }

    public static Hello ofNode(String nodeId, @Nullable String secret) {
        return new Hello(PROTOCOL_VERSION, nodeId, secret, null);
    }

    public Hello forLane(Method.Lane chosen) {
        return new Hello(protocolVersion, nodeId, secret, chosen);
    }

    @Override
    public String toString() {
        return "Hello[version %d, node %s]".formatted(protocolVersion, nodeId);
    }
}
