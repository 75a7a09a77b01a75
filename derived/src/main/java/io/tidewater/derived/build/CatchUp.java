package io.tidewater.derived.build;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.spi.task.Task;
import java.io.IOException;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Makes pieces for the partitions that the {@link LiveBuilder} cannot: those whose next rows are only in files, and those
 * with a row on which the stage fails. A failing partition is singled out and tried again on its own, so it delays no
 * other. Each goes back to the follower when it has reached the position that it had when it came.
 */
final class CatchUp implements Task.Step {
    private static final long RETRY_FAILED_MILLIS = 15_000;
    private static final long WAIT_FOR_STORE_MILLIS = 500;
    private static final int MAX_UNSAVED_PIECES = 4;

    /** Nothing tells how large a piece some rows will make, so steps start small and grow. */
    private static final int FIRST_STEP_DIVISOR = 32;

    /** What a catch-up tells its stage. */
    interface Listener {
        void append(Piece piece);

        /** Another node may have saved the pieces that seem to be missing. */
        void reloadManifest();

        void wakeCatchUp();

        void wakeFollower();
    }

    private record Failure(String message, long retryAtNanos) {}

    private final DerivationState state;
    private final History history;
    private final Supplier<long[]> replicated;
    private final PieceKind.Limits limits;
    private final Listener listener;
    private final Set<Integer> partitions = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Failure> failures = new ConcurrentSkipListMap<>();

    private long stepRows;
    private Backlog backlog = Backlog.EMPTY;
    private long doneRows;
    private volatile String progress = "";

    CatchUp(
            DerivationState state,
            History history,
            Supplier<long[]> replicated,
            PieceKind.Limits limits,
            Listener listener) {
        this.state = state;
        this.history = history;
        this.replicated = replicated;
        this.limits = limits;
        this.stepRows = Math.max(1, limits.backfillStepRows() / FIRST_STEP_DIVISOR);
        this.listener = listener;
    }

    boolean has(int partition) {
        return partitions.contains(partition);
    }

    /** Any thread may call. */
    void take(PositionRanges ranges) {
        for (int range = 0; range < ranges.size(); range++) {
            partitions.add(ranges.partition(range));
        }
        if (!ranges.isEmpty()) {
            listener.wakeCatchUp();
        }
    }

    /** Why partitions are here, or empty if none is. Any thread may call. */
    String reason() {
        return failures.entrySet().stream()
                .findFirst()
                .map(first -> "Fails on partition %d%s: %s"
                        .formatted(
                                first.getKey(),
                                failures.size() > 1 ? " and %d more".formatted(failures.size() - 1) : "",
                                first.getValue().message))
                .orElse(partitions.isEmpty() ? "" : "Backfilling" + progress);
    }

    @Override
    public long run() throws IOException {
        if (state.unsavedBytes() > MAX_UNSAVED_PIECES * limits.fullBytes()) {
            progress = ": waiting for the store to take its pieces";
            return WAIT_FOR_STORE_MILLIS;
        }
        Set<Integer> due = duePartitions();
        forgetStaleBacklog(due);
        Set<Integer> unplanned = without(due, backlog.ranges());
        if (!unplanned.isEmpty()) {
            listener.reloadManifest();
            PositionRanges ranges = state.backlog(replicated.get(), unplanned::contains);
            if (!ranges.isEmpty()) {
                backlog = backlog.plus(history.survey(ranges));
            }
        }
        progress = progress(doneRows, doneRows + backlog.rowCount());
        Set<Integer> failed = new HashSet<>();
        if (!backlog.ranges().isEmpty()) {
            build(backlog.nextStep(stepRows), failed);
        }
        for (int partition : without(due, backlog.ranges())) {
            if (!failed.contains(partition)) {
                failures.remove(partition);
                partitions.remove(partition);
            }
        }
        listener.wakeFollower();
        if (!backlog.ranges().isEmpty()) {
            return 0;
        }
        doneRows = 0;
        progress = "";
        return failures.isEmpty() ? Task.SLEEP : RETRY_FAILED_MILLIS;
    }

    static String progress(long doneRows, long allRows) {
        return String.format(Locale.ROOT, ": %,d of %,d rows done on this node", doneRows, allRows);
    }

    private Set<Integer> duePartitions() {
        long now = System.nanoTime();
        Set<Integer> due = new HashSet<>(partitions);
        failures.forEach((partition, failure) -> {
            if (failure.retryAtNanos - now > 0 && state.leads(partition)) {
                due.remove(partition);
            }
        });
        return due;
    }

    /** LedPartitions may have moved, or the chain may have been cut back, since a partition's backlog was surveyed. */
    private void forgetStaleBacklog(Set<Integer> due) {
        long[] ends = state.ends();
        PositionRanges planned = backlog.ranges();
        PositionRanges.Builder valid = new PositionRanges.Builder();
        for (int range = 0; range < planned.size(); range++) {
            int partition = planned.partition(range);
            if (due.contains(partition) && state.leads(partition) && ends[partition] == planned.after(range)) {
                valid.add(partition, planned.after(range), planned.through(range));
            }
        }
        backlog = backlog.only(valid.build());
    }

    private void build(PositionRanges step, Set<Integer> failed) throws IOException {
        long rows = backlog.only(step).rowCount();
        try {
            Piece piece = history.build(step);
            long fittingRows = (long) ((double) rows * limits.fullBytes() / piece.sizeBytes());
            if (2 * rows >= stepRows) {
                stepRows = Math.clamp(Math.min(4 * stepRows, fittingRows), 1, limits.backfillStepRows());
            }
            listener.append(piece);
            doneRows += rows;
            backlog = backlog.minus(step);
        } catch (TidewaterException e) {
            if (e.code() == ErrorCode.TOO_LARGE && rows > step.size()) {
                stepRows = Math.max(1, rows / 4);
            } else if (e.code().isTransient() || e.code() == ErrorCode.CUT_EXPIRED) {
                throw e;
            } else if (step.size() > 1) {
                int middle = step.partition(step.size() / 2);
                build(step.onlyPartitions(partition -> partition < middle), failed);
                build(step.onlyPartitions(partition -> partition >= middle), failed);
            } else {
                int partition = step.partition(0);
                long retryAtNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(RETRY_FAILED_MILLIS);
                // Further lines quote the stage's own statement, which the user never wrote.
                String message =
                        String.valueOf(e.getMessage()).lines().findFirst().orElse("");
                failures.put(partition, new Failure(message, retryAtNanos));
                failed.add(partition);
                backlog = backlog.minus(backlog.ranges().onlyPartitions(other -> other == partition));
            }
        }
    }

    private static Set<Integer> without(Set<Integer> partitions, PositionRanges ranges) {
        Set<Integer> rest = new HashSet<>(partitions);
        for (int range = 0; range < ranges.size(); range++) {
            rest.remove(ranges.partition(range));
        }
        return rest;
    }
}
