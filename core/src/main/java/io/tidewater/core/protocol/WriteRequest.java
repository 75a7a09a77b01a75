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
 * @param incarnation if it is not 0, no other incarnation of the cluster takes the rows. A restore can lose the fence that
 *     would have stopped them
 */
public record WriteRequest(
        long tableId,
        int partition,
        String producer,
        long sequence,
        int generation,
        long incarnation,
        Level level,
        int timeoutMillis,
        ColumnBatch batch) {
    public static final int MAX_PRODUCER_BYTES = 256;

    private static final int HAS_INCARNATION = 0x40;

    /**
     * The components in order, big-endian. The producer has a 16-bit length, and the batch takes the rest. An incarnation
     * follows the level, in whose byte a bit announces it.
     */
    public static final Codec<WriteRequest> CODEC = new Codec<>() {
        private final Level[] levels = Level.values();

        @Override
        public void encode(WriteRequest request, ByteBuf out) {
            out.ensureWritable(64 + request.producer.length() + request.batch.sizeBytes());
            out.writeLong(request.tableId).writeInt(request.partition);
            out.writeShort(ByteBufUtil.utf8Bytes(request.producer)).writeCharSequence(request.producer, UTF_8);
            out.writeLong(request.sequence).writeInt(request.generation);
            if (request.incarnation == 0) {
                out.writeByte(request.level.ordinal());
            } else {
                out.writeByte(request.level.ordinal() | HAS_INCARNATION).writeLong(request.incarnation);
            }
            out.writeInt(request.timeoutMillis);
            out.writeBytes(request.batch.bytes().asByteBuffer());
        }

        @Override
        public WriteRequest decode(ByteBuf in) {
            long tableId = in.readLong();
            int partition = in.readInt();
            String producer = in.readCharSequence(in.readUnsignedShort(), UTF_8).toString();
            long sequence = in.readLong();
            int generation = in.readInt();
            int level = in.readByte();
            return new WriteRequest(
                    tableId,
                    partition,
                    producer,
                    sequence,
                    generation,
                    (level & HAS_INCARNATION) == 0 ? 0 : in.readLong(),
                    levels[level & ~HAS_INCARNATION],
                    in.readInt(),
                    ColumnBatch.of(ByteBufUtil.getBytes(in)));
        }
    };

    /** A write that any incarnation may take. */
    public WriteRequest(
            long tableId,
            int partition,
            String producer,
            long sequence,
            int generation,
            Level level,
            int timeoutMillis,
            ColumnBatch batch) {
        this(tableId, partition, producer, sequence, generation, 0, level, timeoutMillis, batch);
    }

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
                        incarnation,
                        level,
                        timeoutMillis,
                        batch);
    }

    /** This write, with the time that it has left. */
    public WriteRequest within(int millis) {
        return new WriteRequest(tableId, partition, producer, sequence, generation, incarnation, level, millis, batch);
    }

    public boolean hasProducer() {
        return !producer.isEmpty();
    }
}
