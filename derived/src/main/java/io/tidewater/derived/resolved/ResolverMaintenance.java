package io.tidewater.derived.resolved;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.node.StageSettings;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.scan.OpenLists;
import io.tidewater.scan.RowList;
import io.tidewater.scan.RowMask;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.Task;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A resolver's background work: it looks up what they have left unresolved, makes the partials of new views, and
 * merges, saves and deletes pieces. These are tasks of their own, so neither a backfill nor a slow store holds up the
 * others.
 */
final class ResolverMaintenance implements AutoCloseable {
    private static final long WORK_MILLIS = 3_600_000;
    private static final long REQUEST_MILLIS = 30_000;
    private static final long RETRY_MILLIS = 100;
    private static final long FAILED_VIEW_MILLIS = 60_000;
    private static final long VERIFY_MILLIS = 600_000;
    /** Fresh cuts lie in the last few steps, and a read goes through the contested rows of each piece that its cut divides. */
    private static final int UNMERGED_STEPS = 8;

    private final long tableId;
    private final Resolver.Shared shared;
    private final StageDependencies parts;
    private final ResolvedChain chain;
    private final SavedChain store;
    private final Runnable startAgain;
    private final LateLookups lookups;
    private final long saveMillis;
    private final long deleteMillis;
    private final Task lookingUpRecent;
    private final Task lookingUp;
    private final Task shortening;
    private final Task saving;
    private final Task sweeping;
    private final Map<Long, Deadline> failedViews = new ConcurrentHashMap<>();

    /** By key, until when a list is kept for the read that has named it. */
    private final Map<String, Deadline> doubtedLists = new ConcurrentHashMap<>();

    private final AtomicBoolean isManifestStale = new AtomicBoolean();

    /** Owned by the lookups of older times. */
    private final LookupPace pace = new LookupPace();

    /** Owned by the sweep. By key, when a list may be checked again. */
    private final Map<String, Deadline> verifiedLists = new HashMap<>();

    /** Whether the chain was begun without the store, whose own must then be neither overwritten nor swept unseen. */
    private volatile boolean isProvisional;

    /** @param startAgain runs when the store has lost one of the chain's objects, or has a better chain */
    ResolverMaintenance(
            long tableId,
            Resolver.Shared shared,
            ResolvedChain chain,
            SavedChain store,
            boolean isProvisional,
            Runnable startAgain) {
        this.isProvisional = isProvisional;
        this.tableId = tableId;
        this.shared = shared;
        this.parts = shared.parts();
        this.chain = chain;
        this.store = store;
        this.startAgain = startAgain;
        this.lookups = new LateLookups(shared);
        saveMillis = parts.node().settings().get(StageSettings.SAVE_INTERVAL);
        deleteMillis = parts.node().settings().get(StageSettings.DELETE_AFTER);
        Background background = parts.node().background();
        lookingUp = background.task("Looking up dead rows", tableId, shared.lookingUp(), this::lookUp);
        lookingUpRecent =
                background.task("Looking up recent dead rows", tableId, shared.stepping(), this::lookUpRecent);
        shortening = background.task("Merging lists of dead rows", tableId, shared.workers().shortening, this::shorten);
        saving = background.task("Saving lists of dead rows", tableId, shared.saving(), this::save);
        sweeping = background
                .task("Deleting old lists of dead rows", tableId, shared.workers().waiting, this::sweep)
                .atMostEvery(deleteMillis);
    }

    void wake() {
        lookingUpRecent.wake();
        lookingUp.wake();
        shortening.wake();
        saving.wakeAfter(saveMillis);
    }

    /** Why lookups fail, or empty. */
    String error() {
        return lookingUpRecent.error().isEmpty() ? lookingUp.error() : lookingUpRecent.error();
    }

    /** Has the store's copies of these lists checked, and kept for a while. */
    void doubt(List<String> keys) {
        keys.forEach(key -> doubtedLists.put(key, Deadline.afterMillis(deleteMillis)));
        sweeping.wake();
    }

    /** Most reads want recent times, so those never wait for the others. */
    private long lookUpRecent() throws IOException {
        TimeRange recent = Resolver.recentTimes(table());
        if (settle(chain.claim(run -> unresolvedIn(run, recent, LateLookups.SLICE_ROWS)), recent)) {
            lookingUp.wake();
            return 0;
        }
        return unresolvedIn(chain.pieces(), recent, LateLookups.SLICE_ROWS).isEmpty() ? Task.SLEEP : RETRY_MILLIS;
    }

