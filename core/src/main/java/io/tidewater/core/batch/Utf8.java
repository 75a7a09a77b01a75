package io.tidewater.core.batch;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** Checks a column's text where it lies. The JDK's decoder would allocate for each value, and copy it as well. */
final class Utf8 {
    private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

    private Utf8() {}

    /** The first row whose bytes are not well-formed UTF-8, or -1. */
    static int firstInvalidRow(ColumnVector text) {
        MemorySegment data = text.bytes().asSlice(text.dataOffset(), text.intAt(text.rowCount()));
        int row = 0;
        for (long at = skipAscii(data, 0); at < data.byteSize(); at = skipAscii(data, at)) {
            while (text.intAt(row + 1) <= at) {
                row++;
            }
            at = endOfCharacter(data, at, text.intAt(row + 1));
            if (at < 0) {
                return row;
            }
        }
        return -1;
    }

    private static long skipAscii(MemorySegment data, long from) {
        long at = from;
        while (at + Long.BYTES <= data.byteSize() && (data.get(ValueLayout.JAVA_LONG_UNALIGNED, at) & HIGH_BITS) == 0) {
            at += Long.BYTES;
        }
        while (at < data.byteSize() && data.get(ValueLayout.JAVA_BYTE, at) >= 0) {
            at++;
        }
        return at;
    }

    /** -1 if the character is cut short, longer than it need be, a surrogate, or beyond Unicode. */
    private static long endOfCharacter(MemorySegment data, long start, long limit) {
        int first = data.get(ValueLayout.JAVA_BYTE, start) & 0xFF;
        int length = Integer.numberOfLeadingZeros(~first << 24);
        if (length < 2 || length > 4 || start + length > limit) {
            return -1;
        }
        int codePoint = first & (0x7F >> length);
        for (int index = 1; index < length; index++) {
            int next = data.get(ValueLayout.JAVA_BYTE, start + index);
            if ((next & 0xC0) != 0x80) {
                return -1;
            }
            codePoint = codePoint << 6 | (next & 0x3F);
        }
        boolean valid = switch (length) {
            case 2 -> codePoint >= 0x80;
            case 3 -> codePoint >= 0x800 && !Character.isSurrogate((char) codePoint);
            default -> Character.isSupplementaryCodePoint(codePoint);
        };
        return valid ? start + length : -1;
    }
}
