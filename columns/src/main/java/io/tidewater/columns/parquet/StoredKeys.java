package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.spi.objects.FileCache.Piece;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/**
 * Where a file has its {@link FileKeys}. They take up to 256 KiB, of which a key needs eight bytes. So they stay in the file, and a lookup
 * reads the blocks that it needs. The blocks' checksums are taken from the verified footer. Any thread may use it.
 */
final class StoredKeys {
    /** Base64 for a whole number of words. */
    private static final int BLOCK_CHARS = 2_048;

    private static final int BLOCK_WORDS = BLOCK_CHARS / 4 * 3 / Long.BYTES;

    private final int fieldId;
    private final Piece text;
    private final int wordCount;
    private final int[] checksums;

    /**
     * @param note the value of {@link Footer#KEYS_KEY}
     * @param footer the bytes that hold it, which begin at {@code footerOffset} of the file
     */
    StoredKeys(String note, byte[] footer, long footerOffset) throws IOException {
        int space = note.indexOf(' ');
        int start = new String(footer, StandardCharsets.ISO_8859_1).lastIndexOf(note);
        PageDecoder.verify(space > 0 && start >= 0);
        int first = start + space + 1;
        int chars = note.length() - space - 1;
        fieldId = Integer.parseInt(note.substring(0, space));
        text = new Piece(footerOffset + first, chars);
        wordCount = chars / 4 * 3 / Long.BYTES;
        checksums = new int[Math.ceilDiv(chars, BLOCK_CHARS)];
        Arrays.setAll(checksums, block -> Bytes.checksum(footer, first + block * BLOCK_CHARS, lengthOf(block)));
    }

    int fieldId() {
        return fieldId;
    }

    int weightBytes() {
        return checksums.length * Integer.BYTES;
    }

    /** @param keys whole numbers, or of other values their hashes */
    boolean mayHaveAny(FileSource file, long[] keys) throws IOException {
        // Each block is then read once.
        long[] wanted = new long[keys.length];
        Arrays.setAll(wanted, key -> (long) FileKeys.wordOf(keys[key], wordCount) << Integer.SIZE | key);
        Arrays.sort(wanted);
        file.fetch(List.of(text));
        Bytes buffer = new Bytes();
        for (int next = 0; next < wanted.length; ) {
            int block = wordOf(wanted[next]) / BLOCK_WORDS;
            ByteBuffer words = read(file, block, buffer);
            for (; next < wanted.length && wordOf(wanted[next]) / BLOCK_WORDS == block; next++) {
                long word = words.getLong(wordOf(wanted[next]) % BLOCK_WORDS * Long.BYTES);
                if (FileKeys.mayBeIn(word, keys[(int) wanted[next]])) {
                    return true;
                }
            }
        }
        return false;
    }

    private static int wordOf(long wanted) {
        return (int) (wanted >>> Integer.SIZE);
    }

    private ByteBuffer read(FileSource file, int block, Bytes buffer) throws IOException {
        int length = lengthOf(block);
        byte[] chars = file.read(new Piece(text.offset() + (long) block * BLOCK_CHARS, length), buffer).array;
        PageDecoder.verify(Bytes.checksum(chars, 0, length) == checksums[block]);
        return Base64.getDecoder().decode(ByteBuffer.wrap(chars, 0, length));
    }

    private int lengthOf(int block) {
        return (int) Math.min(BLOCK_CHARS, text.length() - (long) block * BLOCK_CHARS);
    }
}
