package io.tidewater.standin;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** Copying in blocks large enough that system calls do not dominate. */
final class Streams {
    private static final int BLOCK_BYTES = 64 << 10;

    private Streams() {}

    /** Copies until the input ends or {@code limitBytes} have passed, and returns how many did. */
    static long copy(InputStream in, OutputStream out, long limitBytes) throws IOException {
        byte[] block = new byte[(int) Math.min(BLOCK_BYTES, limitBytes)];
        long copied = 0;
        while (copied < limitBytes) {
            int read = in.readNBytes(block, 0, (int) Math.min(block.length, limitBytes - copied));
            if (read == 0) {
                break;
            }
            out.write(block, 0, read);
            copied += read;
        }
        return copied;
    }
}
