package io.tidewater.core.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.stream.ChunkedStream;
import io.netty.handler.stream.ChunkedWriteHandler;
import io.tidewater.core.TidewaterException;
import org.jspecify.annotations.Nullable;

/** Keeps what waits in a connection to another node within the {@link PeerBuffers}. Only the connection's event loop uses it. */
final class UnsentFrames extends ChannelOutboundHandlerAdapter {
    private static final int CHUNK_BYTES = 128 << 10;

    private final PeerBuffers buffers;
    private long backlogBytes;

    /** Small frames share it. */
    private @Nullable ByteBuf file;

    private UnsentFrames(PeerBuffers buffers) {
        this.buffers = buffers;
    }

    static void bound(Channel channel, PeerBuffers buffers) {
        String next =
                channel.pipeline().context(FlushConsolidationHandler.class).name();
        channel.pipeline()
                .addBefore(next, null, new ChunkedWriteHandler())
                .addBefore(next, null, new UnsentFrames(buffers));
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        ByteBuf frame = (ByteBuf) message;
        int bytes = frame.readableBytes();
        if (!context.channel().isOpen()
                || (bytes <= PeerBuffers.FREE_BYTES
                        && backlogBytes == 0
                        && context.channel().isWritable())) {
            context.write(frame, promise);
            return;
        }
        ByteBuf spilled;
        try {
            spilled = frame instanceof MappedBuffer
                    ? frame
                    : buffers.hasRoom(frame.capacity(), backlogBytes) ? null : moveToFile(frame);
        } catch (TidewaterException e) {
            // A frame may only be lost with all later ones.
            frame.release();
            context.close();
            promise.tryFailure(e);
            return;
        }
        int heldBytes = spilled == null ? frame.capacity() : 0;
        buffers.count(heldBytes);
        backlogBytes += bytes;
        context.write(
                spilled == null ? frame : new ChunkedStream(new ByteBufInputStream(spilled, true), CHUNK_BYTES),
                promise.unvoid().addListener(_ -> {
                    buffers.count(-heldBytes);
                    backlogBytes -= bytes;
                    if (backlogBytes == 0) {
                        leaveFile();
                    }
                }));
    }

    /** Null if the frame stays in memory. */
    private @Nullable ByteBuf moveToFile(ByteBuf frame) {
        int bytes = frame.readableBytes();
        if (file == null || file.writableBytes() < bytes) {
            leaveFile();
            file = buffers.spill(Math.max(bytes, PeerBuffers.LARGE_BYTES));
        }
        if (file == null) {
            return null;
        }
        ByteBuf moved = file.writeBytes(frame).readRetainedSlice(bytes);
        frame.release();
        return moved;
    }

    private void leaveFile() {
        if (file != null) {
            file.release();
            file = null;
        }
    }
}
