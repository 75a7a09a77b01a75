package io.tidewater.sql.run;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.CutExpiry;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.plan.Source;
import io.tidewater.sql.resolve.ExpiredRows;
import io.tidewater.sql.resolve.UnerasedReaders;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Fails a statement with CUT_EXPIRED if retention or an ERASE has taken rows that it would give or take back, unless it has asked to go
 * without them. Any thread may call, and calls block.
 */
final class ReadExpiry {
    private final RunningQuery query;
    private final QueryRequest request;
    private final StatementSnapshot snapshot;
    private final Supplier<Cuts> cuts;
    private final UnerasedReaders unerased;
    private final ExpiredRows expired;

    /** Counting rows costs a scan, and a statement may read a table many times. */
    private final Map<Cut, Boolean> lacksNewRows = new ConcurrentHashMap<>();

    private final Map<Cut, Boolean> lacksDeletedRows = new ConcurrentHashMap<>();

    ReadExpiry(
            RunningQuery query,
            StatementSnapshot snapshot,
            Supplier<Cuts> cuts,
            UnerasedReaders unerased,
            ExpiredRows expired) {
        this.query = query;
        this.request = query.request();
        this.snapshot = snapshot;
        this.cuts = cuts;
        this.unerased = unerased;
        this.expired = expired;
    }

    /** If not, the statement reads all rows up to a fresh cut, and no check can fail. */
    boolean isPossible() {
        return !request.at().isEmpty() || !request.since().isEmpty();
    }

    /** For a scan or a search. */
    void check(TableDefinition table, List<ColumnFilter> filters) {
        checkAt(table, snapshot.reach(table), filters);
        checkSince(table, filters);
    }

    /** @param filters on the table's rows */
    void check(Source.View view, List<ColumnFilter> filters) {
        TableDefinition table = view.table();
        if (!view.comparesCuts()) {
            check(table, filters);
            return;
        }
        Cut start = snapshot.start(table.id());
        if (start != null && view.definition().wasRemadeAfter(start.schemaVersion())) {
            throw query.expire(
                    "Raising the feature level has made %s again since the 'since' cut, and may have corrected its values. Read it whole again"
                            .formatted(view.definition().name()));
        }
        checkAt(table, PositionRanges.upTo(snapshot.cut(table.id()).positions()), filters);
        checkSince(table, filters);
        // Any group may have shrunk. Once the caller's cut has passed the floor, no later read could tell.
        if (view.plan().timeKeys(table.timeFieldId()).isEmpty() && newFloor(table, filters) != Floors.NO_TIME) {
            throw groupsExpired(view);
        }
    }

    /**
     * Takes the partial rows of the groups that have changed. A view that is grouped by time loses only its oldest
     * groups to retention, as a table does its oldest rows, so it fails only if one of those must be taken back.
     */
    Consumer<ColumnBatch> guardOfChangedGroups(Source.View view, List<ColumnFilter> filters) {
        List<Integer> keys = view.plan().timeKeys(view.table().timeFieldId());
        long newMicros = newFloor(view.table(), filters);
        long floorMicros = onlyRepeats(view.table(), newMicros) ? Floors.NO_TIME : newMicros;
        return groups -> {
            for (int row = 0; floorMicros != Floors.NO_TIME && row < groups.rowCount(); row++) {
                int group = row;
                if (keys.stream().allMatch(key -> liesBefore(groups.column(key), group, floorMicros))) {
                    throw groupsExpired(view);
                }
            }
        };
    }

    /**
     * Rows that come too old are removed by another floor of the same time. Their groups lay before the retention at the {@code since}
     * cut already, so a copy from then keeps none of them.
     */
    private boolean onlyRepeats(TableDefinition table, long floorMicros) {
        Cut start = snapshot.start(table.id());
        Column time = table.timeColumn().orElse(null);
        return start != null
                && time != null
                && start.floors().all().stream()
                        .anyMatch(floor -> RowFilter.floorOf(time.type(), floor.time())
                                == RowFilter.floorOf(time.type(), floorMicros));
    }

    private static boolean liesBefore(ColumnVector times, int row, long micros) {
        return !times.isNull(row) && FoundRows.timeAt(times, row) < RowFilter.floorOf(times.type(), micros);
    }

    /**
     * Pieces, caches and the hot tier can keep removed rows for long. They would give them to a cut that has lost its floors, as
     * in a client of 0.2.0, so a cut expires in the same way whichever tier would serve it.
     */
    private void checkAt(TableDefinition table, PositionRanges wanted, List<ColumnFilter> filters) {
        if (request.at().isEmpty()) {
            return;
        }
        Cut cut = snapshot.cut(table.id());
        if (!request.withoutErased() && unerased.mayHaveErased(request.at(), table.id(), wanted, filters)) {
            throw query.expire(
                    "Rows of %s that this cut had may have been erased since. To read its other rows, ask for 'without_erased'"
                            .formatted(table.name()));
        }
        if (!request.withoutExpired()) {
            CutExpiry.check(
                    cut,
                    query.await(cuts.get().floors(table.id(), query.deadline())),
                    wanted,
                    table.timeColumn().orElse(null),
                    filters);
        }
    }

