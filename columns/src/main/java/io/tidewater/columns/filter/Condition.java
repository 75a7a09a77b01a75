package io.tidewater.columns.filter;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.columns.vector.ValueRange;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ColumnFilter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A {@link ColumnFilter} made ready for one column's type. No null meets it. */
sealed interface Condition {
    Column column();

    boolean overlaps(ValueRange extent);

    /** Keeps those of {@code rows[0..count)} that meet it, and returns how many they are. */
    int narrow(ColumnValues values, int[] rows, int count);

    /** See {@link RowFilter#nextNamed}. */
    int next(ColumnValues values, int fromRow, int step);

    /** The wanted values as {@link KeyIndex} knows them; empty if the condition is only a range. */
    long[] hashes();

    /** Null if the filter says nothing, or its values do not suit the column. */
    static @Nullable Condition of(Column column, ColumnFilter filter) {
        List<Object> all = new ArrayList<>(filter.anyOf());
        if (filter.lower() != null) {
            all.add(filter.lower());
        }
        if (filter.upper() != null) {
            all.add(filter.upper());
        }
        if (all.isEmpty()) {
            return null;
        }
        List<Object> anyOf = filter.anyOf().isEmpty() && Objects.equals(filter.lower(), filter.upper())
                ? List.of(all.getFirst())
                : filter.anyOf();
        ColumnType type = column.type();
        if (ColumnValues.isIntegral(type)) {
            for (Object value : all) {
                if (!(value instanceof Long)) {
                    return null;
                }
            }
            long[] wanted = new long[anyOf.size()];
            Arrays.setAll(wanted, index -> (Long) anyOf.get(index));
            Arrays.sort(wanted);
            return new OnNumbers(
                    column,
                    filter.lower() instanceof Long lower ? lower : Long.MIN_VALUE,
                    filter.upper() instanceof Long upper ? upper : Long.MAX_VALUE,
                    wanted);
        }
        if (all.stream().anyMatch(value -> bytesOf(type, value) == null)) {
            return null;
        }
        byte[][] wanted = anyOf.stream()
                .map(value -> bytesOf(type, value))
                .sorted(Arrays::compareUnsigned)
                .toArray(byte[][]::new);
        return new OnStrings(
                column,
                Objects.requireNonNullElse(bytesOf(type, filter.lower()), new byte[0]),
                bytesOf(type, filter.upper()),
                wanted,
                Arrays.stream(wanted)
                        .mapToLong(
                                value -> ColumnValues.hashOf(Arrays.copyOf(value, value.length + 8), 0, value.length))
                        .toArray());
    }

    private static byte @Nullable [] bytesOf(ColumnType type, @Nullable Object value) {
        if (!(value instanceof String text)) {
            return null;
        }
        if (type.kind() == ColumnType.Kind.UUID && text.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}")) {
            UUID id = UUID.fromString(text);
            return ByteBuffer.allocate(16)
                    .putLong(id.getMostSignificantBits())
                    .putLong(id.getLeastSignificantBits())
                    .array();
        }
        return type.kind() == ColumnType.Kind.TEXT ? text.getBytes(UTF_8) : null;
    }

    /** @param hashes the wanted values themselves, in order */
    record OnNumbers(Column column, long lower, long upper, long[] hashes) implements Condition {
        @Override
        public boolean overlaps(ValueRange extent) {
            return extent instanceof ValueRange.Numbers numbers
                    ? overlaps(Math.max(lower, numbers.lower()), Math.min(upper, numbers.upper()))
                    : !extent.equals(ValueRange.Special.EMPTY);
        }

        private boolean overlaps(long from, long to) {
            int found = hashes.length == 0 ? 0 : Arrays.binarySearch(hashes, from);
            return from <= to && (found >= 0 || (~found < hashes.length && hashes[~found] <= to));
        }

        @Override
        public int next(ColumnValues values, int fromRow, int step) {
            long least = hashes[0];
            long width = hashes[hashes.length - 1] - least;
            long[] words = values.words;
            int row = fromRow;
            for (int size = values.size;
                    row >= 0 && row < size && Long.compareUnsigned(words[row] - least, width) > 0; ) {
                row += step;
            }
            return row;
        }

        @Override
        public int narrow(ColumnValues values, int[] rows, int count) {
            long from = hashes.length == 0 ? lower : Math.max(lower, hashes[0]);
            long to = hashes.length == 0 ? upper : Math.min(upper, hashes[hashes.length - 1]);
            long[] words = values.words;
            int kept = 0;
            if (hashes.length == 0 && !values.hasNulls && from <= to) {
                // No branch, since rows near the edge of a time range fall on either side at random.
                for (int index = 0; index < count; index++) {
                    int row = rows[index];
                    rows[kept] = row;
                    kept += 1 - (Long.compareUnsigned(to - from, words[row] - from) >>> 31);
                }
                return kept;
            }
            for (int index = 0; from <= to && index < count; index++) {
                long word = words[rows[index]];
                // One unsigned comparison, since each of two signed ones would be a coin toss for the predictor.
                if (Long.compareUnsigned(word - from, to - from) <= 0
                        && !values.nulls[rows[index]]
                        && (hashes.length <= 1 || Arrays.binarySearch(hashes, word) >= 0)) {
                    rows[kept++] = rows[index];
                }
            }
            return kept;
        }
    }

    /** @param anyOf in order */
    record OnStrings(Column column, byte[] lower, byte @Nullable [] upper, byte[][] anyOf, long[] hashes)
            implements Condition {
        @Override
        public boolean overlaps(ValueRange extent) {
            if (!(extent instanceof ValueRange.Strings(byte[] from, byte[] to))) {
                return !extent.equals(ValueRange.Special.EMPTY);
            }
            int found = anyOf.length == 0 ? 0 : Arrays.binarySearch(anyOf, from, Arrays::compareUnsigned);
            return Arrays.compareUnsigned(lower, to) <= 0
                    && (upper == null || Arrays.compareUnsigned(from, upper) <= 0)
                    && (found >= 0 || (~found < anyOf.length && Arrays.compareUnsigned(anyOf[~found], to) <= 0));
        }

        @Override
        public int narrow(ColumnValues values, int[] rows, int count) {
            int kept = 0;
            for (int index = 0; index < count; index++) {
                if (admits(values, rows[index])) {
                    rows[kept++] = rows[index];
                }
            }
            return kept;
        }

        @Override
        public int next(ColumnValues values, int fromRow, int step) {
            int row = fromRow;
            while (row >= 0 && row < values.size && !admits(values, row)) {
                row += step;
            }
            return row;
        }

        private boolean admits(ColumnValues values, int row) {
            long span = values.words[row];
            return !values.nulls[row]
                    && (anyOf.length == 0 || isListed(values, span))
                    && compare(values, span, lower) >= 0
                    && (upper == null || compare(values, span, upper) <= 0);
        }

        private boolean isListed(ColumnValues values, long span) {
            for (int low = 0, high = anyOf.length; low < high; ) {
                int middle = (low + high) >>> 1;
                int order = compare(values, span, anyOf[middle]);
                if (order == 0) {
                    return true;
                } else if (order < 0) {
                    high = middle;
                } else {
                    low = middle + 1;
                }
            }
            return false;
        }

        private static int compare(ColumnValues values, long span, byte[] other) {
            int offset = ColumnValues.offsetOf(span);
            return Arrays.compareUnsigned(
                    values.heap.array, offset, offset + ColumnValues.lengthOf(span), other, 0, other.length);
        }
    }
}
