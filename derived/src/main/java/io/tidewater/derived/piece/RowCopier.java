package io.tidewater.derived.piece;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.lake.ColumnFilter;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies the selected rows and columns out of blocks. One thread uses it for all the pieces of one read. */
public final class RowCopier {
    /** For fewer than one row in this many, reading each value beats copying the whole column first. */
    private static final int SPARSE = 24;

    public final RangeFilter rangeFilter;
    private final int[] fieldsRead;

    /** The numbers of the rows that are still in the running, unless all are. */
    private int[] rows = new int[0];

    private int count;
    private long[] longs = new long[0];
    private int[] ints = new int[0];
    private List<Column> filteredColumns = List.of();
    private @Nullable RowFilter otherFilters;

    public RowCopier(PieceSelection selection) {
        rangeFilter = new RangeFilter(selection);
        fieldsRead = Stream.of(
                        selection.columns().stream().map(Column::fieldId),
                        selection.filters().stream().map(ColumnFilter::fieldId),
                        Stream.of(selection.expiry().fieldId()))
                .flatMapToInt(fields -> fields.mapToInt(Integer::intValue))
                .sorted()
                .toArray();
    }

    boolean reads(int fieldId) {
        return Arrays.binarySearch(fieldsRead, fieldId) >= 0;
    }

    /** Starts on a block whose first row has this number among the candidates. Returns whether it has any. */
    public boolean begin(int firstRow, int rowCount, Candidates candidates) {
        rows = rows.length < rowCount ? new int[rowCount] : rows;
        count = candidates.collect(firstRow, rowCount, rows);
        return count > 0;
    }

    /** Filters apply to the columns as the block has them. One that it lacks was added or dropped since. */
    public void filter(ColumnBatch block, RowBounds bounds) {
        for (RangeFilter.Span span : rangeFilter.spans) {
            int index = count == 0 || span.keepsAll(bounds) ? -1 : block.indexOf(span.fieldId());
            if (index >= 0 && ColumnValues.isIntegral(block.column(index).type())) {
                narrow(block.column(index), span);
            }
        }
        if (count > 0 && !rangeFilter.others.isEmpty()) {
            List<Column> columns = Results.storedColumnsOf(block);
            if (otherFilters == null || !columns.equals(filteredColumns)) {
                otherFilters = new RowFilter(columns, rangeFilter.others, List.of(), _ -> {});
                filteredColumns = columns;
            }
            count = otherFilters.narrow(block, rows, count);
        }
    }

    private void narrow(ColumnVector column, RangeFilter.Span span) {
        long[] values = load(column);
        long low = span.low();
        long width = span.high() - low;
        boolean plain = !column.hasNulls() && span.anyOf().length <= 1 && low <= span.high();
        int kept = 0;
        for (int index = 0; plain && index < count; index++) {
            if (Long.compareUnsigned(values[index] - low, width) <= 0) {
                rows[kept++] = rows[index];
            }
        }
        for (int index = 0; !plain && index < count; index++) {
            if (column.isNull(rows[index]) ? span.keepsNulls() : span.overlaps(values[index], values[index])) {
                rows[kept++] = rows[index];
            }
        }
        count = kept;
    }

    /** Keeps the rows at these positions, which the block must record. */
    void keepOnly(ColumnBatch block, PositionRanges ranges) {
        ColumnVector partitions = block.column(block.indexOf(Column.PARTITION.fieldId()));
        ColumnVector positions = block.column(block.indexOf(Column.POSITION.fieldId()));
        int kept = 0;
        for (int index = 0; index < count; index++) {
            if (ranges.contains(partitions.intAt(rows[index]), positions.longAt(rows[index]))) {
                rows[kept++] = rows[index];
            }
        }
        count = kept;
    }

    /**
     * Scattered values cost a cache miss each, so a column whose values in this block are all alike to the finder is not read.
     *
     * @param lastFieldId of the table when the block was made
     */
    public void copy(ColumnBatch block, RowBounds bounds, PieceFinder finder, int lastFieldId, BatchBuilder out) {
        for (int column = 0; count > 0 && column < out.columnCount(); column++) {
            ColumnBuilder into = out.column(column);
            int fieldId = into.column().fieldId();
            int index = block.indexOf(fieldId);
            if (index >= 0
                    && block.column(index).type().equals(into.column().type())
                    && rangeFilter.keepsAllOf(fieldId, bounds)
                    && finder.isIndifferent(fieldId, bounds.low(fieldId), bounds.high(fieldId))) {
                reserve(count);
                Arrays.fill(longs, 0, count, bounds.low(fieldId));
                addAll(longs, into);
            } else if (index >= 0) {
                copy(block.column(index), into);
            } else if (fieldId > lastFieldId) {
                into.addNulls(count);
            } else {
                throw new TidewaterException(
                        ErrorCode.UNAVAILABLE,
                        "Column %s was dropped before a piece was made"
                                .formatted(into.column().name()));
            }
        }
    }

    private void copy(ColumnVector source, ColumnBuilder out) {
        int widthBytes = source.type().widthBytes();
        boolean isScattered = count > 4 && count < source.rowCount();
        if (isScattered
                && (widthBytes == Integer.BYTES || widthBytes == Long.BYTES)
                && source.type().equals(out.column().type())) {
            long[] values = load(source);
            if (source.hasNulls()) {
                copyEach(source, values, out);
            } else {
                addAll(values, out);
            }
            return;
        }
        for (int first = 0; first < count; ) {
            int last = first;
            while (last + 1 < count && rows[last + 1] == rows[last] + 1) {
                last++;
            }
            out.addRows(source, rows[first], rows[last] + 1);
            first = last + 1;
        }
    }

    private void addAll(long[] values, ColumnBuilder out) {
        boolean isNarrow = out.column().type().widthBytes() == Integer.BYTES;
        for (int index = 0; isNarrow && index < count; index++) {
            ints[index] = (int) values[index];
        }
        out.addValues(isNarrow ? MemorySegment.ofArray(ints) : MemorySegment.ofArray(values), 0, count);
    }

    private void reserve(int rowCount) {
        if (longs.length < rowCount) {
            longs = new long[rowCount];
            ints = new int[rowCount];
        }
    }

    private void copyEach(ColumnVector source, long[] values, ColumnBuilder out) {
        boolean isNarrow = source.type().widthBytes() == Integer.BYTES;
        for (int index = 0; index < count; index++) {
            if (source.isNull(rows[index])) {
                out.addNull();
            } else if (isNarrow) {
                out.addInt((int) values[index]);
            } else {
                out.addLong(values[index]);
            }
        }
    }

    /** The bits of the rows in the running, in their order, from a column of 4 or 8 bytes. */
    private long[] load(ColumnVector column) {
        int rowCount = column.rowCount();
        reserve(rowCount);
        boolean isNarrow = column.type().widthBytes() == Integer.BYTES;
        if (count < rowCount / SPARSE) {
            for (int index = 0; index < count; index++) {
                longs[index] = isNarrow ? column.intAt(rows[index]) : column.longAt(rows[index]);
            }
        } else if (isNarrow) {
            column.copyInts(0, rowCount, ints);
            for (int index = 0; index < count; index++) {
                longs[index] = ints[rows[index]];
            }
        } else {
            column.copyLongs(0, rowCount, longs, 0);
            for (int index = 0; count < rowCount && index < count; index++) {
                longs[index] = longs[rows[index]];
            }
        }
        return longs;
    }
}
