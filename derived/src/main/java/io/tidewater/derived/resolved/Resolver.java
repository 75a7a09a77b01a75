package io.tidewater.derived.resolved;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.node.StageSettings;
import io.tidewater.derived.node.StageThreads;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.derived.piece.PieceSelection;
import io.tidewater.derived.store.SavedPieces;
import io.tidewater.derived.store.StageId;
import io.tidewater.scan.Scans;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.stage.DerivedStages;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The stage {@code resolved} of one table, on the one node that runs it. It follows the table in steps, and answers reads. */
final class Resolver implements AutoCloseable {
    /** While the store is down, reads do not wait for a step that has taken this long. */
    private static final int PATIENCE_MILLIS = 1_000;

    private static final long STEP_MILLIS = 60_000;
    private static final long CUT_MILLIS = 5_000;
    /** After this long without a step, the winners in memory are dropped. */
    private static final long IDLE_MILLIS = 600_000;
    /** Rows of up to this age are looked up within their step, so that reads of recent times never wait for a backfill. */
    private static final long RECENT_MILLIS = 3_600_000;
    /** A resolver that starts on a large table reads the winners from this long before its new rows. */
    private static final long SEEDED_MILLIS = 5_000;
    /** In a table of up to this many rows, all times count as recent. */
    private static final long SMALL_ROWS = 1_000_000;
    /** A resolver that is further behind leaves those rows to its lookups, and goes on from the present. */
    private static final long MAX_ROWS_BEHIND = 100_000_000;
    /** A step that does not fit its memory is tried again with fewer rows. */
    private static final long MAX_STEP_ROWS = 1 << 20;

    private static final long MIN_STEP_ROWS = 1 << 10;

    /** Beyond this many bytes of the dead rows' partials, or fewer on a small node, a view is computed from rows. */
    private static final long MAX_PARTIALS_BYTES = 24 << 20;

    /**
     * What a node's resolvers share.
     *
     * @param answering they are few, since an answer can take much heap, and a late step ends the waits of hundreds of reads
     * @param holders the tasks of those that have winners in memory
     */
    record Shared(
            StageDependencies parts,
            Supplier<Cuts> cuts,
            StageThreads workers,
            Threads stepping,
            Threads lookingUp,
            Threads saving,
            Threads answering,
            SavedPieces saved,
            ViewPartials partials,
            Set<Task> holders,
            LongAdder saves,
            LongAdder inherited) {
        ResolverBudget budget() {
            return ResolverBudget.of(parts.node().bytesFor(MemoryShare.RESOLVERS) / Math.max(1, holders.size()));
        }

        long maxListBytes() {
            return budget().listBytes();
        }
    }

    private record Loaded(ResolvedChain chain, ResolverMaintenance maintenance) {}

    private record Waiting(ResolvedBoundary cut, CompletableFuture<Loaded> reached) {}

    private final StageId id;
    private final Shared shared;
    private final StageDependencies parts;
    private final Scans urgent;
    private final Task stepping;
    private final long stepMillis;
    private final Queue<Waiting> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isAsked = new AtomicBoolean(true);
    private final AtomicInteger listedDelete = new AtomicInteger();

    /** The last DELETE that an earlier resolver may have listed. Until the first fresh cut, that can be any. */
    private volatile int inheritedDelete = Integer.MAX_VALUE;

    private volatile @Nullable Loaded loaded;
    private volatile boolean hasLostPieces;
    private volatile boolean isClosed;
    /** Until when reads wait for the step that is under way, if there is one. */
    private volatile @Nullable Deadline patience;

    private long revision = -1;

    // Owned by the task.
    private @Nullable StepResolver stepper;
    private long stepRows = MAX_STEP_ROWS / 4;
    /** The fresh cut that the last step stopped short of, if it did. */
    private @Nullable ResolvedBoundary goal;

    private Deadline nextStep = Deadline.afterMillis(0);
    private boolean lookupsFailed;

    /** Whether the last cut left out a partition that did not answer. */
    private boolean hasLaggards;

    private Deadline idleFrom = Deadline.afterMillis(0);

    Resolver(StageId id, Shared shared) {
        this.id = id;
        this.shared = shared;
        this.parts = shared.parts();
        urgent = (request, deadline) -> shared.parts().scans().scan(request.asUrgent(), deadline);
        stepMillis = parts.node().settings().get(StageSettings.STEP);
        stepping = parts.node().background().task("Resolving new rows", id.tableId(), shared.stepping(), this::run);
    }

    StageId id() {
        return id;
    }

