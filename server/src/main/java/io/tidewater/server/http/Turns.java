package io.tidewater.server.http;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Tells when a crowd is holding up one connection thread. That thread reads all its ready sockets before it runs any task, so
 * a write and its acknowledgment each wait for a whole turn. Only that thread may call.
 */
final class Turns {
    /** A turn that is long for fewer requests was slowed by something else, such as a pause. */
    private static final int CROWD = 64;

    private static final long LONG_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private int requests;
    private long beganNanos;

    /** Counts a request whose work would begin on this thread, and says whether the turn has room for it. */
    boolean admit(Executor thread, long nowNanos) {
        if (requests++ == 0) {
            beganNanos = nowNanos;
            thread.execute(() -> requests = 0);
        }
        return requests <= CROWD || nowNanos - beganNanos < LONG_TURN_NANOS;
    }
}
