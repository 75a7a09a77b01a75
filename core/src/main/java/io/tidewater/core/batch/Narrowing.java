package io.tidewater.core.batch;

import static io.tidewater.core.batch.ColumnBatch.INT;
import static io.tidewater.core.batch.ColumnBatch.LONG;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.tidewater.core.schema.ColumnType;
import java.lang.foreign.MemorySegment;

/**
 * Batch layout 2, in which a column of whole numbers may take fewer bytes. The high four bits of its "has nulls" byte then
 * give a width, and its values are the least of them (i64), each one's distance from that in so many bytes, and 8 spare bytes.
 */
public final class Narrowing {
    static final int VERSION = 2;

    private Narrowing() {}

    /** The same rows in fewer bytes, or the batch itself. It must be in layout 1, with its columns in order. */
    public static ColumnBatch narrow(ColumnBatch batch) {
        int columns = batch.columnCount();
        long offset = batch.column(0).bodyOffset();
        MemorySegment out = MemorySegment.ofArray(new byte[batch.sizeBytes()]);
        MemorySegment.copy(batch.bytes(), 0, out, 0, offset);
        out.set(JAVA_BYTE, 0, (byte) VERSION);
        for (int index = 0; index < columns; index++) {
            ColumnVector column = batch.column(index);
            long end = index + 1 < columns ? batch.column(index + 1).bodyOffset() : batch.sizeBytes();
            out.set(INT, ColumnBatch.entry(index) + 8, (int) offset);
            offset += writeBody(column, end - column.bodyOffset(), out, ColumnBatch.entry(index), offset);
        }
        return offset < batch.sizeBytes() ? new ColumnBatch(out.asSlice(0, offset)) : batch;
    }

    /** Decodes a narrowed column onto the heap. */
    static ColumnVector widen(ColumnVector narrowed, int widthBytes) {
        int rows = narrowed.rowCount();
        MemorySegment in = narrowed.bytes();
        if (!holdsWholeNumbers(narrowed.type()) || (long) rows * widthBytes > in.byteSize()) {
            throw new IllegalArgumentException("a narrowed column is not what its entry says");
        }
        long validityBytes = narrowed.valuesOffset() - narrowed.bodyOffset();
        MemorySegment out = MemorySegment.ofArray(
                new byte[(int) validityBytes + rows * narrowed.type().widthBytes()]);
        MemorySegment.copy(in, narrowed.bodyOffset(), out, 0, validityBytes);
        long least = in.get(LONG, narrowed.valuesOffset());
        long first = narrowed.valuesOffset() + 8;
        long mask = (1L << (8 * widthBytes)) - 1;
        if (narrowed.type().widthBytes() == 8) {
            for (int row = 0; row < rows; row++) {
                out.set(LONG, validityBytes + 8L * row, least + (in.get(LONG, first + (long) row * widthBytes) & mask));
            }
        } else {
            for (int row = 0; row < rows; row++) {
                long value = least + (in.get(LONG, first + (long) row * widthBytes) & mask);
                out.set(INT, validityBytes + 4L * row, (int) value);
            }
        }
        return new ColumnVector(out, narrowed.type(), rows, narrowed.hasNulls(), 0);
    }

    private static long writeBody(ColumnVector column, long plainBytes, MemorySegment out, long entry, long offset) {
        int rows = column.rowCount();
        boolean wide = column.type().widthBytes() == 8;
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        for (int row = 0; holdsWholeNumbers(column.type()) && row < rows; row++) {
            long value = wide ? column.longAt(row) : column.intAt(row);
            least = Math.min(least, value);
            most = Math.max(most, value);
        }
        int widthBytes = Math.max(1, Math.ceilDiv(64 - Long.numberOfLeadingZeros(most - least), 8));
        long validityBytes = column.valuesOffset() - column.bodyOffset();
        long narrowBytes = (validityBytes + 16 + (long) rows * widthBytes + 7) & -8;
        if (least > most || narrowBytes >= plainBytes) {
            MemorySegment.copy(column.bytes(), column.bodyOffset(), out, offset, plainBytes);
            return plainBytes;
        }
        out.set(JAVA_BYTE, entry + 5, (byte) ((widthBytes << 4) | (column.hasNulls() ? 1 : 0)));
        MemorySegment.copy(column.bytes(), column.bodyOffset(), out, offset, validityBytes);
        out.set(LONG, offset + validityBytes, least);
        for (int row = 0; row < rows; row++) {
            long value = wide ? column.longAt(row) : column.intAt(row);
            out.set(LONG, offset + validityBytes + 8 + (long) row * widthBytes, value - least);
        }
        return narrowBytes;
    }

    private static boolean holdsWholeNumbers(ColumnType type) {
        return switch (type.kind()) {
            case INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
            default -> false;
        };
    }
}
