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
 * @param historyId of the {@linkplain Token history} in which it was written
 */
public record WriteAck(
        Level level, long tableId, int partition, long position, int rows, boolean duplicate, long historyId) {
    private static final Level[] LEVELS = Level.values();

    public static final Codec<WriteAck> CODEC = new Codec<>() {
        @Override
        public void encode(WriteAck ack, ByteBuf out) {
            ack.writeHead(out);
            out.writeLong(ack.historyId);
        }

        @Override
        public WriteAck decode(ByteBuf in) {
            return readHead(in).withTail(in);
        }
    };

    public WriteAck(Level level, long tableId, int partition, long position, int rows, boolean duplicate) {
        this(level, tableId, partition, position, rows, duplicate, Token.NO_HISTORY);
    }

    public Token token() {
        return Token.of(tableId, partition, position).inHistory(historyId);
    }

    public WriteAck withLevel(Level reached) {
        return new WriteAck(reached, tableId, partition, position, rows, duplicate, historyId);
    }

    /** All but the history's ID. That goes at the end of the message, where clients of release 0.4.0 do not look. */
    void writeHead(ByteBuf out) {
        out.writeByte(level.ordinal()).writeLong(tableId).writeInt(partition);
        out.writeLong(position).writeInt(rows).writeBoolean(duplicate);
    }

    static WriteAck readHead(ByteBuf in) {
        return new WriteAck(
                LEVELS[in.readByte()], in.readLong(), in.readInt(), in.readLong(), in.readInt(), in.readBoolean());
    }

    /** Nodes of release 0.4.0 send none. */
    WriteAck withTail(ByteBuf in) {
        return in.isReadable()
                ? new WriteAck(level, tableId, partition, position, rows, duplicate, in.readLong())
                : this;
    }
}
