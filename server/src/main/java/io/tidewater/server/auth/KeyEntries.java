package io.tidewater.server.auth;

import io.tidewater.control.store.ClusterRecord;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The credentials that stand for an API key, and the order in which they change. The controller sets one at a time and without
 * conditions. So revoking a key that came from a backup leaves a mark for good, which outranks a confirmation that is under way.
 */
final class KeyEntries {
    static final String WORKING = "key/";
    static final String RESTORED = ClusterRecord.RESTORED_PREFIX + WORKING;

    /** Remembers that a key came from a backup. Other keys need no mark when they are revoked. */
    private static final String CONFIRMED = "confirmed/" + WORKING;

    private static final String REVOKED = "revoked/" + WORKING;

    interface Credentials {
        /** Shows every change up to the last one that this caller made. */
        Map<String, String> read();

        /** A null value removes the credential. */
        void set(String name, @Nullable String value);
    }

    private KeyEntries() {}

    static boolean isRevoked(Map<String, String> credentials, String id) {
        return credentials.containsKey(REVOKED + id);
    }

    static void revoke(Credentials credentials, String id) {
        Map<String, String> before = credentials.read();
        if (before.containsKey(RESTORED + id) || before.containsKey(CONFIRMED + id)) {
            credentials.set(REVOKED + id, ClusterRecord.MARK);
            credentials.set(RESTORED + id, null);
            credentials.set(CONFIRMED + id, null);
        }
        credentials.set(WORKING + id, null);
    }

    /** Returns false if the key has been revoked. */
    static boolean confirm(Credentials credentials, String id, String stored) {
        credentials.set(CONFIRMED + id, ClusterRecord.MARK);
        credentials.set(WORKING + id, stored);
        credentials.set(RESTORED + id, null);
        if (isRevoked(credentials.read(), id)) {
            // An earlier build knows no marks, and would accept the key.
            credentials.set(WORKING + id, null);
            credentials.set(CONFIRMED + id, null);
            return false;
        }
        return true;
    }
}
