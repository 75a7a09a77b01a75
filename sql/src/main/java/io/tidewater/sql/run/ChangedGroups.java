package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.Deletion;
import io.tidewater.sql.extension.Views;
import io.tidewater.sql.plan.ViewDifference;
import io.tidewater.sql.resolve.LiveScans;
import io.tidewater.sql.resolve.ValueBounds;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The input of a {@link ViewDifference}. It finds the groups in which rows came or went, and then reads those at both cuts. */
final class ChangedGroups implements BatchStream {
    /** With more values of a key, only their range narrows the reads. */
    private static final int MAX_KEY_VALUES = 1_000;

    private final Function<Views.Read, BatchStream> views;
    private final Views.Read changes;
    private final Consumer<ColumnBatch> guard;
    private final Cut earlier;
    private final List<Column> columns;
    private final List<ValueBounds> keys;
    private final Queue<Integer> sides = new ArrayDeque<>(List.of(ViewDifference.TOUCHED));
    private volatile @Nullable BatchStream current;
    private volatile boolean isClosed;

    /**
     * @param changes has the rows that only the later cut has as its {@code only}
     * @param guard sees the partial rows of those, and throws if their groups cannot be compared
     */
    ChangedGroups(
            Function<Views.Read, BatchStream> views,
            Views.Read changes,
            LiveScans.Start start,
            Consumer<ColumnBatch> guard) {
        this.views = views;
        this.guard = guard;
        this.changes = changes;
        this.earlier = earlierCut(changes.cut(), Objects.requireNonNull(changes.only()), start);
        this.columns = ViewDifference.inputColumns(changes.plan());
        this.keys = columns.stream()
                .limit(changes.plan().keepsGroupsApart() ? changes.plan().groupKeyCount() : 0)
                .map(key -> new ValueBounds(key, MAX_KEY_VALUES))
                .toList();
    }

    /** It has the later cut's floors, since what retention removes is no change. */
    private static Cut earlierCut(Cut later, PositionRanges added, LiveScans.Start start) {
        long[] positions = later.positions().clone();
        for (int range = 0; range < added.size(); range++) {
            positions[added.partition(range)] = added.after(range);
        }
        List<Deletion> deletions = start.table().deletionsAt(later);
        int version = later.schemaVersion();
        if (deletions.size() > start.deletions()) {
            // A DELETE moves no position, so only an earlier version can leave it out.
            int firstNew = deletions.get(start.deletions()).schemaVersion();
            version = start.table().schemas().stream()
                    .mapToInt(Schema::version)
                    .filter(known -> known < firstNew)
                    .max()
                    .orElseThrow();
        }
        return new Cut(
                later.tableId(),
                positions,
                version,
                later.floors(),
                start.table().editsAmong(start.deletions()));
    }

    @Override
    public List<ResultColumn> columns() {
        return Results.columnsOf(columns);
    }

    @Override
    public @Nullable ColumnBatch next() {
        while (!sides.isEmpty()) {
            int side = sides.element();
            BatchStream rows = Objects.requireNonNullElseGet(current, () -> open(side));
            ColumnBatch batch = rows.next();
            if (batch != null) {
                if (side == ViewDifference.TOUCHED) {
                    noteTouched(batch);
                }
                return withSide(batch, side);
            }
            rows.close();
            current = null;
            sides.remove();
        }
        return null;
    }

    private void noteTouched(ColumnBatch batch) {
        guard.accept(batch);
        if (sides.size() == 1) {
            sides.addAll(List.of(ViewDifference.WAS, ViewDifference.IS));
        }
        for (int key = 0; key < keys.size(); key++) {
            keys.get(key).add(batch.column(key));
        }
    }

    private BatchStream open(int side) {
        BatchStream rows = views.apply(
                switch (side) {
                    case ViewDifference.WAS -> touchedAt(earlier);
                    case ViewDifference.IS -> touchedAt(changes.cut());
                    default -> changes;
                });
        current = rows;
        if (isClosed) {
            rows.close();
            throw QueryErrors.cancelled();
        }
        return rows;
    }

    private Views.Read touchedAt(Cut cut) {
        List<ColumnFilter> filters = Stream.concat(
                        changes.keyFilters().stream(), keys.stream().flatMap(key -> key.filter().stream()))
                .toList();
        return new Views.Read(
                changes.table(),
                changes.view(),
                changes.plan(),
                cut,
                null,
                filters,
                Pruning.rowFilters(changes.plan(), filters));
    }

    private ColumnBatch withSide(ColumnBatch batch, int side) {
        BatchBuilder rows = new BatchBuilder(columns);
        int last = columns.size() - 1;
        for (int column = 0; column < last; column++) {
            rows.column(column).addRows(batch.column(column), 0, batch.rowCount());
        }
        for (int row = 0; row < batch.rowCount(); row++) {
            rows.column(last).addInt(side);
        }
        return rows.build();
    }

    @Override
    public void close() {
        isClosed = true;
        BatchStream rows = current;
        if (rows != null) {
            rows.close();
        }
    }
}
