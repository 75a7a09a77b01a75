package io.tidewater.core.batch;

import static io.tidewater.core.batch.ColumnBatch.LONG;

import io.tidewater.core.schema.ColumnType.Kind;
import java.lang.foreign.MemorySegment;

/**
 * Reads the values of a packed column, which start at {@code head}. It knows nothing of nulls. The methods take no
 * {@link ColumnVector}, so that the compiler need not allocate one.
 *
 * <pre>
 * i64 least | for timestamps, i64 step | the greatest distance and then each row's, of {@code width} bits, low bits first
 * </pre>
 */
final class PackedValues {
    private PackedValues() {}

    static int headBytes(Kind kind) {
        return Packing.hasStep(kind) ? 2 * Long.BYTES : Long.BYTES;
    }

    static long sizeBytes(Kind kind, int width, int rows) {
        return headBytes(kind) + Math.ceilDiv((rows + 1L) * width, Byte.SIZE);
    }

    static Packing packing(MemorySegment bytes, long head, Kind kind, int width, int exponent) {
        long span = bytes.get(LONG, head + headBytes(kind)) & ((1L << width) - 1);
        return new Packing(bytes.get(LONG, head), step(bytes, head, kind), span, exponent);
    }

    static long wordAt(MemorySegment bytes, long head, Kind kind, int width, int exponent, int row) {
        long bit = (row + 1L) * width;
        long distance = bytes.get(LONG, head + headBytes(kind) + (bit >>> 3)) >>> (bit & 7) & ((1L << width) - 1);
        long whole = bytes.get(LONG, head) + step(bytes, head, kind) * distance;
        if (kind == Kind.REAL) {
            return Packing.realBits(whole, Packing.powerOfTen(exponent));
        }
        return kind == Kind.DOUBLE ? Packing.doubleBits(whole, Packing.powerOfTen(exponent)) : whole;
    }

    static long step(MemorySegment bytes, long head, Kind kind) {
        return Packing.hasStep(kind) ? bytes.get(LONG, head + Long.BYTES) : 1;
    }

    /**
     * Whether one of the distances that start at a byte is above {@code span}. It adds what that lacks of the width's greatest number
     * to a word of them at once, and looks for a carry out of any.
     *
     * @param width at least 1
     */
    static boolean anyExceeds(MemorySegment bytes, long start, int width, long count, long span) {
        int wordBits = Packing.MAX_WIDTH / width * width;
        long most = (1L << width) - 1;
        long ones = ((1L << wordBits) - 1) / most;
        long lacks = ones * (most - span);
        long end = Byte.SIZE * start + count * width;
        long carries = 0;
        for (long bit = Byte.SIZE * start; bit < end; bit += wordBits) {
            long word = bytes.get(LONG, bit >>> 3) >>> (bit & 7);
            word &= (1L << Math.min(wordBits, end - bit)) - 1;
            carries |= (word + lacks) ^ word ^ lacks;
        }
        return (carries & ones << width) != 0;
    }

    /** Sets {@code into[from..to)} to {@code base + factor * distance}, starting with the distance at a bit of the batch. */
    static void copy(
            MemorySegment bytes, long firstBit, int width, long base, long factor, long[] into, int from, int to) {
        long mask = (1L << width) - 1;
        long bit = firstBit;
        int at = from;
        if (4 * width <= Packing.MAX_WIDTH) {
            for (; at < to - 3; at += 4, bit += 4L * width) {
                long word = bytes.get(LONG, bit >>> 3) >>> (bit & 7);
                into[at] = base + factor * (word & mask);
                into[at + 1] = base + factor * (word >>> width & mask);
                into[at + 2] = base + factor * (word >>> (2 * width) & mask);
                into[at + 3] = base + factor * (word >>> (3 * width) & mask);
            }
        } else if (2 * width <= Packing.MAX_WIDTH) {
            for (; at < to - 1; at += 2, bit += 2L * width) {
                long word = bytes.get(LONG, bit >>> 3) >>> (bit & 7);
                into[at] = base + factor * (word & mask);
                into[at + 1] = base + factor * (word >>> width & mask);
            }
        }
        for (; at < to; at++, bit += width) {
            into[at] = base + factor * (bytes.get(LONG, bit >>> 3) >>> (bit & 7) & mask);
        }
    }
}
