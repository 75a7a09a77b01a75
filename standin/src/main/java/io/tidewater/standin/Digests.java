package io.tidewater.standin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.zip.Checksum;
import org.apache.commons.codec.digest.HmacAlgorithms;
import org.apache.commons.codec.digest.HmacUtils;

/** The hashes that S3's protocol uses. */
final class Digests {
    private Digests() {}

    static byte[] hmac(byte[] key, String text) {
        return new HmacUtils(HmacAlgorithms.HMAC_SHA_256, key).hmac(text);
    }

    /** Takes the same time wherever the texts differ. */
    static boolean sameSecret(String one, String other) {
        return MessageDigest.isEqual(one.getBytes(UTF_8), other.getBytes(UTF_8));
    }

    /** A 32-bit checksum as a big-endian digest. */
    static MessageDigest of(Checksum checksum) {
        return new MessageDigest("CRC") {
            @Override
            protected void engineUpdate(byte input) {
                checksum.update(input);
            }

            @Override
            protected void engineUpdate(byte[] input, int offset, int length) {
                checksum.update(input, offset, length);
            }

            @Override
            protected byte[] engineDigest() {
                return ByteBuffer.allocate(Integer.BYTES)
                        .putInt((int) checksum.getValue())
                        .array();
            }

            @Override
            protected void engineReset() {
                checksum.reset();
            }
        };
    }
}
