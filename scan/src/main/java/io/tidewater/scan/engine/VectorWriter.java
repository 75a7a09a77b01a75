package io.tidewater.scan.engine;

import static io.tidewater.core.batch.ColumnBatch.INT;
import static io.tidewater.core.batch.ColumnBatch.LONG;
import static io.tidewater.core.batch.ColumnBatch.SHORT;
import static io.tidewater.scan.engine.Duck.MEMORY;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** Fills one DuckDB vector from pieces of batches. Only the callback that was given the vector may use it. */
final class VectorWriter {
    private final long vector;
    private final long data;
    private final ColumnType type;
    private final int widthBytes;
    private final Arena arena;
    private MemorySegment scratch = MemorySegment.NULL;
    private long validity;

    VectorWriter(long vector, ColumnType type, Arena arena) {
        this.vector = vector;
        this.data = Duck.VECTOR_GET_DATA.call(vector);
        this.type = type;
        this.widthBytes = DuckTypes.vectorWidthBytes(type);
        this.arena = arena;
    }

    /** Copies {@code count} rows to row {@code at}, converting them if they were written under another schema version. */
    void copy(ColumnVector source, int from, int count, int at) {
        if (!source.type().equals(type)) {
            copy(convert(source, from, count), 0, count, at);
            return;
        }
        long target = data + (long) widthBytes * at;
        if (type.widthBytes() == 0) {
            copyStrings(source, from, count, at);
        } else if (widthBytes == type.widthBytes()) {
            long offset = source.valuesOffset() + (long) widthBytes * from;
            MemorySegment.copy(source.bytes(), offset, MEMORY, target, (long) widthBytes * count);
            for (int row = 0; type.kind() == ColumnType.Kind.UUID && row < count; row++) {
                // DuckDB flips the top bit, so that UUIDs sort as signed numbers.
                MEMORY.set(LONG, target + 16L * row + 8, MEMORY.get(LONG, target + 16L * row + 8) ^ Long.MIN_VALUE);
            }
        } else {
            for (int row = 0; row < count; row++) {
                if (widthBytes == 2) {
                    MEMORY.set(SHORT, target + 2L * row, (short) source.longAt(from + row));
                } else {
                    MEMORY.set(INT, target + 4L * row, (int) source.longAt(from + row));
                }
            }
        }
        for (int row = source.nextNull(from); row < from + count; row = source.nextNull(row + 1)) {
            setNull(at + row - from);
        }
    }

    void fillNulls(int count, int at) {
        MEMORY.asSlice(data + (long) widthBytes * at, (long) widthBytes * count).fill((byte) 0);
        for (int row = 0; row < count; row++) {
            setNull(at + row);
        }
    }

    void fillInts(int value, int count, int at) {
        for (int row = 0; row < count; row++) {
            MEMORY.set(INT, data + 4L * (at + row), value);
        }
    }

    void fillSequence(long first, int count, int at) {
        for (int row = 0; row < count; row++) {
            MEMORY.set(LONG, data + 8L * (at + row), first + row);
        }
    }

    private ColumnVector convert(ColumnVector source, int from, int count) {
        BatchBuilder wide = new BatchBuilder(List.of(new Column(0, "", type, true)));
        wide.column(0).addRows(source, from, from + count);
        return wide.build().column(0);
    }

    private void copyStrings(ColumnVector source, int from, int count, int at) {
        long bytesOffset = source.dataOffset();
        for (int row = 0; row < count; row++) {
            int start = source.intAt(from + row);
            int length = source.intAt(from + row + 1) - start;
            if (length <= VectorReader.MAX_INLINE_BYTES) {
                long string = data + 16L * (at + row);
                MEMORY.set(LONG, string, length);
                MEMORY.set(LONG, string + 8, 0);
                MemorySegment.copy(source.bytes(), bytesOffset + start, MEMORY, string + 4, length);
            } else {
                if (scratch.byteSize() < length) {
                    scratch = arena.allocate(Math.max(2L * length, 1024));
                }
                MemorySegment.copy(source.bytes(), bytesOffset + start, scratch, 0, length);
                Duck.UNSAFE_VECTOR_ASSIGN_STRING_ELEMENT_LEN.call(vector, at + row, scratch.address(), length);
            }
        }
    }

    private void setNull(int row) {
        if (validity == 0) {
            Duck.VECTOR_ENSURE_VALIDITY_WRITABLE.call(vector);
            validity = Duck.VECTOR_GET_VALIDITY.call(vector);
        }
        long word = validity + 8L * (row >>> 6);
        MEMORY.set(LONG, word, MEMORY.get(LONG, word) & ~(1L << row));
    }
}
