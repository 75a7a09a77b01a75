package io.tidewater.scan.worker;

import io.tidewater.columns.filter.KeyIndex;
import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.HotTier;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link KeyIndex} for each table in which keys are being looked up, and for each {@linkplain SoughtColumns sought column}. A lookup first indexes the rows that have come
 * since the last, so the write path pays nothing, and neither does a table that nobody looks into.
 *
 * <p>While all lookups ask for recent times, older rows are left out, so a backfill takes no room.
 */
final class HotKeys {
    static final long SWEEP_MILLIS = 2_000;
    private static final int MAX_IDLE_SWEEPS = 30;

    /** Lookups are taken to go as far back as any of the last ten minutes did, and an hour more. */
    static final int SWEEPS_PER_PERIOD = 300;

    private static final long SLACK_MICROS = TimeUnit.HOURS.toMicros(1);

    private record Indexed(long tableId, int fieldId, boolean isKey) {}

    private final HotTier hotTier;
    private final BacklogCopies copies;
    private final AtomicLong freeBytes;
    /** Only tables' keys may take this last part of the budget. */
    private final long reservedBytes;

    private final Map<Indexed, Table> tables = new ConcurrentHashMap<>();

    HotKeys(HotTier hotTier, BacklogCopies copies, long maxBytes) {
        this.hotTier = hotTier;
        this.copies = copies;
        this.freeBytes = new AtomicLong(maxBytes);
        this.reservedBytes = maxBytes / 2;
    }

    /**
     * The part of {@code wanted} that may hold the filter's keys. The rest is known to hold none. Lookups that meet a long backlog
     * index it together, so it is read once, and what one has done outlasts its timeout.
     *
     * @param check runs now and then, and throws to stop
     */
    PositionRanges candidates(long tableId, Column key, RowFilter filter, PositionRanges wanted, Runnable check) {
        return candidates(new Indexed(tableId, key.fieldId(), true), key, filter, wanted, check);
    }

    /** The same by a column other than the table's key. */
    PositionRanges candidatesBy(long tableId, Column sought, RowFilter filter, PositionRanges wanted, Runnable check) {
        return candidates(new Indexed(tableId, sought.fieldId(), false), sought, filter, wanted, check);
    }

    private PositionRanges candidates(Indexed by, Column key, RowFilter filter, PositionRanges wanted, Runnable check) {
        Table table = tables.computeIfAbsent(by, _ -> new Table(by, sinceFor(filter)));
        while (table.step(key, filter, wanted)) {
            check.run();
        }
        return table.candidates(key, filter, wanted);
    }

    /** Forgets rows that were durable or copied at the previous sweep, since coordinators may be a version behind. */
    void sweep() {
        tables.values().removeIf(Table::sweep);
    }

    /** Null if the lookup may want rows of any time. */
    private static KeyIndex.@Nullable Since sinceFor(RowFilter filter) {
        Column time = filter.limitedTime();
        if (time == null || filter.leastOf(time) < Long.MIN_VALUE / 2) {
            return null;
        }
        return new KeyIndex.Since(
                time, filter.leastOf(time) - (time.type().equals(ColumnType.DATE) ? 1 : SLACK_MICROS));
    }

    private final class Table {
        private final long tableId;
        private final boolean isKey;
        private KeyIndex index = new KeyIndex();
        private PositionRanges indexed = PositionRanges.EMPTY;
        private PositionRanges forgotten = PositionRanges.EMPTY;
        private long @Nullable [] lastBoundary;
        private long sizeBytes;
        private int idleSweeps;

        /** The index may lack rows that this excludes. */
        private KeyIndex.@Nullable Since since;

        /** What would have served all lookups of this period. */
        private KeyIndex.@Nullable Since nextSince;

        private boolean isNewPeriod = true;
        private int sweeps;

        Table(Indexed by, KeyIndex.@Nullable Since since) {
            this.tableId = by.tableId();
            this.isKey = by.isKey();
            this.since = since;
        }