    long unsavedPieces() {
        Loaded known = loaded;
        return known != null
                ? known.chain.pieces().stream()
                        .filter(piece -> !piece.isSaved())
                        .count()
                : 0;
    }

    /** One thread at a time calls it. */
    void follow(TableDefinition table) {
        if (table.revision() != revision) {
            revision = table.revision();
            wake();
        }
    }

    private void wake() {
        isAsked.set(true);
        stepping.wake();
        Loaded known = loaded;
        if (known != null) {
            known.maintenance.wake();
        }
    }

    /**
     * How far every dead row is listed. It has no positions while a DELETE's rows are not, since those can lie anywhere. Whoever asks
     * waits for more, so a step follows.
     */
    DerivedStages.Progress progress() {
        isAsked.set(true);
        stepping.wakeAfter(stepMillis);
        Loaded known = loaded;
        if (known == null) {
            return new DerivedStages.Progress(new long[0], stepping.error());
        }
        ResolvedBoundary watermark = known.chain.watermark().orElseGet(() -> ResolvedBoundary.startOf(table()));
        boolean lacksDelete = watermark.deletions() < table().deletions().size();
        String reason = Stream.of(
                        stepping.error(),
                        known.maintenance.error(),
                        lacksDelete ? "it is listing the rows of a DELETE" : "",
                        watermark.covers(known.chain.end()) ? "" : "it is looking up the keys of late rows")
                .filter(text -> !text.isEmpty())
                .findFirst()
                .orElse("");
        return new DerivedStages.Progress(lacksDelete ? new long[0] : watermark.positions(), reason);
    }

