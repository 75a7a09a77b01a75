package io.tidewater.core.protocol;

import io.netty.buffer.ByteBuf;
import io.tidewater.core.Level;
import io.tidewater.core.Token;
import io.tidewater.core.wire.Codec;

/**
 * A batch is written.
 *
 * @param level how far it has got, never below what was asked for
 * @param position of its last row
 * @param duplicate whether an earlier attempt wrote it
 */
public record WriteAck(Level level, long tableId, int partition, long position, int rows, boolean duplicate) {
    public static final Codec<WriteAck> CODEC = new Codec<>() {
        private final Level[] levels = Level.values();

        @Override
        public void encode(WriteAck ack, ByteBuf out) {
            out.writeByte(ack.level.ordinal()).writeLong(ack.tableId).writeInt(ack.partition);
            out.writeLong(ack.position).writeInt(ack.rows).writeBoolean(ack.duplicate);
        }

        @Override
        public WriteAck decode(ByteBuf in) {
            return new WriteAck(
                    levels[in.readByte()], in.readLong(), in.readInt(), in.readLong(), in.readInt(), in.readBoolean());
        }
    };

    public Token token() {
        return Token.of(tableId, partition, position);
    }

    public WriteAck withLevel(Level reached) {
        return new WriteAck(reached, tableId, partition, position, rows, duplicate);
    }
}