        /** Starts again with all rows if the lookup may want some that were left out. */
        private void widenFor(RowFilter filter) {
            if (since != null && !since.covers(filter)) {
                since = null;
                index = new KeyIndex();
                indexed = PositionRanges.EMPTY;
                account();
            }
            if (isNewPeriod) {
                nextSince = sinceFor(filter);
                isNewPeriod = false;
            } else if (nextSince != null && !nextSince.covers(filter)) {
                nextSince = nextSince.time().equals(filter.limitedTime()) ? sinceFor(filter) : null;
            }
        }

        /** The limit can only rise, since rows below it are missing. */
        private void endPeriod() {
            if (nextSince != null
                    && (since == null
                            || (since.time().equals(nextSince.time()) && since.least() < nextSince.least()))) {
                since = nextSince;
            }
            isNewPeriod = true;
        }

        /** Indexes some of the wanted rows, and returns whether another step could index more. */
        synchronized boolean step(Column key, RowFilter filter, PositionRanges wanted) {
            if (idleSweeps > MAX_IDLE_SWEEPS) {
                return false;
            }
            idleSweeps = 0;
            widenFor(filter);
            PositionRanges fresh = indexed.encloses(wanted)
                    ? PositionRanges.EMPTY
                    : wanted.minus(indexed).minus(forgotten);
            if (fresh.isEmpty()) {
                return false;
            }
            if (!account()) {
                hurryCopies();
                return false;
            }
            try (HotRows rows = hotTier.pin(tableId, fresh, TaskRun.PIN_STEP_BYTES)) {
                if (!addAll(key, rows)) {
                    hurryCopies();
                    return false;
                }
                return !rows.covered().isEmpty() && !rows.covered().equals(fresh);
            }
        }

        synchronized PositionRanges candidates(Column key, RowFilter filter, PositionRanges wanted) {
            if (idleSweeps > MAX_IDLE_SWEEPS || (since != null && !since.covers(filter))) {
                return wanted;
            }
            PositionRanges found = index.find(key, filter);
            if (found == null) {
                return wanted;
            }
            return indexed.encloses(wanted) ? found.intersect(wanted) : wanted.minus(indexed.minus(found));
        }

        /** Rows that the budget has no room for stay unindexed, so every lookup reads them. Returns whether all fitted. */
        private boolean addAll(Column key, HotRows rows) {
            PositionRanges added = rows.covered();
            LongPredicate reserve = this::reserve;
            for (HotBatch batch : rows.batches()) {
                int end = index.add(key, batch, since, reserve);
                if (end < batch.toRow()) {
                    added = rows.coveredBefore(batch, end);
                    break;
                }
            }
            account();
            indexed = indexed.plus(added);
            return added.equals(rows.covered());
        }

        private void hurryCopies() {
            if (isKey) {
                copies.hurry(tableId);
            }
        }

        private boolean reserve(long bytes) {
            long before = freeBytes.getAndUpdate(free -> fits(bytes, free) ? free - bytes : free);
            sizeBytes += fits(bytes, before) ? bytes : 0;
            return fits(bytes, before);
        }

        private boolean fits(long bytes, long free) {
            return free - bytes >= (isKey ? 0 : reservedBytes);
        }

        /** Returns whether it has been given up. */
        synchronized boolean sweep() {
            if (++idleSweeps > MAX_IDLE_SWEEPS) {
                index = new KeyIndex();
            } else if (lastBoundary != null) {
                forgotten = PositionRanges.upTo(lastBoundary);
                indexed = indexed.minus(forgotten);
                index.forget(lastBoundary);
            }
            if (++sweeps % SWEEPS_PER_PERIOD == 0) {
                endPeriod();
            }
            lastBoundary = copies.boundary(tableId);
            account();
            return idleSweeps > MAX_IDLE_SWEEPS;
        }

        /** Returns whether there is room for more. */
        private boolean account() {
            long before = sizeBytes;
            sizeBytes = idleSweeps > MAX_IDLE_SWEEPS ? 0 : index.sizeBytes();
            return fits(KeyIndex.SEGMENT_BYTES, freeBytes.addAndGet(before - sizeBytes));
        }
    }
}
