package io.tidewater.reads.mirror;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Tells a busy cluster from a late leader, by how long each of a hub's leaders took for its last call. The followers of a busy leader are
 * other busy leaders, so asking them only has all rows read twice. It reads no clock, and one thread owns it.
 */
final class LeaderPace {
    private static final long BUSY_NANOS = TimeUnit.MILLISECONDS.toNanos(60);
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final double OFTEN = 0.15;

    /** By leader, when its last call ended, if that was slow. */
    private final Map<String, Long> slowCalls = new HashMap<>();

    private final RecentShare busy;
    private long busyNanos;
    private boolean wasBusy;

    LeaderPace(long nowNanos) {
        busy = new RecentShare(MEMORY_NANOS / 2, nowNanos);
    }

    void note(String leader, long tookNanos, long nowNanos) {
        if (tookNanos >= BUSY_NANOS) {
            slowCalls.put(leader, nowNanos);
        } else {
            slowCalls.remove(leader);
        }
    }

    /** Whether many of so many leaders are slow, or often have been. A full leader is still prompt now and then. */
    boolean isBusy(int leaderCount, long nowNanos) {
        if (wasBusy) {
            busy.held(Math.max(busyNanos, nowNanos - BUSY_NANOS), nowNanos);
        }
        wasBusy = areManySlow(leaderCount, nowNanos);
        busyNanos = nowNanos;
        return wasBusy || busy.at(nowNanos) > OFTEN;
    }

    private boolean areManySlow(int leaderCount, long nowNanos) {
        if (slowCalls.size() < 2) {
            return false;
        }
        slowCalls.values().removeIf(endedNanos -> nowNanos - endedNanos > MEMORY_NANOS);
        return slowCalls.size() >= Math.max(2, Math.ceilDiv(leaderCount, 3));
    }
}
