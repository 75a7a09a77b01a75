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

    /** So many may always wait for mirrors, whose rounds cost as much for one. Writes can keep the cores busy whatever is refused here. */
    private static final int LEAST_CHEAP = 2 * FEW;

    /** Fewer reads a second are not what starves a node, however many of them are open. */
    private static final int FLOOD_PER_SECOND = 12;

    private final Executor idleThread;
    private final LongSupplier clockMillis;
    private final LongAdder open = new LongAdder();
    private final LongAdder arrived = new LongAdder();
    private final LongAdder begun = new LongAdder();
    private final LongAdder answered = new LongAdder();
    private volatile long sampledMillis;
    private volatile boolean limiting;

    // Guarded by this.
    private final Map<Object, Integer> limitedByCaller = new HashMap<>();
    private final Set<Object> refusedCallers = new HashSet<>();
    private int limited;
    private int dear;
    private double limit;
    private double delayMillis;
    private long reviewedMillis;
    private long refusedMillis;
    private long floodedMillis;
    private long crowdedMillis;
    private int growingIntervals;

    /** An open read. */
    interface Pass {
        /** False if it is to be refused instead of taking a path on which every leader works for it. */
        default boolean mayTakeDearPath() {
            return true;
        }

        void end(boolean isAnswered);
    }

    private final class LimitedPass implements Pass {
        private final Object caller;
        private boolean isDear;

        LimitedPass(Object caller) {
            this.caller = caller;
        }

        @Override
        public boolean mayTakeDearPath() {
            isDear = isDear || takeDearPlace(caller);
            return isDear;
        }

        @Override
        public void end(boolean isAnswered) {
            close(isAnswered);
            freePlace(caller, isDear);
        }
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
        arrived.increment();
        boolean isLimited = limiting;
        if (isLimited && !takePlace(caller)) {
            return null;
        }
        open.increment();
        begun.increment();
        return isLimited ? new LimitedPass(caller) : this::close;
    }

    private void close(boolean isAnswered) {
        open.decrement();
        answered.add(isAnswered ? 1 : 0);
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
    private synchronized boolean takePlace(Object caller) {
        double most = Math.max(LEAST_CHEAP, limit);
        if (limited >= most && (limitedByCaller.containsKey(caller) || limitedByCaller.size() >= most + FEW)) {
            noteRefusal(caller);
            return false;
        }
        limited++;
        limitedByCaller.merge(caller, 1, Integer::sum);
        return true;
    }

    private synchronized boolean takeDearPlace(Object caller) {
        if (dear >= limit && (limitedByCaller.getOrDefault(caller, 0) > 1 || dear >= limit + FEW)) {
            noteRefusal(caller);
            return false;
        }
        dear++;
        return true;
    }

    private void noteRefusal(Object caller) {
        refusedMillis = clockMillis.getAsLong();
        if (refusedCallers.size() < MAX_REMEMBERED) {
            refusedCallers.add(caller);
        }
    }

    private synchronized void freePlace(Object caller, boolean isDear) {
        dear -= isDear ? 1 : 0;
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
        boolean isFlooded = 1_000 * arrived.sumThenReset() >= FLOOD_PER_SECOND * (nowMillis - reviewedMillis);
        floodedMillis = isFlooded ? nowMillis : floodedMillis;
        reviewedMillis = nowMillis;
        boolean isStarved = delayMillis >= STARVED_MILLIS;
        boolean hasGrown = 3 * begun.sumThenReset() > 4 * answered.sumThenReset() && open.sum() > FEW;
        if (limiting) {
            limit = isStarved ? Math.max(1, Math.min(limit, limited + 1) * 0.75) : limit * 1.1 + 1;
            limiting = nowMillis - Math.min(refusedMillis, floodedMillis) < CALM_MILLIS;
            return;
        }
        growingIntervals =
                Math.clamp(growingIntervals + (hasGrown && isStarved && isFlooded ? 1L : -1L), 0, GROWING_INTERVALS);
        if (growingIntervals == GROWING_INTERVALS) {
            limiting = true;
            limit = Math.max(1, (double) open.sum() / FEW);
            refusedMillis = nowMillis;
        }
    }
}
