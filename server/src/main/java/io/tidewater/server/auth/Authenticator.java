package io.tidewater.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Hello;
import io.tidewater.peers.SocketPeers;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.Access.Right;
import io.tidewater.spi.sql.Origin;
import java.security.MessageDigest;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the secret that other nodes give and the keys that clients give. Every {@link Access} that a client gets here is
 * valid only while the node holds its lease, so that one check covers all interfaces and connections that stay open.
 */
public final class Authenticator implements ScramKeys {
    private final String clusterSecret;
    private final @Nullable KeyHashes adminKey;
    private final boolean isAudited;
    private final Access everything = new Everything(new Object());
    private volatile @Nullable KeyRing ring;

    /** An empty secret or key lets everyone in, which a node allows only on loopback. */
    public Authenticator(String clusterSecret, String adminKey) {
        this(clusterSecret, adminKey, true);
    }

    public Authenticator(String clusterSecret, String adminKey, boolean isAudited) {
        this.isAudited = isAudited;
        this.clusterSecret = clusterSecret;
        this.adminKey = adminKey.isEmpty() ? null : KeyHashes.of(adminKey);
    }

    /** The ports open before the controller starts, and until then only the admin key is known. */
    public void consult(KeyRing keys) {
        ring = keys;
    }

    @Override
    public boolean required() {
        return adminKey != null;
    }

    @Override
    public boolean areKnown() {
        KeyRing keys = ring;
        return keys != null && keys.cluster().holdsLease();
    }

    @Override
    public Access everything() {
        return everything;
    }

    /** Whether the settings gave this access, so that it does not depend on what the node has heard of keys. */
    public boolean isFromSettings(Access access) {
        return access instanceof Everything;
    }

    @Override
    public byte[] salt() {
        return KeyHashes.SALT.getBytes(UTF_8);
    }

    @Override
    public List<Verifier> verifiers() {
        KeyRing keys = startedRing();
        return Stream.concat(
                        Stream.ofNullable(adminKey).map(admin -> admin.verifierFor(everything)),
                        keys.all().stream().map(key -> key.hashes().verifierFor(new KeyAccess(keys, key))))
                .toList();
    }

    @Override
    public boolean isCurrent(Verifier verifier) {
        return !(verifier.access() instanceof KeyAccess key) || !key.isRevoked();
    }

    public Access admitClient(@Nullable String key) {
        if (adminKey == null || (key != null && adminKey.proves(key))) {
            return everything;
        }
        if (key == null) {
            throw new TidewaterException(ErrorCode.UNAUTHENTICATED, "This cluster needs an API key");
        }
        KeyRing keys = startedRing();
        // A client gives up on UNAUTHENTICATED, so a node that may not know the newest keys must not say that.
        keys.cluster().requireLease();
        ApiKey found = keys.findByText(key);
        if (found == null) {
            ApiKey restored = keys.findRestoredByText(key);
            throw new TidewaterException(
                    ErrorCode.UNAUTHENTICATED,
                    restored == null
                            ? "This API key is not valid"
                            : "This API key came from a backup, and is off until an admin runs `tidewater key confirm %s`"
                                    .formatted(restored.id()));
        }
        return new KeyAccess(keys, found);
    }

    public SocketPeers.Caller admit(Hello hello) {
        if (hello.nodeId() == null) {
            // Each connection is a caller of its own in the queues of reads.
            Access access = admitClient(hello.secret());
            return new SocketPeers.Caller("", isFromSettings(access) ? new Everything(new Object()) : access);
        }
        if (!isClusterSecret(hello.secret())) {
            throw new TidewaterException(
                    ErrorCode.UNAUTHENTICATED, "Node %s has another cluster.secret".formatted(hello.nodeId()));
        }
        return new SocketPeers.Caller(hello.nodeId(), Access.ALL);
    }

    private KeyRing startedRing() {
        KeyRing keys = ring;
        if (keys == null) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "This node is starting");
        }
        return keys;
    }

    private boolean isClusterSecret(@Nullable String given) {
        return clusterSecret.isEmpty()
                || (given != null && MessageDigest.isEqual(given.getBytes(UTF_8), clusterSecret.getBytes(UTF_8)));
    }

    private final class Everything implements Access {
        private final Object caller;

        Everything(Object caller) {
            this.caller = caller;
        }

        @Override
        public Object caller() {
            return caller;
        }

        @Override
        public Access from(Origin origin) {
            return new Everything(origin);
        }

        @Override
        public boolean allows(Right right, String table) {
            return true;
        }

        @Override
        public boolean isAudited() {
            return isAudited;
        }

        @Override
        public void requireValid() {
            startedRing().cluster().requireLease();
        }
    }
}
