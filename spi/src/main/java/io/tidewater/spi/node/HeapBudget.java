package io.tidewater.spi.node;

import io.tidewater.core.ErrorCode;

/**
 * A {@link MemoryShare} for holders that can neither wait nor spill. What they hold comes out of the {@link MemoryPool}'s third that
 * neither of its sides is sure of. One that the share has no room for moves to the {@link Overdraft}. Any thread may call.
 */
public final class HeapBudget {
    private final MemoryPool pool;
    private final long shareBytes;
    private final long maxBytes;

    // Guarded by this.
    private long inShareBytes;
    private long usedBytes;
    private long refusals;

    HeapBudget(MemoryPool pool, long shareBytes, long maxBytes) {
        this.pool = pool;
        this.shareBytes = shareBytes;
        this.maxBytes = maxBytes;
    }

    /** What one holder has. Any thread may close it, more than once, and then it takes no more. */
    public final class Claim implements AutoCloseable {
        // Guarded by the budget. At most one of the two amounts is above 0.
        private long ofShareBytes;
        private long borrowedBytes;
        private boolean isClosed;

        /** It fails with {@link ErrorCode#OVERLOADED} or {@link ErrorCode#TOO_LARGE}, and then keeps what it had. */
        public void resize(long bytes) {
            synchronized (HeapBudget.this) {
                long more = bytes - ofShareBytes - borrowedBytes;
                if (isClosed || more == 0) {
                    return;
                }
                if (usedBytes + more > maxBytes) {
                    refusals++;
                    throw MemoryPool.overloaded();
                }
                long ofShare = inShareBytes - ofShareBytes + bytes <= shareBytes ? bytes : 0;
                pool.overdraft().resize(borrowedBytes, bytes - ofShare, true);
                pool.claim(ofShare - ofShareBytes);
                inShareBytes += ofShare - ofShareBytes;
                usedBytes += more;
                ofShareBytes = ofShare;
                borrowedBytes = bytes - ofShare;
            }
        }

        /** Fails with {@link ErrorCode#TOO_LARGE} if no holder could ever have so much. */
        public void requirePossible(long bytes) {
            pool.overdraft().requirePossible(bytes);
        }

        @Override
        public void close() {
            synchronized (HeapBudget.this) {
                resize(0);
                isClosed = true;
            }
        }
    }

    /** It starts empty. */
    public Claim newClaim() {
        return new Claim();
    }

    public long shareBytes() {
        return shareBytes;
    }

    public synchronized long usedBytes() {
        return usedBytes;
    }

    /** How often one of its holders, or any borrower on the node, has found no room. */
    public synchronized long refusals() {
        return refusals + pool.overdraft().refusals();
    }
}
