package io.tidewater.core.wire;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of a node's frames to and from all other nodes: those that wait to be sent, and those that are arriving. What does
 * not fit waits in files. So no frame waits for another's memory, and a slow node takes nothing that the others need. Any thread may call.
 */
public final class PeerBuffers {
    /** Such a file has its name only while it is empty. */
    public static final String FILE_PREFIX = "frames-";

    /** A frame up to this size needs no share unless others wait before it, so probes and votes never touch the disk. */
    static final int FREE_BYTES = 16 << 10;

    /** A connection that needs more than this leaves a quarter of the share to the others. */
    static final int LARGE_BYTES = 1 << 20;

    private final long shareBytes;
    private final Path folder;
    private final AtomicLong heldBytes = new AtomicLong();
    private final AtomicLong spilledBytes = new AtomicLong();

    public PeerBuffers(long shareBytes, Path folder) {
        this.shareBytes = shareBytes;
        this.folder = folder;
    }

    public long heldBytes() {
        return heldBytes.get();
    }

    /** Of all files so far. */
    public long spilledBytes() {
        return spilledBytes.get();
    }

    /** @param backlogBytes what waits before it on its connection */
    boolean hasRoom(int bytes, long backlogBytes) {
        return heldBytes.get() + bytes <= (bytes + backlogBytes > LARGE_BYTES ? shareBytes / 4 * 3 : shareBytes);
    }

    void count(int moreBytes) {
        heldBytes.addAndGet(moreBytes);
    }

    /**
     * An empty buffer in a file. If the disk takes none, frames may exceed the share by one of the largest: the result is then null, and
     * beyond that it fails with {@code OVERLOADED}.
     */
    @Nullable
    ByteBuf spill(int bytes) {
        try {
            ByteBuf file = MappedBuffer.create(folder, bytes);
            spilledBytes.addAndGet(bytes);
            return file;
        } catch (IOException e) {
            if (heldBytes.get() + bytes > shareBytes + Frames.MAX_BYTES) {
                throw Frames.noRoom(e);
            }
            return null;
        }
    }
}
