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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster's API keys, as this node last heard them from the controller. Only changing them blocks. */
public final class KeyRing {
    private static final ObjectMapper JSON = Records.configure(new ObjectMapper());
    private static final String TEXT_PREFIX = "tw_";
    private static final int ID_BYTES = 6;

    /** A new key, with the only copy of its text. */
    public record Issued(ApiKey key, String text) {
        @Override
        public String toString() {
            return key.toString();
        }
    }

    private record Parsed(Map<String, String> credentials, Map<String, ApiKey> byId, Map<String, ApiKey> restored) {}

    private final ControlPart control;
    private final Map<String, QueryQuota> quotas = new ConcurrentHashMap<>();
    private volatile Parsed parsed = new Parsed(Map.of(), Map.of(), Map.of());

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
                                KeyEntries.WORKING + id, JSON.valueToTree(key).toString(), deadline)
                        .join());
        return new Issued(key, text);
    }

    /** Returns once no node accepts the key. */
    public void revoke(String id, Access by, Deadline deadline) {
        long version = cluster().refresh(deadline).join().version();
        // Marks are ignored here, so that a repeated call finishes one that gave up.
        Map<String, String> credentials = control.credentials();
        String stored = credentials.getOrDefault(KeyEntries.WORKING + id, credentials.get(KeyEntries.RESTORED + id));
        if (stored == null) {
            // An earlier call may have revoked it and given up waiting.
            cluster().whenSettled(version, deadline).join();
            // What was given may be a whole key, so it is not repeated.
            throw new TidewaterException(ErrorCode.NOT_FOUND, "No key has this ID; it may be revoked already");
        }
        AuditLog.run(
                by,
                "revoke key %s of %s".formatted(id, parse(stored).principal()),
                () -> KeyEntries.revoke(credentialsUntil(deadline), id));
    }

    /** Switches on a key that came from a backup, and returns once every node accepts it. It may be repeated. */
    public void confirm(String id, Access by, Deadline deadline) {
        cluster().refresh(deadline).join();
        Parsed known = parsed();
        ApiKey key = known.restored().get(id);
        if (key != null) {
            String stored = Objects.requireNonNull(known.credentials().get(KeyEntries.RESTORED + id));
            AuditLog.run(by, "confirm key %s of %s".formatted(id, key.principal()), () -> {
                if (!KeyEntries.confirm(credentialsUntil(deadline), id, stored)) {
                    throw new TidewaterException(ErrorCode.NOT_FOUND, "The key was revoked meanwhile");
                }
            });
        } else if (!known.byId().containsKey(id)) {
            throw new TidewaterException(ErrorCode.NOT_FOUND, "No key has this ID; it may be revoked");
        }
    }

    /** Those that came from a backup, and are off until they are confirmed. Oldest first. */
    public List<ApiKey> unconfirmed() {
        Parsed known = parsed();
        return known.restored().values().stream()
                .filter(key -> !known.byId().containsKey(key.id()))
                .sorted(Comparator.comparingLong(ApiKey::createdMillis))
                .toList();
    }

    /** Those that work. Oldest first. */
    public List<ApiKey> all() {
        return byId().values().stream()
                .sorted(Comparator.comparingLong(ApiKey::createdMillis))
                .toList();
    }

    /** Those that have a key, as logs name them. The admin key's is empty. */
    public Set<String> principals() {
        Parsed known = parsed();
        Stream<ApiKey> keys = Stream.concat(known.byId().values().stream(), known.restored().values().stream());
        return Stream.concat(Stream.of(""), keys.map(ApiKey::principal)).collect(Collectors.toSet());
    }

    @Nullable
    ApiKey find(String id) {
        return byId().get(id);
    }

    @Nullable
    ApiKey findByText(String text) {
        return findIn(byId(), text);
    }

    @Nullable
    ApiKey findRestoredByText(String text) {
        return findIn(parsed().restored(), text);
    }

    private static @Nullable ApiKey findIn(Map<String, ApiKey> keys, String text) {
        int idEnd = TEXT_PREFIX.length() + 2 * ID_BYTES;
        ApiKey key = text.length() > idEnd ? keys.get(text.substring(TEXT_PREFIX.length(), idEnd)) : null;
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

    private KeyEntries.Credentials credentialsUntil(Deadline deadline) {
        return new KeyEntries.Credentials() {
            @Override
            public Map<String, String> read() {
                return control.credentials();
            }

            @Override
            public void set(String name, @Nullable String value) {
                (value == null
                                ? control.removeCredential(name, deadline)
                                : control.putCredential(name, value, deadline))
                        .join();
            }
        };
    }

    private Map<String, ApiKey> byId() {
        return parsed().byId();
    }

    /** The controller shares an unchanged map between its states, so the usual cost is one comparison of references. */
    @SuppressWarnings("ReferenceEquality")
    private Parsed parsed() {
        Parsed known = parsed;
        Map<String, String> credentials = control.credentials();
        if (credentials != known.credentials()) {
            known = new Parsed(
                    credentials, keysIn(credentials, KeyEntries.WORKING), keysIn(credentials, KeyEntries.RESTORED));
            quotas.keySet().retainAll(known.byId().keySet());
            parsed = known;
        }
        return known;
    }

    private static Map<String, ApiKey> keysIn(Map<String, String> credentials, String prefix) {
        return credentials.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(prefix))
                .map(entry -> parse(entry.getValue()))
                .filter(key -> !KeyEntries.isRevoked(credentials, key.id()))
                // A later format may restrict a key in ways that this version cannot see.
                .filter(key -> key.format() == ApiKey.PLAIN_FORMAT || key.format() == ApiKey.LIMITED_FORMAT)
                .collect(Collectors.toMap(ApiKey::id, key -> key));
    }

    private static ApiKey parse(String json) {
        try {
            return JSON.readValue(json, ApiKey.class);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