    private void checkSince(TableDefinition table, List<ColumnFilter> filters) {
        Cut start = snapshot.start(table.id());
        PositionRanges added = snapshot.only(table.id());
        if (start == null || added == null) {
            return;
        }
        requireFloorsOf(start, table);
        if (!request.withoutErased() && lacksErasedRows(table, start, added, filters)) {
            throw query.expire(
                    ("Rows of %s that this read would give or take back may have been erased. Read it whole again, or ask for"
                                    + " 'without_erased' to go on without them")
                            .formatted(table.name()));
        }
        if (!request.withoutExpired()
                && (lacksNewRows(table, added, filters) || lacksDeletedRows(table, start, filters))) {
            throw query.expire(
                    ("Retention has removed rows of %s that this read may have had to give or take back. To go on without them,"
                                    + " ask for 'without_expired'")
                            .formatted(table.name()));
        }
    }

    /** A restore can undo a floor, and so bring back rows that the earlier cut lacks. No later read would give them as new. */
    private void requireFloorsOf(Cut start, TableDefinition table) {
        PositionRanges rows = PositionRanges.upTo(start.positions());
        // Only a fresh cut is sure to have just the floors in force.
        boolean isFresh = request.at().isEmpty() && request.follow() == null;
        if (start.floors().highestBeyond(isFresh ? snapshot.cut(table.id()).floors() : Floors.NONE, rows)
                == Floors.NO_TIME) {
            return;
        }
        long undoneMicros =
                start.floors().highestBeyond(query.await(cuts.get().floors(table.id(), query.deadline())), rows);
        if (undoneMicros == Floors.NO_TIME) {
            return;
        }
        String message =
                "A restore has brought back rows of %s that retention had removed at the 'since' cut. Read it whole again"
                        .formatted(table.name());
        // Under the same retention they go again, and the cut then holds. The clock only picks the code.
        boolean goAgain = table.retentionMillis() > 0
                && undoneMicros / 1_000 <= System.currentTimeMillis() - table.retentionMillis();
        throw goAgain ? query.expire(message) : new TidewaterException(ErrorCode.POSITION_LOST, message);
    }

    /** Changes keep a copy right, and an ERASE of any earlier row would leave that wrong. */
    private boolean lacksErasedRows(
            TableDefinition table, Cut start, PositionRanges added, List<ColumnFilter> filters) {
        return unerased.mayHaveErased(List.of(), table.id(), added, filters)
                || (request.changes()
                        && unerased.mayHaveErased(
                                request.since(), table.id(), PositionRanges.upTo(start.positions()), filters));
    }

    private boolean lacksNewRows(TableDefinition table, PositionRanges added, List<ColumnFilter> filters) {
        Cut end = snapshot.cut(table.id());
        return floorBeyond(Floors.NONE, table, added, filters) != Floors.NO_TIME
                && lacksNewRows.computeIfAbsent(end, _ -> expired.anyIn(end, added, query.deadline()));
    }

    private boolean lacksDeletedRows(TableDefinition table, Cut start, List<ColumnFilter> filters) {
        Cut end = snapshot.cut(table.id());
        TableDefinition newest = unerased.newest(table.id());
        return newest.deleteCountAt(end) > newest.deleteCountAt(start)
                && newFloor(table, filters) != Floors.NO_TIME
                && lacksDeletedRows.computeIfAbsent(
                        end, _ -> expired.anyDeletedBetween(newest, start, end, query.deadline()));
    }

    /** The time before which wanted rows of the {@code since} cut may have been removed, if that matters to the caller. */
    private long newFloor(TableDefinition table, List<ColumnFilter> filters) {
        Cut start = snapshot.start(table.id());
        return start == null || request.withoutExpired()
                ? Floors.NO_TIME
                : floorBeyond(start.floors(), table, PositionRanges.upTo(start.positions()), filters);
    }

    private long floorBeyond(Floors earlier, TableDefinition table, PositionRanges ranges, List<ColumnFilter> filters) {
        return CutExpiry.removedBefore(
                earlier,
                snapshot.cut(table.id()).floors(),
                ranges,
                table.timeColumn().orElse(null),
                filters);
    }

    private TidewaterException groupsExpired(Source.View view) {
        return query.expire(
                ("Retention has taken rows from groups of %s since the 'since' cut, so its changes would not fit a copy from then."
                                + " Read it whole again, or ask for 'without_expired' to compare both cuts without those rows")
                        .formatted(view.definition().name()));
    }
}
