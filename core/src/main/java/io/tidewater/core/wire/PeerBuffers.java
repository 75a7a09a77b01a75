package io.tidewater.core.wire;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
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

    /** Callers are network threads, which must go on when the disk hangs, or no write would reach the log and show the hang. */
    private static final long FILE_WAIT_MILLIS = 2_000;

    private static final ThreadFactory THREADS =
            Thread.ofPlatform().name("frame-file").daemon().factory();

    private final long shareBytes;
    private final Path folder;
    private final Executor fileMaker;
    private final AtomicInteger overdueFiles = new AtomicInteger();
    private final AtomicLong heldBytes = new AtomicLong();
    private final AtomicLong spilledBytes = new AtomicLong();

    public PeerBuffers(long shareBytes, Path folder) {
        this(shareBytes, folder, work -> THREADS.newThread(work).start());
    }

    PeerBuffers(long shareBytes, Path folder, Executor fileMaker) {
        this.shareBytes = shareBytes;
        this.folder = folder;
        this.fileMaker = fileMaker;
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
     * An empty buffer in a file. If the disk is full or hangs, frames may exceed the share by one of the largest: the result is then
     * null, and beyond that it fails with {@code OVERLOADED}.
     */
    @Nullable
    ByteBuf spill(int bytes) {
        try {
            ByteBuf file = awaitFile(bytes);
            spilledBytes.addAndGet(bytes);
            return file;
        } catch (IOException e) {
            if (heldBytes.get() + bytes > shareBytes + Frames.MAX_BYTES) {
                throw Frames.noRoom(e);
            }
            return null;
        }
    }

    /** No file is begun while one is overdue, so a hung disk costs each caller one wait and one thread at most. */
    private ByteBuf awaitFile(int bytes) throws IOException {
        if (overdueFiles.get() == 0) {
            CompletableFuture<ByteBuf> made = CompletableFuture.supplyAsync(() -> makeFile(bytes), fileMaker);
            try {
                return made.copy()
                        .orTimeout(FILE_WAIT_MILLIS, TimeUnit.MILLISECONDS)
                        .join();
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof TimeoutException)) {
                    throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
                }
                overdueFiles.incrementAndGet();
                var _ = made.thenAccept(ByteBuf::release).whenComplete((_, _) -> overdueFiles.decrementAndGet());
            }
        }
        throw new IOException("the disk does not answer");
    }

    private ByteBuf makeFile(int bytes) {
        try {
            return MappedBuffer.create(folder, bytes);
        } catch (IOException e) {
            throw new CompletionException(e);
        }
    }
}
