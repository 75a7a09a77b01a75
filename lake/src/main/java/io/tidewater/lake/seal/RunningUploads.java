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

    /** A node may have started on a narrow link and with a backlog, so its first large file goes alone. */
    private static final long UNTRIED_BYTES = 1 << 20;

    private record OfTable(UploadLimiter turns, AtomicInteger uploads) {}

    private final LongSupplier clockMillis;
    private final LongSupplier fittingBytes;
    private final UploadLimiter large;
    private volatile boolean isLinkTried;

    /** Of the tables that have uploads. Guarded by this. */
    private final Map<Long, OfTable> tables = new HashMap<>();

    RunningUploads(LongSupplier clockMillis, LongSupplier fittingBytes) {
        this.fittingBytes = () -> Math.min(fittingBytes.getAsLong(), isLinkTried ? Long.MAX_VALUE : UNTRIED_BYTES);
        this.clockMillis = clockMillis;
        this.large = new UploadLimiter(clockMillis, this.fittingBytes);
    }

    <T> T run(long tableId, long sizeBytes, Supplier<T> work) {
        Supplier<T> upload = () -> {
            T result = work.get();
            if (sizeBytes > TINY_BYTES) {
                isLinkTried = true;
            }
            return result;
        };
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
