package io.tidewater.spi.table;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import io.tidewater.core.Position;
import io.tidewater.core.Since;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * A position for each partition, read where its bytes lie. It is stored as those bytes, where any other list is an array.
 *
 * <pre>
 * i32 partitions | i32 epochs | u32 least index | u8 bits of an index | the epochs, each an i32
 * for each partition, without gaps: the number of its epoch, and its index less the least | 8 bytes of padding
 * </pre>
 */
@Since(6)
final class PackedBoundary extends AbstractList<Long> implements RandomAccess {
    private static final int HEAD_BYTES = 3 * Integer.BYTES + 1;

    private final byte[] bytes;
    private final ByteBuffer buffer;
    private final int size;
    private final long leastIndex;
    private final int indexBits;
    private final int entryBits;
    private final int entriesStart;

    private PackedBoundary(byte[] bytes) {
        this.bytes = bytes;
        buffer = ByteBuffer.wrap(bytes);
        size = buffer.getInt();
        int epochs = buffer.getInt();
        leastIndex = Integer.toUnsignedLong(buffer.getInt());
        indexBits = buffer.get();
        entryBits = bitsOf(epochs - 1L) + indexBits;
        entriesStart = HEAD_BYTES + epochs * Integer.BYTES;
    }

    static PackedBoundary of(List<Long> positions) {
        return positions instanceof PackedBoundary packed ? packed : new PackedBoundary(encode(positions));
    }

    private static byte[] encode(List<Long> positions) {
        int[] epochs =
                positions.stream().mapToInt(Position::epoch).distinct().sorted().toArray();
        LongSummaryStatistics indexes =
                positions.stream().mapToLong(Position::index).summaryStatistics();
        int indexBits = bitsOf(indexes.getMax() - indexes.getMin());
        int entryBits = bitsOf(epochs.length - 1L) + indexBits;
        ByteBuffer out = ByteBuffer.allocate(HEAD_BYTES
                        + epochs.length * Integer.BYTES
                        + positions.size() * entryBits / Byte.SIZE
                        + Long.BYTES)
                .putInt(positions.size())
                .putInt(epochs.length)
                .putInt((int) indexes.getMin())
                .put((byte) indexBits);
        Arrays.stream(epochs).forEach(out::putInt);
        int bit = 0;
        for (long position : positions) {
            long epoch = Arrays.binarySearch(epochs, Position.epoch(position));
            long entry = epoch << indexBits | (Position.index(position) - indexes.getMin());
            int at = out.position() + bit / Byte.SIZE;
            out.putLong(at, out.getLong(at) | entry << (Long.SIZE - entryBits - bit % Byte.SIZE));
            bit += entryBits;
        }
        return out.array();
    }

    private static int bitsOf(long highest) {
        return Long.SIZE - Long.numberOfLeadingZeros(highest);
    }

    @Override
    public Long get(int partition) {
        int bit = Objects.checkIndex(partition, size) * entryBits;
        long word = buffer.getLong(entriesStart + bit / Byte.SIZE);
        long entry = word >>> (Long.SIZE - entryBits - bit % Byte.SIZE) & ((1L << entryBits) - 1);
        return Position.of(
                buffer.getInt(HEAD_BYTES + (int) (entry >>> indexBits) * Integer.BYTES),
                leastIndex + (entry & ((1L << indexBits) - 1)));
    }

    @Override
    public int size() {
        return size;
    }

    @JsonValue
    byte[] bytes() {
        return bytes;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof PackedBoundary packed ? Arrays.equals(bytes, packed.bytes) : super.equals(other);
    }

    @Override
    @SuppressWarnings("RedundantOverride")
    public int hashCode() {
        return super.hashCode();
    }

    /** Reads a boundary in either form. */
    static final class Reader extends JsonDeserializer<List<Long>> {
        @Override
        public List<Long> deserialize(JsonParser in, DeserializationContext context) throws IOException {
            return in.isExpectedStartArrayToken()
                    ? List.of(context.readValue(in, Long[].class))
                    : new PackedBoundary(in.getBinaryValue());
        }
    }
}
