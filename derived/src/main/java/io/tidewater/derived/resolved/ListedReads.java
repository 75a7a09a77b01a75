package io.tidewater.derived.resolved;

import com.github.benmanes.caffeine.cache.Cache;
import io.tidewater.columns.filter.PositionLookup;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.piece.PieceSelection;
import io.tidewater.derived.read.Concatenation;
import io.tidewater.derived.read.OldRows;
import io.tidewater.derived.store.StageId;
import io.tidewater.derived.view.Buckets;
import io.tidewater.derived.view.DeadRowSubtraction;
import io.tidewater.derived.view.ViewKind;
import io.tidewater.derived.view.ViewReads;
import io.tidewater.scan.OpenLists;
import io.tidewater.scan.RowList;
import io.tidewater.scan.RowMask;
import io.tidewater.scan.Scans;
import io.tidewater.scan.cache.Caches;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.Footprints;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.node.SpareMemory;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.PrimaryKey;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import io.tidewater.sql.extension.Views;
import io.tidewater.sql.resolve.DeadLists;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives reads their dead rows: it asks the table's resolver, and looks up whatever that has not listed. */
public final class ListedReads implements DeadLists {
    /** Lists that are not in the store go to every task of a scan. */
    private static final long MAX_SENT_BYTES = 16 << 20;

    /** A lookup of fewer new rows is not worth remembering. */
    private static final long REMEMBERED_ROWS = 100_000;

    private static final long POLL_MILLIS = 100;
    /** A resolver's node counts as down once it has been silent for this long. */
    private static final long SILENT_MILLIS = 1_000;
    /** In a table of more rows, a read waits this long for a resolver that is moving or failing. Doing without it would take longer. */
    private static final long FEW_ROWS = 1_000_000;

    private static final long FAILOVER_MILLIS = 5_000;

    /** All that decides which rows a lookup finds. */
    private record Lookup(StageId stage, Cut cut, UnresolvedRange gap, long floorMicros, List<ColumnFilter> filters) {}

    private final StageDependencies parts;
    private final ViewReads views;
    /** The tables whose resolvers did not answer this node's last question. */
    private final Cache<Long, Boolean> unanswered = Caches.ofCount(10_000);

    /** By table, about how many rows its resolver has gone through. */
    private final Cache<Long, Long> sizes = Caches.ofCount(10_000);

    /** What reads at old cuts have looked up, since such a cut is mostly read again. */
    private final Cache<Lookup, UnlistedRows> lookedUp = Caches.ofBytes(
            MAX_SENT_BYTES,
            Duration.ofMinutes(30),
            (_, rows) -> (64 << 10) + (int) rows.liveRows(List.of()).sentBytes());

    private final SpareMemory subtracting;
    private final ListKeeper keeper;
    private final Semaphore resolving;
    private final Semaphore lookingUp;
    private final LongAdder answered;
    private final LongAdder declined;
    private final LongAdder gaps;
    private final LongAdder recomputed;

    public ListedReads(StageDependencies parts, ViewReads views) {
        this.parts = parts;
        this.views = views;
        subtracting = parts.node().memory().newSpare(parts.node().memory().stepBytes());
        keeper = new ListKeeper(parts.node());
        resolving = new Semaphore(Math.max(2, parts.node().cores() / 2), true);
        lookingUp = new Semaphore(Math.max(2, parts.node().cores() / 2), true);
        Metrics metrics = parts.node().metrics();
        answered = metrics.counter("resolved_reads_total", "Questions about dead rows that a resolver answered");
        declined = metrics.counter(
                "resolved_reads_declined_total", "Those that it did not, so that the read resolved its rows by itself");
        gaps = metrics.counter("resolved_read_lookups_total", "Reads that looked up dead rows which were not listed");
        recomputed = metrics.counter(
                "resolved_recomputed_groups_total",
                "Groups of views that were computed from rows, since their dead rows could not be subtracted");
    }

    @Override
    public Runnable takeTurn(Deadline deadline) {
        deadline.acquire(resolving, "other reads were resolving primary keys");
        return resolving::release;
    }

