package io.tidewater.log.wal;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** A file of fixed size that holds one segment after another. */
public interface SegmentFile {
    /** The whole file, for any thread to read. A write shows here at once. */
    MemorySegment bytes();

    void write(int offset, ByteBuffer source);

    /** Makes the file and all earlier writes survive a loss of power. */
    void force();

    /** Takes the file's pages out of this process's resident memory. They come back when they are read. */
    void unload();

    /** Gives the disk all but so many bytes back. Nothing may be reading beyond those. */
    void shrink(int sizeBytes);

    void delete();
}
