package io.tidewater.server.postgres;

import io.tidewater.spi.sql.Access;
import java.util.List;

/** The API keys that may log in, as SCRAM verifiers. The salt is sent before the key is known, so all share one. */
public interface Keys {
    /** What proves a key without being one: RFC 5802's StoredKey and ServerKey. */
    record Verifier(byte[] storedKey, byte[] serverKey, Access access) {
        public static Verifier of(String key, byte[] salt, Access access) {
            return Scram.verifier(key, salt, access);
        }
    }

    /** If not, everyone is let in with every right. */
    boolean required();

    /** False while the node has not heard them from the controller. */
    default boolean areKnown() {
        return true;
    }

    byte[] salt();

    /** It is asked for every statement, so that a revoked key stops working at once, and must not block. */
    List<Verifier> verifiers();
}
