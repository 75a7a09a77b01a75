package io.tidewater.derived.piece;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.wire.Codec;
import io.tidewater.spi.node.Codecs;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The least and greatest value of each whole-number, date and time column of some rows. */
public final class RowBounds {
    public static final RowBounds UNKNOWN = new RowBounds(new long[0]);

    public static final Codec<RowBounds> CODEC = Codecs.of(
            (bounds, out) -> Arrays.stream(bounds.entries).forEach(out.writeInt(bounds.entries.length)::writeLong),
            in -> {
                long[] entries = new long[in.readInt()];
                Arrays.setAll(entries, _ -> in.readLong());
                return new RowBounds(entries);
            });

    private static final int LOW = 1;
    private static final int HIGH = 2;
    private static final int HAS_NULLS = 3;
    private static final int STRIDE = 4;

    /** Field ID, low, high and 1 if there are nulls, for each column. Low is above high if there are only nulls. */
    private final long[] entries;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    private RowBounds(long[] entries) {
        this.entries = entries;
    }

    @JsonValue
    long[] entries() {
        return entries;
    }

    /** A value of a column that has bounds, in their terms. */
    public static long valueAt(ColumnVector column, int row) {
        ColumnType.Kind kind = column.type().kind();
        return kind == ColumnType.Kind.INTEGER || kind == ColumnType.Kind.DATE ? column.intAt(row) : column.longAt(row);
    }

    /** @param scratch is overwritten */
    static RowBounds of(ColumnBatch block, ColumnValues scratch) {
        long[] entries = new long[STRIDE * block.columnCount()];
        int length = 0;
        for (int index = 0; index < block.columnCount(); index++) {
            ColumnVector column = block.column(index);
            if (!ColumnValues.isIntegral(column.type())) {
                continue;
            }
            long low = Long.MAX_VALUE;
            long high = Long.MIN_VALUE;
            scratch.reset(column.type()).add(column, 0, block.rowCount());
            long[] values = scratch.words;
            for (int from = 0; from < scratch.size; from++) {
                for (int to = column.nextNull(from); from < to; from++) {
                    low = Math.min(low, values[from]);
                    high = Math.max(high, values[from]);
                }
            }
            entries[length] = block.fieldId(index);
            entries[length + LOW] = low;
            entries[length + HIGH] = high;
            entries[length + HAS_NULLS] = column.hasNulls() ? 1 : 0;
            length += STRIDE;
        }
        return new RowBounds(Arrays.copyOf(entries, length));
    }

    /** The bounds of both sets of rows, which have the same columns. */
    RowBounds union(RowBounds other) {
        long[] both = entries.clone();
        for (int at = 0; at < both.length; at += STRIDE) {
            both[at + LOW] = Math.min(both[at + LOW], other.entries[at + LOW]);
            both[at + HIGH] = Math.max(both[at + HIGH], other.entries[at + HIGH]);
            both[at + HAS_NULLS] |= other.entries[at + HAS_NULLS];
        }
        return new RowBounds(both);
    }

    public long low(int fieldId) {
        int at = find(fieldId);
        return at < 0 ? Long.MIN_VALUE : entries[at + LOW];
    }

    public long high(int fieldId) {
        int at = find(fieldId);
        return at < 0 ? Long.MAX_VALUE : entries[at + HIGH];
    }

    public boolean mayHaveNulls(int fieldId) {
        int at = find(fieldId);
        return at < 0 || entries[at + HAS_NULLS] != 0;
    }

    int[] fieldIds() {
        return IntStream.range(0, entries.length / STRIDE)
                .map(column -> (int) entries[STRIDE * column])
                .toArray();
    }

    private int find(int fieldId) {
        for (int at = 0; at < entries.length; at += STRIDE) {
            if (entries[at] == fieldId) {
                return at;
            }
        }
        return -1;
    }
}
