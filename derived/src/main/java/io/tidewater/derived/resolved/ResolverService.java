package io.tidewater.derived.resolved;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.derived.StageService;
import io.tidewater.derived.build.PieceMaintenance;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.store.Layer;
import io.tidewater.derived.store.StageId;
import io.tidewater.derived.store.StageObjects;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.stage.DerivedStages;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Resolver} for each table that can have dead rows and has this node as its committer, and follows the others. */
public final class ResolverService implements DerivedStages, AutoCloseable {
    private final StageDependencies parts;
    private final StageService views;
    private final PieceMaintenance.Shared pieces;
    private final Resolver.Shared shared;
    private final Map<StageId, Resolver> resolvers = new ConcurrentHashMap<>();
    private final Map<Long, LeaderWatermark> watermarks = new ConcurrentHashMap<>();
    private final List<LongConsumer> listeners = new CopyOnWriteArrayList<>();
    private long incarnation;
    private boolean isClosed;

    /** @param views its progress is given together with that of this stage */
    public ResolverService(StageDependencies parts, Supplier<Cuts> cuts, StageService views) {
        this.parts = parts;
        this.views = views;
        this.pieces = views.shared();
        int quarter = Math.max(2, parts.node().cores() / 4);
        shared = new Resolver.Shared(
                parts,
                cuts,
                pieces.workers(),
                Threads.platform("resolver-step", 4 * quarter),
                Threads.platform("resolver-lookup", quarter),
                Threads.platform("resolver-save", quarter),
                Threads.platform("resolver-answer", Math.min(4, quarter)),
                pieces.saved(),
                new ViewPartials(parts, views.reader()::kindOf, pieces.saved()),
                ConcurrentHashMap.newKeySet(),
                parts.node()
                        .metrics()
                        .counter("resolver_saves_total", "Manifests of dead rows that this node has written"),
                parts.node()
                        .metrics()
                        .counter(
                                "resolver_inherited_pieces_total",
                                "Lists of dead rows that this node has kept through an ERASE"));
        parts.node()
                .metrics()
                .gauge(
                        "resolver_unsaved_pieces",
                        "Lists of dead rows that this node has not saved yet",
                        () -> resolvers.values().stream()
                                .mapToLong(Resolver::unsavedPieces)
                                .sum());
    }

    /** Names the table's folder of lists in the store. Once an ERASE has removed rows, it is another. */
    public static StageId idOf(TableDefinition table) {
        return new StageId(table.id(), RESOLVED_ID ^ table.erasures().generation());
    }

    /** That and the folders of its {@linkplain ListBequest heirs}. */
    public static List<StageId> foldersOf(TableDefinition table) {
        return Stream.concat(Stream.of(idOf(table)), ListBequest.foldersOf(table))
                .toList();
    }

    /** Begins to serve and to follow the cluster. It does not wait. */
    public void start() {
        Peers peers = parts.node().peers();
        peers.serve(
                ResolverProtocol.DEAD_ROWS,
                (question, _) -> require(question.stage()).answer(question));
        peers.serve(
                ResolverProtocol.PROGRESS,
                (stage, _) -> CompletableFuture.completedFuture(require(stage).progress()));
        peers.serve(
                ResolverProtocol.LISTED_DELETE,
                (stage, _) -> CompletableFuture.completedFuture(require(stage).lastListedDelete()));
        peers.serve(
                LateLookups.LOOK_UP, (job, _) -> pieces.workers().slicing.supply(() -> LateLookups.run(job, parts)));
        peers.serve(ResolverProtocol.DOUBT, (doubt, _) -> {
            require(doubt.stage()).doubt(doubt.keys());
            return CompletableFuture.completedFuture(Empty.VALUE);
        });
        parts.hotTier().onProgress(tableId -> {
            LeaderWatermark watermark = watermarks.isEmpty() ? null : watermarks.get(tableId);
            if (watermark != null) {
                watermark.wake();
            }
        });
        parts.cluster().subscribe(this::apply);
    }

    @Override
    public @Nullable Progress progress(long tableId, long stageId) {
        if (stageId != RESOLVED_ID) {
            return views.progress(tableId, stageId);
        }
        LeaderWatermark watermark = watermarks.get(tableId);
        return watermark == null ? null : watermark.progress();
    }

