package io.tidewater.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Hello;
import io.tidewater.spi.node.SocketPeers;
import io.tidewater.spi.sql.Access;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** Checks the secret that other nodes give and the keys that clients give. */
public final class Gatekeeper {
    private final String clusterSecret;
    private final String adminKey;

    /** An empty secret or key lets everyone in, which a node allows only on loopback. */
    public Gatekeeper(String clusterSecret, String adminKey) {
        this.clusterSecret = clusterSecret;
        this.adminKey = adminKey;
    }

    public boolean requiresKey() {
        return !adminKey.isEmpty();
    }

    public Access admitClient(@Nullable String key) {
        if (!matches(adminKey, key)) {
            throw new TidewaterException(
                    ErrorCode.UNAUTHENTICATED,
                    key == null ? "This cluster needs an API key" : "This API key is not valid");
        }
        return Access.ALL;
    }

    public SocketPeers.Caller admit(Hello hello) {
        if (hello.nodeId() == null) {
            return new SocketPeers.Caller("", admitClient(hello.secret()));
        }
        if (!matches(clusterSecret, hello.secret())) {
            throw new TidewaterException(
                    ErrorCode.UNAUTHENTICATED, "Node %s has another cluster.secret".formatted(hello.nodeId()));
        }
        return new SocketPeers.Caller(hello.nodeId(), Access.ALL);
    }

    private static boolean matches(String expected, @Nullable String given) {
        return expected.isEmpty()
                || (given != null && MessageDigest.isEqual(given.getBytes(UTF_8), expected.getBytes(UTF_8)));
    }
}
