package io.tidewater.columns.filter;

import io.tidewater.core.Checksums;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;
import org.roaringbitmap.buffer.MutableRoaringBitmap;

/**
 * An immutable set of a table's rows, by partition and position, which is read where its bytes lie. Any thread may use it.
 *
 * <pre>
 * i32 bitmaps | for each, in order: i32 partition | i32 epoch | i32 offset | i32 length | i32 CRC32C
 * i32 CRC32C of all the above | the bitmaps, in Roaring's portable format, of the rows' indexes in their epochs
 * </pre>
 */
public final class PositionSet {
    private static final int ENTRY_BYTES = 20;
    public static final PositionSet EMPTY = new Builder().build();

    private final ByteBuffer bytes;
    private final int count;
    private final Runnable onDamage;

    /** Damaged bytes fail with UNAVAILABLE, here or when they are first read. */
    public PositionSet(ByteBuffer bytes, Runnable onDamage) {
        this.onDamage = onDamage;
        this.bytes = bytes;
        requireWhole(bytes.limit() >= 2 * Integer.BYTES);
        count = bytes.getInt(0);
        requireWhole(count >= 0 && count <= (bytes.limit() - 2 * Integer.BYTES) / ENTRY_BYTES);
        requireWhole(Checksums.crc32c(bytes.slice(0, entry(count))) == bytes.getInt(entry(count)));
    }

    public static PositionSet of(byte[] bytes) {
        return new PositionSet(ByteBuffer.wrap(bytes), () -> {});
    }

    /** For one that was built, or made {@link #of} an array. They must not be changed. */
    @SuppressWarnings("ByteBufferBackingArray")
    public byte[] toBytes() {
        return bytes.array();
    }

    /** All of them, in a buffer with a position of its own. */
    public ByteBuffer bytes() {
        return bytes.slice(0, bytes.limit());
    }

    public boolean isEmpty() {
        return count == 0;
    }

    /** How many rows it has. */
    public long count() {
        return IntStream.range(0, count)
                .mapToLong(index -> bitmapAt(index).getLongCardinality())
                .sum();
    }

    public boolean containsAll(PositionSet others) {
        return new Builder().addAll(others).removeAll(this).build().isEmpty();
    }

    /** For one thread, and for too few rows to pay for a {@link PositionLookup}. */
    public RowFilter.Positions newTest() {
        Map<Long, Optional<ImmutableRoaringBitmap>> found = new HashMap<>();
        return (partition, position) -> {
            Optional<ImmutableRoaringBitmap> bitmap =
                    found.computeIfAbsent(keyOf(partition, position), key -> Optional.ofNullable(find(key)));
            return bitmap.isPresent() && bitmap.get().contains((int) position);
        };
    }

    /** Names the bitmap that would have this row. */
    static long keyOf(int partition, long position) {
        return (long) partition << 32 | Position.epoch(position);
    }

    /** Each call checks the bitmap's bytes. */
    @Nullable
    ImmutableRoaringBitmap find(long key) {
        for (int low = 0, high = count - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            long found = bytes.getLong(entry(middle));
            if (found == key) {
                return bitmapAt(middle);
            } else if (found < key) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return null;
    }

    private ImmutableRoaringBitmap bitmapAt(int index) {
        int at = entry(index) + Long.BYTES;
        requireWhole(bytes.getInt(at + 4) <= bytes.limit() - bytes.getInt(at));
        ByteBuffer bitmap = bytes.slice(bytes.getInt(at), bytes.getInt(at + 4));
        requireWhole(Checksums.crc32c(bitmap.duplicate()) == bytes.getInt(at + 8));
        return new ImmutableRoaringBitmap(bitmap);
    }

    private static int entry(int index) {
        return Integer.BYTES + ENTRY_BYTES * index;
    }

    private void requireWhole(boolean isWhole) {
        if (!isWhole) {
            onDamage.run();
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "A list of dead rows is damaged");
        }
    }

    /** One thread uses it. */
    public static final class Builder {
        private final Map<Long, MutableRoaringBitmap> bitmaps = new HashMap<>();

        /** Returns whether the row is new. */
        public boolean add(int partition, long position) {
            return bitmapOf(keyOf(partition, position)).checkedAdd((int) position);
        }

        public boolean contains(int partition, long position) {
            MutableRoaringBitmap bitmap = bitmaps.get(keyOf(partition, position));
            return bitmap != null && bitmap.contains((int) position);
        }

        public Builder addAll(PositionSet others) {
            for (int index = 0; index < others.count; index++) {
                bitmapOf(others.bytes.getLong(entry(index))).or(others.bitmapAt(index));
            }
            return this;
        }

        public Builder removeAll(PositionSet others) {
            bitmaps.forEach((key, bitmap) -> {
                ImmutableRoaringBitmap other = others.find(key);
                if (other != null) {
                    bitmap.andNot(other);
                }
            });
            return this;
        }

        public long sizeBytes() {
            return entry(bitmaps.size())
                    + Integer.BYTES
                    + bitmaps.values().stream()
                            .mapToLong(MutableRoaringBitmap::serializedSizeInBytes)
                            .sum();
        }

        /** Makes it as small as the set will be. */
        public Builder compress() {
            bitmaps.values().removeIf(MutableRoaringBitmap::isEmpty);
            bitmaps.values().forEach(MutableRoaringBitmap::runOptimize);
            return this;
        }

        public PositionSet build() {
            compress();
            ByteBuffer out = ByteBuffer.allocate(Math.toIntExact(sizeBytes())).putInt(bitmaps.size());
            int offset = entry(bitmaps.size()) + Integer.BYTES;
            for (Map.Entry<Long, MutableRoaringBitmap> each : new TreeMap<>(bitmaps).entrySet()) {
                int length = each.getValue().serializedSizeInBytes();
                each.getValue().serialize(out.slice(offset, length));
                out.putLong(each.getKey())
                        .putInt(offset)
                        .putInt(length)
                        .putInt(Checksums.crc32c(out.slice(offset, length)));
                offset += length;
            }
            return of(out.putInt(Checksums.crc32c(out.slice(0, out.position()))).array());
        }

        private MutableRoaringBitmap bitmapOf(long key) {
            return bitmaps.computeIfAbsent(key, _ -> new MutableRoaringBitmap());
        }
    }
}
