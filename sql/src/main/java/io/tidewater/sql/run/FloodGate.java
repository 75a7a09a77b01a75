package io.tidewater.sql.run;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidewater.core.FloodThrottle;
import io.tidewater.scan.ReadQueue;
import io.tidewater.scan.batch.BatchScheduler;
import java.util.HashMap;
import java.util.Map;

/**
 * Refuses the flood of a statement whose queue has begun to shed, on the thread that receives it. On their way to that queue, the
 * reads would fill those of two more threads, where the batches' own work would wait behind them. It reads no clock, and any thread
 * may call. See {@code journal/overloaded-reads.md}.
 */
final class FloodGate {
    /** A caller with no more open reads is no part of the flood. */
    private static final int FEW = 8;

    private final FloodThrottle throttle;
    private final long beganNanos;
    private final Map<Object, Integer> openByCaller = new HashMap<>();

    FloodGate(long nowNanos) {
        throttle = new FloodThrottle(nowNanos);
        beganNanos = nowNanos;
    }

    /** Each read that it admits must be {@link #ended}. */
    synchronized boolean admits(Object caller, int timeoutMillis, long nowNanos) {
        int own = openByCaller.getOrDefault(caller, 0);
        // A late retry has too little time left for a batch, and would cost ten times as much by itself.
        if (own > FEW && timeoutMillis < BatchScheduler.LEAST_TIMEOUT_MILLIS + ReadQueue.TARGET_MILLIS) {
            return false;
        }
        if (own <= Math.max(FEW, throttle.openReads() / (2 * openByCaller.size() + 1))) {
            throttle.admitAnyway(nowNanos);
        } else if (!throttle.admits(nowNanos)) {
            return false;
        }
        openByCaller.put(caller, own + 1);
        return true;
    }

    synchronized void ended(Object caller, boolean isAnswered, long nowNanos) {
        throttle.ended(isAnswered, nowNanos);
        openByCaller.computeIfPresent(caller, (_, own) -> own == 1 ? null : own - 1);
    }

    synchronized boolean isOver(long nowNanos) {
        return throttle.isOver(nowNanos);
    }

    /** It goes on from {@link ReadQueue#backoffMillis}, since the queue no longer sees the overload. */
    long backoffMillis(long nowNanos) {
        return Math.min(
                ReadQueue.MAX_BACKOFF_MILLIS,
                ReadQueue.LEAST_BACKOFF_MILLIS + NANOSECONDS.toMillis(nowNanos - beganNanos));
    }
}
