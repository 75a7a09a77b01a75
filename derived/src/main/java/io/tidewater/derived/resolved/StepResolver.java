package io.tidewater.derived.resolved;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.spi.table.AddedRanks;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.resolve.DeadRows;
import io.tidewater.sql.resolve.KeyBounds;
import io.tidewater.sql.resolve.LiveScans;
import io.tidewater.sql.resolve.ResolveTools;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that die in each step along a table with a primary key. Depending on its time, a new row is compared
 * with its key's winner in memory, or its key is looked up in the table, or it is left unresolved. One thread uses it,
 * and must drop it if a call fails.
 */
final class StepResolver {
    /** The index is divided by hash, so that making room takes many short pauses. */
    private static final int SHARD_BITS = 5;
    /** A key that is looked up comes back with its earlier row, and both are then contested. */
    private static final int LOOKUP_COPIES = 4;

    private static final int MAX_SEEDED_SHARE = 4;
    /** Each read would have to repeat the lookups that a step gives up. */
    private static final int LOOKUP_ATTEMPTS = 2;

    /**
     * @param unresolved the times of the deaths that may be missing
     * @param sizeBytes what it took of {@link ResolverBudget#stepBytes}
     * @param unreadRows about how many of its rows were too old to be read
     */
    record Step(DeadRowFinder deaths, TimeRange unresolved, boolean lookupsFailed, long sizeBytes, long unreadRows) {}

    private final RowPacker packer;
    private final Scans scans;
    private final ResolveTools tools;
    private final WinnerIndex[] shards = new WinnerIndex[1 << SHARD_BITS];

    /** @param held the times whose winners it keeps in memory, as far as they fit */
    StepResolver(RowPacker packer, Scans scans, ResolveTools tools, TimeRange held) {
        this.packer = packer;
        this.scans = scans;
        this.tools = tools;
        Arrays.setAll(shards, _ -> new WinnerIndex(held));
    }

    RowPacker packer() {
        return packer;
    }

    /** The median time of the first new rows of these times, by which a new instance can choose what to hold. */
    static OptionalLong usualTime(
            TableDefinition table,
            ResolvedBoundary from,
            ResolvedBoundary to,
            TimeRange times,
            Scans scans,
            Deadline deadline) {
        Column time = table.timeColumn().orElseThrow();
        try (BatchStream added = scans.scan(
                new ScanRequest(to.cut(), to.since(from), List.of(time), times.filters(table, List.of()), null),
                deadline)) {
            ColumnBatch batch = added.next();
            if (batch == null) {
                return OptionalLong.empty();
            }
            ColumnValues values = new ColumnValues(false).reset(time.type());
            values.add(batch.column(0), 0, batch.rowCount());
            return Arrays.stream(values.words, 0, values.size)
                    .sorted()
                    .skip(values.size / 2)
                    .findFirst();
        }
    }

