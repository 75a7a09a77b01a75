package io.tidewater.query.scan.coordinator;

import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.node.Setting;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shows scans each table as it was a while ago, so that they read the rows sealed since from the hot tier and not from files.
 * A scan that finds them gone asks for the current version, as it always does.
 */
public final class LaggingCatalog implements Catalog {
    public static final Setting<Long> LAG = Setting.millis(
            "query.hot_lag",
            "0s",
            "How long queries still read durable rows from the hot tier. Raise hot.window_bytes to match");

    private final Catalog catalog;
    private final long lagNanos;
    private final Map<Long, Deque<Held>> tables = new HashMap<>();

    /** A version that is closed once its last holder has closed it. */
    private record Held(TableVersion pinned, long sinceNanos, AtomicInteger holders) implements TableVersion {
        @Override
        public long version() {
            return pinned.version();
        }

        @Override
        public long[] boundary() {
            return pinned.boundary();
        }

        @Override
        public long retentionFloorMicros() {
            return pinned.retentionFloorMicros();
        }

        @Override
        public Stream<DataFile> files(List<ColumnFilter> filters, long @Nullable [] after, Deadline deadline) {
            return pinned.files(filters, after, deadline);
        }

        @Override
        public void close() {
            if (holders.decrementAndGet() == 0) {
                pinned.close();
            }
        }
    }

    private LaggingCatalog(Catalog catalog, long lagMillis) {
        this.catalog = catalog;
        this.lagNanos = TimeUnit.MILLISECONDS.toNanos(lagMillis);
    }

    public static Catalog of(Catalog catalog, long lagMillis) {
        return lagMillis == 0 ? catalog : new LaggingCatalog(catalog, lagMillis);
    }

    @Override
    public CompletableFuture<TableVersion> pin(long tableId, Deadline deadline) {
        return catalog.pin(tableId, deadline).thenApply(newest -> olderThan(tableId, newest));
    }

    private synchronized TableVersion olderThan(long tableId, TableVersion newest) {
        Deque<Held> held = tables.computeIfAbsent(tableId, _ -> new ArrayDeque<>());
        long nowNanos = System.nanoTime();
        if (held.isEmpty() || held.getLast().version() < newest.version()) {
            held.add(new Held(newest, nowNanos, new AtomicInteger(1)));
        } else {
            newest.close();
        }
        while (held.size() > 1 && nowNanos - held.getFirst().sinceNanos() > lagNanos) {
            held.removeFirst().close();
        }
        held.getFirst().holders().incrementAndGet();
        return held.getFirst();
    }

    @Override
    public synchronized long @Nullable [] knownBoundary(long tableId) {
        Deque<Held> held = tables.get(tableId);
        return held == null ? catalog.knownBoundary(tableId) : held.getFirst().boundary();
    }

    @Override
    public CompletableFuture<TableVersion> pinCurrent(long tableId, Deadline deadline) {
        return catalog.pinCurrent(tableId, deadline);
    }

    @Override
    public @Nullable TableVersion oldestVersionWith(long tableId, PositionRanges ranges) {
        return catalog.oldestVersionWith(tableId, ranges);
    }

    @Override
    public boolean isStoreDown() {
        return catalog.isStoreDown();
    }

    @Override
    public void onVersion(LongConsumer listener) {
        catalog.onVersion(listener);
    }

    @Override
    public void sealNow(long tableId) {
        catalog.sealNow(tableId);
    }
}
