package io.tidewater.server.postgres.wire;

import java.util.concurrent.atomic.AtomicLong;

/** Memory that one holder has taken from the budget that all connections share. One thread uses it. */
public final class Allowance implements AutoCloseable {
    private final AtomicLong freeBytes;
    private long heldBytes;

    public Allowance(AtomicLong freeBytes) {
        this.freeBytes = freeBytes;
    }

    /** An empty allowance from the same budget. */
    public Allowance another() {
        return new Allowance(freeBytes);
    }

    /** Takes or gives back the difference, or fails and keeps what it had. */
    public void resize(long bytes) {
        long more = bytes - heldBytes;
        if (more != 0 && freeBytes.addAndGet(-more) < 0 && more > 0) {
            freeBytes.addAndGet(more);
            throw SqlState.OUT_OF_MEMORY.error(
                    "This node's memory for PostgreSQL messages, prepared statements and COPY is in use; retry later");
        }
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
