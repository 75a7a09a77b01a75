package io.tidewater.core.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.function.Function;

/** Turns a message into a frame's payload and back. */
public interface Codec<T> {
    void encode(T value, ByteBuf out);

    /** About what a message takes that can be many megabytes, so that it need never be in memory whole. Otherwise 0. */
    default int expectedBytes(T value) {
        return 0;
    }

    /** The buffer is released on return, so copy or retain what the message keeps. */
    T decode(ByteBuf in);

    /**
     * The codec for one connection's answers. One that is made afresh here sees them all, in order, at both ends, so it
     * may leave out what it has sent before. The sending end may start afresh at any time.
     */
    default Codec<T> forAnswers() {
        return this;
    }

    /** Sees an answer that nobody waits for any more. */
    default void passBy(ByteBuf in) {}

    /** A codec for a record that is not on the row path. See {@link Records}. */
    static <T> Codec<T> of(Class<T> type) {
        return ofRecord(bytes -> Records.fromBytes(bytes, type));
    }

    /** The same for a client's request. */
    static <T> Codec<T> ofRequest(Class<T> type) {
        return ofRecord(bytes -> Records.fromClient(bytes, type));
    }

    private static <T> Codec<T> ofRecord(Function<byte[], T> reader) {
        return new Codec<>() {
            @Override
            public void encode(T value, ByteBuf out) {
                out.writeBytes(Records.toBytes(value));
            }

            @Override
            public T decode(ByteBuf in) {
                return reader.apply(ByteBufUtil.getBytes(in));
            }
        };
    }
}