    /** It closes the claim, and returns false if that is empty. */
    private boolean settle(ResolvedChain.Held claim, TimeRange times) throws IOException {
        try (claim) {
            if (!claim.pieces.isEmpty()) {
                rewrite(claim, times, claim.pieces.getLast().isSaved(), false);
            }
            return !claim.pieces.isEmpty();
        }
    }

    /** A list takes at most two bytes for each of its rows, and at most a bit for each row of the table. */
    private long maxLookupRows() {
        long listBytes = shared.maxListBytes();
        return Resolver.weightOf(chain.pieces()) / Byte.SIZE <= listBytes
                ? Long.MAX_VALUE
                : Math.max(LateLookups.SLICE_ROWS, listBytes);
    }

    private long lookUp() throws IOException {
        TableDefinition table = table();
        TimeRange recent = Resolver.recentTimes(table);
        long maxRows = maxLookupRows();
        long waitingRows = Resolver.weightOf(unresolvedIn(chain.pieces(), TimeRange.ALL, Long.MAX_VALUE));
        long lateRows = chain.lateRows();
        if (pace.waits(lateRows, Resolver.weightOf(chain.pieces()), waitingRows >= maxRows, Deadline.nowMillis())) {
            return RETRY_MILLIS;
        }
        // Some of a burst has been saved by its end, and two lookups would make two passes.
        UnaryOperator<List<ResolvedPiece>> old = all -> unresolvedIn(
                all.stream()
                        .takeWhile(piece -> !piece.summary().unresolved().overlaps(recent))
                        .toList(),
                TimeRange.ALL,
                maxRows);
        if (settle(chain.claimAny(old), TimeRange.ALL)) {
            pace.lookedUp(lateRows);
            return 0;
        }
        failedViews.values().removeIf(Deadline::hasPassed);
        Set<Long> views = shared.partials().viewsOf(table).keySet();
        Predicate<ResolvedPiece> lacksView =
                piece -> views.stream().anyMatch(view -> !piece.hasPartialsOf(view) && !failedViews.containsKey(view));
        try (ResolvedChain.Held claim = chain.claim(
                run -> run.reversed().stream().filter(lacksView).limit(1).toList())) {
            if (!claim.pieces.isEmpty()) {
                rewrite(claim, TimeRange.NONE, claim.pieces.getFirst().isSaved(), true);
                return 0;
            }
        }
        if (chain.pieces().stream()
                .anyMatch(lacksView.or(piece -> !piece.summary().unresolved().isEmpty()))) {
            return RETRY_MILLIS;
        }
        return failedViews.isEmpty() ? Task.SLEEP : FAILED_VIEW_MILLIS;
    }

    private static List<ResolvedPiece> unresolvedIn(List<ResolvedPiece> run, TimeRange times, long maxRows) {
        Predicate<ResolvedPiece> isResolved =
                piece -> !piece.summary().unresolved().overlaps(times);
        List<ResolvedPiece> chosen = new ArrayList<>();
        long weight = 0;
        for (ResolvedPiece piece : run.stream().dropWhile(isResolved).toList()) {
            weight += piece.summary().weight();
            if (weight > maxRows && !chosen.isEmpty()) {
                break;
            }
            chosen.add(piece);
        }
        return chosen.reversed().stream().dropWhile(isResolved).toList().reversed();
    }

    private long shorten() throws IOException {
        try (ResolvedChain.Held claim = chain.claim(run -> run.getFirst().isSaved()
                ? List.of()
                : ResolvedChain.alike(
                        run.subList(0, Math.max(0, run.size() - UNMERGED_STEPS)), shared.maxListBytes()))) {
            if (claim.pieces.isEmpty()) {
                return Task.SLEEP;
            }
            rewrite(claim, TimeRange.NONE, false, false);
            return 0;
        }
    }