    @Override
    public boolean isServing(TableDefinition table) {
        return !table.isErasing() && unanswered.getIfPresent(table.id()) == null;
    }

    @Override
    public @Nullable RowMask liveRows(
            TableDefinition table,
            Cut cut,
            List<ColumnFilter> filters,
            boolean isNarrow,
            Scans stored,
            Deadline deadline) {
        return meetsErasedRows(table, filters)
                ? null
                : liveAmongWritten(table, cut, filters, isNarrow, stored, deadline);
    }

    /** The lists and their partial rows count erased rows until the files have been rewritten. */
    private static boolean meetsErasedRows(TableDefinition table, List<ColumnFilter> filters) {
        return table.erasures().pending().stream()
                .map(Erasure::footprint)
                .anyMatch(erased -> Footprints.mayMeet(erased, table, erased.rows(), filters));
    }

    /** As {@link #liveRows}, but the rows of pending ERASEs may count as any others do, and so may beat later ones. */
    @Nullable
    RowMask liveAmongWritten(
            TableDefinition table,
            Cut cut,
            List<ColumnFilter> filters,
            boolean isNarrow,
            Scans stored,
            Deadline deadline) {
        ResolverProtocol.Answer answer = ask(table, cut, filters, 0, null, true, deadline);
        UnlistedRows unlisted = answer == null ? null : lookUp(table, cut, filters, answer, isNarrow, stored, deadline);
        return answer == null || unlisted == null ? null : usable(unlisted.liveRows(answer.lists()));
    }

    @Override
    public @Nullable BatchStream subtract(
            Views.Read read,
            Supplier<BatchStream> written,
            Function<List<ColumnFilter>, BatchStream> live,
            Scans stored,
            Deadline deadline) {
        Buckets buckets = views.bucketsOf(read);
        if (buckets == null
                || !DeadRowSubtraction.takes(read.plan())
                || meetsErasedRows(read.table(), read.rowFilters())) {
            return null;
        }
        TableDefinition table = read.table();
        OldRows old = buckets.beforeFloor();
        ResolverProtocol.Answer answer = ask(
                table,
                read.cut(),
                read.rowFilters(),
                ViewKind.storageId(read.view()),
                buckets.selection(),
                old != null,
                deadline);
        if (answer == null || answer.partials() == null) {
            return null;
        }
        DeadRowSubtraction result = new DeadRowSubtraction(
                read.plan(), written, keys -> live.apply(buckets.rowFilters(keys)), recomputed, subtracting);
        boolean isReady = false;
        try {
            isReady = takeAway(result, read, buckets, answer, stored, deadline);
            return isReady ? result : null;
        } finally {
            if (!isReady) {
                result.close();
            }
        }
    }

    /** False if the view must be computed from rows, which the engine can spill. */
    private boolean takeAway(
            DeadRowSubtraction result,
            Views.Read read,
            Buckets buckets,
            ResolverProtocol.Answer answer,
            Scans stored,
            Deadline deadline) {
        TableDefinition table = read.table();
        OldRows old = buckets.beforeFloor();
        List<ColumnBatch> listed = Objects.requireNonNull(answer.partials());
        long listedBytes = listed.stream().mapToLong(ColumnBatch::sizeBytes).sum();
        if (!result.tryHold(listedBytes)) {
            return false;
        }
        UnlistedRows unlisted = lookUp(table, read.cut(), read.rowFilters(), answer, false, stored, deadline);
        RowMask mask = unlisted == null ? null : usable(unlisted.liveRows(answer.lists()));
        if (unlisted == null || mask == null) {
            return false;
        }
        List<ResultColumn> columns = Results.columnsOf(read.plan().partialColumns());
        RowMask onlyUnlisted = unlisted.deadRowsBeyond(answer.lists());
        // The pieces have left out the buckets that start before a retention floor.
        try (BatchStream dead = new Concatenation(columns)
                .add(() -> BatchStream.of(columns, listed))
                .add(() -> unlisted.dead().isEmpty()
                        ? null
                        : stored.scan(
                                buckets.scan(false, null, unlisted.times().filters(table, read.rowFilters()))
                                        .with(onlyUnlisted),
                                deadline))
                .add(() -> old == null
                        ? null
                        : stored.scan(
                                buckets.scan(true, old.ranges(), old.filters()).with(mask.inverted()), deadline))) {
            return result.takeAway(dead, listedBytes);
        } catch (TidewaterException e) {
            // The view may fail on a dead row, and on no live one.
            if (QueryErrors.isDueToSql(e) || (e.code() == ErrorCode.UNAVAILABLE && mask.needsStore())) {
                return false;
            }
            throw e;
        }
    }

