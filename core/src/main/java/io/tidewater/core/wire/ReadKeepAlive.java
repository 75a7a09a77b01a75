package io.tidewater.core.wire;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.TimeUnit;

/**
 * Shows a caller that its bytes are still arriving, by repeating the answer to its greeting. On a slow link its own
 * liveness probe waits behind all that it has sent, partly in buffers that it cannot see, so it would take the
 * connection for dead.
 */
final class ReadKeepAlive extends ChannelDuplexHandler {
    private static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private boolean welcomed;
    private boolean owed;
    private long owedSinceNanos;

    private volatile long readNanos = System.nanoTime();

    /** Any thread may ask. */
    long quietMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - readNanos);
    }

    void answered() {
        welcomed = true;
        owed = false;
    }

    @Override
    public void write(ChannelHandlerContext context, Object frame, ChannelPromise promise) {
        answered();
        context.write(frame, promise);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        long nowNanos = System.nanoTime();
        readNanos = nowNanos;
        if (!owed) {
            owed = welcomed;
            owedSinceNanos = nowNanos;
        } else if (nowNanos - owedSinceNanos >= GAP_NANOS) {
            owedSinceNanos = nowNanos;
            context.writeAndFlush(
                    Frames.encode(context.alloc(), Frames.ANSWER, 0, 0, Hello.METHOD.response(), Empty.VALUE));
        }
        context.fireChannelRead(bytes);
    }
}
