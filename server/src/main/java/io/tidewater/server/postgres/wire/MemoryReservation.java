package io.tidewater.server.postgres.wire;

import java.util.concurrent.atomic.AtomicLong;

/** Memory that one holder has taken from the budget that all connections share. One thread uses it. */
public final class MemoryReservation implements AutoCloseable {
    /** Less than this is not worth a connection or a statement. */
    private static final long MUCH_BYTES = 1 << 20;

    /** What all connections share. */
    public static final class Budget {
        private final long capacityBytes;
        private final AtomicLong usedBytes = new AtomicLong();
        private final AtomicLong refusals = new AtomicLong();

        public Budget(long capacityBytes) {
            this.capacityBytes = capacityBytes;
        }

        public long usedBytes() {
            return usedBytes.get();
        }

        /** How often a holder has found no room. */
        public long refusals() {
            return refusals.get();
        }
    }

    private final Budget budget;
    private final AtomicLong connectionBytes;
    private long heldBytes;

    /** A connection's first allowance. */
    public MemoryReservation(Budget budget) {
        this(budget, new AtomicLong());
    }

    private MemoryReservation(Budget budget, AtomicLong connectionBytes) {
        this.budget = budget;
        this.connectionBytes = connectionBytes;
    }

    /** An empty allowance of the same connection. */
    public MemoryReservation another() {
        return new MemoryReservation(budget, connectionBytes);
    }

    /** Any thread may ask. */
    public boolean connectionHoldsMuch() {
        return connectionBytes.get() > MUCH_BYTES;
    }

    /** Takes or gives back the difference, or fails and keeps what it had. */
    public void resize(long bytes) {
        long more = bytes - heldBytes;
        if (more == 0) {
            return;
        }
        if (budget.usedBytes.addAndGet(more) > budget.capacityBytes && more > 0) {
            budget.usedBytes.addAndGet(-more);
            budget.refusals.incrementAndGet();
            throw SqlState.OUT_OF_MEMORY.error(
                    "This node's memory for PostgreSQL messages, prepared statements and COPY is in use; retry later");
        }
        connectionBytes.addAndGet(more);
        heldBytes = bytes;
    }

    /** For columns that are being built: they grow by doubling, and are copied once more into the batch. */
    public void resizeForColumns(long sizeBytes) {
        resize(3 * sizeBytes);
    }

    @Override
    public void close() {
        resize(0);
    }
}
