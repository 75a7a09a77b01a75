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

    private record Call(long tookNanos, long endedNanos) {}

    private final Map<String, Call> slowCalls = new HashMap<>();

    void note(String leader, long tookNanos, long nowNanos) {
        if (tookNanos >= BUSY_NANOS) {
            slowCalls.put(leader, new Call(tookNanos, nowNanos));
        } else {
            slowCalls.remove(leader);
        }
    }

    /** The mean time of the slow ones, if that is at least two and a third of so many leaders. Otherwise it is 0. */
    long busyNanos(int leaderCount, long nowNanos) {
        if (slowCalls.size() < 2) {
            return 0;
        }
        slowCalls.values().removeIf(call -> nowNanos - call.endedNanos() > MEMORY_NANOS);
        return slowCalls.size() < Math.max(2, Math.ceilDiv(leaderCount, 3))
                ? 0
                : slowCalls.values().stream().mapToLong(Call::tookNanos).sum() / slowCalls.size();
    }
}
