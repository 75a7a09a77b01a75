package io.tidewater.query.stage;

import io.tidewater.core.Cut;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.query.engine.Input;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.HotTier;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Makes one piece in each step from the new rows of all partitions that this node leads. It reads only the hot tier and
 * never waits for the store: a partition that needs files, or whose rows fail, goes to the {@link CatchUp}.
 */
final class Follower implements Duty.Task {
    private final long tableId;
    private final PieceKind kind;
    private final HotTier hotTier;
    private final StageState state;
    private final PieceMaker maker;
    private final CatchUp catchUp;
    private final Consumer<Piece> append;

    Follower(
            long tableId,
            PieceKind kind,
            HotTier hotTier,
            StageState state,
            PieceMaker maker,
            CatchUp catchUp,
            Consumer<Piece> append) {
        this.tableId = tableId;
        this.kind = kind;
        this.hotTier = hotTier;
        this.state = state;
        this.maker = maker;
        this.catchUp = catchUp;
        this.append = append;
    }

    @Override
    public long run() throws IOException {
        if (!state.isLoaded()) {
            return Duty.SLEEP;
        }
        PositionRanges wanted = state.backlog(hotTier.ledPositions(tableId), partition -> !catchUp.has(partition));
        if (wanted.isEmpty()) {
            return Duty.SLEEP;
        }
        try (HotRows rows = hotTier.pin(tableId, wanted)) {
            LiveStep step = LiveStep.plan(
                    wanted, rows.covered(), rows.batches(), kind.limits().liveStepBytes());
            catchUp.take(step.cold());
            if (!step.ranges().isEmpty()) {
                build(step);
            }
            return step.hasMore() ? 0 : Duty.SLEEP;
        }
    }

    private void build(LiveStep step) throws IOException {
        TableDefinition table = maker.table();
        PieceMaker.requireKnownColumns(highestFieldId(step), table);
        Input rows = step.batches().isEmpty()
                ? null
                : new Input.TableRows(kind.inputColumns(table), step.batches(), List.of(), null);
        try {
            append.accept(maker.build(rows, step.ranges(), Cut.NO_FLOOR, table));
        } catch (TidewaterException e) {
            if (e.code().isTransient()) {
                throw e;
            }
            catchUp.take(step.ranges());
        }
    }

    private static int highestFieldId(LiveStep step) {
        int highest = 0;
        for (HotBatch hot : step.batches()) {
            ColumnBatch batch = hot.batch();
            for (int index = 0, count = batch.columnCount(); index < count; index++) {
                highest = Math.max(highest, batch.fieldId(index));
            }
        }
        return highest;
    }
}