    @Override
    public List<ColumnBatch> pick(RowMask mask, List<Column> columns, List<ColumnBatch> rows, Deadline deadline) {
        List<Integer> fieldIds = columns.stream().map(Column::fieldId).toList();
        BatchBuilder picked = new BatchBuilder(columns);
        try (OpenLists lists = new OpenLists(parts.cache(), deadline)) {
            PositionLookup kept = lists.open(mask);
            for (ColumnBatch batch : rows) {
                ColumnVector partitions = batch.column(fieldIds.indexOf(Column.PARTITION.fieldId()));
                ColumnVector positions = batch.column(fieldIds.indexOf(Column.POSITION.fieldId()));
                for (int from = 0, to; from < batch.rowCount(); from = to + 1) {
                    to = from;
                    while (to < batch.rowCount() && kept.contains(partitions.intAt(to), positions.longAt(to))) {
                        to++;
                    }
                    for (int index = 0; to > from && index < columns.size(); index++) {
                        picked.column(index).addRows(batch.column(index), from, to);
                    }
                }
            }
        }
        return picked.rowCount() == 0 ? List.of() : List.of(picked.build());
    }

    @Override
    public void doubt(long tableId, RowMask mask) {
        parts.cluster()
                .state()
                .findLiveTable(tableId)
                .ifPresent(table -> parts.node()
                        .peers()
                        .send(
                                table.committer(),
                                ResolverProtocol.DOUBT,
                                new ResolverProtocol.Doubt(
                                        ResolverService.idOf(table.definition()),
                                        mask.listed().stream()
                                                .flatMap(list -> Stream.ofNullable(list.key()))
                                                .toList())));
    }

    @Override
    public Runnable keep(Runnable doubtAll) {
        return keeper.keep(doubtAll);
    }

    private ResolverProtocol.@Nullable Answer ask(
            TableDefinition table,
            Cut cut,
            List<ColumnFilter> filters,
            long viewId,
            @Nullable PieceSelection selection,
            boolean wantsLists,
            Deadline deadline) {

        Deadline patience = deadline.atMostMillis(deadline.remainingMillis() / 2);
        ResolvedBoundary wanted = ResolvedBoundary.of(table, cut, parts.resolveTools(), deadline);
        ResolverProtocol.Question question = new ResolverProtocol.Question(
                ResolverService.idOf(table),
                wanted,
                TimeRange.of(table, filters),
                viewId,
                selection,
                wantsLists,
                patience.remainingMillis());
        for (Deadline failover = patience.atMostMillis(FAILOVER_MILLIS); ; Threads.backOff(POLL_MILLIS)) {
            ResolverProtocol.Answer answer = call(question, patience);
            if (answer != null) {
                unanswered.invalidate(table.id());
                sizes.put(table.id(), answer.weight());
                answered.increment();
                return answer;
            }
            if (failover.hasPassed()
                    || parts.store().isKnownDown()
                    || Objects.requireNonNullElse(sizes.getIfPresent(table.id()), 0L) <= FEW_ROWS) {
                unanswered.put(table.id(), true);
                declined.increment();
                return null;
            }
        }
    }

