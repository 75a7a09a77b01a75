package io.tidewater.core.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import org.jspecify.annotations.Nullable;

/**
 * Passes on each verified frame from its kind onward. After a damaged one it passes on nothing.
 *
 * <p>A frame that arrives in one read is not copied. One that does not is gathered in a buffer of its own size, so an idle
 * connection holds no memory.
 */
final class FrameReader extends ChannelInboundHandlerAdapter {
    private static final int LENGTH_BYTES = 4;

    /** A length is only a claim, so room beyond this is made in step with what has really come. */
    private static final int TRUSTED_BYTES = 512 << 10;

    private static final int GROWTH = 8;

    private int maxBytes;
    private boolean damaged;
    private @Nullable ByteBuf partial;

    FrameReader(int maxBytes) {
        this.maxBytes = maxBytes;
    }

    void allowFullSize() {
        maxBytes = Frames.MAX_BYTES;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf in = (ByteBuf) message;
        try {
            while (in.isReadable() && !damaged) {
                ByteBuf frame = partial == null && in.readableBytes() >= frameBytes(in)
                        ? in.readRetainedSlice(frameBytes(in))
                        : gather(context, in);
                if (frame != null) {
                    context.fireChannelRead(verified(frame));
                }
            }
        } finally {
            in.release();
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (partial != null) {
            partial.release();
            partial = null;
        }
    }

    /** Takes what belongs to the unfinished frame, and returns that if it is now whole. */
    private @Nullable ByteBuf gather(ChannelHandlerContext context, ByteBuf in) {
        if (partial == null) {
            partial = context.alloc().ioBuffer(Math.min(frameBytes(in), TRUSTED_BYTES));
        }
        ByteBuf frame = partial;
        int wantedBytes = frameBytes(frame);
        int count = Math.min(in.readableBytes(), wantedBytes - frame.readableBytes());
        if (count > frame.writableBytes()) {
            frame.capacity(Math.min(wantedBytes, Math.max(TRUSTED_BYTES, GROWTH * (frame.readableBytes() + count))));
        }
        if (frame.writeBytes(in, count).readableBytes() < frameBytes(frame)) {
            return null;
        }
        partial = null;
        return frame;
    }

    /** The size of the frame that starts here, or of its length while that is incomplete. */
    private int frameBytes(ByteBuf bytes) {
        if (bytes.readableBytes() < LENGTH_BYTES) {
            return LENGTH_BYTES;
        }
        int length = bytes.getInt(bytes.readerIndex());
        if (length < Frames.MIN_BYTES || length > maxBytes) {
            throw damage("its length is %d, outside %d to %d".formatted(length, Frames.MIN_BYTES, maxBytes));
        }
        return LENGTH_BYTES + length;
    }

    private ByteBuf verified(ByteBuf frame) {
        int expected = frame.skipBytes(LENGTH_BYTES).readInt();
        if (expected != Frames.checksum(frame, frame.readerIndex(), frame.readableBytes())) {
            frame.release();
            throw damage("its checksum does not match");
        }
        return frame;
    }

    private CorruptedFrameException damage(String cause) {
        damaged = true;
        return new CorruptedFrameException(cause);
    }
}
