package io.tidewater.derived.build;

import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.scan.engine.Input;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.HotTier;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Task;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Makes one piece for each of the {@link Marks}, from the new rows of all partitions that this node leads. It reads
 * only the hot tier and never waits for the store: a partition that needs files, or whose rows fail, goes to the {@link
 * CatchUp}.
 */
final class LiveBuilder implements Task.Step {
    /** What a mark still has after so many steps is a backlog, and goes with the next so as not to delay other partitions. */
    private static final int MAX_STEPS_FOR_MARK = 4;

    private final long tableId;
    private final Marks marks;
    private final PieceKind kind;
    private final HotTier hotTier;
    private final DerivationState state;
    private final PieceMaker maker;
    private final CatchUp catchUp;
    private final Consumer<Piece> append;
    private int stepsForMark;
    private long backlogRowsDone;
    private volatile String progress = "";

    LiveBuilder(
            long tableId,
            Marks marks,
            PieceKind kind,
            HotTier hotTier,
            DerivationState state,
            PieceMaker maker,
            CatchUp catchUp,
            Consumer<Piece> append) {
        this.tableId = tableId;
        this.marks = marks;
        this.kind = kind;
        this.hotTier = hotTier;
        this.state = state;
        this.maker = maker;
        this.catchUp = catchUp;
        this.append = append;
    }

    @Override
    public long run() throws IOException {
        long[] mark = marks.oldest();
        if (mark == null) {
            return Task.SLEEP;
        }
        PositionRanges wanted = state.backlog(mark, partition -> !catchUp.has(partition));
        boolean hasMore = !wanted.isEmpty() && step(wanted);
        if (!hasMore) {
            backlogRowsDone = 0;
            progress = "";
        }
        if (hasMore && (++stepsForMark < MAX_STEPS_FOR_MARK || marks.size() == 1)) {
            marks.noteProgress();
        } else {
            stepsForMark = 0;
            marks.passOldest();
        }
        return marks.size() > 0 ? 0 : Task.SLEEP;
    }

    /** Returns whether hot rows were left for another step. */
    private boolean step(PositionRanges wanted) throws IOException {
        try (HotRows rows = hotTier.pin(tableId, wanted)) {
            LiveStep step = LiveStep.plan(
                    wanted, rows.covered(), rows.batches(), kind.limits().liveStepBytes());
            catchUp.take(step.cold());
            if (!step.ranges().isEmpty()) {
                build(step);
            }
            if (step.hasMore()) {
                long allRows = backlogRowsDone + rowCount(rows.batches());
                backlogRowsDone += rowCount(step.batches());
                progress = "Backfilling" + CatchUp.progress(backlogRowsDone, allRows);
            }
            return step.hasMore();
        }
    }

    private static long rowCount(List<HotBatch> batches) {
        return batches.stream().mapToLong(HotBatch::rowCount).sum();
    }

    /** How far it is with a backlog in the hot tier, or empty if there is none. Any thread may call. */
    String reason() {
        return progress;
    }

    private void build(LiveStep step) throws IOException {
        TableDefinition table = maker.table();
        Input rows = step.batches().isEmpty()
                ? null
                : new Input.TableRows(kind.inputColumns(table), step.batches(), List.of());
        try {
            append.accept(maker.build(rows, step.ranges(), Floors.NO_TIME, table));
        } catch (TidewaterException e) {
            if (e.code().isTransient()) {
                throw e;
            }
            catchUp.take(step.ranges());
        }
    }
}
