package io.tidewater.server.http;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Detects that one HTTP event loop is congested by many connections. The loop reads all its ready sockets before it
 * runs any task, so a write and its acknowledgment each wait for a whole turn. Only that loop's thread may call.
 */
final class EventLoopCongestion {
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