    private long save() throws IOException {
        if (parts.store().isKnownDown()) {
            return saveMillis;
        }
        if (isProvisional) {
            if (!store.load(table()).isEmpty()) {
                startAgain.run();
                return Task.SLEEP;
            }
            isProvisional = false;
        }
        long[] durable = parts.catalog().knownBoundary(tableId);
        ResolvedBoundary savedEnd = chain.pieces().stream()
                .filter(piece -> !piece.isSaved())
                .findFirst()
                .map(ResolvedPiece::from)
                .orElse(null);
        try (ResolvedChain.Held claim = chain.claim(run -> durable == null
                        || !run.getFirst().from().equals(savedEnd)
                ? List.of()
                : run.stream()
                        .takeWhile(piece ->
                                PositionRanges.upTo(piece.to().positions()).liesWithin(durable))
                        .toList())) {
            // A restore loses all other rows, and a later epoch passes rows that were lost.
            if (!claim.pieces.isEmpty()
                    && parts.catalog()
                            .isDurable(
                                    tableId,
                                    claim.pieces.getLast().to().positions(),
                                    Deadline.afterMillis(REQUEST_MILLIS))) {
                rewrite(claim, TimeRange.NONE, true, false);
            }
        }
        try (ResolvedChain.Held claim = chain.claim(
                run -> run.getFirst().isSaved() ? ResolvedChain.worthMerging(run, shared.maxListBytes()) : List.of())) {
            if (!claim.pieces.isEmpty()) {
                rewrite(claim, TimeRange.NONE, true, false);
            }
            dropExpired();
        } finally {
            if (isManifestStale.getAndSet(false)) {
                writeManifest();
            }
        }
        return chain.pieces().stream().allMatch(ResolvedPiece::isSaved) ? Task.SLEEP : saveMillis;
    }

    private void writeManifest() {
        try {
            store.writeManifest(chain);
            shared.saves().increment();
        } catch (TidewaterException e) {
            isManifestStale.set(true);
            throw e;
        }
        sweeping.wakeAfter(deleteMillis);
    }

    /** The first pieces, if retention has removed all their rows, become one that lists none. */
    private void dropExpired() {
        TableDefinition table = table();
        long floorMicros = Objects.requireNonNullElse(parts.catalog().knownFloors(table), Floors.NONE)
                .highest();
        TimeRange kept = TimeRange.from(TimeRange.at(table, floorMicros));
        try (ResolvedChain.Held claim = chain.claim(run -> run.stream()
                .takeWhile(
                        piece -> piece.isSaved() && !piece.summary().touched().overlaps(kept))
                .toList())) {
            if (claim.pieces.stream().anyMatch(piece -> !piece.listsNothing())) {
                ResolvedPiece empty = ResolvedPiece.merge(
                        claim.pieces, PositionSet.EMPTY, TimeRange.NONE, TimeRange.ALL, floorMicros);
                replace(claim, ResolvedPiece.saved(empty.from(), empty.summary(), Map.of()));
            }
        }
    }

    private long sweep() {
        if (isProvisional) {
            return Task.SLEEP;
        }
        verifiedLists.values().removeIf(Deadline::hasPassed);
        for (String key : doubtedLists.keySet()) {
            if (!verifiedLists.containsKey(key)) {
                store.verifyList(key);
                verifiedLists.put(key, Deadline.afterMillis(VERIFY_MILLIS));
            }
        }
        doubtedLists
                .entrySet()
                .removeIf(each -> each.getValue().hasPassed() && verifiedLists.containsKey(each.getKey()));
        SavedChain.Sweep outcome = store.sweep(chain, doubtedLists.keySet());
        if (outcome == SavedChain.Sweep.OBJECTS_MISSING) {
            startAgain.run();
        }
        return outcome == SavedChain.Sweep.UNFINISHED ? deleteMillis : Task.SLEEP;
    }

