package io.tidewater.core.batch;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Builds {@link ColumnBatch}es, row by row or column by column. One thread uses it, and may use it again. */
public final class BatchBuilder {
    /** Columns that turn out to hold only nulls are left out of a write, so only {@link BatchCheck} can judge it to the byte. */
    private static final long SLACK_BYTES = 1 << 20;

    private final List<Column> builtFor;
    private final List<ColumnBuilder> columns;
    private final long maxBytes;
    private final LongConsumer heap;
    /** 0 if the batches have no stamp. */
    private int schemaVersion;

    private long capacityBytes;
    private byte[] lent = new byte[0];

    public BatchBuilder(List<Column> columns) {
        this(columns, Long.MAX_VALUE, _ -> {});
    }

    /** Its batches have the schema's {@linkplain ColumnBatch#stampOf stamp}. */
    public BatchBuilder(Schema schema) {
        this(schema.columns());
        schemaVersion = schema.version();
    }

    private BatchBuilder(List<Column> columns, long maxBytes, LongConsumer heap) {
        this.builtFor = List.copyOf(columns);
        this.columns = new ArrayList<>(columns.size());
        this.maxBytes = maxBytes;
        this.heap = heap;
        ColumnBuilder.Growth growth = this::allow;
        for (Column column : columns) {
            this.columns.add(new ColumnBuilder(column, growth));
        }
    }

    /**
     * A builder that fails with {@link ErrorCode#TOO_LARGE} in place of growing beyond the size of one write. Before it takes
     * more of the heap it tells {@code heap} how much it will then have in all, which may refuse by throwing. After either
     * failure it must not be used again.
     */
    public static BatchBuilder forWrite(List<Column> columns, LongConsumer heap) {
        return new BatchBuilder(columns, ColumnBatch.MAX_WRITE_BYTES + SLACK_BYTES, heap);
    }

    public ColumnBuilder column(int index) {
        return columns.get(index);
    }

    public int columnCount() {
        return columns.size();
    }

    public int rowCount() {
        int rows = 0;
        for (ColumnBuilder column : columns) {
            rows = Math.max(rows, column.rowCount());
        }
        return rows;
    }

    public long sizeBytes() {
        return sizeBytes(columns) + trailerBytes();
    }

    /**
     * Adds one value for each column, or fails with {@link ErrorCode#INVALID_ROW} and adds nothing. A column of JSON takes its text, or
     * a value that {@link JsonText} can spell.
     */
    public BatchBuilder addRow(@Nullable Object... values) {
        int row = rowCount();
        if (values.length != columns.size()) {
            throw new TidewaterException(
                    ErrorCode.INVALID_ROW,
                    "Row %s has %s values for %s columns".formatted(row + 1, values.length, columns.size()));
        }
        for (int index = 0; index < values.length; index++) {
            try {
                Object value = values[index];
                Column.Syntax syntax = builtFor.get(index).syntax();
                if (syntax != null && value != null && !(value instanceof String)) {
                    value = JsonText.of(value, syntax);
                }
                if (value instanceof String text && !Utf8.canEncode(text)) {
                    throw new IllegalArgumentException("it has half of a surrogate pair");
                }
                columns.get(index).add(value);
            } catch (IllegalArgumentException e) {
                truncate(row);
                throw BatchCheck.invalidValue(row, columns.get(index).column(), String.valueOf(e.getMessage()));
            }
        }
        return this;
    }

    /** Forgets the rows from this one on. */
    public void truncate(int rowCount) {
        columns.forEach(column -> column.truncate(rowCount));
    }

    /** Makes a batch with every column, in order, and starts afresh. A column that was left short ends in nulls. */
    public ColumnBatch build() {
        return build(false, false);
    }

    /** Like {@link #build}, but the batch's memory is used again by the next call. */
    public ColumnBatch lend() {
        return build(false, true);
    }

    /**
     * Like {@link #build}, but leaves out columns that hold only nulls. The same rows then give the same bytes after a
     * column is added to the table, so a retry still matches its original.
     */
    public ColumnBatch buildForWrite() {
        return build(true, false);
    }

    private ColumnBatch build(boolean omitNullColumns, boolean isLent) {
        int rows = rowCount();
        List<ColumnBuilder> kept = new ArrayList<>(columns.size());
        for (ColumnBuilder column : columns) {
            if (!omitNullColumns || !column.isAllNull()) {
                kept.add(column);
            }
        }
        if (kept.isEmpty() && !columns.isEmpty()) {
            kept.add(columns.getFirst());
        }
        kept.forEach(column -> column.addNulls(rows - column.rowCount()));
        long sizeBytes = sizeBytes(kept) + trailerBytes();
        heap.accept(capacityBytes + sizeBytes);
        int size = Math.toIntExact(sizeBytes);
        byte[] out = isLent ? clearLent(size) : new byte[size];
        ByteBuffer header = ByteBuffer.wrap(out).order(ByteOrder.LITTLE_ENDIAN);
        header.put((byte) ColumnBatch.VERSION)
                .put((byte) ColumnBatch.NO_STAMP)
                .putShort((short) kept.size())
                .putInt(rows);
        int offset = (int) firstBodyOffset(kept.size());
        for (ColumnBuilder column : kept) {
            ColumnType type = column.column().type();
            header.putInt(column.column().fieldId())
                    .put((byte) type.kind().ordinal())
                    .put((byte) (column.hasNulls() ? 1 : 0))
                    .put((byte) type.precision())
                    .put((byte) type.scale())
                    .putInt(offset);
            column.writeBody(out, offset);
            offset += (int) column.bodyBytes();
        }
        truncate(0);
        ColumnBatch batch = new ColumnBatch(MemorySegment.ofArray(out).asSlice(0, size), builtFor);
        if (schemaVersion != 0) {
            batch.setVersion(schemaVersion);
        }
        return batch;
    }

    private byte[] clearLent(int size) {
        lent = lent.length < size ? new byte[size] : lent;
        Arrays.fill(lent, 0, size, (byte) 0);
        return lent;
    }

    private int trailerBytes() {
        return schemaVersion == 0 ? 0 : ColumnBatch.trailerBytes(schemaVersion);
    }

    private void allow(long addedBytes, long oldCapacity, long newCapacity) {
        // The columns are summed only when they could be too large, so that many small ones grow cheaply.
        if (capacityBytes + newCapacity > maxBytes && sizeBytes() + addedBytes > maxBytes) {
            throw new TidewaterException(
                    ErrorCode.TOO_LARGE,
                    String.format(
                            Locale.ROOT,
                            "The rows pass the limit of %,d bytes for one write at row %,d; split them",
                            ColumnBatch.MAX_WRITE_BYTES,
                            Math.max(1, rowCount())));
        }
        heap.accept(capacityBytes + newCapacity);
        capacityBytes += newCapacity - oldCapacity;
    }

    private static long sizeBytes(List<ColumnBuilder> columns) {
        long size = firstBodyOffset(columns.size());
        for (ColumnBuilder column : columns) {
            size += column.bodyBytes();
        }
        return size;
    }

    private static long firstBodyOffset(int columnCount) {
        return (ColumnBatch.entry(columnCount) + 7) & -8;
    }
}