    /** It waits for a resolver that is merely slow, since reads that did its work again would keep it slow. */
    private ResolverProtocol.@Nullable Answer call(ResolverProtocol.Question question, Deadline patience) {
        Peers peers = parts.node().peers();
        String resolver =
                parts.cluster().state().table(question.stage().tableId()).committer();
        CompletableFuture<ResolverProtocol.Answer> answer =
                peers.call(resolver, ResolverProtocol.DEAD_ROWS, question, patience.remainingMillis());
        Deadline ifStoreIsDown = Deadline.afterMillis(SILENT_MILLIS);
        while (true) {
            try {
                return patience.atMostMillis(5 * POLL_MILLIS).await(answer);
            } catch (TidewaterException e) {
                if (e.code() != ErrorCode.TIMEOUT
                        || answer.isCompletedExceptionally()
                        || patience.hasPassed()
                        || (ifStoreIsDown.hasPassed() && parts.store().isKnownDown())
                        || (!resolver.equals(parts.node().nodeId()) && peers.silentMillis(resolver) > SILENT_MILLIS)) {
                    return null;
                }
            }
        }
    }

    private @Nullable UnlistedRows lookUp(
            TableDefinition table,
            Cut cut,
            List<ColumnFilter> filters,
            ResolverProtocol.Answer answer,
            boolean isNarrow,
            Scans stored,
            Deadline deadline) {
        UnresolvedRange gap = answer.gap();
        Lookup lookup = gap == null || gap.to().rowsSince(gap.from()) < REMEMBERED_ROWS
                ? null
                : new Lookup(ResolverService.idOf(table), cut, gap, answer.floorMicros(), onKey(table, filters));
        UnlistedRows known = lookup == null ? null : lookedUp.getIfPresent(lookup);
        if (known != null) {
            return known;
        }
        boolean hasGap = gap != null;
        if (hasGap) {
            gaps.increment();
            deadline.acquire(lookingUp, "other reads were looking up dead rows");
        }
        try {
            UnlistedRows found = UnlistedRows.find(
                    table,
                    cut,
                    lookup == null ? filters : lookup.filters,
                    gap,
                    lookup == null ? null : listedAhead(table, lookup, answer.lists(), deadline),
                    answer.floorMicros(),
                    isNarrow,
                    stored,
                    parts.resolveTools(),
                    deadline);
            if (lookup != null && found != null) {
                lookedUp.put(lookup, found);
            }
            return found;
        } finally {
            lookingUp.release(hasGap ? 1 : 0);
        }
    }

    /** Null unless the piece in which the gap lies is saved, and its rest is the shorter lookup. */
    private @Nullable ListedAhead listedAhead(
            TableDefinition table, Lookup lookup, List<RowList> known, Deadline deadline) {
        if (table.primaryKey() == null || parts.store().isSlow()) {
            return null;
        }
        try (OpenLists open = new OpenLists(parts.cache(), deadline)) {
            Stream<ResolvedBoundary> ends = parts
                    .store()
                    .get(lookup.stage.manifestKey(), deadline.atMostMillis(SILENT_MILLIS))
                    .flatMap(stored -> ResolvedManifest.parse(stored.bytes()))
                    .filter(manifest -> manifest.historyId()
                            == parts.cluster().state().history().id())
                    .stream()
                    .flatMap(manifest -> manifest.pieces().stream())
                    .map(piece -> piece.summary().to());
            ResolvedBoundary end = ListedAhead.nearerEnd(lookup.gap, ends).orElse(null);
            ResolverProtocol.Answer later =
                    end == null || end.cut().schemaVersion() > table.schema().version()
                            ? null
                            : ask(table, end.cut(), lookup.filters, 0, null, true, deadline);
            return end == null || later == null || later.gap() != null || later.floorMicros() > lookup.floorMicros
                    ? null
                    : ListedAhead.of(lookup.gap.to(), end, known, later.lists(), open);
        } catch (TidewaterException _) {
            // The gap itself can still be looked up.
            return null;
        }
    }

    /** The others do not narrow a lookup, since a row that fails one can still beat one that passes. */
    static List<ColumnFilter> onKey(TableDefinition table, List<ColumnFilter> filters) {
        PrimaryKey key = table.primaryKey();
        return filters.stream()
                .filter(filter -> key == null || key.fieldIds().contains(filter.fieldId()))
                .toList();
    }

    private @Nullable RowMask usable(RowMask mask) {
        long maxBytes = Math.min(MAX_SENT_BYTES, parts.engine().deadRowsBudget().shareBytes());
        return mask.sentBytes() > maxBytes
                        || (mask.needsStore() && parts.store().isKnownDown())
                ? null
                : mask;
    }
}
