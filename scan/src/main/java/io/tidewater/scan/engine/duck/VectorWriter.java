package io.tidewater.scan.engine.duck;

import static io.tidewater.core.batch.ColumnBatch.INT;
import static io.tidewater.core.batch.ColumnBatch.LONG;
import static io.tidewater.core.batch.ColumnBatch.SHORT;
import static io.tidewater.scan.engine.duck.Duck.MEMORY;

import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.EngineLauncher;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Fills one DuckDB vector from a batch. Only the callback that was given the vector may use it. */
final class VectorWriter {
    private final long vector;
    private final long data;
    private final Arena arena;
    private MemorySegment scratch = MemorySegment.NULL;
    private long validity;

    VectorWriter(long vector, Arena arena) {
        this.vector = vector;
        this.data = Duck.VECTOR_GET_DATA.call(vector);
        this.arena = arena;
    }

    /** Copies {@code count} rows of a column of the vector's type to its start. */
    void copy(ColumnVector source, int from, int count) {
        ColumnType type = source.type();
        int widthBytes = DuckTypes.vectorWidthBytes(type);
        if (type.hasVariableLength()) {
            copyStrings(source, from, count);
        } else if (widthBytes == type.widthBytes()) {
            source.copyValues(from, count, MEMORY, data);
            for (int row = 0; type.kind() == ColumnType.Kind.UUID && row < count; row++) {
                // DuckDB flips the top bit, so that UUIDs sort as signed numbers.
                MEMORY.set(LONG, data + 16L * row + 8, MEMORY.get(LONG, data + 16L * row + 8) ^ Long.MIN_VALUE);
            }
        } else {
            for (int row = 0; row < count; row++) {
                if (widthBytes == 2) {
                    MEMORY.set(SHORT, data + 2L * row, (short) source.longAt(from + row));
                } else {
                    MEMORY.set(INT, data + 4L * row, (int) source.longAt(from + row));
                }
            }
        }
        for (int row = source.nextNull(from); row < from + count; row = source.nextNull(row + 1)) {
            setNull(row - from);
        }
    }

    private void copyStrings(ColumnVector source, int from, int count) {
        for (int row = 0; row < count; row++) {
            int start = source.startAt(from + row);
            int length = source.startAt(from + row + 1) - start;
            if (length <= VectorReader.MAX_INLINE_BYTES) {
                long string = data + 16L * row;
                MEMORY.set(LONG, string, length);
                MEMORY.set(LONG, string + 8, 0);
                source.copyData(start, length, MEMORY, string + 4);
            } else {
                if (scratch.byteSize() < length) {
                    scratch =
                            arena.allocate(length < EngineLauncher.LARGE_BYTES ? Math.max(2L * length, 1024) : length);
                }
                source.copyData(start, length, scratch, 0);
                Duck.UNSAFE_VECTOR_ASSIGN_STRING_ELEMENT_LEN.call(vector, row, scratch.address(), length);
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
