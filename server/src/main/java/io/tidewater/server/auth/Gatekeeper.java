package io.tidewater.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Hello;
import io.tidewater.peers.SocketPeers;
import io.tidewater.spi.sql.Access;
import java.security.MessageDigest;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the secret that other nodes give and the keys that clients give. */
public final class Gatekeeper implements Keys {
    private final String clusterSecret;
    private final @Nullable KeyHashes adminKey;
    private volatile @Nullable KeyRing ring;
    private volatile BooleanSupplier isCatchingUp = () -> false;

    /** An empty secret or key lets everyone in, which a node allows only on loopback. */
    public Gatekeeper(String clusterSecret, String adminKey) {
        this.clusterSecret = clusterSecret;
        this.adminKey = adminKey.isEmpty() ? null : KeyHashes.of(adminKey);
    }

    /**
     * The ports open before the controller starts, and until then only the admin key is known.
     *
     * @param isCatchingUp whether this node is just asking what it missed in a pause
     */
    public void consult(KeyRing keys, BooleanSupplier isCatchingUp) {
        this.isCatchingUp = isCatchingUp;
        ring = keys;
    }

    @Override
    public boolean required() {
        return adminKey != null;
    }

    @Override
    public boolean areKnown() {
        KeyRing keys = ring;
        return keys != null && keys.clusterState().incarnation() != 0;
    }

    @Override
    public byte[] salt() {
        return KeyHashes.SALT.getBytes(UTF_8);
    }

    @Override
    public List<Verifier> verifiers() {
        KeyRing keys = knownKeys();
        return Stream.concat(
                        Stream.ofNullable(adminKey).map(admin -> admin.verifierFor(Access.ALL)),
                        keys.all().stream().map(key -> key.hashes().verifierFor(new KeyAccess(keys, key))))
                .toList();
    }

    public Access admitClient(@Nullable String key) {
        if (adminKey == null || (key != null && adminKey.proves(key))) {
            return Access.ALL;
        }
        if (key == null) {
            throw new TidewaterException(ErrorCode.UNAUTHENTICATED, "This cluster needs an API key");
        }
        KeyRing keys = knownKeys();
        boolean mayBeNew = isCatchingUp.getAsBoolean();
        ApiKey found = keys.findByText(key);
        if (found == null) {
            throw mayBeNew
                    ? new TidewaterException(
                            ErrorCode.UNAVAILABLE, "This node was paused, and may not know the newest keys")
                    : new TidewaterException(ErrorCode.UNAUTHENTICATED, "This API key is not valid");
        }
        return new KeyAccess(keys, found);
    }

    public SocketPeers.Caller admit(Hello hello) {
        if (hello.nodeId() == null) {
            return new SocketPeers.Caller("", admitClient(hello.secret()));
        }
        if (!isClusterSecret(hello.secret())) {
            throw new TidewaterException(
                    ErrorCode.UNAUTHENTICATED, "Node %s has another cluster.secret".formatted(hello.nodeId()));
        }
        return new SocketPeers.Caller(hello.nodeId(), Access.ALL);
    }

    /** A client gives up on UNAUTHENTICATED, so a node that has not heard the keys yet must not say that. */
    private KeyRing knownKeys() {
        KeyRing keys = ring;
        if (keys == null || !areKnown()) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "This node is starting, and knows only the admin key");
        }
        return keys;
    }

    private boolean isClusterSecret(@Nullable String given) {
        return clusterSecret.isEmpty()
                || (given != null && MessageDigest.isEqual(given.getBytes(UTF_8), clusterSecret.getBytes(UTF_8)));
    }
}
