package io.tidewater.log.replica;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.core.PartitionId;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.log.ProducerState;
import io.tidewater.spi.log.Tenure;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A checkpoint of one replica, which lets the log before it be trimmed. With the records after {@code durable}, it is
 * all that the replica needs. Numbers are little-endian.
 *
 * <pre>
 * i64 table ID | i32 partition | i32 moved records | mark durable | mark applied | i32 n | n * i64 epoch end | i32 producers
 * i64 lineage | u8 has producer pages     (after the producers; not before format 3)
 * each producer: u16 n | n bytes of name | i32 generation | i64 next sequence | u8 n | n * (i64 position | i32 rows | i32 checksum)
 *                if the top bit of the last n is set: u8 n | n * tenure
 *                if its next bit is set: u16 n | n bytes of bookmark
 * each tenure:   i32 generation | i32 holder | i64 first sequence | u8 flags, 1 for mixed | with flag 2: i64 incarnation
 * each mark:     i64 record number | i64 position
 * </pre>
 *
 * @param state as of a committed record, at or after {@code durable}. Its producers follow those in the producer pages
 * @param movedRecords {@link #KEEPS_RECORDS}, or the number of moved records before it, which replace all others
 * @param lineage that of its {@link ProducerPages}, on the node that wrote it
 */
public record ReplicaSnapshot(
        long tableId, LogMark durable, PartitionState state, int movedRecords, long lineage, boolean hasProducerPages) {
    static final int KEEPS_RECORDS = -1;

    private static final int HAS_TENURES = 0x80;
    private static final int HAS_BOOKMARK = 0x40;
    private static final int IS_MIXED = 0x01;
    private static final int HAS_INCARNATION = 0x02;

    public static ReplicaSnapshot decode(MemorySegment bytes) {
        ByteBuf in = Unpooled.wrappedBuffer(bytes.toArray(JAVA_BYTE));
        long tableId = in.readLongLE();
        int partition = in.readIntLE();
        int movedRecords = in.readIntLE();
        LogMark durable = new LogMark(in.readLongLE(), in.readLongLE());
        LogMark applied = new LogMark(in.readLongLE(), in.readLongLE());
        long[] epochEnds = new long[in.readIntLE()];
        Arrays.setAll(epochEnds, _ -> in.readLongLE());
        List<ProducerState> producers = new ArrayList<>();
        for (int left = in.readIntLE(); left > 0; left--) {
            producers.add(readProducer(in));
        }
        PartitionState state = new PartitionState(partition, LogMark.START, applied, epochEnds, producers);
        return in.isReadable()
                ? new ReplicaSnapshot(tableId, durable, state, movedRecords, in.readLongLE(), in.readBoolean())
                : new ReplicaSnapshot(tableId, durable, state, movedRecords, 0, false);
    }

    public MemorySegment encode() {
        ByteBuf out = Unpooled.buffer();
        out.writeLongLE(tableId).writeIntLE(state.partition()).writeIntLE(movedRecords);
        out.writeLongLE(durable.recordNumber()).writeLongLE(durable.position());
        out.writeLongLE(state.to().recordNumber()).writeLongLE(state.to().position());
        out.writeIntLE(state.epochEnds().length);
        Arrays.stream(state.epochEnds()).forEach(out::writeLongLE);
        out.writeIntLE(state.producers().size());
        state.producers().forEach(producer -> writeProducer(producer, out));
        out.writeLongLE(lineage).writeBoolean(hasProducerPages);
        return MemorySegment.ofBuffer(out.nioBuffer());
    }

    static ProducerState readProducer(ByteBuf in) {
        String name = readText(in);
        int generation = in.readIntLE();
        long nextSequence = in.readLongLE();
        int count = in.readUnsignedByte();
        long[] batches = new long[3 * (count & ~(HAS_TENURES | HAS_BOOKMARK))];
        Arrays.setAll(batches, at -> at % 3 == 0 ? in.readLongLE() : in.readIntLE());
        List<Tenure> tenures = (count & HAS_TENURES) == 0 ? Tenure.upTo(generation) : readTenures(in);
        String bookmark = (count & HAS_BOOKMARK) == 0 ? "" : readText(in);
        return new ProducerState(name, generation, nextSequence, batches, tenures, bookmark);
    }

    static List<Tenure> readTenures(ByteBuf in) {
        Tenure[] tenures = new Tenure[in.readUnsignedByte()];
        Arrays.setAll(tenures, _ -> {
            int generation = in.readIntLE();
            int holder = in.readIntLE();
            long firstSequence = in.readLongLE();
            int flags = in.readUnsignedByte();
            long incarnation = (flags & HAS_INCARNATION) == 0 ? 0 : in.readLongLE();
            return new Tenure(generation, incarnation, holder, firstSequence, (flags & IS_MIXED) != 0);
        });
        return List.of(tenures);
    }

    static void writeTenures(List<Tenure> tenures, ByteBuf out) {
        out.writeByte(tenures.size());
        for (Tenure tenure : tenures) {
            out.writeIntLE(tenure.generation()).writeIntLE(tenure.holder()).writeLongLE(tenure.firstSequence());
            out.writeByte(HAS_INCARNATION | (tenure.mixed() ? IS_MIXED : 0)).writeLongLE(tenure.incarnation());
        }
    }

    private static String readText(ByteBuf in) {
        return in.readCharSequence(in.readUnsignedShortLE(), UTF_8).toString();
    }

    static void writeProducer(ProducerState producer, ByteBuf out) {
        byte[] name = producer.producer().getBytes(UTF_8);
        long[] batches = producer.batches();
        out.writeShortLE(name.length).writeBytes(name).writeIntLE(producer.generation());
        List<Tenure> tenures = producer.tenures();
        byte[] bookmark = producer.bookmark().getBytes(UTF_8);
        int flags = (tenures.isEmpty() ? 0 : HAS_TENURES) | (bookmark.length == 0 ? 0 : HAS_BOOKMARK);
        out.writeLongLE(producer.nextSequence()).writeByte(batches.length / 3 | flags);
        for (int at = 0; at < batches.length; at += 3) {
            out.writeLongLE(batches[at]).writeIntLE((int) batches[at + 1]).writeIntLE((int) batches[at + 2]);
        }
        if (!tenures.isEmpty()) {
            writeTenures(tenures, out);
        }
        if (bookmark.length > 0) {
            out.writeShortLE(bookmark.length).writeBytes(bookmark);
        }
    }

    PartitionId partition() {
        return new PartitionId(tableId, state.partition());
    }
}
