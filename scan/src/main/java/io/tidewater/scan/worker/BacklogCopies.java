package io.tidewater.scan.worker;

import io.tidewater.core.Deadline;
import io.tidewater.core.PartitionId;
import io.tidewater.core.PositionRanges;
import io.tidewater.scan.task.ReplicaSelector;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.HotTier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a long backlog cheap to query. The log has rows in the order of arrival, so a query would read all of it. When a
 * table that is being read has waited too long for the store, its leader therefore copies the backlog to local files that
 * are sorted and bounded like sealed ones. They serve only queries: the log stays the truth. They outlast a restart.
 *
 * <p>While the store is slow, followers do the same, or the first lookups after a failover would wait for as long as the backlog is.
 * Tables that nobody reads here are then copied too, in a part of the time.
 */
final class BacklogCopies {
    /** Each sweep is {@link HotKeys#SWEEP_MILLIS} after the last, so this is twice the usual time between seals. */
    static final int LATE_SWEEPS = 15;

    /** Rows that are sealed as quickly as they come are not worth copying, however many they are. */
    private static final int HURRIED_SWEEPS = 2;

    private static final int MAX_IDLE_SWEEPS = 600;

    /** By then a node that has restarted knows by itself whether the store is slow. */
    private static final int RESUMED_SWEEPS = 90;

    /** Idle tables get a quarter of a core, which sealing and merging do not need meanwhile. */
    private static final int REST_FACTOR = 3;

    /** Millions of narrow rows beside one wide one would make a footer too large for the heap. They are read from the log. */
    private static final long MAX_CELLS = 2L << 30;

    /** Copying stops while the disk has less room than this many stretches, which leaves it to the log. */
    private static final int SPARE_STRETCHES = 16;

    /** Copies that no query needs yet are then deleted, so their making stops well before. */
    private static final int SPARE_STRETCHES_AHEAD = 4 * SPARE_STRETCHES;

    private static final Logger LOG = LoggerFactory.getLogger(BacklogCopies.class);

    /** @param stretchBytes of the log, for each file */
    record Parts(
            Cluster cluster, HotTier hotTier, Catalog catalog, ParquetFiles parquet, Path disk, long stretchBytes) {}

    private final Parts parts;
    private final Map<Long, Watch> tables = new ConcurrentHashMap<>();

    private final CopyFolder folder;
    private final Object loading = new Object();
    private volatile boolean isLoaded;

    /** Until then no idle table is copied. Sweeps own it. */
    private Deadline rest = Deadline.afterMillis(0);

    /** A table that has been read, or has met a slow store. But for the volatile fields, sweeps own it. */
    private static final class Watch {
        final TableCopies copies;
        volatile boolean read;
        volatile boolean hurried;

        /** For so many more, an earlier run's copies show that the backlog is late. This node will lead before it sees that itself. */
        final AtomicInteger resumedSweeps = new AtomicInteger();

        int idleSweeps = MAX_IDLE_SWEEPS;
        long @Nullable [] lastBoundary;

        /** Rows that were not durable {@link #waitedSweeps} ago, and still are not. */
        PositionRanges waiting = PositionRanges.EMPTY;

        int waitedSweeps;

        Watch(TableCopies copies) {
            this.copies = copies;
        }
    }

    BacklogCopies(Parts parts) {
        this.parts = parts;
        this.folder = new CopyFolder(parts.disk().resolve("backlog-copies"));
    }

    /** The copies that hold any of these ranges. Any thread may call. */
    TableCopies.Reading open(long tableId, PositionRanges wanted) {
        loadOnce();
        Watch table = watchOf(tableId);
        table.read = true;
        return table.copies.open(wanted);
    }

    private Watch watchOf(long tableId) {
        return tables.computeIfAbsent(tableId, _ -> new Watch(new TableCopies(parts.hotTier(), tableId)));
    }

