package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.Bytes;
import java.util.Arrays;

/** Parquet's bit-packed encodings. One thread uses an instance. */
final class BitPacking {
    private static final int BLOCK = 128;
    private static final int MINIBLOCKS = 4;
    private static final int MINIBLOCK = BLOCK / MINIBLOCKS;
    /** A wider value could straddle a word, so it is stored in 64 bits. */
    private static final int MAX_PACKED_BITS = 56;

    private final long[] deltas = new long[BLOCK];

    /** DELTA_BINARY_PACKED. With {@code narrow}, differences wrap at 32 bits, as INT32 demands. */
    void writeDeltas(long[] values, int from, int to, boolean narrow, Bytes out) {
        out.writeVarint(BLOCK);
        out.writeVarint(MINIBLOCKS);
        out.writeVarint(to - from);
        out.writeSignedVarint(from < to ? values[from] : 0);
        for (int start = from + 1; start < to; start += BLOCK) {
            int count = Math.min(BLOCK, to - start);
            long least = takeDeltas(values, start, count, narrow ? 32 : 0);
            Arrays.fill(deltas, count, BLOCK, least);
            out.writeSignedVarint(least);
            int widths = out.at;
            out.writeInt(0);
            for (int first = 0; first < count; first += MINIBLOCK) {
                long bits = 0;
                for (int index = first; index < first + MINIBLOCK; index++) {
                    bits |= deltas[index] - least;
                }
                int width = bits >>> MAX_PACKED_BITS == 0 ? bitsOf(bits) : 64;
                out.array[widths++] = (byte) width;
                pack(deltas, first, MINIBLOCK, least, width, out);
            }
        }
    }

    private long takeDeltas(long[] values, int start, int count, int wrap) {
        long least = Long.MAX_VALUE;
        for (int index = 0; index < count; index++) {
            long delta = (values[start + index] - values[start + index - 1]) << wrap >> wrap;
            deltas[index] = delta;
            least = Math.min(least, delta);
        }
        return least;
    }

    /** Passes over some values, and reads the next into {@code values[from..to)}. */
    static void readDeltas(Bytes in, boolean narrow, int skipped, long[] values, int from, int to) {
        if (in.readVarint() != BLOCK || in.readVarint() != MINIBLOCKS || in.readVarint() < skipped + to - from) {
            throw new IllegalStateException("A page has delta blocks of a foreign size");
        }
        long value = in.readSignedVarint();
        if (skipped == 0 && from < to) {
            values[from] = value;
        }
        int wrap = narrow ? 32 : 0;
        for (int start = from - skipped + 1; start < to; ) {
            long least = in.readSignedVarint();
            int widths = in.readInt();
            for (int miniblock = 0; miniblock < MINIBLOCKS && start < to; miniblock++, start += MINIBLOCK) {
                int width = widths >>> (8 * miniblock) & 0xFF;
                long mask = width == 64 ? -1 : (1L << width) - 1;
                byte[] bytes = in.array;
                int base = in.at;
                int passed = Math.clamp(from - start, 0, MINIBLOCK);
                value += least * passed + sumOf(bytes, base, width, passed);
                for (int index = start + passed, end = Math.min(to, start + MINIBLOCK), bit = passed * width;
                        index < end;
                        index++) {
                    value += least + ((long) Bytes.LONG.get(bytes, base + (bit >>> 3)) >>> (bit & 7) & mask);
                    values[index] = value << wrap >> wrap;
                    bit += width;
                }
                in.at += width * MINIBLOCK / 8;
            }
        }
    }

    private static long sumOf(byte[] bytes, int base, int width, int count) {
        long mask = width == 64 ? -1 : (1L << width) - 1;
        long sum = 0;
        for (int bit = 0, end = width * count; bit < end; bit += width) {
            sum += (long) Bytes.LONG.get(bytes, base + (bit >>> 3)) >>> (bit & 7) & mask;
        }
        return sum;
    }

    /** The RLE and bit-packing hybrid, as a single bit-packed run. */
    static void writeRun(long[] values, int from, int to, int width, Bytes out) {
        int groups = Math.ceilDiv(to - from, 8);
        out.writeVarint(groups << 1 | 1);
        out.reserve(groups * width + 8);
        int end = out.at + groups * width;
        Arrays.fill(out.array, Math.max(out.at, end - width), end, (byte) 0);
        pack(values, from, to - from, 0, width, out);
        out.at = end;
    }

    /** Reads a part of a run that {@link #writeRun} wrote. */
    static void readRun(Bytes in, int width, int skipped, long[] values, int from, int to) {
        int groups = (int) (in.readVarint() >>> 1);
        unpack(in, width, skipped, values, from, to);
        in.at += groups * width;
    }

    /** Leaves the cursor where it is. */
    static void unpack(Bytes in, int width, int skipped, long[] values, int from, int to) {
        long mask = (1L << width) - 1;
        byte[] bytes = in.array;
        int base = in.at;
        for (int index = from, bit = skipped * width; index < to; index++, bit += width) {
            values[index] = (long) Bytes.LONG.get(bytes, base + (bit >>> 3)) >>> (bit & 7) & mask;
        }
    }

    static void pack(long[] values, int from, int count, long base, int width, Bytes out) {
        if (width == 0) {
            return;
        }
        int length = Math.ceilDiv(count * width, 8);
        out.reserve(length);
        byte[] bytes = out.array;
        int at = out.at;
        long word = 0;
        int bits = 0;
        int index = from;
        // Each store waits for the one before it, so narrow values go two at a time.
        for (; 2 * width <= MAX_PACKED_BITS && index + 1 < from + count; index += 2) {
            word |= ((values[index] - base) | ((values[index + 1] - base) << width)) << bits;
            bits += 2 * width;
            Bytes.LONG.set(bytes, at, word);
            at += bits >>> 3;
            word >>>= bits & ~7;
            bits &= 7;
        }
        for (; index < from + count; index++) {
            word |= (values[index] - base) << bits;
            bits += width;
            Bytes.LONG.set(bytes, at, word);
            at += bits >>> 3;
            word = width == 64 ? 0 : word >>> (bits & ~7);
            bits &= 7;
        }
        out.at += length;
    }

    static int bitsOf(long value) {
        return 64 - Long.numberOfLeadingZeros(value);
    }
}
