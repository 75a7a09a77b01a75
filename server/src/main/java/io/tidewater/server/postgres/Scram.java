package io.tidewater.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.server.auth.ScramKeys;
import io.tidewater.server.postgres.wire.PostgresException;
import io.tidewater.server.postgres.wire.SqlState;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.codec.digest.DigestUtils;

/** The server's side of one SCRAM-SHA-256 exchange (RFC 5802 and 7677), without channel binding. */
final class Scram {
    static final String MECHANISM = "SCRAM-SHA-256";

    private static final SecureRandom RANDOM = new SecureRandom();
    private static final Pattern CLIENT_FIRST = Pattern.compile("(?s)([ny],,)(n=[^,]*,r=([!-+\\--~]+)(?:,.*)?)");
    private static final Pattern CLIENT_FINAL = Pattern.compile("(?s)(c=([^,]*),r=([^,]*).*),p=([A-Za-z0-9+/]{43}=)");

    /** The key that was proved, and the server's own proof. */
    record Proved(ScramKeys.Verifier verifier, String serverFinal) {}

    private final String header;
    private final String clientFirstBare;
    private final String nonce;
    private final String serverFirst;

    Scram(String clientFirst, byte[] salt) {
        Matcher parts = CLIENT_FIRST.matcher(clientFirst);
        if (!parts.matches()) {
            throw malformed();
        }
        header = parts.group(1);
        clientFirstBare = parts.group(2);
        nonce = parts.group(3) + base64(randomBytes());
        serverFirst = "r=%s,s=%s,i=%s".formatted(nonce, base64(salt), ScramKeys.ITERATIONS);
    }

    static byte[] randomBytes() {
        byte[] bytes = new byte[18];
        RANDOM.nextBytes(bytes);
        return bytes;
    }

    String serverFirst() {
        return serverFirst;
    }

    /** Tries the client's proof against every key, since the user's name does not say which one it has. */
    Proved finish(String clientFinal, List<ScramKeys.Verifier> verifiers) {
        Matcher parts = CLIENT_FINAL.matcher(clientFinal);
        if (!parts.matches()
                || !parts.group(2).equals(base64(header.getBytes(UTF_8)))
                || !parts.group(3).equals(nonce)) {
            throw malformed();
        }
        String exchange = clientFirstBare + "," + serverFirst + "," + parts.group(1);
        byte[] proof = Base64.getDecoder().decode(parts.group(4));
        for (ScramKeys.Verifier verifier : verifiers) {
            byte[] clientKey = ScramKeys.hmac(verifier.storedKey(), exchange);
            for (int index = 0; index < clientKey.length; index++) {
                clientKey[index] ^= proof[index];
            }
            if (MessageDigest.isEqual(DigestUtils.sha256(clientKey), verifier.storedKey())) {
                return new Proved(verifier, "v=" + base64(ScramKeys.hmac(verifier.serverKey(), exchange)));
            }
        }
        throw SqlState.INVALID_PASSWORD.error("The password is not a valid API key");
    }

    private static String base64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }

    private static PostgresException malformed() {
        return SqlState.PROTOCOL_VIOLATION.error("A SCRAM message is malformed");
    }
}