    /** Reads the winners at the boundary from which the first step starts. False if they are far more than fit, which counts as a failure. */
    boolean seed(TableDefinition table, Cut cut, ResolverBudget budget, Deadline deadline) {
        AddedRanks ranks = ranksAt(table, cut, deadline);
        long bytesLeft = MAX_SEEDED_SHARE * budget.indexBytes();
        List<PositionRanges> passes = floatingLast(PositionRanges.upTo(cut.positions()), ranks);
        for (PositionRanges ranges : passes) {
            try (BatchStream stored = scans.scan(
                    new ScanRequest(
                            cut,
                            passes.size() == 1 ? null : ranges,
                            packer.columns(),
                            held().filters(table, List.of()),
                            null),
                    deadline)) {
                for (ColumnBatch batch = stored.next(); batch != null; batch = stored.next()) {
                    PackedRows rows = packer.pack(batch, ranks);
                    for (int row = 0; row < rows.end; row += rows.length(row)) {
                        long hash = rows.hash(row);
                        WinnerIndex index = indexFor(rows, row, hash, budget);
                        if (index != null) {
                            index.offer(rows, row, hash, ranks);
                        }
                    }
                    bytesLeft -= rows.sizeBytes();
                    if (bytesLeft < 0) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    /** The same rows, for one scan or two. */
    private List<PositionRanges> floatingLast(PositionRanges all, AddedRanks ranks) {
        PositionRanges floating = all.intersect(PositionRanges.of(packer.logs(), ranks.floatsAfter(), Long.MAX_VALUE));
        return floating.isEmpty()
                ? List.of(all)
                : Stream.of(all.minus(floating), floating)
                        .filter(ranges -> !ranges.isEmpty())
                        .toList();
    }

    /**
     * Null if the step is too large for its memory, which counts as a failure.
     *
     * @param lookedUp the times for which it may look up keys
     */
    @Nullable
    Step take(
            TableDefinition table,
            ResolvedBoundary from,
            ResolvedBoundary to,
            TimeRange lookedUp,
            ResolverBudget budget,
            Deadline deadline) {
        // Only a lookup tells whether a DELETE hides a row, and a new DELETE can take rows that no step reads.
        TimeRange deleted = hiddenBetween(table, 0, to.deletions(), deadline);
        TimeRange unresolved = hiddenBetween(table, from.deletions(), to.deletions(), deadline);
        TimeRange skipped = unresolved;
        TimeRange read = held().span(lookedUp);

        AddedRanks ranks = ranksAt(table, to.cut(), deadline);
        TimeRange sought = TimeRange.NONE;
        DeadRowFinder deaths = new DeadRowFinder(true);
        WinnerIndex soughtKeys = new WinnerIndex(TimeRange.ALL);
        long rowCount = 0;
        long sizeBytes = 0;
        for (PositionRanges ranges : read.isEmpty() ? List.<PositionRanges>of() : floatingLast(to.since(from), ranks)) {
            ScanRequest request =
                    new ScanRequest(to.cut(), ranges, packer.columns(), read.filters(table, List.of()), null);
            try (BatchStream added = scans.scan(request, deadline)) {
                for (ColumnBatch batch = added.next(); batch != null; batch = added.next()) {
                    rowCount += batch.rowCount();
                    PackedRows rows = packer.pack(batch, ranks);
                    for (int row = 0; row < rows.end; row += rows.length(row)) {
                        long time = rows.time(row);
                        long hash = rows.hash(row);

                        WinnerIndex index = deleted.contains(time) ? null : indexFor(rows, row, hash, budget);
                        if (index != null) {
                            deaths.add(index, rows, row, hash, ranks);
                        } else if (lookedUp.contains(time) && !skipped.contains(time)) {
                            soughtKeys.offer(rows, row, hash, ranks);
                            sought = sought.with(time);
                        } else {
                            unresolved = unresolved.with(time);
                        }
                    }
                    sizeBytes = deaths.contested.sizeBytes()
                            + deaths.dead.sizeBytes()
                            + LOOKUP_COPIES * soughtKeys.rows.sizeBytes();
                    if (sizeBytes > budget.stepBytes()) {
                        return null;
                    }
                }
            }
        }
        if (rowCount != to.rowsSince(from) || !to.hasEpochsOf(from)) {
            unresolved = unresolved.span(read.isEmpty() ? TimeRange.ALL : TimeRange.before(read.first()));
        }
        List<PackedRows> found = sought.isEmpty() ? List.of() : null;
        for (int attempt = 0; found == null && attempt < LOOKUP_ATTEMPTS; attempt++) {
            found = lookUp(table, to.cut(), soughtKeys, sought.overlaps(deleted), budget, deadline);
        }
        if (found == null) {
            unresolved = unresolved.span(sought);
        } else {
            deaths.addAll(found, from.positions(), to.positions(), ranks);
        }
        return new Step(deaths, unresolved, found == null, sizeBytes, Math.max(0, to.rowsSince(from) - rowCount));
    }

    private AddedRanks ranksAt(TableDefinition table, Cut cut, Deadline deadline) {
        return cut.partitionCount() > table.partitionCount()
                ? tools.ranksAt(table, cut, deadline)
                : AddedRanks.none(table.partitionCount());
    }

    private TimeRange hiddenBetween(TableDefinition table, int after, int through, Deadline deadline) {
        return after >= through
                ? TimeRange.NONE
                : TimeRange.hiddenBy(tools.deletedBetween(table, after, through, deadline));
    }

    /** All rows of these keys, or null if they cannot be had now. */
    private @Nullable List<PackedRows> lookUp(
            TableDefinition table,
            Cut cut,
            WinnerIndex keys,
            boolean mayBeHidden,
            ResolverBudget budget,
            Deadline deadline) {
        List<Column> key = DeadRows.keyOf(table);
        KeyBounds bounds = new KeyBounds(key);
        bounds.add(packer.unpack(keys.rows, key));
        List<Column> columns = Stream.concat(
                        packer.columns().stream(), mayBeHidden ? Stream.of(Column.SIGN) : Stream.empty())
                .toList();
        ScanRequest request = new ScanRequest(cut, null, columns, bounds.filters(), null).with(bounds.keyFilter());
        AddedRanks ranks = ranksAt(table, cut, deadline);
        PackedRows found = new PackedRows();
        try (BatchStream stored = mayBeHidden
                ? new LiveScans(scans, tools, List.of(new LiveScans.Start(table, 0))).withDeleted(request, deadline)
                : scans.scan(request, deadline)) {
            for (ColumnBatch batch = stored.next(); batch != null; batch = stored.next()) {
                PackedRows rows = packer.pack(batch, ranks);
                for (int row = 0; row < rows.end; row += rows.length(row)) {
                    if (keys.rowAt(keys.find(rows, row, rows.hash(row))) != WinnerIndex.ABSENT) {
                        found.add(rows, row);
                    }
                }
                if (found.sizeBytes() > budget.stepBytes()) {
                    return null;
                }
            }
            return List.of(found);
        } catch (TidewaterException e) {
            if (!e.code().isTransient()) {
                throw e;
            }
            return null;
        }
    }

    /** The shard that has the row's key if the table has it, with room for the row. Null if its time is not in memory. */
    private @Nullable WinnerIndex indexFor(PackedRows rows, int row, long hash, ResolverBudget budget) {
        WinnerIndex shard = shards[(int) (hash >>> (Long.SIZE - SHARD_BITS))];
        if (shard.holds(rows.time(row))) {
            shard.makeRoom(rows.length(row), budget.indexBytes() >>> SHARD_BITS);
        }
        return shard.holds(rows.time(row)) ? shard : null;
    }

    /** Forgets the winners that no longer fit. */
    void fit(ResolverBudget budget) {
        for (WinnerIndex shard : shards) {
            shard.makeRoom(0, budget.indexBytes() >>> SHARD_BITS);
        }
    }

    private TimeRange held() {
        return Arrays.stream(shards).map(WinnerIndex::held).reduce(TimeRange.NONE, TimeRange::span);
    }
}
