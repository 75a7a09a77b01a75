package io.tidewater.columns.vector;

import static io.tidewater.columns.vector.ValueRange.Special.EMPTY;
import static io.tidewater.columns.vector.ValueRange.Special.UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.schema.ColumnType;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Inclusive bounds on the values, nulls aside, of a page, a chunk, a file or a block of hot rows. */
public sealed interface ValueRange {
    /** Bounds on text are cut to this length. */
    int MAX_TEXT_BYTES = 64;

    enum Special implements ValueRange {
        /** There are only nulls. */
        EMPTY,
        UNKNOWN
    }

    record Numbers(long lower, long upper) implements ValueRange {}

    /** The unscaled values of a decimal of over 18 digits. Only outside readers use them. */
    record WideNumbers(BigInteger lower, BigInteger upper) implements ValueRange {}

    /** Compared as unsigned bytes. */
    record Strings(byte[] lower, byte[] upper) implements ValueRange {}

    /** Of {@code words[from..to)}, none of them null. Floating-point numbers, booleans and blobs get no bounds. */
    static ValueRange of(ColumnValues column, long[] words, int from, int to) {
        if (from == to) {
            return EMPTY;
        }
        long least = words[from];
        long greatest = least;
        if (ColumnValues.isWhole(column.type)) {
            for (int index = from; index < to; index++) {
                least = Math.min(least, words[index]);
                greatest = Math.max(greatest, words[index]);
            }
            return new Numbers(least, greatest);
        }
        if (column.type.kind() == ColumnType.Kind.DECIMAL) {
            for (int index = from; index < to; index++) {
                least = compareSigned(column, words[index], least) < 0 ? words[index] : least;
                greatest = compareSigned(column, words[index], greatest) > 0 ? words[index] : greatest;
            }
            return new WideNumbers(new BigInteger(column.bytesOf(least)), new BigInteger(column.bytesOf(greatest)));
        }
        if (column.type.kind() != ColumnType.Kind.TEXT && column.type.kind() != ColumnType.Kind.UUID) {
            return UNKNOWN;
        }
        for (int index = from; index < to; index++) {
            least = column.compareSpans(words[index], least) < 0 ? words[index] : least;
            greatest = column.compareSpans(words[index], greatest) > 0 ? words[index] : greatest;
        }
        byte[] upper = roundUp(headOf(column, greatest));
        return upper == null ? UNKNOWN : new Strings(prefix(headOf(column, least)), upper);
    }

    /** From bounds that are stored as bytes, with numbers little-endian. */
    static ValueRange parse(ColumnType type, byte @Nullable [] lower, byte @Nullable [] upper) {
        if (lower == null || upper == null) {
            return UNKNOWN;
        }
        if (ColumnValues.isWhole(type)) {
            return new Numbers(number(lower), number(upper));
        }
        return type.kind() == ColumnType.Kind.TEXT || type.kind() == ColumnType.Kind.UUID
                ? new Strings(lower, upper)
                : UNKNOWN;
    }

    default ValueRange union(ValueRange other) {
        if (this instanceof Numbers(long lower, long upper) && other instanceof Numbers numbers) {
            return new Numbers(Math.min(lower, numbers.lower()), Math.max(upper, numbers.upper()));
        }
        if (this instanceof WideNumbers(BigInteger lower, BigInteger upper) && other instanceof WideNumbers numbers) {
            return new WideNumbers(lower.min(numbers.lower()), upper.max(numbers.upper()));
        }
        if (this instanceof Strings(byte[] lower, byte[] upper) && other instanceof Strings strings) {
            return new Strings(
                    Arrays.compareUnsigned(lower, strings.lower()) <= 0 ? lower : strings.lower(),
                    Arrays.compareUnsigned(upper, strings.upper()) >= 0 ? upper : strings.upper());
        }
        return equals(EMPTY) ? other : other.equals(EMPTY) ? this : UNKNOWN;
    }

    /** Orders extents by their lower bounds, after those that have none. */
    default int compareLower(ValueRange other) {
        if (this instanceof Numbers mine && other instanceof Numbers theirs) {
            return Long.compare(mine.lower(), theirs.lower());
        }
        if (this instanceof Strings mine && other instanceof Strings theirs) {
            return Arrays.compareUnsigned(mine.lower(), theirs.lower());
        }
        return Boolean.compare(other instanceof Special, this instanceof Special);
    }

    /** One bound as {@link #parse} takes it, or null if there is none. A number is stored in {@code numberBytes}. */
    default byte @Nullable [] bytes(int numberBytes, boolean upper) {
        return switch (this) {
            case Special _, WideNumbers _ -> null;
            case Strings strings -> upper ? strings.upper() : strings.lower();
            case Numbers numbers ->
                Arrays.copyOf(
                        ByteBuffer.allocate(8)
                                .order(ByteOrder.LITTLE_ENDIAN)
                                .putLong(upper ? numbers.upper() : numbers.lower())
                                .array(),
                        numberBytes);
        };
    }

    /** Two's complement, big-endian. */
    private static int compareSigned(ColumnValues column, long left, long right) {
        int first = Byte.compare(
                column.heap.array[ColumnValues.offsetOf(left)], column.heap.array[ColumnValues.offsetOf(right)]);
        return first != 0 ? first : column.compareSpans(left, right);
    }

    private static long number(byte[] bytes) {
        return bytes.length == 4 ? (int) Bytes.INT.get(bytes, 0) : (long) Bytes.LONG.get(bytes, 0);
    }

    /** Enough of a text to tell whether it must be cut, and where. */
    private static byte[] headOf(ColumnValues column, long span) {
        return column.bytesOf(ColumnValues.span(
                ColumnValues.offsetOf(span), Math.min(ColumnValues.lengthOf(span), MAX_TEXT_BYTES + 1)));
    }

    /** Whole characters only, since readers decode bounds. */
    private static byte[] prefix(byte[] text) {
        int length = Math.min(text.length, MAX_TEXT_BYTES);
        while (length > 0 && length < text.length && (text[length] & 0xC0) == 0x80) {
            length--;
        }
        return Arrays.copyOf(text, length);
    }

    /** A short text that sorts no lower, or null if there is none. */
    private static byte @Nullable [] roundUp(byte[] text) {
        if (text.length <= MAX_TEXT_BYTES) {
            return text;
        }
        int[] characters = new String(prefix(text), UTF_8).codePoints().toArray();
        for (int last = characters.length - 1; last >= 0; last--) {
            if (characters[last] < Character.MAX_CODE_POINT) {
                int next = characters[last] + 1;
                characters[last] = next == Character.MIN_SURROGATE ? Character.MAX_SURROGATE + 1 : next;
                return new String(characters, 0, last + 1).getBytes(UTF_8);
            }
        }
        return null;
    }
}
