package io.tidewater.server.auth;

import io.tidewater.spi.sql.Access;
import java.security.GeneralSecurityException;
import java.text.Normalizer;
import java.util.List;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.codec.digest.HmacAlgorithms;
import org.apache.commons.codec.digest.HmacUtils;

/** The API keys that may log in, as SCRAM verifiers. The salt is sent before the key is known, so all share one. */
public interface ScramKeys {
    int ITERATIONS = 4_096;

    /** What proves a key without being one: RFC 5802's StoredKey and ServerKey. */
    record Verifier(byte[] storedKey, byte[] serverKey, Access access) {
        public static Verifier of(String key, byte[] salt, Access access) {
            char[] password = Normalizer.normalize(key, Normalizer.Form.NFKC).toCharArray();
            try {
                byte[] salted = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                        .generateSecret(new PBEKeySpec(password, salt, ITERATIONS, 256))
                        .getEncoded();
                return new Verifier(DigestUtils.sha256(hmac(salted, "Client Key")), hmac(salted, "Server Key"), access);
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    static byte[] hmac(byte[] key, String text) {
        return new HmacUtils(HmacAlgorithms.HMAC_SHA_256, key).hmac(text);
    }

    /** If not, everyone is let in with every right. */
    boolean required();

    /** The access of everyone, where no key is required. */
    default Access everything() {
        return Access.ALL;
    }

    /** False while the node cannot prove that it knows the current ones. */
    default boolean areKnown() {
        return true;
    }

    byte[] salt();

    List<Verifier> verifiers();

    /** It is asked for every statement, so that a revoked key stops working at once, and must not block. */
    default boolean isCurrent(Verifier verifier) {
        return verifiers().contains(verifier);
    }
}
