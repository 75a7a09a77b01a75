package io.tidewater.spi.node;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Heap that a {@link MemoryPool} lends to holders that can do with less, such as rows that could wait on disk. They may stay for long,
 * so it never comes out of what the pool's reservations are sure of. Any thread may call.
 */
public final class SpareMemory {
    private final MemoryPool pool;
    private final long shareBytes;
    private final long maxBytes;
    private final AtomicLong heldBytes = new AtomicLong();

    SpareMemory(MemoryPool pool, long shareBytes, long maxBytes) {
        this.shareBytes = shareBytes;
        this.pool = pool;
        this.maxBytes = maxBytes;
    }

    /** What one holder has taken. Any thread may close it, more than once, and then it takes no more. */
    public final class Loan implements AutoCloseable {
        // Guarded by this.
        private long bytes;
        private boolean isClosed;

        /** Never waits. If there is no room, it keeps what it had. */
        public synchronized boolean tryResize(long newBytes) {
            if (newBytes > bytes && (isClosed || !tryTake(newBytes - bytes))) {
                return false;
            }
            if (newBytes < bytes) {
                giveBack(bytes - newBytes);
            }
            bytes = newBytes;
            return true;
        }

        @Override
        public synchronized void close() {
            isClosed = true;
            tryResize(0);
        }
    }

    /** It starts empty. */
    public Loan newLoan() {
        return new Loan();
    }

    /** The most that could be taken now. */
    public long roomBytes() {
        long held = heldBytes.get();
        return Math.min(maxBytes - held, Math.max(shareBytes - held, pool.idleBytes()));
    }

    /** Never waits. Of two that ask for the last room at once, both may fail. */
    public boolean tryTake(long bytes) {
        if (bytes > roomBytes()) {
            return false;
        }
        take(bytes);
        boolean fits = roomBytes() >= 0;
        if (!fits) {
            giveBack(bytes);
        }
        return fits;
    }

    /** For rows that have no other place, and that something else bounds. */
    public void take(long bytes) {
        heldBytes.addAndGet(bytes);
        pool.lend(bytes);
    }

    public void giveBack(long bytes) {
        take(-bytes);
    }
}
