package io.tidewater.lake.format;

import io.tidewater.core.Checksums;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.objects.ObjectStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The head of the object that says where each key lies in a day's sorted files, if those are not in the order of their keys. It speaks only
 * of files that it names, which never change, so it can be incomplete but not wrong. Numbers are big-endian.
 *
 * <pre>
 * head    "TWKD" | i32 format (1) | i32 files | i32 covered | i32 entries | i64 nonce
 *         i64 the nonce of each file | i64 the first entry of each block | i32 CRC32C
 * blocks  up to 2,048 entries | i32 their CRC32C, XORed with the low half of the nonce
 * entry   i64, ascending: 40 bits of the key's hash | 16 bits of the file's number | 8 bits of its {@linkplain KeyPlaces part}
 * </pre>
 *
 * @param nonce tells this object's blocks from those of one that has replaced it
 * @param covered how many of the first files have entries. The others had too many keys
 */
@SuppressWarnings("ArrayRecordComponent")
public record KeyDirectory(long nonce, long[] files, int covered, int entryCount, long[] firstEntries) {
    /** A day with no more sorted rows is one row group, and needs none. */
    public static final long MIN_ROWS = 1 << 18;

    public static final int MAX_FILES = 1 << 16;
    /** The bits of an entry below its hash. */
    public static final long PLACE_MASK = (1 << 24) - 1;

    private static final int MAGIC = 0x54574B44;
    private static final int FORMAT = 1;
    private static final int FIXED_BYTES = 28;
    private static final int BLOCK_ENTRIES = 2_048;
    private static final int BLOCK_BYTES = BLOCK_ENTRIES * Long.BYTES + Integer.BYTES;
    /** It mostly has the whole head. */
    private static final int FIRST_READ_BYTES = 32 << 10;

    /** The least entry that a key can have. Stored objects rely on this. */
    public static long hashOf(long key) {
        long hash = (key ^ key >>> 30) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ hash >>> 27) * 0x94D049BB133111EBL;
        return (hash ^ hash >>> 31) & ~PLACE_MASK;
    }

    public static long entryOf(long hash, int file, int part) {
        return (hash & ~PLACE_MASK) | (long) file << Byte.SIZE | part;
    }

    public static int fileOf(long entry) {
        return (int) (entry & PLACE_MASK) >>> Byte.SIZE;
    }

    public static int partOf(long entry) {
        return (int) entry & 0xFF;
    }

    /** @param entries the first so many, in ascending order */
    public static byte[] encode(long nonce, long[] files, int covered, long[] entries, int entryCount) {
        int blocks = Math.ceilDiv(entryCount, BLOCK_ENTRIES);
        ByteBuffer out =
                ByteBuffer.allocate(headBytes(files.length, blocks) + entryCount * Long.BYTES + blocks * Integer.BYTES);
        out.putInt(MAGIC)
                .putInt(FORMAT)
                .putInt(files.length)
                .putInt(covered)
                .putInt(entryCount)
                .putLong(nonce);
        Arrays.stream(files).forEach(out::putLong);
        IntStream.range(0, blocks).forEach(block -> out.putLong(entries[block * BLOCK_ENTRIES]));
        out.putInt(Checksums.crc32c(out.slice(0, out.position())));
        for (int first = 0; first < entryCount; first += BLOCK_ENTRIES) {
            int start = out.position();
            Arrays.stream(entries, first, Math.min(entryCount, first + BLOCK_ENTRIES))
                    .forEach(out::putLong);
            out.putInt(Checksums.crc32c(out.slice(start, out.position() - start)) ^ (int) nonce);
        }
        return out.array();
    }

    /** Empty if there is none, or it is damaged or of another format. It blocks. */
    public static Optional<KeyDirectory> read(ObjectStore store, String key, Deadline deadline) {
        try {
            byte[] start = store.getRange(key, 0, FIRST_READ_BYTES, deadline);
            int length = headBytesOf(start);
            return parse(length > start.length ? store.getRange(key, 0, length, deadline) : start);
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** @param start of the object */
    public static Optional<KeyDirectory> parse(byte[] start) {
        int length = headBytesOf(start);
        ByteBuffer in = ByteBuffer.wrap(start);
        if (length == 0
                || length > start.length
                || Checksums.crc32c(in.slice(0, length - Integer.BYTES)) != in.getInt(length - Integer.BYTES)) {
            return Optional.empty();
        }
        long[] files = new long[in.getInt(8)];
        long[] firstEntries = new long[Math.ceilDiv(in.getInt(16), BLOCK_ENTRIES)];
        in.position(FIXED_BYTES).asLongBuffer().get(files).get(firstEntries);
        return Optional.of(new KeyDirectory(in.getLong(20), files, in.getInt(12), in.getInt(16), firstEntries));
    }

    /** It is 0 if the bytes begin no head. */
    private static int headBytesOf(byte[] start) {
        ByteBuffer in = ByteBuffer.wrap(start);
        return start.length < FIXED_BYTES
                        || in.getInt(0) != MAGIC
                        || in.getInt(4) != FORMAT
                        || in.getInt(8) < 0
                        || in.getInt(8) > MAX_FILES
                        || in.getInt(16) < 0
                ? 0
                : headBytes(in.getInt(8), Math.ceilDiv(in.getInt(16), BLOCK_ENTRIES));
    }

    private static int headBytes(int files, int blocks) {
        return FIXED_BYTES + (files + blocks) * Long.BYTES + Integer.BYTES;
    }

    /** The numbers of the blocks that may have entries with this hash. */
    public IntStream blocksOf(long hash) {
        int found = Arrays.binarySearch(firstEntries, hash);
        return IntStream.range(found >= 0 ? found : Math.max(0, ~found - 1), firstEntries.length)
                .takeWhile(block -> firstEntries[block] <= (hash | PLACE_MASK));
    }

    public long offsetOf(int block) {
        return headBytes(files.length, firstEntries.length) + (long) block * BLOCK_BYTES;
    }

    public int lengthOf(int block) {
        return Math.min(BLOCK_ENTRIES, entryCount - block * BLOCK_ENTRIES) * Long.BYTES + Integer.BYTES;
    }

    /** Null if the bytes from this place on are damaged, or another object's. */
    public long @Nullable [] entriesOf(int block, byte[] bytes, long at) {
        int length = lengthOf(block) - Integer.BYTES;
        if (at + lengthOf(block) > bytes.length) {
            return null;
        }
        ByteBuffer in = ByteBuffer.wrap(bytes).slice((int) at, lengthOf(block));
        long[] entries = new long[length / Long.BYTES];
        in.asLongBuffer().get(entries);
        return (Checksums.crc32c(in.slice(0, length)) ^ (int) nonce) == in.getInt(length)
                        && entries[0] == firstEntries[block]
                ? entries
                : null;
    }
}
