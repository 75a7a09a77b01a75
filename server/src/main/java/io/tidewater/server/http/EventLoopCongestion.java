package io.tidewater.server.http;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Detects that one HTTP event loop is congested by many connections. The loop reads all its ready sockets before it
 * runs any task, so a write and its acknowledgment each wait for a whole turn. Only that loop's thread may call.
 */
final class EventLoopCongestion {
    /** A turn that is long for fewer requests was slowed by something else, such as a pause. */
    private static final int CROWD = 64;

    private static final int FEW = 8;
    private static final long LONG_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Map<Object, Integer> requestsByCaller = new HashMap<>();
    private int requests;
    private long beganNanos;

    /** Counts a request whose work would begin on this thread, and says whether the turn has room for it. It always has for a quiet caller. */
    boolean admit(Executor thread, Object caller, long nowNanos) {
        if (requests++ == 0) {
            beganNanos = nowNanos;
            requestsByCaller.clear();
            thread.execute(() -> requests = 0);
        }
        int own = requestsByCaller.merge(caller, 1, Integer::sum);
        boolean isQuiet = own <= Math.min(FEW, requests / (2 * requestsByCaller.size()));
        return requests <= CROWD || isQuiet || nowNanos - beganNanos < LONG_TURN_NANOS;
    }
}
