package io.tidewater.columns.filter;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.columns.vector.Extent;
import io.tidewater.columns.vector.Values;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ColumnFilter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link ColumnFilter} made ready for one column's type. No null meets it. */
sealed interface Condition {
    Column column();

    boolean overlaps(Extent extent);

    /** Keeps those of {@code rows[0..count)} that meet it, and returns how many they are. */
    int narrow(Values values, int[] rows, int count);

    /** The wanted values as {@link KeyIndex} knows them; empty if the condition is only a range. */
    long[] hashes();

    /** Null if the filter says nothing, or its values do not suit the column. */
    static @Nullable Condition of(Column column, ColumnFilter filter) {
        List<Object> all = Stream.concat(
                        Stream.of(filter.lower(), filter.upper()).filter(Objects::nonNull), filter.anyOf().stream())
                .toList();
        if (all.isEmpty()) {
            return null;
        }
        List<Object> anyOf = filter.anyOf().isEmpty() && Objects.equals(filter.lower(), filter.upper())
                ? List.of(all.getFirst())
                : filter.anyOf();
        ColumnType type = column.type();
        if (Values.isIntegral(type) && all.stream().allMatch(Long.class::isInstance)) {
            return new OnNumbers(
                    column,
                    filter.lower() instanceof Long lower ? lower : Long.MIN_VALUE,
                    filter.upper() instanceof Long upper ? upper : Long.MAX_VALUE,
                    anyOf.stream().mapToLong(Long.class::cast).sorted().toArray());
        }
        if (all.stream().allMatch(value -> bytesOf(type, value) != null)) {
            return new OnStrings(
                    column,
                    Objects.requireNonNullElse(bytesOf(type, filter.lower()), new byte[0]),
                    bytesOf(type, filter.upper()),
                    anyOf.stream()
                            .map(value -> bytesOf(type, value))
                            .sorted(Arrays::compareUnsigned)
                            .toArray(byte[][]::new));
        }
        return null;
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
        public boolean overlaps(Extent extent) {
            return extent instanceof Extent.Numbers numbers
                    ? overlaps(Math.max(lower, numbers.lower()), Math.min(upper, numbers.upper()))
                    : !extent.equals(Extent.Special.EMPTY);
        }

        private boolean overlaps(long from, long to) {
            int found = hashes.length == 0 ? 0 : Arrays.binarySearch(hashes, from);
            return from <= to && (found >= 0 || (~found < hashes.length && hashes[~found] <= to));
        }

        @Override
        public int narrow(Values values, int[] rows, int count) {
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
    record OnStrings(Column column, byte[] lower, byte @Nullable [] upper, byte[][] anyOf) implements Condition {
        @Override
        public boolean overlaps(Extent extent) {
            if (!(extent instanceof Extent.Strings(byte[] from, byte[] to))) {
                return !extent.equals(Extent.Special.EMPTY);
            }
            int found = anyOf.length == 0 ? 0 : Arrays.binarySearch(anyOf, from, Arrays::compareUnsigned);
            return Arrays.compareUnsigned(lower, to) <= 0
                    && (upper == null || Arrays.compareUnsigned(from, upper) <= 0)
                    && (found >= 0 || (~found < anyOf.length && Arrays.compareUnsigned(anyOf[~found], to) <= 0));
        }

        @Override
        public int narrow(Values values, int[] rows, int count) {
            int kept = 0;
            for (int index = 0; index < count; index++) {
                byte[] value = values.bytesOf(values.words[rows[index]]);
                if (!values.nulls[rows[index]] && overlaps(new Extent.Strings(value, value))) {
                    rows[kept++] = rows[index];
                }
            }
            return kept;
        }

        @Override
        public long[] hashes() {
            return Arrays.stream(anyOf)
                    .mapToLong(value -> Values.hashOf(Arrays.copyOf(value, value.length + 8), 0, value.length))
                    .toArray();
        }
    }
}