    @Override
    public CompletableFuture<Integer> lastListedDelete(long tableId, Deadline deadline) {
        TablePlacement table = parts.cluster().state().table(tableId);
        Peers peers = parts.node().peers();
        StageId id = idOf(table.definition());
        // Before level 6 a resolver tells only whether it has listed all DELETEs, later ones too.
        return parts.cluster().featureLevel() >= 6
                ? peers.call(table.committer(), ResolverProtocol.LISTED_DELETE, id, deadline.remainingMillis())
                : peers.call(table.committer(), ResolverProtocol.PROGRESS, id, deadline.remainingMillis())
                        .thenApply(told -> told.positions().length > 0
                                ? table.definition().schema().version()
                                : 0);
    }

    @Override
    public double fill(long tableId) {
        return views.fill(tableId);
    }

    @Override
    public Map<Long, Added> addedRowsHere(long tableId) {
        return views.addedRowsHere(tableId);
    }

    @Override
    public CompletableFuture<Map<Long, Added>> askAboutAddedRows(long tableId, Deadline deadline) {
        return views.askAboutAddedRows(tableId, deadline);
    }

    @Override
    public void onProgress(LongConsumer listener) {
        listeners.add(listener);
        views.onProgress(listener);
    }

    @Override
    public void patchPieces(long tableId, int erasure) {
        views.patchPieces(tableId, erasure);
        TableDefinition table = parts.cluster().state().table(tableId).definition();
        Resolver resolver = resolvers.get(idOf(table));
        if (resolver != null && parts.cluster().featureLevel() >= Layer.FEATURE_LEVEL) {
            new ListBequest(shared, table, erasure).prepare(resolver::pieces);
        }
    }

    @Override
    public void discardPatches(long tableId, int erasure) {
        views.discardPatches(tableId, erasure);
        StageObjects objects = new StageObjects(parts.store());
        TableDefinition table = parts.cluster().state().table(tableId).definition();
        ListBequest.folderAfter(table, erasure)
                .ifPresent(folder -> objects.delete(objects.keys(folder)).requireNone());
    }

    @Override
    public void deleteFormerPieces(long tableId) {
        views.deleteFormerPieces(tableId);
    }

    @Override
    public void deleteFormerManifests() throws IOException {
        views.deleteFormerManifests();
    }

    private synchronized void apply(ClusterState state) {
        List<TablePlacement> tables = isClosed
                ? List.of()
                : state.liveTables()
                        .filter(table -> isResolved(table.definition()))
                        .toList();
        Set<StageId> own = new HashSet<>();
        for (TablePlacement placement : tables) {
            TableDefinition table = placement.definition();
            if (parts.node().nodeId().equals(placement.committer())) {
                own.add(idOf(table));
            }
            if (table.primaryKey() != null) {
                watermarks
                        .computeIfAbsent(
                                table.id(),
                                id -> new LeaderWatermark(
                                        id,
                                        table.partitionCount(),
                                        parts,
                                        pieces.workers(),
                                        () -> listeners.forEach(listener -> listener.accept(id))))
                        .wake();
            }
        }
        // A dropped table keeps its figures, which must not fall if it is brought back.
        for (long tableId : List.copyOf(watermarks.keySet())) {
            if (isClosed || !state.tables().containsKey(tableId)) {
                Objects.requireNonNull(watermarks.remove(tableId)).close();
            }
        }
        for (Resolver resolver : List.copyOf(resolvers.values())) {
            if (!own.contains(resolver.id()) || state.incarnation() != incarnation) {
                resolvers.remove(resolver.id());
                resolver.close();
            }
        }
        incarnation = state.incarnation();
        own.forEach(id -> resolvers
                .computeIfAbsent(id, _ -> new Resolver(id, shared))
                .follow(state.table(id.tableId()).definition()));
    }

    static boolean isResolved(TableDefinition table) {
        return table.primaryKey() != null || table.mayHaveDeletedRows();
    }

    private Resolver require(StageId id) {
        Resolver resolver = resolvers.get(id);
        if (resolver == null) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "Node %s is not this table's resolver"
                            .formatted(parts.node().nodeId()));
        }
        return resolver;
    }

    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
            apply(ClusterState.UNKNOWN);
        }
        List.of(shared.stepping(), shared.lookingUp(), shared.saving(), shared.answering())
                .forEach(Threads::close);
    }
}
