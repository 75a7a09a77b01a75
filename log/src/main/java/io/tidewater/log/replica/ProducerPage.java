package io.tidewater.log.replica;

import static io.tidewater.core.batch.ColumnBatch.INT;
import static io.tidewater.core.batch.ColumnBatch.LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.core.PartitionId;
import io.tidewater.spi.log.ProducerState;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A view of one entry of the shared log that stores those of a partition's producers whose names hash into a range. A
 * producer that is not in memory is found by reading one such page. Numbers are little-endian.
 *
 * <pre>
 *  0 i64 table ID | i32 partition | i32 0
 * 16 i64 lineage
 * 24 i64 the last record that it reflects, or 0 in a copy
 * 32 i64 lowest hash | i64 highest hash
 * 48 each producer: i64 hash | i32 n | n bytes, as in a snapshot
 * </pre>
 */
record ProducerPage(MemorySegment bytes) {
    private static final int HEAD_BYTES = 48;

    /** Where a producer belongs. Clients choose the names, so the hash is one that they cannot make collide. */
    record Key(long hash, String name) implements Comparable<Key> {
        static Key of(String name) {
            try {
                byte[] digest = MessageDigest.getInstance("SHA-256").digest(name.getBytes(UTF_8));
                return new Key(ByteBuffer.wrap(digest).getLong() >>> 1, name);
            } catch (NoSuchAlgorithmException e) {
                throw new IllegalStateException(e);
            }
        }

        @Override
        public int compareTo(Key other) {
            return hash != other.hash ? Long.compare(hash, other.hash) : name.compareTo(other.name);
        }
    }

    static MemorySegment head(PartitionId id, long lineage, long applied, long low, long high) {
        ByteBuf out = Unpooled.buffer(HEAD_BYTES);
        out.writeLongLE(id.tableId()).writeIntLE(id.partition()).writeIntLE(0);
        out.writeLongLE(lineage).writeLongLE(applied).writeLongLE(low).writeLongLE(high);
        return MemorySegment.ofBuffer(out.nioBuffer());
    }

    static MemorySegment body(Collection<Map.Entry<Key, ProducerState>> producers) {
        ByteBuf out = Unpooled.buffer(64 * producers.size());
        for (Map.Entry<Key, ProducerState> producer : producers) {
            int start = out.writeLongLE(producer.getKey().hash()).writeIntLE(0).writerIndex();
            ReplicaSnapshot.writeProducer(producer.getValue(), out);
            out.setIntLE(start - Integer.BYTES, out.writerIndex() - start);
        }
        return MemorySegment.ofBuffer(out.nioBuffer());
    }

    PartitionId partition() {
        return new PartitionId(bytes.get(LONG, 0), bytes.get(INT, 8));
    }

    long lineage() {
        return bytes.get(LONG, 16);
    }

    long applied() {
        return bytes.get(LONG, 24);
    }

    long low() {
        return bytes.get(LONG, 32);
    }

    long high() {
        return bytes.get(LONG, 40);
    }

    MemorySegment body() {
        return bytes.asSlice(HEAD_BYTES);
    }

    @Nullable
    ProducerState find(Key key) {
        return read(key.hash(), key.hash()).get(key);
    }

    NavigableMap<Key, ProducerState> read(long low, long high) {
        NavigableMap<Key, ProducerState> producers = new TreeMap<>();
        ByteBuf in = Unpooled.wrappedBuffer(body().asByteBuffer());
        while (in.isReadable()) {
            long hash = in.readLongLE();
            int sizeBytes = in.readIntLE();
            if (hash < low || hash > high) {
                in.skipBytes(sizeBytes);
            } else {
                ProducerState producer = ReplicaSnapshot.readProducer(in);
                producers.put(new Key(hash, producer.producer()), producer);
            }
        }
        return producers;
    }
}
