package io.tidewater.standin;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;

/**
 * Writes a file and syncs it in small steps. The store often shares its disk with the nodes' logs, whose syncs would
 * otherwise queue behind all of a large object.
 */
final class SteadyOutput extends OutputStream {
    private static final int STEP_BYTES = 1 << 20;

    private final FileChannel file;
    private final OutputStream out;
    private long unsyncedBytes;

    SteadyOutput(FileChannel file) {
        this.file = file;
        this.out = Channels.newOutputStream(file);
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        out.write(bytes, offset, length);
        unsyncedBytes += length;
        if (unsyncedBytes >= STEP_BYTES) {
            file.force(false);
            unsyncedBytes = 0;
        }
    }
}
