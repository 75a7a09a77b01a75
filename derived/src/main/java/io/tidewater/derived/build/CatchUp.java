package io.tidewater.derived.build;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Fills the gaps that the {@link LiveBuilder} leaves, from the hot tier where it can and else from files. New rows do not
 * add to its work, so it ends however slow it is. History, and any other large gap, is left to the {@link Backfill}.
 * A failing partition is singled out and tried again on its own, so it delays
 * no other. A view passes the rows on which its SQL fails, with pieces that name them as {@linkplain Piece#uncomputed uncomputed}.
 */
final class CatchUp implements Task.Step {

    private static final long POLL_MILLIS = 500;
    private static final int MAX_UNSAVED_PIECES = 4;

    /** Nothing tells how large a piece some rows will make, so steps start small and grow. */
    private static final int FIRST_STEP_DIVISOR = 8;

    /** Each takes dozens of scans to find. Once a step has so many, its other failing parts stay uncomputed as they are. */
    private static final int MAX_SINGLED_OUT_ROWS = 8;

    /** What a catch-up tells its stage. */
    interface Listener {
        void fill(Piece piece);

        /** It is about to plan a read of files. Another node may have saved the pieces that seem to be missing. */
        void beforeReadingFiles();

        /** Asks that these durable ranges become a layer. It returns false if the cluster's feature level has none. */
        boolean leaveToBackfill(PositionRanges ranges);
    }

    private final DerivationState state;
    private final PieceMaker maker;
    private final HistoricalRows history;
    private final PieceKind.Limits limits;
    private final PieceKind kind;
    private final Listener listener;
    private final PartitionBackoff failures = new PartitionBackoff();

    private long stepRows;
    private CatchUpRanges backlog = CatchUpRanges.EMPTY;
    private long doneRows;
    private int uncomputedInStep;

    /** If new rows keep failing, they are taken a few times a second and not one step after another. */
    private Deadline restUntil = Deadline.afterMillis(0);

    private volatile String progress = "";

    CatchUp(DerivationState state, PieceMaker maker, HistoricalRows history, PieceKind kind, Listener listener) {
        this.state = state;
        this.maker = maker;
        this.history = history;
        this.kind = kind;
        this.limits = kind.limits();
        this.stepRows = Math.max(1, limits.backfillStepRows() / FIRST_STEP_DIVISOR);
        this.listener = listener;
    }

    /** A piece cannot be saved until the gaps before it are filled. Any thread may call. */
    boolean wantsNewRows(int partition) {
        return !failures.has(partition);
    }

    /** Any thread may call. */
    boolean hasGapsWorthAwaiting() {
        return !state.gaps().onlyPartitions(this::wantsNewRows).isEmpty();
    }

    /** Why there are gaps, or empty if there are none. Any thread may call. */
    String reason() {
        String failure = failures.reason();
        return !failure.isEmpty() || state.gaps().isEmpty() ? failure : "Backfilling" + progress;
    }

    @Override
    public long run() throws IOException {
        failures.keepOnly(partitionsOf(state.gaps()));
        if (dueGaps().isEmpty()) {
            backlog = CatchUpRanges.EMPTY;
            doneRows = 0;
            progress = "";
            return failures.reason().isEmpty() ? Task.SLEEP : POLL_MILLIS;
        }
        if (!restUntil.hasPassed()) {
            return restUntil.remainingMillis();
        }
        long readyBytes = UnsavedChain.sizeBytes(
                UnsavedChain.followingOn(state.links(), state.manifest().boundary()));
        Piece hot = buildFromHotTier();
        if (hot != null) {
            doneRows += CatchUpRanges.rowsAtLeast(hot.ranges());
            listener.fill(hot);
            noteProgress(CatchUpRanges.rowsAtLeast(state.gaps()));
        } else if (readyBytes > MAX_UNSAVED_PIECES * limits.fullBytes()) {
            progress = ": waiting for the store to take its pieces";
            return POLL_MILLIS;
        } else {
            fillFromFiles();
        }
        return 0;
    }

    /** Later gaps do not wait for one that needs files, or their rows would leave the hot tier too. */
    private @Nullable Piece buildFromHotTier() throws IOException {
        PositionRanges left = allUnplanned();
        while (!left.isEmpty()) {
            PositionRanges first = DerivationState.firstOfEach(left);
            for (PositionRanges group : state.byGroup(first)) {
                Piece piece = maker.buildFromHotTier(group);
                if (piece != null) {
                    return piece;
                }
            }
            left = left.minus(first);
        }
        return null;
    }

    /** Every gap of the partitions that have not failed, and have no steps planned. */
    private PositionRanges allUnplanned() {
        Set<Integer> partitions = partitionsOf(unplanned().onlyPartitions(this::wantsNewRows));
        return state.certainGaps().onlyPartitions(partitions::contains);
    }

    private void fillFromFiles() throws IOException {
        if (!unplanned().isEmpty()) {
            listener.beforeReadingFiles();
            if (fillSmallGaps()) {
                return;
            }
            CatchUpRanges found = history.measure(unplanned());
            PositionRanges large = worthALayer(found);
            if (!large.isEmpty() && listener.leaveToBackfill(large)) {
                return;
            }
            // Another leader may have left these rows to the backfill while they were measured.
            backlog = backlog.plus(found.only(unplanned()));
        }
        noteProgress(backlog.rowCount());
        if (!backlog.ranges().isEmpty()) {
            uncomputedInStep = 0;
            build(backlog.only(state.byGroup(backlog.ranges()).getFirst()).nextStep(stepRows));
            if (uncomputedInStep > 0 && backlog.ranges().isEmpty()) {
                restUntil = Deadline.afterMillis(POLL_MILLIS);
            }
        }
    }

    /**
     * Many moves leave many gaps, which need separate pieces. A scan of files costs about as much for a few rows as for a step's,
     * so one scan serves them all. It returns whether it has filled any.
     */
    private boolean fillSmallGaps() throws IOException {
        PositionRanges all = allUnplanned();
        PositionRanges few = needsManyPieces(all) ? history.measure(all).firstWithin(stepRows) : PositionRanges.EMPTY;
        if (!needsManyPieces(few)) {
            return false;
        }
        PositionRanges left = few;
        try (HistoricalRows.Copy copy = history.copy(few)) {
            PositionRanges next = state.gapsToFill().intersect(left);
            while (!next.isEmpty()) {
                PositionRanges group = state.byGroup(next).getFirst();
                listener.fill(copy.build(group));
                left = left.minus(group);
                next = state.gapsToFill().intersect(left);
            }
        } catch (TidewaterException e) {
            // Steps single out the rows that fail, or that are too large together.
            if (e.code().isTransient()) {
                throw e;
            }
            stepRows = e.code() == ErrorCode.TOO_LARGE ? Math.max(1, stepRows / 4) : stepRows;
            return false;
        }
        return !left.equals(few);
    }

    private boolean needsManyPieces(PositionRanges gaps) {
        return gaps.size() > partitionsOf(gaps).size() || state.byGroup(gaps).size() > 1;
    }

    /** Every file has rows of many partitions. So the history of all of them is left together, whoever leads them, and is read once. */
    private PositionRanges worthALayer(CatchUpRanges gaps) {
        long[] boundary = state.manifest().boundary();
        long[] durable = history.durable();
        if (durable == null) {
            return PositionRanges.EMPTY;
        }
        PositionRanges unsaved = PositionRanges.between(boundary, Arrays.copyOf(durable, boundary.length));
        PositionRanges own = gaps.ranges().intersect(unsaved);
        IntPredicate isNew = partition -> boundary[partition] == Position.NONE;
        PositionRanges first =
                own.onlyPartitions(isNew).isEmpty() ? PositionRanges.EMPTY : unsaved.onlyPartitions(isNew);
        PositionRanges.Builder adjoining = new PositionRanges.Builder();
        for (int range = 0; range < own.size(); range++) {
            if (own.after(range) == boundary[own.partition(range)]) {
                adjoining.add(own.partition(range), own.after(range), own.through(range));
            }
        }
        PositionRanges later = adjoining.build().minus(first);
        return gaps.only(later).rowCount() > limits.backfillStepRows() ? first.plus(later) : first;
    }

    private void noteProgress(long leftRows) {
        progress = String.format(Locale.ROOT, ": %,d of %,d rows done on this node", doneRows, doneRows + leftRows);
    }

    private PositionRanges dueGaps() {
        long now = Threads.nowMillis();
        return state.gapsToFill().onlyPartitions(partition -> failures.isDue(partition, now));
    }

    /** It first forgets the backlog of each partition that has moved, or whose gap has changed, since it was measured. */
    private PositionRanges unplanned() {
        PositionRanges gaps = dueGaps();
        Set<Integer> stale = partitionsOf(backlog.ranges().minus(gaps));
        backlog = backlog.minus(backlog.ranges().onlyPartitions(stale::contains));
        Set<Integer> planned = partitionsOf(backlog.ranges());
        return gaps.onlyPartitions(partition -> !planned.contains(partition));
    }

    private void build(PositionRanges step) throws IOException {
        if (!failures.isDue(step.partition(0), Threads.nowMillis())) {
            return;
        }
        long rows = backlog.only(step).rowCount();
        try {
            Piece piece = history.build(step);
            long fittingRows = (long) ((double) rows * limits.fullBytes() / piece.sizeBytes());
            if (2 * rows >= stepRows) {
                stepRows = Math.clamp(Math.min(4 * stepRows, fittingRows), 1, limits.backfillStepRows());
            }
            finish(step, piece);
        } catch (TidewaterException e) {
            if (e.code() == ErrorCode.TOO_LARGE && rows > step.size()) {
                stepRows = Math.max(1, rows / 4);
            } else if (e.code().isTransient() || e.code() == ErrorCode.CUT_EXPIRED) {
                throw e;
            } else if (QueryErrors.isDueToSql(e)
                    && kind.passesFailingRows()
                    && (rows <= 1 || uncomputedInStep >= MAX_SINGLED_OUT_ROWS)) {
                uncomputedInStep++;
                finish(step, maker.uncomputed(step, false));
            } else if (step.size() > 1) {
                int middle = step.partition(step.size() / 2);
                build(step.onlyPartitions(partition -> partition < middle));
                build(step.onlyPartitions(partition -> partition >= middle));
            } else {
                narrowOrSetAside(step, e);
            }
        }
    }

    private void finish(PositionRanges step, Piece piece) {
        listener.fill(piece);
        doneRows += backlog.only(step).rowCount();
        backlog = backlog.minus(step);
        Set<Integer> finished = partitionsOf(step);
        finished.removeAll(partitionsOf(backlog.ranges()));
        failures.succeeded(finished);
    }

    /**
     * A leader has no watermark before its start record, so a row after that must not hold back those before it. Nor may dead
     * rows stop a view by failing only together with others, as in a sum.
     */
    private void narrowOrSetAside(PositionRanges failed, TidewaterException cause) throws IOException {
        int partition = failed.partition(0);
        CatchUpRanges rows = backlog.only(failed);
        long start = Position.of(Position.epoch(failed.through(0)), 0);
        if (failed.after(0) < start && start < failed.through(0)) {
            build(PositionRanges.of(partition, failed.after(0), start));
            build(PositionRanges.of(partition, start, failed.through(0)));
        } else if (!QueryErrors.isDueToSql(cause) || !mayPassInParts() || rows.rowCount() <= 1) {
            setAside(partition, failed.after(0), cause);
        } else {
            PositionRanges first = rows.nextStep(rows.rowCount() / 2);
            build(first);
            build(failed.minus(first));
        }
    }

    /** A view that stops at failing rows gains from smaller pieces only if some of those may be dead. */
    private boolean mayPassInParts() {
        TableDefinition table = maker.table();
        return kind.passesFailingRows()
                || (!table.isAppendOnly() && !kind.pieceColumns(table).contains(Column.POSITION));
    }

    private void setAside(int partition, long after, TidewaterException cause) {
        failures.add(partition, cause, Threads.nowMillis());
        backlog = backlog.minus(backlog.ranges().onlyPartitions(other -> other == partition));
        // They could never be saved, nor any later piece of the other partitions in them.
        PositionRanges later = PositionRanges.of(partition, after, Long.MAX_VALUE);
        state.drop(piece -> UnsavedChain.overlap(piece.ranges(), later));
    }

    private static Set<Integer> partitionsOf(PositionRanges ranges) {
        return IntStream.range(0, ranges.size())
                .mapToObj(ranges::partition)
                .collect(Collectors.toCollection(HashSet::new));
    }
}
