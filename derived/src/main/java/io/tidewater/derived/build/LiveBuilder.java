package io.tidewater.derived.build;

import io.tidewater.derived.piece.Piece;
import io.tidewater.spi.task.Task;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.Consumer;

/**
 * Makes one piece for each of the {@link StepTargets}, from the new rows of all partitions that this node leads. It reads
 * only the hot tier, and never waits or looks back: rows that have left it, or that fail, stay behind as a gap for the
 * {@link CatchUp}.
 */
final class LiveBuilder implements Task.Step {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final StepTargets marks;
    private final DerivationState state;
    private final PieceMaker maker;
    private final CatchUp catchUp;
    private final Consumer<Piece> append;
    private final Runnable onGaps;

    /** So many that a read whose cut lies among them can take them for itself. */
    private final long fewRows;

    LiveBuilder(
            StepTargets marks,
            DerivationState state,
            PieceMaker maker,
            CatchUp catchUp,
            Consumer<Piece> append,
            Runnable onGaps,
            long fewRows) {
        this.fewRows = fewRows;
        this.marks = marks;
        this.state = state;
        this.maker = maker;
        this.catchUp = catchUp;
        this.append = append;
        this.onGaps = onGaps;
    }

    /** How many rows up to these positions steps have yet to take. */
    long rowsUpTo(long[] positions) {
        return CatchUpRanges.rowsAtLeast(state.slice(positions).onlyPartitions(catchUp::wantsNewRows));
    }

    @Override
    public long run() throws IOException {
        long againMillis = step();
        marks.weigh(this::rowsUpTo);
        return againMillis;
    }

    private long step() throws IOException {
        marks.joinOldest(later -> state.hasPassedEpochsOf(later) && rowsUpTo(later) <= fewRows);
        long[] mark = marks.oldest();
        if (mark == null) {
            return Task.SLEEP;
        }
        long cpuBefore = THREADS.getCurrentThreadCpuTime();
        Piece piece = maker.buildFromHotTier(state.slice(mark).onlyPartitions(catchUp::wantsNewRows));
        if (piece != null) {
            long rows = CatchUpRanges.rowsAtLeast(piece.ranges());
            append.accept(piece);
            marks.noteProgress(rows, THREADS.getCurrentThreadCpuTime() - cpuBefore);
            if (rowsUpTo(mark) > 0) {
                return 0;
            }
        }
        if (state.pass(mark)) {
            onGaps.run();
        }
        marks.passOldest();
        return marks.size() > 0 ? 0 : Task.SLEEP;
    }
}
