package io.tidewater.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * What proves a key and cannot stand in for it. A key has 256 random bits, so a fast hash and a shared salt give
 * nothing away.
 *
 * @param sha256 for a key that is sent whole, and is checked on a network thread at every HTTP request
 * @param storedKey with {@code serverKey}, the SCRAM-SHA-256 verifier of RFC 5802
 */
public record KeyHashes(byte[] sha256, byte[] storedKey, byte[] serverKey) {
    /** SCRAM names the salt before the client has shown which key it holds, so all keys have this one. */
    public static final String SALT = "tidewater-keys-1";

    public static final int ITERATIONS = 4_096;

    static KeyHashes of(String key) {
        try {
            byte[] salted = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                    .generateSecret(new PBEKeySpec(key.toCharArray(), SALT.getBytes(UTF_8), ITERATIONS, 256))
                    .getEncoded();
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(salted, "HmacSHA256"));
            return new KeyHashes(
                    digest(key.getBytes(UTF_8)),
                    digest(mac.doFinal("Client Key".getBytes(UTF_8))),
                    mac.doFinal("Server Key".getBytes(UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    boolean proves(String key) {
        return MessageDigest.isEqual(sha256, digest(key.getBytes(UTF_8)));
    }

    private static byte[] digest(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
