package io.tidewater.reads.mirror;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * How long a hub waits for a leader before it asks that one's followers. A follower takes 30 ms or more, so where calls are often a
 * little late, as on shared hosts, the leader nearly always answers first and the questions are wasted. The patience therefore settles
 * where one call in 200 outlasts it. A leader that has just outlasted it gets only the least. See {@code journal/prompt-leaders.md}.
 */
final class LeaderPatience {
    private static final int CALLS_FOR_ONE_LATE = 200;
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_EXTRA_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    private final Set<String> late = new HashSet<>();
    private long leastNanos;
    private long extraNanos;

    /** Takes the patience that the usual time of a call would give. */
    void setLeast(long nanos) {
        leastNanos = nanos;
    }

    long nanosFor(String leader) {
        return leastNanos + (late.contains(leader) ? 0 : extraNanos);
    }

    void note(String leader, long callNanos) {
        boolean isLate = callNanos > leastNanos + extraNanos;
        boolean wasLate = isLate ? !late.add(leader) : late.remove(leader);
        // A leader that stays slow says nothing about the others.
        if (!wasLate) {
            extraNanos = Math.clamp(
                    extraNanos + (isLate ? STEP_NANOS : -STEP_NANOS / CALLS_FOR_ONE_LATE), 0, MAX_EXTRA_NANOS);
        }
    }
}
