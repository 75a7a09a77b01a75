package io.tidewater.log.protocol;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How much of a stream may be records that a quorum already has. Writes may need the same follower for other partitions,
 * and wait behind all that is on its way, so the window shrinks as soon as such records stand in a queue.
 */
final class CatchUpWindow {
    private static final long TOLERATED_MILLIS = 50;

    private record Sent(long through, long bytes, long millis) {}

    private final long minBytes;
    private final long maxBytes;
    private final Deque<Sent> open = new ArrayDeque<>();
    private long limitBytes;
    private long openBytes;
    private long unloadedMillis = Long.MAX_VALUE;

    CatchUpWindow(long minBytes, long maxBytes) {
        this.minBytes = minBytes;
        this.maxBytes = maxBytes;
        this.limitBytes = minBytes;
    }

    boolean hasRoom() {
        return openBytes < limitBytes;
    }

    /** {@code through} is the stream's offset after them. */
    void sent(long through, long bytes, long nowMillis) {
        open.addLast(new Sent(through, bytes, nowMillis));
        openBytes += bytes;
    }

    void acknowledged(long through, long nowMillis) {
        boolean full = !hasRoom();
        while (!open.isEmpty() && open.getFirst().through() <= through) {
            Sent sent = open.removeFirst();
            long tookMillis = nowMillis - sent.millis();
            // Any delay that remains at the smallest window is not queueing, but a slow disk or network latency.
            unloadedMillis =
                    openBytes <= minBytes && limitBytes == minBytes ? tookMillis : Math.min(unloadedMillis, tookMillis);
            if (tookMillis - unloadedMillis > TOLERATED_MILLIS + unloadedMillis) {
                limitBytes = Math.max(minBytes, limitBytes - sent.bytes() / 2);
            } else if (full) {
                limitBytes = Math.min(maxBytes, limitBytes + sent.bytes() / 2);
            }
            openBytes -= sent.bytes();
        }
    }

    void restart() {
        open.clear();
        openBytes = 0;
        limitBytes = minBytes;
    }
}
