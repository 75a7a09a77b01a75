package io.tidewater.log.replica;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.core.PartitionId;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.log.ProducerState;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * With the records after {@code durable}, all that a replica needs. Numbers are little-endian.
 *
 * <pre>
 * i64 table ID | i32 partition | i32 moved records | mark durable | mark applied | i32 n | n * i64 epoch end | i32 producers
 * each producer: u16 n | n bytes of name | i32 generation | i64 next sequence | u8 n | n * (i64 position | i32 rows | i32 checksum)
 * each mark:     i64 record number | i64 position
 * </pre>
 *
 * @param state the whole state as of a committed record, at or after {@code durable}
 * @param movedRecords {@link #KEEPS_RECORDS}, or the number of moved records just before it, which replace all others
 */
public record Snapshot(long tableId, LogMark durable, PartitionState state, int movedRecords) {
    static final int KEEPS_RECORDS = -1;

    /** The start of a log that holds only what the catalog does. */
    public static Snapshot ofCatalog(long tableId, PartitionState state) {
        return new Snapshot(tableId, state.to(), state, 0);
    }

    public static Snapshot decode(MemorySegment bytes) {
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
            String name = in.readCharSequence(in.readUnsignedShortLE(), UTF_8).toString();
            int generation = in.readIntLE();
            long nextSequence = in.readLongLE();
            long[] batches = new long[3 * in.readUnsignedByte()];
            Arrays.setAll(batches, at -> at % 3 == 0 ? in.readLongLE() : in.readIntLE());
            producers.add(new ProducerState(name, generation, nextSequence, batches));
        }
        PartitionState state = new PartitionState(partition, LogMark.START, applied, epochEnds, producers);
        return new Snapshot(tableId, durable, state, movedRecords);
    }

    public MemorySegment encode() {
        ByteBuf out = Unpooled.buffer();
        out.writeLongLE(tableId).writeIntLE(state.partition()).writeIntLE(movedRecords);
        out.writeLongLE(durable.recordNumber()).writeLongLE(durable.position());
        out.writeLongLE(state.to().recordNumber()).writeLongLE(state.to().position());
        out.writeIntLE(state.epochEnds().length);
        Arrays.stream(state.epochEnds()).forEach(out::writeLongLE);
        out.writeIntLE(state.producers().size());
        for (ProducerState producer : state.producers()) {
            byte[] name = producer.producer().getBytes(UTF_8);
            long[] batches = producer.batches();
            out.writeShortLE(name.length).writeBytes(name).writeIntLE(producer.generation());
            out.writeLongLE(producer.nextSequence()).writeByte(batches.length / 3);
            for (int at = 0; at < batches.length; at += 3) {
                out.writeLongLE(batches[at]).writeIntLE((int) batches[at + 1]).writeIntLE((int) batches[at + 2]);
            }
        }
        return MemorySegment.ofBuffer(out.nioBuffer());
    }

    PartitionId partition() {
        return new PartitionId(tableId, state.partition());
    }
}
