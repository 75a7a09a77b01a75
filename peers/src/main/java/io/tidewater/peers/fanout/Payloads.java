package io.tidewater.peers.fanout;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Codec;
import io.tidewater.peers.fanout.FanoutProtocol.Answer;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns messages into the bytes that relays pass on unread, and back. */
final class Payloads {
    private static final Logger LOG = LoggerFactory.getLogger(Payloads.class);

    /** Well within a frame, so that one call cannot fail those that travel with it. */
    private static final int MAX_BYTES = 60 << 20;

    private static final Codec<Problem> PROBLEM = Codec.of(Problem.class);

    private Payloads() {}

    static <T> byte[] encode(Codec<T> codec, T value) {
        ByteBuf out = Unpooled.buffer(64);
        try {
            codec.encode(value, out);
            if (out.readableBytes() > MAX_BYTES) {
                throw new TidewaterException(
                        ErrorCode.TOO_LARGE,
                        String.format(
                                Locale.ROOT,
                                "A message takes %,d bytes and the limit is %,d",
                                out.readableBytes(),
                                MAX_BYTES));
            }
            return ByteBufUtil.getBytes(out);
        } finally {
            out.release();
        }
    }

    static <T> T decode(Codec<T> codec, byte[] bytes) {
        return codec.decode(Unpooled.wrappedBuffer(bytes));
    }

    static Answer failure(Throwable cause) {
        TidewaterException known = TidewaterException.from(cause);
        if (known.code() == ErrorCode.INTERNAL) {
            LOG.error("A call failed unexpectedly", known);
        }
        return new Answer(true, encode(PROBLEM, known.problem()));
    }

    /** Throws the failure that it carries, if it does. */
    static <R> R open(Codec<R> codec, Answer answer) {
        if (answer.failed()) {
            throw decode(PROBLEM, answer.bytes()).toException();
        }
        return decode(codec, answer.bytes());
    }
}
