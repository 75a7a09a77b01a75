package io.tidewater.log.wal;

import java.nio.ByteBuffer;

/** A file that starts empty and ends with the process. It is never synced. */
public interface ScratchFile {
    /** False if the disk has no room. */
    boolean write(long offset, ByteBuffer source);

    /** Fills the buffer with what was written. */
    void read(long offset, ByteBuffer target);

    void truncate(long sizeBytes);

    /** How much of what it has refused may stay on the heap instead. */
    default long spareHeapBytes() {
        return 16 << 20;
    }
}
