package io.tidewater.core.wire;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Counts the answers that wait in a connection because its client is slow, and closes it if the client takes none of
 * them for long. The more such answers a node has in all, the shorter that timeout is.
 */
final class UnreadAnswers extends ChannelDuplexHandler {
    private static final long CHECK_MILLIS = 250;
    private static final long PRESSED_PAUSE_MILLIS = 2_000;

    private final AtomicLong allBytes;
    private final long budgetBytes;
    private final long pauseMillis;
    private long countedBytes;
    private long pausedMillis;
    private @Nullable Future<?> timer;

    UnreadAnswers(AtomicLong allBytes, long budgetBytes, long pauseMillis) {
        this.allBytes = allBytes;
        this.budgetBytes = budgetBytes;
        this.pauseMillis = pauseMillis;
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        boolean wasBehind = countedBytes > 0;
        context.flush();
        if (wasBehind || !context.channel().isWritable()) {
            long before = countedBytes;
            count(context.channel());
            if (wasBehind && countedBytes > before && allBytes.get() > 2 * budgetBytes) {
                context.close();
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        count(context.channel());
        context.fireChannelInactive();
    }

    private void check(Channel channel) {
        timer = null;
        pausedMillis += CHECK_MILLIS;
        count(channel);
        if (pausedMillis >= pauseMillis || (pausedMillis >= PRESSED_PAUSE_MILLIS && allBytes.get() > budgetBytes)) {
            channel.close();
        }
    }

    private void count(Channel channel) {
        // Only this tells how much of a large answer has left.
        ChannelOutboundBuffer waiting = channel.unsafe().outboundBuffer();
        long bytes = waiting == null || channel.isWritable()
                ? 0
                : waiting.totalPendingWriteBytes() - waiting.currentProgress();
        pausedMillis = bytes < countedBytes || bytes == 0 ? 0 : pausedMillis;
        allBytes.addAndGet(bytes - countedBytes);
        countedBytes = bytes;
        if (bytes > 0 && timer == null) {
            timer = channel.eventLoop().schedule(() -> check(channel), CHECK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }
}
