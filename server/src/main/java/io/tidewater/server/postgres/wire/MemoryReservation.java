package io.tidewater.server.postgres.wire;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.node.HeapBudget;
import java.util.concurrent.atomic.AtomicLong;

/** Memory that one holder has taken from the budget that all connections share. One thread uses it. */
public final class MemoryReservation implements AutoCloseable {
    /** Less than this is not worth a connection or a statement. */
    private static final long MUCH_BYTES = 1 << 20;

    private final HeapBudget.Claim ofConnection;
    private final AtomicLong connectionBytes;
    private long heldBytes;

    /** A connection's first allowance. */
    public MemoryReservation(HeapBudget budget) {
        this(budget.newClaim(), new AtomicLong());
    }

    private MemoryReservation(HeapBudget.Claim ofConnection, AtomicLong connectionBytes) {
        this.ofConnection = ofConnection;
        this.connectionBytes = connectionBytes;
    }

    /** An empty allowance of the same connection. */
    public MemoryReservation another() {
        return new MemoryReservation(ofConnection, connectionBytes);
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
        try {
            requirePossible(connectionBytes.get() + more);
            ofConnection.resize(connectionBytes.get() + more);
        } catch (TidewaterException e) {
            throw e.code() == ErrorCode.TOO_LARGE
                    ? SqlState.LIMIT_EXCEEDED.error(e.problem().message())
                    : SqlState.OUT_OF_MEMORY.error(
                            "This node's memory for PostgreSQL messages, prepared statements and COPY is in use; retry later");
        }
        connectionBytes.addAndGet(more);
        heldBytes = bytes;
    }

    /** Fails if the node could never give one connection so much. */
    public void requirePossible(long bytes) {
        ofConnection.requirePossible(bytes);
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
