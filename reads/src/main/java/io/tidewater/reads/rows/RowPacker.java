package io.tidewater.reads.rows;

import io.tidewater.columns.vector.Bytes;
import java.util.Arrays;
import java.util.List;

/**
 * Packs a key's rows into <i>blocks</i>, in which each value takes only the bits that its column's range needs there. Blocks never leave
 * a node's memory. Any thread may use it.
 *
 * <pre>
 * i32 size | i32 rows | i64 earliest time | for each word of a row: i64 least, u8 bits, each row's difference from the least
 * </pre>
 */
final class RowPacker {
    /** Fewer would hardly pay for a block's header. */
    static final int LEAST_ROWS = 32;

    private static final int ROWS = 4;
    private static final int EARLIEST = 8;
    private static final int HEADER_BYTES = 16;
    /** A wider value could straddle a load, so it takes 64 bits. */
    private static final int MAX_PACKED_BITS = 56;

    /** Up to eight bytes of a row. They mean nothing if the row has that bit set, unless it is -1. */
    record Word(int offset, int width, int nullBit) {
        boolean isNullIn(byte[] rows, int row) {
            return nullBit >= 0 && (rows[row + (nullBit >>> 3)] >>> (nullBit & 7) & 1) != 0;
        }

        long get(byte[] rows, int row) {
            return switch (width) {
                case 8 -> (long) Bytes.LONG.get(rows, row + offset);
                case 4 -> (int) Bytes.INT.get(rows, row + offset);
                default -> rows[row + offset];
            };
        }

        void set(byte[] rows, int row, long value) {
            switch (width) {
                case 8 -> Bytes.LONG.set(rows, row + offset, value);
                case 4 -> Bytes.INT.set(rows, row + offset, (int) value);
                default -> rows[row + offset] = (byte) value;
            }
        }
    }

    final int rowBytes;
    private final RowLayout layout;
    private final List<Word> words;

    RowPacker(RowLayout layout, List<Word> words) {
        this.layout = layout;
        this.words = words;
        rowBytes = words.stream().mapToInt(Word::width).sum();
    }

    static int sizeAt(byte[] blocks, int block) {
        return (int) Bytes.INT.get(blocks, block);
    }

    static long earliestAt(byte[] blocks, int block) {
        return (long) Bytes.LONG.get(blocks, block + EARLIEST);
    }

    /** The size of some blocks' rows. */
    int unpackedBytes(byte[] blocks, int from, int to) {
        long rows = 0;
        for (int block = from; block < to; block += sizeAt(blocks, block)) {
            rows += rowCountAt(blocks, block);
        }
        return Math.clamp(rows * rowBytes, 0, Integer.MAX_VALUE / 2);
    }

    /** Adds one block of these rows. */
    void pack(byte[] rows, int from, int to, Bytes out) {
        int block = out.at;
        long earliest = Long.MAX_VALUE;
        for (int row = from; row < to; row += rowBytes) {
            earliest = Math.min(earliest, layout.timeAt(rows, row));
        }
        out.reserve(HEADER_BYTES);
        out.at += HEADER_BYTES;
        words.forEach(word -> pack(word, rows, from, to, out));
        // Loads of the last values stay within the block.
        out.reserve(Long.BYTES);
        out.at += Long.BYTES;
        Bytes.INT.set(out.array, block, out.at - block);
        Bytes.INT.set(out.array, block + ROWS, (to - from) / rowBytes);
        Bytes.LONG.set(out.array, block + EARLIEST, earliest);
    }

    private void pack(Word word, byte[] rows, int from, int to, Bytes out) {
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int row = from; row < to; row += rowBytes) {
            if (!word.isNullIn(rows, row)) {
                least = Math.min(least, word.get(rows, row));
                greatest = Math.max(greatest, word.get(rows, row));
            }
        }
        int needed = least > greatest ? 0 : Long.SIZE - Long.numberOfLeadingZeros(greatest - least);
        int bits = needed > MAX_PACKED_BITS ? Long.SIZE : needed;
        int length = bytesFor((to - from) / rowBytes, bits);
        out.reserve(Long.BYTES + 1 + length);
        byte[] packed = out.array;
        Bytes.LONG.set(packed, out.at, least);
        packed[out.at + Long.BYTES] = (byte) bits;
        int at = out.at + Long.BYTES + 1;
        out.at = at + length;
        long pending = 0;
        for (int row = from, used = 0; bits > 0 && row < to; row += rowBytes) {
            pending |= word.isNullIn(rows, row) ? 0 : (word.get(rows, row) - least) << used;
            used += bits;
            Bytes.LONG.set(packed, at, pending);
            at += used >>> 3;
            pending = bits == Long.SIZE ? 0 : pending >>> (used & ~7);
            used &= 7;
        }
    }

    /** Adds the rows of some blocks. */
    void unpack(byte[] blocks, int from, int to, Bytes out) {
        for (int block = from; block < to; block += sizeAt(blocks, block)) {
            unpackRows(blocks, block, 0, rowCountAt(blocks, block), out);
        }
    }

    static int rowCountAt(byte[] blocks, int block) {
        return (int) Bytes.INT.get(blocks, block + ROWS);
    }

    /** Adds some rows of one block. */
    void unpackRows(byte[] blocks, int block, int firstRow, int count, Bytes out) {
        out.reserve(count * rowBytes);
        int at = block + HEADER_BYTES;
        for (Word word : words) {
            long least = (long) Bytes.LONG.get(blocks, at);
            int bits = blocks[at + Long.BYTES];
            long mask = bits == Long.SIZE ? -1 : (1L << bits) - 1;
            at += Long.BYTES + 1;
            for (int row = 0; row < count; row++) {
                long bit = (long) (firstRow + row) * bits;
                long loaded = (long) Bytes.LONG.get(blocks, at + (int) (bit >>> 3));
                word.set(out.array, out.at + row * rowBytes, least + (loaded >>> (bit & 7) & mask));
            }
            at += bytesFor(rowCountAt(blocks, block), bits);
        }
        out.at += count * rowBytes;
    }

    /**
     * What a row will take once its key has many, going by entries of a moment. A key that comes twice among those is a busy one, and the
     * others' rows are taken to stay as they are.
     */
    double guessRowBytes(byte[] entries) {
        long[] keys = new long[entries.length / (Long.BYTES + rowBytes)];
        Bytes rows = new Bytes();
        for (int index = 0; index < keys.length; index++) {
            int at = index * (Long.BYTES + rowBytes);
            keys[index] = (long) Bytes.LONG.get(entries, at);
            rows.write(entries, at + Long.BYTES, rowBytes);
        }
        Bytes block = new Bytes();
        pack(rows.array, 0, rows.at, block);
        Arrays.sort(keys);
        int busy = 0;
        for (int index = 0; index < keys.length; index++) {
            boolean repeats = (index > 0 && keys[index - 1] == keys[index])
                    || (index + 1 < keys.length && keys[index + 1] == keys[index]);
            busy += repeats ? 1 : 0;
        }
        // A real block spans more time.
        double packedBytes = Math.min(rowBytes, 0.5 + (double) block.at / Math.max(1, keys.length));
        return rowBytes - (rowBytes - packedBytes) * busy / Math.max(1, keys.length);
    }

    private static int bytesFor(int count, int bits) {
        return (int) Math.ceilDiv((long) count * bits, Byte.SIZE);
    }
}
