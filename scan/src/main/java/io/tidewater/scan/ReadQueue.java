package io.tidewater.scan;

import io.tidewater.core.TidewaterException;
import io.tidewater.scan.engine.QueryErrors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The one rule by which a node refuses reads. A queue knows all reads of about one cost that wait for the same thing: a mirror's
 * round, a batch, or a place among the short or long queries. Whoever serves them chooses their order. Like CoDel, it tells a burst
 * from an overload by how long it has been standing.
 *
 * <pre>
 * take all --(it has stood and grown for 3 s)--> shed: take only what can start in 200 ms --(none refused for 0.5 s)--> take all
 * </pre>
 *
 * A queue that stands without growing is one of callers who wait for their answers. One that does not move waits for a failover,
 * and wastes no work. Neither is shed, and a read is then refused only if it could not start in its own time, or finds no memory.
 * As in FQ-CoDel, only callers with their share of the room or more are refused.
 *
 * <p>Any thread may call, and no call blocks. See {@code journal/one-rule-for-reads.md}.
 */
public final class ReadQueue {
    /** A queue whose oldest read has waited this long is standing. */
    public static final long TARGET_MILLIS = 200;

    private static final long INTERVAL_MILLIS = 500;
    /** The backlog of a failover or a pause has begun to shrink by then. */
    private static final int GROWING_INTERVALS = 6;
    /** A calm interval makes up for this many, so an overload that only paused is soon shed again. */
    private static final int FORGETTING = 2;
    /** A queue of no more is never taken for an overload, and a caller with fewer is quiet. */
    static final int FEW = 8;
    /** Growth of under a tenth of the reads that were served is chance. */
    private static final int GROWTH_DIVISOR = 10;
    /** Only the refusals of a queue that sheds have so long a hint. */
    public static final long LEAST_BACKOFF_MILLIS = GROWING_INTERVALS * INTERVAL_MILLIS;

    private static final long MAX_BACKOFF_MILLIS = 30_000;

    /**
     * @param leastRoom however slow the reads are, so many may wait, to keep their server busy
     * @param maxWaiting quiet callers may take as many again
     */
    public record Limits(int leastRoom, int maxWaiting) {}

    /** One read, from its arrival until it {@linkplain #leave leaves}. */
    public final class Pass {
        private final Object caller;
        private final long cameMillis;
        private final @Nullable Consumer<TidewaterException> whenShed;
        private long bytes;
        private boolean isWaiting = true;
        private @Nullable Pass older;
        private @Nullable Pass newer;

        private Pass(Object caller, long bytes, long cameMillis, @Nullable Consumer<TidewaterException> whenShed) {
            this.caller = caller;
            this.bytes = bytes;
            this.cameMillis = cameMillis;
            this.whenShed = whenShed;
        }

        /** It leaves because its turn has come. False if it has been shed, or has left before. */
        public boolean serve() {
            return end(this, true);
        }

        /** It leaves because it has waited for too long, and this is its error. */
        public TidewaterException expire() {
            leave();
            synchronized (ReadQueue.this) {
                return refuse("This read's time ran out while it waited for others", clockMillis.getAsLong());
            }
        }

        /** It is no longer held, whatever has become of it. Only the first call counts. */
        public void leave() {
            end(this, false);
        }
    }

    private final String tooMany;
    private final Limits limits;
    private final ReadAdmission node;
    private final LongSupplier clockMillis;
    private volatile boolean isShedding;

    // Guarded by this.
    private final Map<Object, Integer> countsByCaller = new HashMap<>();
    private final ServiceRate rate = new ServiceRate();
    private @Nullable Pass oldest;
    private @Nullable Pass newest;
    private int size;
    private long intervalMillis;
    private int sizeAtStart;
    private int served;
    private boolean hasRefused;
    private int growingIntervals;
    private long calmMillis;
    /** How many may wait while it sheds. */
    private long room;

    ReadQueue(String what, Limits limits, ReadAdmission node, LongSupplier clockMillis) {
        this.tooMany = "Too many %s are waiting on this node".formatted(what);
        this.limits = limits;
        this.node = node;
        this.clockMillis = clockMillis;
        intervalMillis = clockMillis.getAsLong();
        calmMillis = intervalMillis;
    }

    /**
     * Adds a read, or throws OVERLOADED.
     *
     * @param caller equal for the reads of one client
     * @param patienceMillis for how long it would wait
     * @param whenShed refuses the read later, on another read's thread. It is null if that would save no work
     */
    public Pass enter(Object caller, long bytes, long patienceMillis, @Nullable Consumer<TidewaterException> whenShed) {
        long nowMillis = clockMillis.getAsLong();
        List<Runnable> refusals = List.of();
        try {
            synchronized (this) {
                review(nowMillis);
                refusals = isShedding ? shed(nowMillis) : refusals;
                boolean isQuiet = requireRoom(caller, patienceMillis, nowMillis);
                if (!node.take(bytes, isQuiet)) {
                    throw refuse("This node has no memory for more waiting reads", nowMillis);
                }
                return append(new Pass(caller, bytes, nowMillis, whenShed));
            }
        } finally {
            refusals.forEach(Runnable::run);
        }
    }