    /**
     * Replaces the claimed pieces by one.
     *
     * @param settled the times for which it first looks up all that they have left unresolved
     * @param addsViews whether to make the partials that they lack, which reads their rows
     */
    private void rewrite(ResolvedChain.Held claim, TimeRange settled, boolean isForStore, boolean addsViews)
            throws IOException {
        TableDefinition table = table();
        List<ResolvedPiece> run = claim.pieces;
        Deadline deadline = Deadline.afterMillis(WORK_MILLIS);
        Floors floors = settled.isEmpty() && !addsViews
                ? Floors.NONE
                : deadline.await(shared.cuts().get().floors(tableId, Deadline.afterMillis(REQUEST_MILLIS)));

        UnresolvedRange gap = new UnresolvedRange(
                run.getFirst().from(),
                run.getLast().to(),
                ResolvedPiece.span(run, piece -> piece.summary().unresolved()).intersect(settled));
        UnresolvedRange.Found found = gap.times().isEmpty()
                ? new UnresolvedRange.Found()
                : lookups.find(table, gap, floors, chain::requireOpen);
        PositionSet.Builder all = new PositionSet.Builder();
        try (OpenLists lists = new OpenLists(parts.cache(), deadline.atMostMillis(REQUEST_MILLIS))) {
            for (ResolvedPiece piece : run) {
                PositionSet listed = lists.open(piece.summary().dead());
                all.addAll(listed);
                found.rows.removeAll(listed);
            }
        } catch (TidewaterException e) {
            doubt(run.stream()
                    .flatMap(piece -> Stream.ofNullable(piece.summary().dead().key()))
                    .toList());
            throw e;
        }
        PositionSet added = found.rows.build();
        Map<Long, ResolvedPiece.Partials> partials = new HashMap<>();
        ResolvedPiece merged = ResolvedPiece.merge(
                        run, all.addAll(added).build(), found.times, settled, floors.highest())
                .with(partials);
        try {
            for (Map.Entry<Long, PieceKind> view :
                    shared.partials().viewsOf(table).entrySet()) {
                List<RowList> unread = run.stream()
                        .filter(piece -> !piece.hasPartialsOf(view.getKey()))
                        .map(piece -> piece.summary().dead())
                        .toList();
                if (!merged.listsNothing()
                        && (unread.isEmpty() || (addsViews && !failedViews.containsKey(view.getKey())))) {
                    ScanRequest rows = new ScanRequest(
                            gap.to().cut().withFloors(floors),
                            null,
                            view.getValue().inputColumns(table),
                            (unread.isEmpty() ? found.times : merged.summary().deadTimes()).filters(table, List.of()),
                            null,
                            true);
                    RowMask wanted = RowMask.only(
                            table.timeFieldId(),
                            Stream.concat(unread.stream(), found.times.lists(added).stream())
                                    .toList());
                    mergePartials(
                                    view.getKey(),
                                    view.getValue(),
                                    run,
                                    wanted.listed().isEmpty() ? null : rows.with(wanted),
                                    isForStore,
                                    deadline)
                            .ifPresent(piece -> partials.put(view.getKey(), new ResolvedPiece.Partials(piece, null)));
                }
            }
            // After a DROP or an ERASE, the folder may have been swept.
            chain.requireOpen();
            ResolvedPiece next = isForStore ? store.upload(merged) : merged;
            next.unsavedPartials().forEach(Piece::retain);
            replace(claim, next);

        } finally {
            merged.unsavedPartials().forEach(Piece::close);
        }
    }

    /** The partials that the run has, with those of some more rows. Empty if the view fails on one of these. */
    private Optional<Piece> mergePartials(
            long viewId,
            PieceKind view,
            List<ResolvedPiece> run,
            @Nullable ScanRequest more,
            boolean isForStore,
            Deadline deadline)
            throws IOException {
        List<Piece> inputs = new ArrayList<>();
        try {
            for (ResolvedPiece piece : run) {
                ResolvedPiece.Partials own = piece.partials().get(viewId);
                if (own != null) {
                    inputs.add(open(own, deadline.atMostMillis(REQUEST_MILLIS)));
                }
            }
            if (more != null) {
                inputs.add(shared.partials().build(view, table(), parts.scans().scan(more, deadline), deadline));
            }
            return Optional.of(shared.partials().merge(view, table(), inputs, isForStore, deadline));
        } catch (TidewaterException e) {
            if (!QueryErrors.isDueToSql(e)) {
                throw e;
            }
            failedViews.put(viewId, Deadline.afterMillis(FAILED_VIEW_MILLIS));
            return Optional.empty();
        } finally {
            inputs.forEach(Piece::close);
        }
    }

    /** The caller closes it. If the store has lost or damaged it, it is made again later. */
    Piece open(ResolvedPiece.Partials partials, Deadline deadline) {
        try {
            return shared.partials().open(partials, deadline);
        } catch (TidewaterException e) {
            if (e.code() == ErrorCode.NOT_FOUND && partials.saved() != null) {
                store.discard(partials.saved().key());
                sweeping.wake();
            }
            throw e;
        }
    }

    private void replace(ResolvedChain.Held claim, ResolvedPiece next) {
        chain.replace(claim, next);
        claim.pieces.stream().flatMap(ResolvedPiece::savedPartials).forEach(shared.saved()::retire);
        if (next.isSaved()) {
            isManifestStale.set(true);
            saving.wakeAfter(saveMillis);
        }
    }

    private TableDefinition table() {
        return parts.cluster().state().table(tableId).definition();
    }

    @Override
    public void close() {
        List.of(lookingUpRecent, lookingUp, shortening, saving, sweeping).forEach(Task::close);
    }
}
