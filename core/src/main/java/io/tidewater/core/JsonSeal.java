package io.tidewater.core;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;

/** A checksum that leaves a JSON object readable: a first field with the CRC-32C of all bytes after it. */
public final class JsonSeal {
    private static final String START = "{\"crc32c\":\"";
    private static final String SEAL = START + "%08x\",";
    private static final int SEAL_BYTES = String.format(Locale.ROOT, SEAL, 0).length();

    private JsonSeal() {}

    /** The object must have a field. */
    public static byte[] add(byte[] json) {
        return sealed(json, "{".length());
    }

    public static boolean holds(byte[] json) {
        return Arrays.equals(json, sealed(json, SEAL_BYTES));
    }

    /** Releases before 0.4.0 wrote no seal, so an object without one passes. */
    public static void checkIfPresent(byte[] json) throws IOException {
        if (START.equals(new String(json, 0, Math.min(START.length(), json.length), US_ASCII)) && !holds(json)) {
            throw new IOException("its checksum does not match");
        }
    }

    private static byte[] sealed(byte[] json, int replacedBytes) {
        byte[] rest = Arrays.copyOfRange(json, Math.min(replacedBytes, json.length), json.length);
        return ByteBuffer.allocate(SEAL_BYTES + rest.length)
                .put(String.format(Locale.ROOT, SEAL, Checksums.crc32c(rest)).getBytes(US_ASCII))
                .put(rest)
                .array();
    }
}