    /** Throws as {@link #enter} would, for a read that would cost work before it came here. */
    public synchronized void check(Object caller, long patienceMillis) {
        long nowMillis = clockMillis.getAsLong();
        review(nowMillis);
        // A backlog is shed only as reads enter, so those must not be kept away.
        if (!hasBacklogToShed(nowMillis)) {
            requireRoom(caller, patienceMillis, nowMillis);
        }
    }

    /** As of the last read that came. */
    public boolean isShedding() {
        return isShedding;
    }

    public synchronized boolean isStanding() {
        return isStanding(clockMillis.getAsLong());
    }

    public synchronized int size() {
        return size;
    }

    /** Returns whether the caller is quiet. */
    private boolean requireRoom(Object caller, long patienceMillis, long nowMillis) {
        int own = countsByCaller.getOrDefault(caller, 0);
        int callers = countsByCaller.size() + (own == 0 ? 1 : 0);
        boolean isQuiet = own < Math.min(FEW, Math.ceilDiv(limits.maxWaiting(), 4));
        // Callers take turns, so each other one is ahead with at most as many.
        long ahead = Math.min(size + 1L, (own + 1L) * callers);
        if ((isShedding && size >= room && own >= Math.max(1, room / (callers + 1)))
                || size >= limits.maxWaiting() * (isQuiet ? 2L : 1L)
                || (ahead > limits.leastRoom() && rate.millisFor(ahead) > patienceMillis)) {
            throw refuse(tooMany, nowMillis);
        }
        return isQuiet;
    }

    /**
     * A read that is shed should stay away for as long as the overload has lasted. So a flood's reads are soon past retrying, while
     * those of a burst thin out until there is room for them.
     */
    private TidewaterException refuse(String message, long nowMillis) {
        hasRefused = true;
        if (!isShedding) {
            return QueryErrors.overloaded(message);
        }
        node.noteShedding(nowMillis);
        return QueryErrors.overloaded(
                message, Math.clamp(nowMillis - calmMillis, LEAST_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS));
    }

    /** Takes out the oldest reads, for which there is no room since it began to shed. They are counted until they leave. */
    private List<Runnable> shed(long nowMillis) {
        List<Runnable> refusals = new ArrayList<>(0);
        while (hasBacklogToShed(nowMillis) && oldest != null && oldest.whenShed != null) {
            Consumer<TidewaterException> whenShed = oldest.whenShed;
            unlink(oldest);
            TidewaterException refusal = refuse(tooMany, nowMillis);
            refusals.add(() -> whenShed.accept(refusal));
        }
        return refusals;
    }

    private boolean hasBacklogToShed(long nowMillis) {
        return isShedding && size > room && isStanding(nowMillis) && oldest != null && oldest.whenShed != null;
    }

    private synchronized boolean end(Pass pass, boolean isServed) {
        boolean wasWaiting = pass.isWaiting;
        if (wasWaiting) {
            unlink(pass);
            if (isServed) {
                served++;
                if (size > limits.leastRoom()) {
                    rate.noteServed(clockMillis.getAsLong());
                }
            }
        }
        node.giveBack(pass.bytes);
        pass.bytes = 0;
        return wasWaiting;
    }

    private Pass append(Pass pass) {
        pass.older = newest;
        if (newest == null) {
            oldest = pass;
        } else {
            newest.newer = pass;
        }
        newest = pass;
        size++;
        countsByCaller.merge(pass.caller, 1, Integer::sum);
        return pass;
    }

    private void unlink(Pass pass) {
        if (pass.older == null) {
            oldest = pass.newer;
        } else {
            pass.older.newer = pass.newer;
        }
        if (pass.newer == null) {
            newest = pass.older;
        } else {
            pass.newer.older = pass.older;
        }
        pass.older = null;
        pass.newer = null;
        pass.isWaiting = false;
        countsByCaller.computeIfPresent(pass.caller, (_, own) -> own == 1 ? null : own - 1);
        if (--size == 0) {
            rate.forget();
        } else if (size <= limits.leastRoom()) {
            rate.pause();
        }
    }

    private boolean isStanding(long nowMillis) {
        return oldest != null && nowMillis - oldest.cameMillis >= TARGET_MILLIS;
    }

    private void review(long nowMillis) {
        long elapsedMillis = nowMillis - intervalMillis;
        if (elapsedMillis < INTERVAL_MILLIS) {
            return;
        }
        boolean hasGrown = size > Math.max(FEW, limits.leastRoom())
                && size - sizeAtStart > served / GROWTH_DIVISOR
                && isStanding(nowMillis);
        // Nobody looks at a queue that no read comes to, so its last refusal can be long past.
        boolean isCalm = !hasRefused || (size == 0 && elapsedMillis >= 2 * INTERVAL_MILLIS);
        if (isCalm && (isShedding || !hasGrown)) {
            growingIntervals = (int) Math.max(0, growingIntervals - FORGETTING * elapsedMillis / INTERVAL_MILLIS);
            calmMillis = nowMillis;
        } else if (served == 0) {
            calmMillis = nowMillis;
        } else if (!isShedding) {
            growingIntervals++;
        }
        isShedding = growingIntervals >= GROWING_INTERVALS;
        room = Math.max(limits.leastRoom(), served * TARGET_MILLIS / elapsedMillis);
        intervalMillis = nowMillis;
        sizeAtStart = size;
        served = 0;
        hasRefused = false;
    }
}