    /**
     * Takes up an earlier run's copies, as soon as this run knows its history and its log. Positions of another history may
     * name other rows, and so may those beyond the log that was found on the disk, if that was put back from a snapshot.
     */
    private void loadOnce() {
        if (isLoaded) {
            return;
        }
        synchronized (loading) {
            ClusterState state = parts.cluster().state();
            Map<PartitionId, Long> logEnds = parts.hotTier().replayedEnds();
            if (isLoaded || state.incarnation() == 0 || logEnds == null) {
                return;
            }
            try {
                for (CopyFolder.Saved copy : folder.load()) {
                    if (copy.label().historyId() == state.history().id()
                            && copy.label().liesWithin(logEnds)) {
                        Watch table = watchOf(copy.label().tableId());
                        table.copies.add(copy);
                        table.resumedSweeps.set(RESUMED_SWEEPS);
                        table.read = true;
                    } else {
                        CopyFolder.delete(copy.path());
                    }
                }
            } catch (IOException | RuntimeException e) {
                LOG.warn("Cannot read the copies in {}, so they are made again: {}", folder.path(), e.toString());
            }
            isLoaded = true;
        }
    }

    /** Says that lookups have to read the backlog in full, as after a failover, so that it is copied without the usual wait. */
    void hurry(long tableId) {
        Watch table = tables.get(tableId);
        if (table != null) {
            table.hurried = true;
        }
    }

    /** By partition, the position up to which lookups need not read the log, or null if that is unknown. */
    long @Nullable [] boundary(long tableId) {
        long[] durable = parts.catalog().knownBoundary(tableId);
        Watch table = tables.get(tableId);
        return durable == null || table == null ? durable : table.copies.extend(durable);
    }

    long sizeBytes() {
        return tables.values().stream()
                .mapToLong(table -> table.copies.sizeBytes())
                .sum();
    }

    /** Deletes copies of durable rows, and makes new ones. It may take long. */
    synchronized void sweep() {
        loadOnce();
        if (!isLoaded) {
            return;
        }
        if (parts.catalog().isStoreSlow()) {
            parts.cluster().state().tables().keySet().forEach(this::watchOf);
        }
        tables.forEach((tableId, table) -> {
            try {
                sweep(tableId, table);
            } catch (IOException | RuntimeException e) {
                LOG.warn(
                        "Cannot copy the backlog of table {}, so queries read it from the log: {}",
                        tableId,
                        e.toString());
                table.waitedSweeps = 0;
            }
        });
    }

    private void sweep(long tableId, Watch table) throws IOException {
        long[] boundary = parts.catalog().knownBoundary(tableId);
        if (!parts.cluster().state().tables().containsKey(tableId)) {
            table.copies.dropAll();
            tables.remove(tableId);
            return;
        }
        // Coordinators may be a version behind, so copies stay for one more sweep.
        if (table.lastBoundary != null) {
            table.copies.dropWithin(table.lastBoundary);
        }
        table.lastBoundary = boundary;
        table.idleSweeps = table.read ? 0 : table.idleSweeps + 1;
        table.read = false;
        if (boundary == null) {
            return;
        }
        PositionRanges led = PositionRanges.between(boundary, parts.hotTier().ledPositions(tableId));
        boolean isIdle = table.idleSweeps >= MAX_IDLE_SWEEPS;
        if (table.copies.sizeBytes() > 0 && !hasRoom(SPARE_STRETCHES)) {
            table.copies.dropOutside(isIdle ? PositionRanges.EMPTY : led);
        }
        boolean resumes =
                table.resumedSweeps.getAndUpdate(left -> Math.max(0, left - 1)) > 0 && table.copies.sizeBytes() > 0;
        // A backlog that is late for want of CPU must not be encoded by its followers too.
        PositionRanges backlog = resumes || parts.catalog().isStoreSlow()
                ? PositionRanges.between(boundary, parts.hotTier().heldPositions(tableId))
                : led;
        table.waiting = table.waiting.intersect(backlog);
        boolean hurried = resumes || table.hurried || parts.catalog().isStoreDown();
        table.hurried = false;
        if (table.waiting.isEmpty()) {
            table.waiting = backlog;
            table.waitedSweeps = 0;
        } else if (++table.waitedSweeps >= (hurried && !isIdle ? HURRIED_SWEEPS : LATE_SWEEPS)) {
            if (!isIdle) {
                for (boolean more = true; more; ) {
                    more = hasRoom(SPARE_STRETCHES) && copyStretch(tableId, table.copies, led);
                }
                copyAhead(tableId, table.copies, backlog.minus(led));
            } else if (parts.catalog().isStoreSlow() && rest.hasPassed()) {
                long startMillis = Deadline.nowMillis();
                if (copyAhead(tableId, table.copies, backlog)) {
                    rest = Deadline.afterMillis(REST_FACTOR * (Deadline.nowMillis() - startMillis));
                }
            }
        }
    }

