package io.tidewater.columns.parquet;

import io.tidewater.columns.filter.KeyFilter;
import io.tidewater.columns.vector.ColumnValues;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of the keys in a file that is not ordered by them, and whose bounds therefore say little. Each key sets six bits of one
 * word. It is stored in the footer, so the hash of a key must never change. {@link StoredKeys} reads it.
 */
final class FileKeys {
    /** Enough for about 200,000 keys. */
    private static final int MAX_WORDS = 1 << 15;

    private static final int BITS_PER_KEY = 6;
    /** It is folded for as long as no more of its bits are set, so that it passes under one in 200 other keys. */
    private static final double BEST_FILL = 0.33;
    /** Beyond this it passes a quarter of them, and is not worth reading. */
    private static final double MAX_FILL = 0.8;

    private final long[] words = new long[MAX_WORDS];

    /** Adds the keys of the rows {@code order[from..to)}. */
    void add(ColumnValues keys, int[] order, int from, int to) {
        boolean isBinary = ColumnValues.isBinary(keys.type);
        for (int place = from; place < to; place++) {
            long word = keys.words[order[place]];
            if (!keys.nulls[order[place]]) {
                long key = isBinary ? keys.hashOf(word) : word;
                words[wordOf(key, words.length)] |= bitsOf(hashOf(key));
            }
        }
    }

    /** @param key a whole number, or of another value its {@link ColumnValues#hashOf} */
    static int wordOf(long key, int wordCount) {
        return (int) (hashOf(key) >>> (6 * BITS_PER_KEY)) & (wordCount - 1);
    }

    /** @param word the one at {@link #wordOf} */
    static boolean mayBeIn(long word, long key) {
        return (bitsOf(hashOf(key)) & ~word) == 0;
    }

    /** Null if there are too many keys. */
    @Nullable
    String toText() {
        long[] folded = words;
        for (long[] half = fold(folded); half.length > 0 && fillOf(half) <= BEST_FILL; half = fold(half)) {
            folded = half;
        }
        ByteBuffer bytes = ByteBuffer.allocate(folded.length * Long.BYTES);
        bytes.asLongBuffer().put(folded);
        return fillOf(folded) > MAX_FILL ? null : Base64.getEncoder().encodeToString(bytes.array());
    }

    private static long[] fold(long[] words) {
        long[] half = new long[words.length / 2];
        Arrays.setAll(half, index -> words[index] | words[index + half.length]);
        return half;
    }

    private static double fillOf(long[] words) {
        return (double) Arrays.stream(words).map(Long::bitCount).sum() / (Long.SIZE * words.length);
    }

    private static long hashOf(long key) {
        long hash = KeyFilter.mix(0, key);
        return hash ^ hash >>> 32;
    }

    private static long bitsOf(long hash) {
        long bits = 0;
        for (int bit = 0; bit < BITS_PER_KEY; bit++) {
            bits |= 1L << (hash >>> (6 * bit));
        }
        return bits;
    }
}
