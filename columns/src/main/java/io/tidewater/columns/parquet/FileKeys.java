package io.tidewater.columns.parquet;

import io.tidewater.columns.filter.KeyFilter;
import io.tidewater.columns.vector.ColumnValues;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of the keys in a file that is not ordered by them, and whose bounds therefore say little. Each key sets six bits of one
 * word. It is stored in the footer, so the hash of a key must never change.
 */
final class FileKeys {
    /** Enough for about 200,000 keys. */
    private static final int MAX_WORDS = 1 << 15;

    private static final int BITS_PER_KEY = 6;
    /** It is folded for as long as no more of its bits are set, so that it passes under one in 200 other keys. */
    private static final double BEST_FILL = 0.33;
    /** Beyond this it passes a quarter of them, and is not worth reading. */
    private static final double MAX_FILL = 0.8;

    private final long[] words;

    FileKeys() {
        this(new long[MAX_WORDS]);
    }

    private FileKeys(long[] words) {
        this.words = words;
    }

    static FileKeys parse(String text) {
        ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(text));
        long[] words = new long[bytes.remaining() / Long.BYTES];
        bytes.asLongBuffer().get(words);
        return new FileKeys(words);
    }

    /** Adds the keys of the rows {@code order[from..to)}. */
    void add(ColumnValues keys, int[] order, int from, int to) {
        boolean isBinary = ColumnValues.isBinary(keys.type);
        for (int place = from; place < to; place++) {
            long word = keys.words[order[place]];
            if (!keys.nulls[order[place]]) {
                long hash = hashOf(isBinary ? keys.hashOf(word) : word);
                words[wordOf(hash)] |= bitsOf(hash);
            }
        }
    }

    /** @param keys whole numbers, or of other values their {@link ColumnValues#hashOf} */
    boolean mayHaveAny(long[] keys) {
        for (long key : keys) {
            long hash = hashOf(key);
            if ((bitsOf(hash) & ~words[wordOf(hash)]) == 0) {
                return true;
            }
        }
        return false;
    }

    int sizeBytes() {
        return words.length * Long.BYTES;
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

    private int wordOf(long hash) {
        return (int) (hash >>> (6 * BITS_PER_KEY)) & (words.length - 1);
    }

    private static long bitsOf(long hash) {
        long bits = 0;
        for (int bit = 0; bit < BITS_PER_KEY; bit++) {
            bits |= 1L << (hash >>> (6 * bit));
        }
        return bits;
    }
}
