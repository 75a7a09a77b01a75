package io.tidewater.reads.mirror;

import io.netty.buffer.ByteBuf;
import io.tidewater.core.Cut;
import io.tidewater.core.Problem;
import io.tidewater.core.Token;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Method;
import io.tidewater.core.wire.Records;
import io.tidewater.reads.mirror.MirrorProtocol.Pull;
import io.tidewater.spi.node.Codecs;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How the first owners of a table's shards share one scan. */
final class LoadProtocol {
    /** A node that wants a shard's rows, and the partitions that it scans for all. */
    record Share(String node, int shard, int[] partitions) {}

    /** @param token the bytes of the one cut at which all scan */
    record Plan(long id, byte[] token, long since, List<Share> shares) {
        Cut cut() {
            return Token.ofBytes(token).cuts().getFirst();
        }
    }

    /**
     * A chunk of the entries that one shard's owner has scanned for another. None is sent twice, or after one that may
     * not have arrived.
     *
     * @param failure why the sender's scan has ended early
     */
    record RowChunk(
            long planId,
            int fromShard,
            int toShard,
            byte[] entries,
            boolean isLast,
            @Nullable Problem failure) {}

    enum Receipt {
        TAKEN,
        /** The receiver has given its mirror up, but still scans for the others. */
        NOT_WANTED,
        /** It has ended its part, or never began it. */
        UNKNOWN
    }

    /** Asks for a part in the next scan of a subject. */
    static final Method<Pull, Plan> JOIN =
            new Method<>(820, "join a load", Method.Lane.READS, MirrorProtocol.PULL, Codec.of(Plan.class));

    /** Tells a shard's first owner that a scan is about to begin. The answer is whether it may join. */
    static final Method<Pull, Boolean> INVITE = new Method<>(
            821,
            "invite to a load",
            Method.Lane.READS,
            MirrorProtocol.PULL,
            Codecs.of((joins, out) -> out.writeBoolean(joins), ByteBuf::readBoolean));

    static final Method<RowChunk, Receipt> DELIVER = new Method<>(
            822,
            "loaded rows",
            Method.Lane.BULK,
            Codecs.of(LoadProtocol::encodeChunk, LoadProtocol::decodeChunk),
            Codecs.of((receipt, out) -> out.writeByte(receipt.ordinal()), in -> Receipt.values()[in.readByte()]));

    private LoadProtocol() {}

    private static void encodeChunk(RowChunk chunk, ByteBuf out) {
        out.writeLong(chunk.planId()).writeInt(chunk.fromShard()).writeInt(chunk.toShard());
        Codecs.BYTES.encode(chunk.entries(), out);
        out.writeBoolean(chunk.isLast());
        if (chunk.failure() != null) {
            Codecs.BYTES.encode(Records.toBytes(chunk.failure()), out);
        }
    }

    private static RowChunk decodeChunk(ByteBuf in) {
        return new RowChunk(
                in.readLong(),
                in.readInt(),
                in.readInt(),
                Codecs.BYTES.decode(in),
                in.readBoolean(),
                in.isReadable() ? Records.fromBytes(Codecs.BYTES.decode(in), Problem.class) : null);
    }
}
