package io.tidewater.core;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The checksum of every stored format and frame. */
public final class Checksums {
    private Checksums() {}

    /** It consumes the bytes that remain in the buffer. */
    public static int crc32c(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }

    public static int crc32c(byte[] bytes) {
        return crc32c(ByteBuffer.wrap(bytes));
    }
}
