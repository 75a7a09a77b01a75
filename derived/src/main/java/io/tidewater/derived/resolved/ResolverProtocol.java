package io.tidewater.derived.resolved;

import io.tidewater.core.Since;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.derived.piece.PieceSelection;
import io.tidewater.derived.store.StageId;
import io.tidewater.scan.RowList;
import io.tidewater.spi.stage.DerivedStages;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What other nodes ask a table's resolver. */
final class ResolverProtocol {
    static final Method<Question, Answer> DEAD_ROWS =
            Method.of(640, "dead rows", Method.Lane.BULK, Question.class, Answer.class);
    /** It also tells the resolver that there are new rows. */
    static final Method<StageId, DerivedStages.Progress> PROGRESS = Method.of(
                    641, "resolver's progress", Method.Lane.CONTROL, StageId.class, DerivedStages.Progress.class)
            .withDetours();

    static final Method<Doubt, Empty> DOUBT = Method.of(642, "doubt lists", Method.Lane.BULK, Doubt.class, Empty.class);

    /** See {@link DerivedStages#lastListedDelete}. */
    @Since(6)
    static final Method<StageId, Integer> LISTED_DELETE = Method.of(
                    643, "last listed DELETE", Method.Lane.CONTROL, StageId.class, Integer.class)
            .withDetours();

    private ResolverProtocol() {}

    /**
     * @param viewId the storage ID of the view whose partials are wanted, or 0
     * @param selection which of them, if any
     */
    record Question(
            StageId stage,
            ResolvedBoundary cut,
            TimeRange times,
            long viewId,
            @Nullable PieceSelection selection,
            boolean wantsLists,
            int timeoutMillis) {}

    /**
     * A {@link DeadAtCut} as it travels.
     *
     * @param lists none unless they were wanted or there is a gap
     * @param partials those of the listed rows. Null if they were not wanted, are too many, or have not all been made
     * @param weight that of the whole chain
     */
    record Answer(
            List<RowList> lists,
            @Nullable UnresolvedRange gap,
            long floorMicros,
            @Nullable List<ColumnBatch> partials,
            long weight) {}

    record Doubt(StageId stage, List<String> keys) {}
}
