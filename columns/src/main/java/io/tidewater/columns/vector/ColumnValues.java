package io.tidewater.columns.vector;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.log.HotBatch;
import java.lang.foreign.MemorySegment;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * One column with a 64-bit word for each row, so that sorting and filtering need one loop for all types.
 *
 * <p>A value of up to 8 bytes is its bits, sign-extended. A longer one is an offset and a length in {@link #heap}, where
 * 16-byte values are big-endian, as in Parquet. A null is 0.
 */
public final class ColumnValues {
    /** An odd multiplier that spreads nearby numbers over the high bits. */
    public static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private static final int PREFETCHED_BATCHES = 32;
    private static final boolean[] NO_NULLS = new boolean[1024];

    public final Bytes heap = new Bytes();
    public ColumnType type = ColumnType.BIGINT;
    public long[] words = new long[0];
    /** All false unless {@link #hasNulls}. */
    public boolean[] nulls = new boolean[0];

    public boolean hasNulls;
    public int size;
    private final boolean mayNarrow;
    /** The rows whose stored values do not fit the type. Their words mean nothing. */
    private final BitSet misfits = new BitSet();

    private int lastIndex;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
    private int prefetched;

    private int[] ints = new int[0];
    private long[] picked = new long[0];

    /**
     * @param mayNarrow whether stored values may be of a wider type. An old cut is read under its own schema, and its rows
     *     fit that even after compaction has widened them. Later rows in the same pages may not: see {@link #requireFit}
     */
    public ColumnValues(boolean mayNarrow) {
        this.mayNarrow = mayNarrow;
    }

    public static boolean isBinary(ColumnType type) {
        return type.hasVariableLength() || type.widthBytes() == 16;
    }

    /** Whether values are whole numbers that fit a word: integers, dates, times and decimals of up to 18 digits. */
    public static boolean isWhole(ColumnType type) {
        return switch (type.kind()) {
            case INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
            case DECIMAL -> type.precision() <= 18;
            case BOOLEAN, REAL, DOUBLE, TEXT, BLOB, UUID -> false;
        };
    }

    /** The same without decimals: the types whose values filters and bounds give as plain numbers. */
    public static boolean isIntegral(ColumnType type) {
        return isWhole(type) && type.kind() != ColumnType.Kind.DECIMAL;
    }

    public static long span(int offset, int length) {
        return (long) offset << 32 | length;
    }

    public static int offsetOf(long span) {
        return (int) (span >>> 32);
    }

    public static int lengthOf(long span) {
        return (int) span;
    }

    public static IllegalStateException mismatch(ColumnType stored, ColumnType wanted) {
        return new IllegalStateException("Stored rows have %s where %s is wanted".formatted(stored, wanted));
    }

    public byte[] bytesOf(long span) {
        return Arrays.copyOfRange(heap.array, offsetOf(span), offsetOf(span) + lengthOf(span));
    }

    public int compareSpans(long left, long right) {
        return compareSpans(left, this, right);
    }

    /** The right one is a span of another column. */
    public int compareSpans(long left, ColumnValues other, long right) {
        return Arrays.compareUnsigned(
                heap.array,
                offsetOf(left),
                offsetOf(left) + lengthOf(left),
                other.heap.array,
                offsetOf(right),
                offsetOf(right) + lengthOf(right));
    }

    /** Most values that repeat are short, and a word or two then decides. */
    public boolean areEqual(long left, long right) {
        int length = lengthOf(left);
        if (length != lengthOf(right)) {
            return false;
        }
        for (int done = 0; done < length; done += 8) {
            long difference = (long) Bytes.LONG.get(heap.array, offsetOf(left) + done)
                    ^ (long) Bytes.LONG.get(heap.array, offsetOf(right) + done);
            if (difference << (8 * Math.max(0, 8 - (length - done))) != 0) {
                return false;
            }
        }
        return true;
    }

    public long hashOf(long span) {
        return hashOf(heap.array, offsetOf(span), lengthOf(span));
    }

    /** The array must have eight bytes to spare. */
    public static long hashOf(byte[] bytes, int offset, int length) {
        long hash = length;
        for (int done = 0; done < length; done += 8) {
            long word = (long) Bytes.LONG.get(bytes, offset + done) << (8 * Math.max(0, 8 - (length - done)));
            hash = (hash ^ word ^ word >>> 32) * GOLDEN_RATIO;
            hash ^= hash >>> 32;
        }
        return hash;
    }

    public ColumnValues reset(ColumnType newType) {
        if (hasNulls) {
            Arrays.fill(nulls, 0, size, false);
        }
        type = newType;
        misfits.clear();
        hasNulls = false;
        size = 0;
        heap.at = 0;
        return this;
    }

    /** Adds rows whose words the caller fills in, and returns the first. */
    public int grow(int count) {
        if (size + count > words.length) {
            words = Arrays.copyOf(words, Math.max(size + count, words.length + words.length / 2));
            nulls = Arrays.copyOf(nulls, words.length);
        }
        size += count;
        return size - count;
    }

    /** The first null row at or after this one, or {@link #size} if there is none. */
    public int nextNull(int fromRow) {
        int row = fromRow;
        while (row < size && !nulls[row]) {
            int length = Math.min(NO_NULLS.length, size - row);
            int found = Arrays.mismatch(nulls, row, row + length, NO_NULLS, 0, length);
            row += found < 0 ? length : found;
        }
        return row;
    }

    /** Makes room without adding rows. */
    public void reserve(int count) {
        size = grow(count);
    }

    public void addNulls(int count) {
        int first = grow(count);
        Arrays.fill(words, first, size, 0);
        Arrays.fill(nulls, first, size, true);
        hasNulls = true;
    }

    public void addAll(int fieldId, List<HotBatch> batches) {
        int rowCount = 0;
        for (HotBatch rows : batches) {
            rowCount += rows.rowCount();
        }
        reserve(rowCount);
        for (int at = 0; at < batches.size(); at++) {
            add(fieldId, batches.get(at));
            if (at % PREFETCHED_BATCHES == 0) {
                prefetch(batches, at + 1, Math.min(batches.size(), at + 1 + PREFETCHED_BATCHES));
            }
        }
    }

    /** Touches the column in several batches at once, so that their cache misses overlap. Small batches cost little else. */
    private void prefetch(List<HotBatch> batches, int from, int to) {
        int sum = 0;
        for (int at = from; at < to; at++) {
            sum += batches.get(at).batch().touch(lastIndex);
        }
        prefetched = sum;
    }

    /** Adds the field's values in some hot rows. */
    public void add(int fieldId, HotBatch rows) {
        if (fieldId == Column.PARTITION.fieldId()) {
            int first = grow(rows.rowCount());
            Arrays.fill(words, first, size, rows.partition());
        } else if (fieldId == Column.POSITION.fieldId()) {
            long position = rows.firstPosition() + rows.fromRow();
            for (int row = grow(rows.rowCount()); row < size; row++) {
                words[row] = position++;
            }
        } else {
            add(fieldId, rows.batch(), rows.fromRow(), rows.rowCount());
            // Hot rows are only ever pinned up to a cut.
            requireFit(_ -> true);
        }
    }

    public void add(int fieldId, ColumnBatch batch, int from, int count) {
        int index = find(fieldId, batch);
        if (index < 0) {
            addNulls(count);
        } else {
            add(batch.column(index), from, count);
        }
    }

    public void add(ColumnVector source, int from, int count) {
        int first = grow(count);
        switch (source.type().widthBytes()) {
            case 8 -> source.copyLongs(from, count, words, first);
            case 4 -> source.copyWords(from, count, words, first, source.isPacked() ? ints : ints(count));
            case 1 -> {
                for (int row = 0; row < count; row++) {
                    words[first + row] = source.booleanAt(from + row) ? 1 : 0;
                }
            }
            case 16 -> addWide(source, from, first);
            default -> addVariable(source, from, first);
        }
        if (source.hasNulls()) {
            markNulls(source, from, first);
        }
        convert(source.type(), first);
    }

    /** Neighbouring batches nearly always have the same columns. */
    private int find(int fieldId, ColumnBatch batch) {
        boolean same = lastIndex >= 0 && lastIndex < batch.columnCount() && batch.fieldId(lastIndex) == fieldId;
        lastIndex = same ? lastIndex : batch.indexOf(fieldId);
        return lastIndex;
    }

    /** Adds some rows of a column of the same type. */
    public void add(ColumnValues source, int fromRow, int toRow) {
        int first = grow(toRow - fromRow);
        System.arraycopy(source.words, fromRow, words, first, toRow - fromRow);
        for (int row = source.misfits.nextSetBit(fromRow);
                row >= 0 && row < toRow;
                row = source.misfits.nextSetBit(row + 1)) {
            misfits.set(first + row - fromRow);
        }
        if (source.hasNulls) {
            System.arraycopy(source.nulls, fromRow, nulls, first, toRow - fromRow);
            hasNulls = true;
        }
        for (int row = first; isBinary(type) && row < size; row++) {
            long span = words[row];
            words[row] = nulls[row] ? 0 : span(heap.at, lengthOf(span));
            heap.write(source.heap.array, offsetOf(span), lengthOf(span));
        }
    }

    private int[] ints(int count) {
        if (ints.length < count) {
            ints = new int[count];
        }
        return ints;
    }

    private void addWide(ColumnVector source, int from, int first) {
        heap.reserve(16 * (size - first));
        source.copyValues(from, size - first, heap.array, heap.at);
        byte[] array = heap.array;
        for (int row = first, at = heap.at; row < size; row++, at += 16) {
            long low = (long) Bytes.LONG.get(array, at);
            Bytes.BIG_LONG.set(array, at, (long) Bytes.LONG.get(array, at + 8));
            Bytes.BIG_LONG.set(array, at + 8, low);
            words[row] = span(at, 16);
        }
        heap.at += 16 * (size - first);
    }

    private void addVariable(ColumnVector source, int from, int first) {
        int[] ends = ints(size - first + 1);
        source.copyStarts(from, size - first + 1, ends);
        int length = ends[size - first] - ends[0];
        heap.reserve(length);
        source.copyData(ends[0], length, heap.array, heap.at);
        for (int row = 0; first + row < size; row++) {
            words[first + row] = span(heap.at + ends[row] - ends[0], ends[row + 1] - ends[row]);
        }
        heap.at += length;
    }

    private void markNulls(ColumnVector source, int from, int first) {
        for (int row = source.nextNull(from); row - from < size - first; row = source.nextNull(row + 1)) {
            nulls[first + row - from] = true;
            words[first + row - from] = 0;
            hasNulls = true;
        }
    }

    /** Converts the rows from {@code first} on, which were added in the form of another schema version's type. */
    public void convert(ColumnType stored, int first) {
        if (!stored.fitsIn(type) && !(mayNarrow && type.fitsIn(stored))) {
            throw mismatch(stored, type);
        }
        if (!stored.fitsIn(type)) {
            markMisfits(stored, first);
        }
        if (stored.widthBytes() == type.widthBytes() || (isWhole(stored) && isWhole(type))) {
            return;
        }
        for (int row = first; row < size; row++) {
            long word = words[row];
            if (!nulls[row]) {
                words[row] = switch (type.kind()) {
                    case DOUBLE -> Double.doubleToRawLongBits(Float.intBitsToFloat((int) word));
                    case REAL -> Float.floatToRawIntBits((float) Double.longBitsToDouble(word));
                    case BOOLEAN, INTEGER, BIGINT, DECIMAL, DATE, TIMESTAMP, TIMESTAMPTZ, TEXT, BLOB, UUID ->
                        isBinary(type)
                                ? store(word >> 63, word)
                                : (long) Bytes.BIG_LONG.get(heap.array, offsetOf(word) + 8);
                };
            }
        }
    }

    private void markMisfits(ColumnType stored, int first) {
        BigInteger limit = BigInteger.TEN.pow(type.precision());
        for (int row = first; row < size; row++) {
            long word = words[row];
            boolean fits = nulls[row]
                    || switch (type.kind()) {
                        case INTEGER -> word == (int) word;
                        case REAL ->
                            Double.compare((float) Double.longBitsToDouble(word), Double.longBitsToDouble(word)) == 0;
                        case BOOLEAN, BIGINT, DOUBLE, DECIMAL, DATE, TIMESTAMP, TIMESTAMPTZ, TEXT, BLOB, UUID ->
                            (isBinary(stored)
                                                    ? new BigInteger(heap.array, offsetOf(word), 16)
                                                    : BigInteger.valueOf(word))
                                            .abs()
                                            .compareTo(limit)
                                    < 0;
                    };
            if (!fits) {
                misfits.set(row);
            }
        }
    }

    public boolean hasMisfits() {
        return !misfits.isEmpty();
    }

    /** Fails if one of the rows that are read was too wide for the type, which shows that it has a later schema than its reader. */
    public void requireFit(IntPredicate isRead) {
        if (hasMisfits() && misfits.stream().anyMatch(isRead)) {
            throw laterSchema(type);
        }
    }

    public static TidewaterException laterSchema(ColumnType wanted) {
        return new TidewaterException(
                ErrorCode.UNAVAILABLE,
                "A row was written after its column was widened from %s, but is being read as before; try again, with a newer cut"
                        .formatted(wanted));
    }

    private long store(long high, long low) {
        heap.reserve(16);
        Bytes.BIG_LONG.set(heap.array, heap.at, high);
        Bytes.BIG_LONG.set(heap.array, heap.at + 8, low);
        heap.at += 16;
        return span(heap.at - 16, 16);
    }

    /** Copies the rows {@code rows[0..count)} to a column of the same type. */
    public void copyTo(ColumnBuilder out, int[] rows, int count) {
        int width = type.widthBytes();
        if (!hasNulls && (width == 4 || width == 8)) {
            picked = picked.length < count ? new long[count] : picked;
            for (int index = 0; index < count; index++) {
                picked[index] = words[rows[index]];
            }
            writeWords(picked, count, out);
            return;
        }
        for (int index = 0; index < count; index++) {
            long word = words[rows[index]];
            if (nulls[rows[index]]) {
                out.addNull();
                continue;
            }
            switch (width) {
                case 1 -> out.addBoolean(word != 0);
                case 4 -> out.addInt(Math.toIntExact(word));
                case 8 -> out.addLong(word);
                case 16 ->
                    out.addInt128((long) Bytes.BIG_LONG.get(heap.array, offsetOf(word)), (long)
                            Bytes.BIG_LONG.get(heap.array, offsetOf(word) + 8));
                default -> out.addBytes(MemorySegment.ofArray(heap.array).asSlice(offsetOf(word), lengthOf(word)));
            }
        }
    }

    /**
     * Adds values that are not null to a column: a word for each, or for 16 bytes the lower and then the upper. Batches are
     * little-endian, as is every machine for which DuckDB is built.
     */
    public static void writeWords(long[] words, int count, ColumnBuilder out) {
        if (out.column().type().widthBytes() == 4) {
            int[] narrow = new int[count];
            for (int index = 0; index < count; index++) {
                narrow[index] = Math.toIntExact(words[index]);
            }
            out.addValues(MemorySegment.ofArray(narrow), 0, count);
        } else {
            out.addValues(MemorySegment.ofArray(words), 0, count);
        }
    }
}
