package io.tidewater.core.batch;

import io.tidewater.core.schema.Column;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Checks that UTF-8 text is one JSON value by RFC 8259. A parser would also decode each name and number, on the path of
 * every write. See journal/json-type.md. One thread uses an instance.
 */
public final class JsonSyntax {
    /** Readers recurse, and Jackson stops at 1,000 levels. */
    private static final int MAX_DEPTH = 500;

    /** A {@code jsonb} spells its numbers out, so a short one must not stand for megabytes of zeros. */
    private static final int MAX_JSONB_EXPONENT_DIGITS = 3;

    private static final byte[] NO_BYTES = {};
    private static final int END = -1;
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101_0101_0101_0101L;
    private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

    private final boolean isJsonb;
    private boolean[] isObject = new boolean[8];
    private byte[] text = NO_BYTES;
    private int end;
    private int faultAt;
    private String fault = "";

    public JsonSyntax(Column.Syntax syntax) {
        isJsonb = syntax == Column.Syntax.JSONB;
    }

    /** Fails with the row and the cause, if the column is one of JSON and a value is none. */
    static void verify(ColumnVector values, Column column) {
        if (column.syntax() == null) {
            return;
        }
        JsonSyntax syntax = new JsonSyntax(column.syntax());
        MemorySegment bytes = values.bytes();
        long data = values.dataOffset();
        // A copy costs less than the checks of a segment's bounds for each byte.
        byte[] copy = NO_BYTES;
        for (int row = 0; row < values.rowCount(); row++) {
            int start = values.intAt(row);
            int length = values.intAt(row + 1) - start;
            copy = length <= copy.length ? copy : new byte[length + length / 8];
            MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, data + start, copy, 0, length);
            String cause = values.isNull(row) ? null : syntax.faultIn(copy, length);
            if (cause != null) {
                throw BatchCheck.invalidValue(row, column, cause);
            }
        }
    }

    /** Null if so many of the first bytes are one value. */
    public @Nullable String faultIn(byte[] bytes, int length) {
        text = bytes;
        end = length;
        return isValue() ? null : "the text is not valid JSON: %s at byte %s".formatted(fault, faultAt + 1);
    }

    private boolean isValue() {
        int depth = 0;
        int at = 0;
        while (at >= 0) {
            at = afterSpace(at);
            int first = byteAt(at);
            if (first == '{' || first == '[') {
                if (depth == MAX_DEPTH) {
                    return fail(at, "it has over " + MAX_DEPTH + " levels") >= 0;
                }
                at = afterSpace(at + 1);
                if (byteAt(at) != (first == '{' ? '}' : ']')) {
                    isObject = depth < isObject.length ? isObject : Arrays.copyOf(isObject, MAX_DEPTH);
                    isObject[depth++] = first == '{';
                    at = first == '{' ? afterName(at) : at;
                    continue;
                }
                at++;
            } else {
                at = first == '"' ? afterString(at + 1) : afterBareValue(at, first);
                if (at < 0) {
                    return false;
                }
            }
            at = afterSpace(at);
            while (depth > 0 && byteAt(at) == (isObject[depth - 1] ? '}' : ']')) {
                depth--;
                at = afterSpace(at + 1);
            }
            if (depth == 0) {
                return at == end || fail(at, "more follows the value") >= 0;
            }
            if (byteAt(at) != ',') {
                return fail(at, "a comma or a closing bracket is expected") >= 0;
            }
            at = isObject[depth - 1] ? afterName(afterSpace(at + 1)) : at + 1;
        }
        return false;
    }

    /** Like the others, it gives a negative number on a fault. The colon is part of the name. */
    private int afterName(int from) {
        int at = byteAt(from) == '"' ? afterString(from + 1) : fail(from, "a name in double quotes is expected");
        if (at < 0) {
            return at;
        }
        at = afterSpace(at);
        return byteAt(at) == ':' ? at + 1 : fail(at, "a colon is expected");
    }

    private int afterString(int from) {
        int at = from;
        while (at >= 0) {
            at = atSpecial(at);
            int next = byteAt(at++);
            if (next == '"') {
                return at;
            }
            if (next == '\\') {
                at = afterEscape(at);
            } else if (next < ' ') {
                return fail(at - 1, next == END ? "a string does not end" : "a control character has no escape");
            }
        }
        return at;
    }

    /** Skips, eight at a time, bytes that are no quote, backslash or control character. */
    private int atSpecial(int from) {
        int at = from;
        for (; at <= end - Long.BYTES; at += Long.BYTES) {
            long word = (long) WORD.get(text, at);
            long below = ((word ^ ONES * '"') - ONES) | ((word ^ ONES * '\\') - ONES) | (word - ONES * ' ');
            long special = below & ~word & HIGH_BITS;
            if (special != 0) {
                return at + (Long.numberOfTrailingZeros(special) >>> 3);
            }
        }
        return at;
    }

    private int afterEscape(int at) {
        if (byteAt(at) != 'u') {
            return "\"\\/bfnrt".indexOf(byteAt(at)) >= 0 ? at + 1 : fail(at, "an escape is unknown");
        }
        int unit = hexAt(at + 1);
        if (unit < 0 || (unit == 0 && isJsonb)) {
            return fail(at, unit < 0 ? "an escape is unknown" : "JSONB cannot hold the character 0");
        }
        if (!Character.isSurrogate((char) unit)) {
            return at + 5;
        }
        boolean isPair = byteAt(at + 5) == '\\'
                && byteAt(at + 6) == 'u'
                && Character.isSurrogatePair((char) unit, (char) hexAt(at + 7));
        return isPair ? at + 11 : fail(at, "it has half of a surrogate pair");
    }

    private int hexAt(int from) {
        int value = 0;
        for (int at = from; at < from + 4 && value >= 0; at++) {
            value = HexFormat.isHexDigit(byteAt(at)) ? value << 4 | HexFormat.fromHexDigit(byteAt(at)) : -1;
        }
        return value;
    }

    private int afterBareValue(int from, int first) {
        if (first > '9') {
            return afterWord(from, first == 't' ? "true" : first == 'f' ? "false" : "null");
        }
        int at = first == '-' ? from + 1 : from;
        at = byteAt(at) == '0' ? at + 1 : afterDigits(at, "a value is expected");
        if (at >= 0 && byteAt(at) == '.') {
            at = afterDigits(at + 1, "a digit is expected");
        }
        if (at >= 0 && (byteAt(at) | ' ') == 'e') {
            int digits = byteAt(at + 1) == '-' || byteAt(at + 1) == '+' ? at + 2 : at + 1;
            at = afterDigits(digits, "a digit is expected");
            if (isJsonb && at - digits > MAX_JSONB_EXPONENT_DIGITS) {
                return fail(digits, "JSONB takes an exponent of at most three digits");
            }
        }
        return at;
    }

    private int afterWord(int from, String word) {
        for (int index = 0; index < word.length(); index++) {
            if (byteAt(from + index) != word.charAt(index)) {
                return fail(from, "a value is expected");
            }
        }
        return from + word.length();
    }

    private int afterDigits(int from, String ifNone) {
        int at = from;
        while (Integer.compareUnsigned(byteAt(at) - '0', 9) <= 0) {
            at++;
        }
        return at > from ? at : fail(from, ifNone);
    }

    private int afterSpace(int from) {
        int at = from;
        for (int next = byteAt(at);
                next <= ' ' && (next == ' ' || next == '\n' || next == '\t' || next == '\r');
                next = byteAt(at)) {
            at++;
        }
        return at;
    }

    private int byteAt(int at) {
        return at < end ? text[at] & 0xFF : END;
    }

    private int fail(int at, String cause) {
        faultAt = at;
        fault = cause;
        return -1;
    }
}