    /**
     * Makes some copies that no query needs yet, and returns whether it did. No file mixes the rows of two leaders, since queries
     * want them apart.
     */
    private boolean copyAhead(long tableId, TableCopies copies, PositionRanges backlog) throws IOException {
        List<Assignment> assignments = parts.cluster().state().table(tableId).assignments();
        Queue<PositionRanges> byLeader = new ArrayDeque<>(
                ReplicaSelector.assignToLeaders(backlog, assignments, Set.of()).values());
        boolean hasCopied = false;
        Deadline turn = Deadline.afterMillis(HotKeys.SWEEP_MILLIS);
        while (!byLeader.isEmpty() && !turn.hasPassed() && hasRoom(SPARE_STRETCHES_AHEAD)) {
            PositionRanges ranges = byLeader.remove();
            if (copyStretch(tableId, copies, ranges)) {
                byLeader.add(ranges);
                hasCopied = true;
            }
        }
        return hasCopied;
    }

    /** Returns false if less than a whole stretch is left, since many small files would be slower than the log. */
    private boolean copyStretch(long tableId, TableCopies copies, PositionRanges ranges) throws IOException {
        if (Thread.currentThread().isInterrupted()) {
            return false;
        }
        long[] durable = parts.catalog().knownBoundary(tableId);
        PositionRanges backlog = durable == null ? ranges : ranges.minus(PositionRanges.upTo(durable));
        long historyId = parts.cluster().state().history().id();
        try (HotRows rows = parts.hotTier().pin(tableId, copies.missingOf(backlog), parts.stretchBytes())) {
            long bytes = rows.batches().stream()
                    .mapToLong(hot -> hot.batch().sizeBytes())
                    .sum();
            // Read after the pin, so that the schema is no older than any batch's.
            TablePlacement table = parts.cluster().state().tables().get(tableId);
            boolean more = !copies.missingOf(backlog).minus(rows.covered()).isEmpty();
            if (table == null || bytes == 0 || !(more || bytes >= parts.stretchBytes())) {
                return false;
            }
            long rowCount =
                    rows.batches().stream().mapToLong(HotBatch::rowCount).sum();
            if (rowCount * table.definition().fieldCount() > MAX_CELLS) {
                return false;
            }
            long series = copies.series();
            Map<Integer, Long> lastRows = rows.batches().stream()
                    .collect(Collectors.toMap(
                            HotBatch::partition, batch -> batch.firstPosition() + batch.toRow() - 1, Math::max));
            ParquetFiles.Written file = parts.parquet().seal(table.definition(), rows);
            copies.add(folder.save(
                    file.path(),
                    new CopyFolder.Label(
                            historyId, tableId, series, file.sizeBytes(), file.rowCount(), rows.covered(), lastRows)));
            return true;
        }
    }

    private boolean hasRoom(int stretches) throws IOException {
        return Files.getFileStore(parts.disk()).getUsableSpace() > stretches * parts.stretchBytes();
    }
}
