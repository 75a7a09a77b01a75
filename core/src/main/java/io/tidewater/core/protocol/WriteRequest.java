package io.tidewater.core.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidewater.core.Level;
import io.tidewater.core.ProducerNames;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.wire.Codec;

/**
 * One batch for one partition.
 *
 * @param partition {@code PartitionId.ofProducer}, or any partition if there is no producer
 * @param producer empty for a write without one, whose retry is a new write
 */
public record WriteRequest(
        long tableId,
        int partition,
        String producer,
        long sequence,
        int generation,
        Level level,
        int timeoutMillis,
        ColumnBatch batch) {
    public static final int MAX_PRODUCER_BYTES = 256;

    /** The components in order, big-endian. The producer has a 16-bit length, and the batch takes the rest. */
    public static final Codec<WriteRequest> CODEC = new Codec<>() {
        private final Level[] levels = Level.values();

        @Override
        public void encode(WriteRequest request, ByteBuf out) {
            out.ensureWritable(64 + request.producer.length() + request.batch.sizeBytes());
            out.writeLong(request.tableId).writeInt(request.partition);
            out.writeShort(ByteBufUtil.utf8Bytes(request.producer)).writeCharSequence(request.producer, UTF_8);
            out.writeLong(request.sequence).writeInt(request.generation);
            out.writeByte(request.level.ordinal()).writeInt(request.timeoutMillis);
            out.writeBytes(request.batch.bytes().asByteBuffer());
        }

        @Override
        public WriteRequest decode(ByteBuf in) {
            return new WriteRequest(
                    in.readLong(),
                    in.readInt(),
                    in.readCharSequence(in.readUnsignedShort(), UTF_8).toString(),
                    in.readLong(),
                    in.readInt(),
                    levels[in.readByte()],
                    in.readInt(),
                    ColumnBatch.of(ByteBufUtil.getBytes(in)));
        }
    };

    /** This write, as the log remembers it for a principal. */
    public WriteRequest by(String principal) {
        return principal.isEmpty()
                ? this
                : new WriteRequest(
                        tableId,
                        partition,
                        ProducerNames.of(principal, producer),
                        sequence,
                        generation,
                        level,
                        timeoutMillis,
                        batch);
    }

    /** This write, with the time that it has left. */
    public WriteRequest within(int millis) {
        return new WriteRequest(tableId, partition, producer, sequence, generation, level, millis, batch);
    }

    public boolean hasProducer() {
        return !producer.isEmpty();
    }
}
