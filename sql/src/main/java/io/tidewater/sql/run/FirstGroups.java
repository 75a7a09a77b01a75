package io.tidewater.sql.run;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.columns.vector.Columns;
import io.tidewater.core.Deadline;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.ResumedStream;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.sql.extension.Views;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The partial rows of just a few of a view's groups, for a LIMIT without an order. A group may have rows in any piece, so it
 * takes the keys that come first, and then reads the view again for those alone.
 */
final class FirstGroups implements BatchStream {
    /** A view that ends within this is read only once. */
    private static final long SMALL_BYTES = 2 << 20;

    /** Keys that take more heap than this are not worth keeping, and sending to every node. The whole view is read instead. */
    private static final long MAX_KEY_BYTES = 4 << 20;

    private static final int OBJECT_BYTES = 48;

    private final Views.Read read;
    private final Set<List<@Nullable Object>> groups;
    private final BatchStream rows;

    private FirstGroups(Views.Read read, Set<List<@Nullable Object>> groups, BatchStream rows) {
        this.read = read;
        this.groups = groups;
        this.rows = rows;
    }

    /** @param read its filters must pass just the groups that the statement wants */
    static BatchStream open(Views views, Views.Read read, int count, Deadline deadline) {
        RowFilter wanted = new RowFilter(read.plan().partialColumns(), read.keyFilters(), List.of(), _ -> {});
        if (!wanted.usesEveryFilter()) {
            return views.partials(read, deadline);
        }
        Set<List<@Nullable Object>> groups = new HashSet<>();
        List<ColumnBatch> first = new ArrayList<>();
        long keyBytes = 0;
        try (BatchStream all = views.partials(read, deadline)) {
            for (long bytes = 0; bytes <= SMALL_BYTES || (groups.size() < count && keyBytes <= MAX_KEY_BYTES); ) {
                ColumnBatch batch = all.next();
                if (batch == null && bytes <= SMALL_BYTES) {
                    return new ResumedStream(first, all, true);
                } else if (batch == null) {
                    break;
                }
                bytes += batch.sizeBytes();
                if (bytes <= SMALL_BYTES) {
                    first.add(batch);
                }
                int[] kept = IntStream.range(0, batch.rowCount()).toArray();
                Columns.Loader<RuntimeException> inOrder = (fieldId, into) ->
                        into.add(batch.column(fieldId - Column.FIRST_USER_FIELD_ID), 0, batch.rowCount());
                int keptCount = wanted.narrow(Columns.of(inOrder, new ColumnValues(false)), kept, kept.length);
                for (int at = 0; at < keptCount && groups.size() < count && keyBytes <= MAX_KEY_BYTES; at++) {
                    List<@Nullable Object> keys = keysOf(read, batch, kept[at]);
                    keyBytes += groups.add(keys) ? heapBytes(keys) : 0;
                }
            }
        }
        return keyBytes > MAX_KEY_BYTES
                ? views.partials(read, deadline)
                : new FirstGroups(read, groups, views.partials(narrowed(read, groups), deadline));
    }

    private static long heapBytes(List<@Nullable Object> keys) {
        long bytes = OBJECT_BYTES;
        for (Object key : keys) {
            bytes += OBJECT_BYTES + (key instanceof String text ? 2L * text.length() : 0);
        }
        return bytes;
    }

    private static Views.Read narrowed(Views.Read read, Set<List<@Nullable Object>> groups) {
        List<ColumnFilter> filters = new ArrayList<>(read.keyFilters());
        for (int key = 0; key < read.plan().groupKeyCount(); key++) {
            int index = key;
            int fieldId = read.plan().partialColumns().get(key).fieldId();
            List<Object> values = groups.stream()
                    .flatMap(group -> Stream.ofNullable(group.get(index)))
                    .filter(value -> value instanceof Long || value instanceof String)
                    .toList();
            if (!values.isEmpty() && values.size() == groups.size()) {
                Object least = values.stream()
                        .filter(Long.class::isInstance)
                        .min(Comparator.comparing(Long.class::cast))
                        .orElse(null);
                filters.add(new ColumnFilter(
                        fieldId, least, null, values.stream().distinct().toList()));
            }
        }
        return new Views.Read(
                read.table(),
                read.view(),
                read.plan(),
                read.cut(),
                read.only(),
                filters,
                Pruning.rowFilters(read.plan(), filters));
    }

    /** Whole numbers, dates and times are as a filter has them. */
    private static List<@Nullable Object> keysOf(Views.Read read, ColumnBatch batch, int row) {
        List<@Nullable Object> keys = new ArrayList<>();
        for (int key = 0; key < read.plan().groupKeyCount(); key++) {
            ColumnVector column = batch.column(key);
            if (column.isNull(row) || !ColumnValues.isIntegral(column.type())) {
                keys.add(column.valueAt(row));
            } else {
                keys.add(column.type().widthBytes() == Integer.BYTES ? column.intAt(row) : column.longAt(row));
            }
        }
        return keys;
    }

    @Override
    public List<ResultColumn> columns() {
        return rows.columns();
    }

    /** The filters let other groups through, and perhaps only some of their rows. */
    @Override
    public @Nullable ColumnBatch next() {
        BatchBuilder kept = new BatchBuilder(read.plan().partialColumns());
        for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
            for (int row = 0; row < batch.rowCount(); row++) {
                if (groups.contains(keysOf(read, batch, row))) {
                    for (int column = 0; column < kept.columnCount(); column++) {
                        kept.column(column).addRows(batch.column(column), row, row + 1);
                    }
                }
            }
            if (kept.rowCount() > 0) {
                return kept.build();
            }
        }
        return null;
    }

    @Override
    public void close() {
        rows.close();
    }
}
