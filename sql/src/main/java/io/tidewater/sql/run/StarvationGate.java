package io.tidewater.sql.run;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits a node's open short reads while they pile up and its threads wait long for a core. Each step between threads is then so
 * slow that leases lapse and nothing is answered, which the queues would take for a failover, and wait out. Reads that pile up
 * while cores are free do wait for one, and a burst does not keep growing, so neither is limited. Any thread may call.
 */
final class StarvationGate {
    private static final long SAMPLE_MILLIS = 50;
    private static final long INTERVAL_MILLIS = 500;

    /** A read passes a dozen threads, and a lease must be renewed within half a second. */
    private static final double STARVED_MILLIS = 15;

    private static final int SMOOTHING = 4;
    private static final int GROWING_INTERVALS = 3;
    private static final long CALM_MILLIS = 2_000;
    private static final long MEMORY_MILLIS = 5_000;
    private static final int MAX_REMEMBERED = 256;

    /** No more open reads are ever taken for an overload. */
    private static final int FEW = 8;

    private final Executor idleThread;
    private final LongSupplier clockMillis;
    private final LongAdder open = new LongAdder();
    private final LongAdder begun = new LongAdder();
    private final LongAdder answered = new LongAdder();
    private volatile long sampledMillis;
    private volatile boolean limiting;

    // Guarded by this.
    private final Map<Object, Integer> limitedByCaller = new HashMap<>();
    private final Set<Object> refusedCallers = new HashSet<>();
    private int limited;
    private double limit;
    private double delayMillis;
    private long reviewedMillis;
    private long refusedMillis;
    private long crowdedMillis;
    private int growingIntervals;

    /** An open read. */
    interface Pass {
        void end(boolean isAnswered);
    }

    /** @param idleThread one with little to do, so that a task waits there only for a core */
    StarvationGate(Executor idleThread, LongSupplier clockMillis) {
        this.idleThread = idleThread;
        this.clockMillis = clockMillis;
        sampledMillis = clockMillis.getAsLong();
        reviewedMillis = sampledMillis;
        crowdedMillis = sampledMillis - MEMORY_MILLIS;
    }

    /** Null if the read is to be refused. */
    @Nullable
    Pass admit(Object caller) {
        long nowMillis = clockMillis.getAsLong();
        if (nowMillis - sampledMillis >= SAMPLE_MILLIS) {
            sampledMillis = nowMillis;
            idleThread.execute(() -> noteDelay(clockMillis.getAsLong() - nowMillis));
            review(nowMillis);
        }
        boolean isLimited = limiting;
        if (isLimited && !takePlace(caller, nowMillis)) {
            return null;
        }
        open.increment();
        begun.increment();
        return isAnswered -> {
            open.decrement();
            answered.add(isAnswered ? 1 : 0);
            if (isLimited) {
                freePlace(caller);
            }
        };
    }

    /** Whether it has lately refused a read. */
    synchronized boolean isOverloaded() {
        if (clockMillis.getAsLong() - refusedMillis >= MEMORY_MILLIS) {
            refusedCallers.clear();
        }
        return !refusedCallers.isEmpty();
    }

    /** Whether it has lately refused one of this caller's. */
    synchronized boolean isFlooding(Object caller) {
        return isOverloaded() && (refusedCallers.contains(caller) || refusedCallers.size() == MAX_REMEMBERED);
    }

    /** Whether many reads are open, or were when this was lately asked. The last few of a crowd still belong to it. */
    synchronized boolean isCrowded() {
        long nowMillis = clockMillis.getAsLong();
        crowdedMillis = open.sum() > FEW ? nowMillis : crowdedMillis;
        return nowMillis - crowdedMillis < MEMORY_MILLIS;
    }

    /** A caller with nothing open gets in beyond the limit, so a flood does not shut a quiet one out. */
    private synchronized boolean takePlace(Object caller, long nowMillis) {
        if (limited >= limit && (limitedByCaller.containsKey(caller) || limitedByCaller.size() >= limit + FEW)) {
            refusedMillis = nowMillis;
            if (refusedCallers.size() < MAX_REMEMBERED) {
                refusedCallers.add(caller);
            }
            return false;
        }
        limited++;
        limitedByCaller.merge(caller, 1, Integer::sum);
        return true;
    }

    private synchronized void freePlace(Object caller) {
        limited--;
        limitedByCaller.computeIfPresent(caller, (_, own) -> own == 1 ? null : own - 1);
    }

    /** One pause of the collector counts only as a little late. */
    private synchronized void noteDelay(long millis) {
        delayMillis += (Math.min((double) millis, 3 * STARVED_MILLIS) - delayMillis) / SMOOTHING;
    }

    private synchronized void review(long nowMillis) {
        if (nowMillis - reviewedMillis < INTERVAL_MILLIS) {
            return;
        }
        reviewedMillis = nowMillis;
        boolean isStarved = delayMillis >= STARVED_MILLIS;
        boolean hasGrown = 3 * begun.sumThenReset() > 4 * answered.sumThenReset() && open.sum() > FEW;
        if (limiting) {
            limit = isStarved ? Math.max(1, Math.min(limit, limited + 1) * 0.75) : limit * 1.1 + 1;
            limiting = nowMillis - refusedMillis < CALM_MILLIS;
            return;
        }
        growingIntervals = Math.clamp(growingIntervals + (hasGrown && isStarved ? 1L : -1L), 0, GROWING_INTERVALS);
        if (growingIntervals == GROWING_INTERVALS) {
            limiting = true;
            limit = (double) open.sum() / FEW;
            refusedMillis = nowMillis;
        }
    }
}
