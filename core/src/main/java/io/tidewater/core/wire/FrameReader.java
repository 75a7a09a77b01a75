package io.tidewater.core.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Passes on each verified frame from its kind onward. After a damaged one it passes on nothing.
 *
 * <p>A frame that arrives in one read is not copied. One that does not is gathered in a buffer of its own size, so an idle
 * connection holds no memory. A client's frame for which there is no room is read and thrown away, and reported as {@link
 * Skipped}.
 */
final class FrameReader extends ChannelInboundHandlerAdapter {
    /** The head of a frame that was whole and undamaged. */
    record Skipped(byte kind, int methodId, int call) {}

    private static final int LENGTH_BYTES = 4;
    private static final int CHECKED_FROM = 8;
    private static final int HEAD_BYTES = LENGTH_BYTES + Frames.MIN_BYTES;

    /** A length is only a claim, so room beyond this is made in step with what has really come. */
    private static final int TRUSTED_BYTES = 512 << 10;

    private static final int GROWTH = 8;

    private int maxBytes;
    private boolean damaged;
    private @Nullable ByteBuf partial;
    private @Nullable ClientBuffers buffers;
    private @Nullable ReadStallTimer stallTimer;
    private @Nullable PeerBuffers peerBuffers;
    private int sharedBytes;

    /** While a frame is being skipped, {@link #partial} holds only its head. */
    private @Nullable CRC32C skippedChecksum;

    private int bytesToSkip;

    FrameReader(int maxBytes) {
        this.maxBytes = maxBytes;
    }

    void allowFullSize() {
        maxBytes = Frames.MAX_BYTES;
    }

    /** From now on unfinished frames are bounded, as a client's must be. */
    void bound(ClientBuffers shared, ReadStallTimer watch) {
        buffers = shared;
        stallTimer = watch;
    }

    /** From now on unfinished frames are bounded as a node's are. */
    void bound(PeerBuffers shared) {
        peerBuffers = shared;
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
        } catch (RuntimeException | OutOfMemoryError e) {
            // The rest of this read is lost, so no later frame's start is known.
            damaged = true;
            throw e;
        } finally {
            in.release();
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (partial != null) {
            partial.release();
            endFrame();
        }
    }

    /** Takes what belongs to the unfinished frame, and returns that if it is now whole. */
    private @Nullable ByteBuf gather(ChannelHandlerContext context, ByteBuf in) {
        if (partial == null) {
            partial = context.alloc().ioBuffer(HEAD_BYTES);
            if (stallTimer != null) {
                stallTimer.begin();
            }
        }
        ByteBuf frame = partial;
        int wantedBytes = frameBytes(frame);
        int missingBytes = skippedChecksum != null
                ? bytesToSkip
                : (frame.readableBytes() < HEAD_BYTES ? Math.min(wantedBytes, HEAD_BYTES) : wantedBytes)
                        - frame.readableBytes();
        int count = Math.min(in.readableBytes(), missingBytes);
        if (peerBuffers != null && count > frame.writableBytes() && wantedBytes > PeerBuffers.FREE_BYTES) {
            frame = enlarged(frame, wantedBytes, peerBuffers);
            partial = frame;
        } else if (skippedChecksum == null && count > frame.writableBytes()) {
            int capacity = Math.min(wantedBytes, Math.max(TRUSTED_BYTES, GROWTH * (frame.readableBytes() + count)));
            if (!share(capacity)) {
                beginSkipping(context, frame, missingBytes);
                return null;
            }
            frame.capacity(capacity);
        }
        if (stallTimer != null) {
            stallTimer.add(count);
        }
        if (skippedChecksum != null) {
            skip(context, frame, skippedChecksum, in.readSlice(count));
            return null;
        }
        if (frame.writeBytes(in, count).readableBytes() < frameBytes(frame)) {
            return null;
        }
        endFrame();
        return frame;
    }

    private ByteBuf enlarged(ByteBuf head, int bytes, PeerBuffers shared) {
        ByteBuf file = shared.hasRoom(bytes, 0) ? null : shared.spill(bytes);
        if (file == null) {
            share(bytes);
            return head.capacity(bytes);
        }
        file.writeBytes(head);
        head.release();
        return file;
    }

    private void beginSkipping(ChannelHandlerContext context, ByteBuf frame, int missingBytes) {
        skippedChecksum = new CRC32C();
        skippedChecksum.update(frame.nioBuffer(CHECKED_FROM, frame.readableBytes() - CHECKED_FROM));
        bytesToSkip = missingBytes;
        partial = context.alloc().ioBuffer(HEAD_BYTES).writeBytes(frame, 0, HEAD_BYTES);
        frame.release();
        share(0);
    }

    private void skip(ChannelHandlerContext context, ByteBuf head, CRC32C checksum, ByteBuf bytes) {
        checksum.update(bytes.nioBuffer());
        bytesToSkip -= bytes.readableBytes();
        if (bytesToSkip > 0) {
            return;
        }
        int expected = head.skipBytes(LENGTH_BYTES).readInt();
        Skipped skipped = new Skipped(head.readByte(), head.readUnsignedShort(), head.readInt());
        head.release();
        endFrame();
        if (expected != (int) checksum.getValue()) {
            throw new CorruptedFrameException("its checksum does not match");
        }
        context.fireUserEventTriggered(skipped);
    }

    private void endFrame() {
        partial = null;
        skippedChecksum = null;
        share(0);
        if (stallTimer != null) {
            stallTimer.end();
        }
    }

    private boolean share(int bytes) {
        if (buffers != null && !buffers.resize(sharedBytes, bytes)) {
            return false;
        }
        if (peerBuffers != null) {
            peerBuffers.count(bytes - sharedBytes);
        }
        sharedBytes = bytes;
        return true;
    }

    /** The size of the frame that starts here, or of its length while that is incomplete. */
    private int frameBytes(ByteBuf bytes) {
        if (bytes.readableBytes() < LENGTH_BYTES) {
            return LENGTH_BYTES;
        }
        int length = bytes.getInt(bytes.readerIndex());
        if (length < Frames.MIN_BYTES || length > maxBytes) {
            throw new CorruptedFrameException(
                    "its length is %s, outside %s to %s".formatted(length, Frames.MIN_BYTES, maxBytes));
        }
        return LENGTH_BYTES + length;
    }

    private ByteBuf verified(ByteBuf frame) {
        int expected = frame.skipBytes(LENGTH_BYTES).readInt();
        if (expected != Frames.checksum(frame, frame.readerIndex(), frame.readableBytes())) {
            frame.release();
            throw new CorruptedFrameException("its checksum does not match");
        }
        return frame;
    }
}
