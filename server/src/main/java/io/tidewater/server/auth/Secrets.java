package io.tidewater.server.auth;

import java.security.SecureRandom;
import java.util.HexFormat;

/** Text that nobody can guess. */
public final class Secrets {
    private static final SecureRandom RANDOM = new SecureRandom();

    private Secrets() {}

    /** 256 bits. */
    public static String random() {
        return randomHex(32);
    }

    public static String randomHex(int lengthBytes) {
        byte[] bytes = new byte[lengthBytes];
        RANDOM.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
