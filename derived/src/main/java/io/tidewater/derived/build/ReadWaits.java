package io.tidewater.derived.build;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.scan.task.FallbackBudget;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.task.Task;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Decides when a read waits for one stage on this node, and when it does the stage's work for itself. Any thread may call. */
public final class ReadWaits {
    /** For what follows a move at once. */
    private static final long BRIEF_MILLIS = 500;

    /** A read needs no turn for this share of the hot rows that it may take. */
    static final int FREE_TAIL_DIVISOR = 16;

    /** A search leaves rows to the stage if that would take more CPU than this for them. */
    private static final long DEAR_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    record Steps(StepTargets marks, LiveBuilder live, Task task) {}

    record Gaps(GapFilling filling, CatchUp catchUp, Task task) {}

    private final DerivationState state;
    private final StepTargets marks;
    private final LiveBuilder live;
    private final Task following;
    private final GapFilling filling;
    private final CatchUp catchUp;
    private final Task catchingUp;
    private final long tailRows;
    private final FallbackBudget fallbackBudget;
    private final LongAdder waits;

    ReadWaits(
            DerivationState state,
            Steps steps,
            Gaps gaps,
            long tailRows,
            FallbackBudget fallbackBudget,
            Metrics metrics) {
        this.state = state;
        this.marks = steps.marks;
        this.live = steps.live;
        this.following = steps.task;
        this.filling = gaps.filling;
        this.catchUp = gaps.catchUp;
        this.catchingUp = gaps.task;
        this.tailRows = tailRows;
        this.fallbackBudget = fallbackBudget;
        this.waits = metrics.counter(
                "piece_read_waits_total", "Times that a read waited for a view or search index to catch up");
    }

    /**
     * If the stage is some steps behind these ranges, or is filling a new gap in them, waits for it. Otherwise every read
     * would do the same work for itself, with the CPU that the stage needs.
     *
     * @param isDivisible whether the read can use a piece that passes its cut
     */
    public void awaitSteps(PositionRanges tail, long[] cut, boolean isDivisible, Deadline deadline) {
        try {
            if (!state.isProven(tail, cut)) {
                state.awaitProof(tail, deadline.atMostMillis(BRIEF_MILLIS));
            }
            if (isDivisible) {
                if (!tail.isEmpty() && isLeftToSteps(cut)) {
                    waits.increment();
                    marks.awaitWhile(() -> isLeftToSteps(cut), deadline);
                }
            } else if (marks.size() > 1 && following.error().isEmpty() && !tail.liesWithin(state.reached())) {
                waits.increment();
                marks.awaitAllButNewest(deadline);
            }
            if (following.error().isEmpty()) {
                state.awaitFirstMark(tail, deadline.atMostMillis(BRIEF_MILLIS));
            }
            if (!filling.hasBegun() && catchUp.hasGapsWorthAwaiting()) {
                filling.begin();
                catchingUp.wake();
            }
            for (boolean isFilled = false;
                    !isFilled && !deadline.hasPassed() && catchingUp.error().isEmpty(); ) {
                long patienceMillis = Math.min(filling.patienceMillis(isDivisible), BRIEF_MILLIS);
                isFilled = patienceMillis == 0
                        || state.awaitFilled(tail, catchUp::wantsNewRows, deadline.atMostMillis(patienceMillis));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw TidewaterException.from(e);
        }
    }

    /** One step serves all reads, so none does much of a step's work for itself. */
    private boolean isLeftToSteps(long[] cut) {
        long rows = live.rowsUpTo(cut);
        long fewRows = tailRows / (marks.size() > 1 ? FREE_TAIL_DIVISOR : 1);
        return (rows > fewRows || marks.cpuNanosFor(rows) > DEAR_NANOS)
                && following.error().isEmpty();
    }

    /** Whether one read may scan these ranges at little cost. Those that span a change of leader count as large. */
    public boolean isCheapToScan(PositionRanges ranges) {
        long rows = 0;
        for (int range = 0; range < ranges.size(); range++) {
            rows += ranges.through(range) - ranges.after(range);
        }
        return rows <= tailRows / FREE_TAIL_DIVISOR;
    }

    /** While the stage lacks many rows of these ranges, a read may take them from the hot tier only in a turn. */
    public FallbackBudget.Turn takeTurn(PositionRanges tail, Deadline deadline) {
        return fallbackBudget.take(() -> {
            if (deadline.hasPassed()) {
                throw new TidewaterException(ErrorCode.TIMEOUT, "Time ran out while a view or index was far behind");
            }
            return isBehind() && lacksMany(tail);
        });
    }

    private boolean isBehind() {
        return marks.size() > 1 || !state.gaps().isEmpty();
    }

    private boolean lacksMany(PositionRanges tail) {
        long[] reached = state.reached();
        long rows = 0;
        for (int range = 0; range < tail.size(); range++) {
            long lacking = tail.through(range) - Math.max(tail.after(range), reached[tail.partition(range)]);
            // A read never takes a range that is longer than this.
            rows += lacking > tailRows ? 0 : Math.max(0, lacking);
        }
        return rows > tailRows / FREE_TAIL_DIVISOR;
    }
}
