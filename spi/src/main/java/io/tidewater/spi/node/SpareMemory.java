package io.tidewater.spi.node;

/**
 * Heap that a {@link MemoryPool} lends to rows which wait for a reader, and could wait on disk instead. They may stay for long,
 * so it never comes out of what the pool's reservations are sure of. Any thread may call.
 */
public final class SpareMemory {
    private final MemoryPool pool;
    private final long maxBytes;

    // Guarded by the pool.
    private long heldBytes;

    SpareMemory(MemoryPool pool, long maxBytes) {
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

    /** Never waits. */
    public boolean tryTake(long bytes) {
        synchronized (pool) {
            boolean fits = heldBytes + bytes <= maxBytes && bytes <= pool.idleBytes();
            if (fits) {
                take(bytes);
            }
            return fits;
        }
    }

    /** For rows that have no other place, and that something else bounds. */
    public void take(long bytes) {
        synchronized (pool) {
            heldBytes += bytes;
            pool.lend(bytes);
        }
    }

    public void giveBack(long bytes) {
        take(-bytes);
    }
}