    /** See {@link ResolverProtocol#LISTED_DELETE}. A step follows, as after {@link #progress}. */
    int lastListedDelete() {
        isAsked.set(true);
        stepping.wakeAfter(stepMillis);
        Loaded known = loaded;
        int count = known == null
                ? 0
                : known.chain.watermark().map(ResolvedBoundary::deletions).orElse(0);
        int listed = listedDelete.accumulateAndGet(table().rankOfDelete(count), Math::max);
        if (listed < inheritedDelete) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The resolver has not caught up with earlier DELETEs");
        }
        return listed;
    }

    /** It waits for a step to reach the cut, unless steps are failing or slow. */
    CompletableFuture<ResolverProtocol.Answer> answer(ResolverProtocol.Question question) {
        Deadline deadline = Deadline.afterMillis(question.timeoutMillis());
        Waiting read = new Waiting(question.cut(), new CompletableFuture<>());
        waiting.add(read);
        endWaits();
        if (!read.reached.isDone()) {
            isAsked.set(true);
            stepping.wake();
            Deadline until = patience;
            if (isClosed
                    || !stepping.error().isEmpty()
                    || (until != null && until.hasPassed() && parts.store().isKnownDown())) {
                read.reached.completeExceptionally(behind());
            }
        }
        return read.reached.thenApplyAsync(known -> answer(question, known, deadline), shared.answering());
    }

    /** The pieces as they are now, or else as the store has them. It blocks. */
    ResolvedChain.Held pieces() {
        Loaded known = loaded;
        return (known != null
                        ? known.chain
                        : new ResolvedChain(
                                ResolvedBoundary.startOf(table()),
                                new SavedChain(table(), id, parts, shared.saved()).load(table())))
                .hold();
    }

    void doubt(List<String> keys) {
        Loaded known = loaded;
        if (known != null) {
            known.maintenance.doubt(keys);
        }
    }

    private ResolverProtocol.Answer answer(ResolverProtocol.Question question, Loaded known, Deadline deadline) {
        if (deadline.hasPassed()) {
            throw behind();
        }
        try (ResolvedChain.Held held = known.chain.hold()) {
            DeadAtCut dead = DeadAtCut.of(
                    held.pieces,
                    question.cut(),
                    question.times(),
                    () -> parts.resolveTools().ranksAt(table(), question.cut().cut(), deadline));
            return new ResolverProtocol.Answer(
                    question.wantsLists() || dead.gap() != null ? dead.lists() : List.of(),
                    dead.gap(),
                    dead.floorMicros(),
                    question.selection() == null || !hasPartials(held.pieces, question)
                            ? null
                            : partialsOf(
                                    dead,
                                    held.packer,
                                    question.viewId(),
                                    question.selection(),
                                    known.maintenance,
                                    deadline),
                    weightOf(held.pieces));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Pieces beyond the cut count too: before level 7, a view's pieces left out a dead row on which it failed, though it lives at the cut. */
    private static boolean hasPartials(List<ResolvedPiece> chain, ResolverProtocol.Question question) {
        return chain.stream()
                .allMatch(piece -> piece.hasPartialsOf(question.viewId())
                        || !piece.summary().deadTimes().overlaps(question.times()));
    }

    private @Nullable List<ColumnBatch> partialsOf(
            DeadAtCut dead,
            @Nullable RowPacker packer,
            long viewId,
            PieceSelection selection,
            ResolverMaintenance maintenance,
            Deadline deadline)
            throws IOException {
        TableDefinition table = table();
        PieceKind view = shared.partials().viewsOf(table).get(viewId);
        if (view == null) {
            return null;
        }
        ViewPartials.Selected selected = shared.partials()
        .new Selected(
                selection, Math.min(MAX_PARTIALS_BYTES, parts.node().memory().stepBytes() / 8));
        for (ResolvedPiece each : dead.pieces()) {
            try (Piece piece =
                    maintenance.open(Objects.requireNonNull(each.partials().get(viewId)), deadline)) {
                if (!selected.add(piece)) {
                    return null;
                }
            }
        }
        if (dead.rest().dead.end > 0) {
            try (Piece piece = shared.partials()
                    .build(
                            view,
                            table,
                            Objects.requireNonNull(packer),
                            dead.rest().dead,
                            selection.rowFilters(),
                            deadline)) {
                if (piece == null || !selected.add(piece)) {
                    return null;
                }
            }
        }
        return selected.finish();
    }

    private long run() throws IOException {
        if (!nextStep.hasPassed()) {
            return nextStep.remainingMillis();
        }
        if (isAsked.getAndSet(false)) {
            long startMillis = Deadline.nowMillis();
            patience = Deadline.afterMillis(PATIENCE_MILLIS);
            List<Waiting> earlier = List.copyOf(waiting);
            try {
                step(load());
            } catch (IOException | RuntimeException e) {
                isAsked.set(true);
                failWaits();
                throw e;
            } finally {
                patience = null;
            }
            endWaits();
            if (hasLaggards && goal == null) {
                earlier.forEach(read -> read.reached.completeExceptionally(behind()));
            }
            // Reads that keep coming would otherwise get a step each, and each step's lookups cost a pass over the hot
            // tier.
            nextStep = Deadline.afterMillis(
                    goal != null ? 0 : Math.min(2 * stepMillis, 3 * (Deadline.nowMillis() - startMillis)));
            if (goal != null) {
                isAsked.set(true);
                return 0;
            }
        }
        if (idleFrom.hasPassed() || isClosed) {
            stepper = null;
            countAsHolder(false);
            return Task.SLEEP;
        }
        if (stepper != null) {
            stepper.fit(shared.budget());
        }
        return idleFrom.remainingMillis();
    }

    private Loaded load() {
        Loaded known = loaded;
        if (known != null && !hasLostPieces) {
            return known;
        }
        hasLostPieces = false;
        goal = null;
        stepper = null;
        replace(null);
        TableDefinition table = table();
        SavedChain store = new SavedChain(table, id, parts, shared.saved());
        boolean isProvisional = parts.store().isKnownDown();
        ResolvedChain chain =
                new ResolvedChain(ResolvedBoundary.startOf(table), isProvisional ? List.of() : store.load(table));
        shared.inherited().add(store.isHeir() ? chain.pieces().size() : 0);
        known = new Loaded(
                chain, new ResolverMaintenance(id.tableId(), shared, chain, store, isProvisional, this::startAgain));
        replace(known);
        known.maintenance.wake();
        return known;
    }

    private void startAgain() {
        hasLostPieces = true;
        wake();
    }

    private void step(Loaded known) throws IOException {
        ResolvedBoundary from = known.chain.end();
        boolean isCatchingUp = goal != null;
        Cut fresh = goal == null ? freshCut() : goal.cut();
        goal = null;
        TableDefinition table = table();
        if (table.schema().version() < fresh.schemaVersion()) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE, "This node has not yet heard of the table's last change");
        }
        if (inheritedDelete == Integer.MAX_VALUE) {
            inheritedDelete = table.rankOfDelete(table.deletions().size() + fresh.edits());
        }
        Deadline soon = Deadline.afterMillis(CUT_MILLIS);
        ResolvedBoundary to = ResolvedBoundary.of(
                table, fresh.join(from.cut()).withFloors(fresh.floors()), parts.resolveTools(), soon);
        if (from.covers(to)) {
            return;
        }
        if (table.primaryKey() == null) {
            // Only an edit tells whether any of its rows has no time.
            List<Deletion> deleted = parts.resolveTools().deletedBetween(table, from.deletions(), to.deletions(), soon);
            TimeRange times =
                    deleted.stream().allMatch(Deletion::marksAll) ? TimeRange.hiddenBy(deleted) : TimeRange.ALL;
            known.chain.append(ResolvedPiece.unresolved(from, to, 1, times), 0);
        } else {
            requireSurvived(from, to);
            countAsHolder(true);
            idleFrom = Deadline.afterMillis(IDLE_MILLIS);
            ResolverBudget budget = shared.budget();
            if (known.chain.pieces().stream()
                            .filter(piece -> !piece.isSaved())
                            .mapToLong(piece -> piece.summary().dead().sizeBytes())
                            .sum()
                    > budget.listBytes()) {
                throw new TidewaterException(
                        ErrorCode.UNAVAILABLE, "Too many lists of dead rows are waiting to be saved");
            }
            ResolvedPiece piece = to.rowsSince(from) > MAX_ROWS_BEHIND
                    ? skip(from, to)
                    : resolve(table, known.chain, from, from.toward(to, table, stepRows), budget);

            if (stepRows < MIN_STEP_ROWS) {
                stepRows = MIN_STEP_ROWS;
                piece = skip(from, to);
            }
            if (piece != null) {
                known.chain.append(piece, budget.contestedBytes());
            }
            goal = known.chain.end().covers(to) ? null : to;
            // Reads may have come since the goal was set.
            isAsked.compareAndSet(false, isCatchingUp);
        }
        known.maintenance.wake();
    }

    /** A new epoch may follow the loss of rows that unsaved pieces have counted. */
    private void requireSurvived(ResolvedBoundary from, ResolvedBoundary to) {
        try {
            if (!to.hasEpochsOf(from)) {
                chooseCut(
                        List.of(Token.of(
                                List.of(to.cut().withEdits(0).withPositions(to.positionsOfEndedEpochs(from))))),
                        hasLaggards);
            }
        } catch (TidewaterException e) {
            if (!e.code().isTransient()) {
                hasLostPieces = true;
            }
            throw e;
        }
    }

    /** Leaves all these rows to the maintenance. */
    private ResolvedPiece skip(ResolvedBoundary from, ResolvedBoundary to) {
        stepper = null;
        return ResolvedPiece.unresolved(from, to, to.rowsSince(from), TimeRange.ALL);
    }

    /** Null if the step does not fit its memory. */
    private @Nullable ResolvedPiece resolve(
            TableDefinition table,
            ResolvedChain chain,
            ResolvedBoundary from,
            ResolvedBoundary to,
            ResolverBudget budget)
            throws IOException {
        Deadline deadline = Deadline.afterMillis(STEP_MILLIS);
        Map<Long, PieceKind> views = shared.partials().viewsOf(table);
        RowPacker packer = RowPacker.of(
                table,
                views.values().stream()
                        .flatMap(view -> view.inputColumns(table).stream())
                        .map(Column::fieldId)
                        .collect(Collectors.toSet()));
        boolean isSmall = weightOf(chain.pieces()) <= SMALL_ROWS;
        // It is put back only if the step succeeds.
        StepResolver current = stepper;
        stepper = null;

        if (current == null || !current.packer().equals(packer)) {
            chain.packAs(packer);
            current = newStepper(table, packer, from, to, isSmall, deadline);
        }
        lookupsFailed &= parts.store().isKnownDown();
        TimeRange lookedUp = lookupsFailed ? TimeRange.NONE : isSmall ? TimeRange.ALL : recentTimes(table);
        StepResolver.Step step = current.take(table, from, to, lookedUp, budget, deadline);
        if (step == null) {
            stepRows = Math.min(stepRows, to.rowsSince(from)) / 4;
            return null;
        }
        // A small step says little about a large one.
        if (to.rowsSince(from) >= stepRows / 4) {
            stepRows = Math.clamp(
                    to.rowsSince(from) * budget.stepBytes() / (2 * step.sizeBytes() + 1), MIN_STEP_ROWS, MAX_STEP_ROWS);
        }
        lookupsFailed |= step.lookupsFailed();
        chain.noteLateRows(step.unreadRows());
        Map<Long, ResolvedPiece.Partials> partials = new HashMap<>();
        for (Map.Entry<Long, PieceKind> view :
                step.deaths().dead.end == 0 ? Map.<Long, PieceKind>of().entrySet() : views.entrySet()) {
            try {
                Piece piece = shared.partials()
                        .build(view.getValue(), table, packer, step.deaths().dead, List.of(), deadline);
                if (piece != null) {
                    partials.put(view.getKey(), new ResolvedPiece.Partials(piece, null));
                }
            } catch (TidewaterException _) {
                // The maintenance makes the partials that a piece lacks, and reports why it cannot.
            }
        }
        stepper = current;
        return ResolvedPiece.of(from, to, step, partials);
    }

    /** It holds all times, or else those that new rows have, or else those to come, or none. */
    private StepResolver newStepper(
            TableDefinition table,
            RowPacker packer,
            ResolvedBoundary from,
            ResolvedBoundary to,
            boolean isSmall,
            Deadline deadline) {
        List<TimeRange> choices =
                new ArrayList<>(isSmall || table.timeColumn().isEmpty() ? List.of(TimeRange.ALL) : List.of());
        if (table.timeColumn().isPresent()) {
            long margin = TimeRange.at(table, TimeUnit.MILLISECONDS.toMicros(SEEDED_MILLIS) + 1) - 1;
            Stream.of(recentTimes(table), TimeRange.ALL)
                    .flatMapToLong(times -> StepResolver.usualTime(table, from, to, times, urgent, deadline).stream())
                    .findFirst()
                    .ifPresent(usual -> choices.add(TimeRange.from(Math.max(usual, Long.MIN_VALUE + margin) - margin)));
            choices.add(since(table, 0));
        }
        for (TimeRange held : choices) {
            StepResolver next = new StepResolver(packer, urgent, parts.resolveTools(), held);
            if (next.seed(table, to.cut().withPositions(from.positions()), shared.budget(), deadline)) {
                return next;
            }
        }
        return new StepResolver(packer, urgent, parts.resolveTools(), TimeRange.NONE);
    }

    static long weightOf(List<ResolvedPiece> pieces) {
        return pieces.stream().mapToLong(piece -> piece.summary().weight()).sum();
    }

    static TimeRange recentTimes(TableDefinition table) {
        // Without a primary key, rows may have no time, and no range of times would find them.
        return table.primaryKey() == null ? TimeRange.ALL : since(table, RECENT_MILLIS);
    }

    private static TimeRange since(TableDefinition table, long ageMillis) {
        return TimeRange.from(
                TimeRange.at(table, TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis() - ageMillis)));
    }

    /** A partition that does not answer stays where the chain has it, and so holds back no other. */
    private Cut freshCut() {
        boolean mayLeaveOut = hasLaggards;
        // It stays so if the choice fails.
        hasLaggards = true;
        Cuts.Chosen chosen = chooseCut(List.of(), mayLeaveOut);
        hasLaggards = !chosen.behind().isEmpty();
        return chosen.cut();
    }

    private Cuts.Chosen chooseCut(List<Token> after, boolean staleOk) {
        Deadline deadline = Deadline.afterMillis(CUT_MILLIS);
        return deadline.await(shared.cuts().get().choose(id.tableId(), after, List.of(), staleOk, deadline));
    }

    private void endWaits() {
        Loaded known = loaded;
        ResolvedBoundary end = known == null ? null : known.chain.end();
        waiting.removeIf(read -> read.reached.isDone()
                || (known != null && end != null && end.covers(read.cut) && read.reached.complete(known)));
    }

    private void failWaits() {
        for (Waiting read = waiting.poll(); read != null; read = waiting.poll()) {
            read.reached.completeExceptionally(behind());
        }
    }

    private static TidewaterException behind() {
        return new TidewaterException(ErrorCode.UNAVAILABLE, "The resolver is behind");
    }

    private void countAsHolder(boolean holds) {
        if (!holds) {
            shared.holders().remove(stepping);
        } else if (shared.holders().add(stepping)) {
            // Those without new rows must make room too.
            shared.holders().forEach(other -> other.wakeAfter(PATIENCE_MILLIS));
        }
    }

    private TableDefinition table() {
        return parts.cluster().state().table(id.tableId()).definition();
    }

    private synchronized void replace(@Nullable Loaded next) {
        Loaded old = loaded;
        loaded = next;
        if (old != null) {
            old.maintenance.close();
            List<ResolvedPiece> pieces = old.chain.pieces();
            old.chain.close();
            if (isClosed) {
                shared.workers()
                        .runSoon(() -> pieces.stream()
                                .flatMap(ResolvedPiece::savedPartials)
                                .forEach(shared.saved()::forget));
            }
        }
        if (isClosed && next != null) {
            replace(null);
        }
    }

    @Override
    public void close() {
        isClosed = true;
        stepping.close();
        replace(null);
        countAsHolder(false);
        failWaits();
    }
}
