package io.tidewater.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.spi.sql.Access;
import java.security.MessageDigest;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * What proves a key and cannot stand in for it. A key has 256 random bits, so a fast hash and a shared salt give
 * nothing away.
 *
 * @param sha256 for a key that is sent whole, and is checked on a network thread at every HTTP request
 * @param storedKey with {@code serverKey}, the SCRAM-SHA-256 verifier of RFC 5802
 */
public record KeyHashes(byte[] sha256, byte[] storedKey, byte[] serverKey) {
    /** SCRAM names the salt before the client has shown which key it holds, so all keys have this one. */
    static final String SALT = "tidewater-keys-1";

    static KeyHashes of(String key) {
        ScramKeys.Verifier scram = ScramKeys.Verifier.of(key, SALT.getBytes(UTF_8), Access.ALL);
        return new KeyHashes(DigestUtils.sha256(key), scram.storedKey(), scram.serverKey());
    }

    ScramKeys.Verifier verifierFor(Access access) {
        return new ScramKeys.Verifier(storedKey, serverKey, access);
    }

    boolean proves(String key) {
        return MessageDigest.isEqual(sha256, DigestUtils.sha256(key));
    }
}
