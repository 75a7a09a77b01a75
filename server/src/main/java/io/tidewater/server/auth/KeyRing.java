package io.tidewater.server.auth;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidewater.control.ControlPart;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Records;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.AuditLog;
import io.tidewater.spi.sql.QueryQuota;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster's API keys, as this node last heard them from the controller. Only changing them blocks. */
public final class KeyRing {
    private static final ObjectMapper JSON = Records.configure(new ObjectMapper());
    private static final String CREDENTIAL_PREFIX = "key/";
    private static final String TEXT_PREFIX = "tw_";
    private static final int ID_BYTES = 6;

    /** A new key, with the only copy of its text. */
    public record Issued(ApiKey key, String text) {
        @Override
        public String toString() {
            return key.toString();
        }
    }

    private record Parsed(Map<String, String> credentials, Map<String, ApiKey> byId) {}

    private final ControlPart control;
    private final Map<String, QueryQuota> quotas = new ConcurrentHashMap<>();
    private volatile Parsed parsed = new Parsed(Map.of(), Map.of());

    public KeyRing(ControlPart control) {
        this.control = control;
    }

    /** Returns once the key is in the store and every node that serves clients knows it. */
    public Issued create(String principal, Grants grants, QueryQuota.Limits limits, Access by, Deadline deadline) {
        if (!principal.matches("[A-Za-z0-9][A-Za-z0-9._@-]{0,62}")) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    "A principal's name has up to 63 letters, digits, dots, dashes, _ and @");
        }
        String id = Secrets.randomHex(ID_BYTES);
        String text = TEXT_PREFIX + id + "_" + Secrets.random();
        boolean isLimited = !limits.equals(QueryQuota.Limits.NONE);
        ApiKey key = new ApiKey(
                isLimited ? ApiKey.LIMITED_FORMAT : ApiKey.PLAIN_FORMAT,
                id,
                principal,
                System.currentTimeMillis(),
                grants,
                KeyHashes.of(text),
                isLimited ? limits : null);
        AuditLog.run(
                by,
                "create key %s of %s".formatted(id, principal),
                () -> control.putCredential(
                                CREDENTIAL_PREFIX + id, JSON.valueToTree(key).toString(), deadline)
                        .join());
        return new Issued(key, text);
    }

    /** Returns once no node accepts the key. */
    public void revoke(String id, Access by, Deadline deadline) {
        long version = cluster().refresh(deadline).join().version();
        ApiKey key = find(id);
        if (key == null) {
            // An earlier call may have revoked it and given up waiting.
            cluster().whenSettled(version, deadline).join();
            // What was given may be a whole key, so it is not repeated.
            throw new TidewaterException(ErrorCode.NOT_FOUND, "No key has this ID; it may be revoked already");
        }
        AuditLog.run(
                by,
                "revoke key %s of %s".formatted(id, key.principal()),
                () -> control.removeCredential(CREDENTIAL_PREFIX + id, deadline).join());
    }

    /** Oldest first. */
    public List<ApiKey> all() {
        return byId().values().stream()
                .sorted(Comparator.comparingLong(ApiKey::createdMillis))
                .toList();
    }

    /** Those that have a key, as logs name them. The admin key's is empty. */
    public Set<String> principals() {
        return Stream.concat(Stream.of(""), byId().values().stream().map(ApiKey::principal))
                .collect(Collectors.toSet());
    }

    @Nullable
    ApiKey find(String id) {
        return byId().get(id);
    }

    @Nullable
    ApiKey findByText(String text) {
        int idEnd = TEXT_PREFIX.length() + 2 * ID_BYTES;
        ApiKey key = text.length() > idEnd ? find(text.substring(TEXT_PREFIX.length(), idEnd)) : null;
        return key != null && key.hashes().proves(text) ? key : null;
    }

    /** All of a key's connections to this node share it. */
    QueryQuota quotaOf(ApiKey key) {
        QueryQuota.Limits limits = key.limits();
        return limits == null
                ? QueryQuota.UNLIMITED
                : quotas.computeIfAbsent(key.id(), _ -> new QueryQuota(limits, System.nanoTime()));
    }

    Cluster cluster() {
        return control.cluster();
    }

    /** The controller shares an unchanged map between its states, so the usual cost is one comparison of references. */
    @SuppressWarnings("ReferenceEquality")
    private Map<String, ApiKey> byId() {
        Parsed known = parsed;
        Map<String, String> credentials = control.credentials();
        if (credentials != known.credentials()) {
            Map<String, ApiKey> keys = new HashMap<>();
            credentials.entrySet().stream()
                    .filter(entry -> entry.getKey().startsWith(CREDENTIAL_PREFIX))
                    .map(entry -> parse(entry.getValue()))
                    // A later format may restrict a key in ways that this version cannot see.
                    .filter(key -> key.format() == ApiKey.PLAIN_FORMAT || key.format() == ApiKey.LIMITED_FORMAT)
                    .forEach(key -> keys.put(key.id(), key));
            quotas.keySet().retainAll(keys.keySet());
            known = new Parsed(credentials, keys);
            parsed = known;
        }
        return known.byId();
    }

    private static ApiKey parse(String json) {
        try {
            return JSON.readValue(json, ApiKey.class);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
