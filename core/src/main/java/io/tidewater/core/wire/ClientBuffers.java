package io.tidewater.core.wire;

import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the network buffers that a node holds for its clients, in bytes and in time: requests that arrive, and unread answers. */
public final class ClientBuffers {
    static final long DEFAULT_PAUSE_MILLIS = 30_000;

    /** A request up to this size needs no share, so that a full budget stops no ordinary one. */
    private static final int FREE_BYTES = 16 << 10;

    private final long budgetBytes;
    private final long maxUnreadBytes;
    private final long pauseMillis;
    private final AtomicLong arrivingBytes = new AtomicLong();
    private final AtomicLong unreadBytes = new AtomicLong();

    /** Beyond their budget, requests may come to one frame in all, but a large one only while the others are small. A reader may pause twice as long as a sender. */
    public ClientBuffers(long budgetBytes, long maxUnreadBytes, long pauseMillis) {
        this.maxUnreadBytes = maxUnreadBytes;
        this.budgetBytes = budgetBytes;
        this.pauseMillis = pauseMillis;
    }

    /** Changes a request's share from one size to another. It is false, and changes nothing, if there is no room. */
    public boolean resize(long fromBytes, long toBytes) {
        long more = Math.max(toBytes, FREE_BYTES) - Math.max(fromBytes, FREE_BYTES);
        long allBytes = more == 0 ? 0 : arrivingBytes.addAndGet(more);
        if (more > 0
                && allBytes > budgetBytes
                && (allBytes > Frames.MAX_BYTES || Math.min(toBytes, allBytes - toBytes) > budgetBytes / 2)) {
            arrivingBytes.addAndGet(-more);
            return false;
        }
        return true;
    }

    /** Watches a connection's answers from now on, and returns the watch for its requests. */
    public ReadStallTimer watch(Channel channel) {
        channel.pipeline().addFirst(new UnreadAnswers(unreadBytes, maxUnreadBytes, 2 * pauseMillis));
        return new ReadStallTimer(channel, pauseMillis);
    }

    public long heldBytes() {
        return arrivingBytes.get() + unreadBytes.get();
    }

    public long readerPauseMillis() {
        return 2 * pauseMillis;
    }
}
