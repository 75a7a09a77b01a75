package io.tidewater.lake.seal;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A node's seals on their way to the store. They take turns within their table, since they are committed in order, and large
 * ones with those of all tables. Any thread may call.
 */
final class RunningUploads {
    /** Someone is likely to be waiting for a file as small as this. */
    static final long URGENT_BYTES = 4 << 20;

    /** If such a file is late, the store's latency is the likelier cause, and turns would only add to it. */
    private static final long TINY_BYTES = 256 << 10;

    private record OfTable(UploadLimiter turns, AtomicInteger uploads) {}

    private final LongSupplier clockMillis;
    private final LongSupplier fittingBytes;
    private final UploadLimiter large;

    /** Of the tables that have uploads. Guarded by this. */
    private final Map<Long, OfTable> tables = new HashMap<>();

    RunningUploads(LongSupplier clockMillis, LongSupplier fittingBytes) {
        this.fittingBytes = fittingBytes;
        this.clockMillis = clockMillis;
        this.large = new UploadLimiter(clockMillis, fittingBytes);
    }

    <T> T run(long tableId, long sizeBytes, Supplier<T> upload) {
        UploadLimiter turns = enter(tableId);
        try {
            return sizeBytes <= Math.min(TINY_BYTES, fittingBytes.getAsLong() / SealQueue.MAX_IN_FLIGHT)
                    ? upload.get()
                    : turns.run(sizeBytes, sizeBytes <= URGENT_BYTES ? upload : () -> large.run(sizeBytes, upload));
        } finally {
            leave(tableId);
        }
    }

    synchronized boolean isNarrow() {
        return tables.values().stream().anyMatch(table -> table.turns().isNarrow());
    }

    private synchronized UploadLimiter enter(long tableId) {
        OfTable table = tables.computeIfAbsent(
                tableId, _ -> new OfTable(new UploadLimiter(clockMillis, fittingBytes), new AtomicInteger()));
        table.uploads().incrementAndGet();
        return table.turns();
    }

    private synchronized void leave(long tableId) {
        tables.computeIfPresent(tableId, (_, table) -> table.uploads().decrementAndGet() == 0 ? null : table);
    }
}
