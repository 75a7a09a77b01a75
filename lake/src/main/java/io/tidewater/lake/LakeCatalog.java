package io.tidewater.lake;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.lake.catalog.KeyDirectories;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.catalog.NodeCatalog;
import io.tidewater.lake.catalog.PinnedVersion;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.seal.TableSealer;
import io.tidewater.lake.upkeep.ReadSamples;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.lake.KeyPlaces;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.table.DeletedPositions;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@link Catalog} that the rest of the node sees. */
final class LakeCatalog implements Catalog {
    private static final long STORE_PATIENCE_MILLIS = 100;

    private final NodeCatalog versions;
    private final TableRoles roles;
    private final Cluster cluster;
    private final Threads threads;
    private final LakeEdits edits;
    private final KeyDirectories directories;
    private final Supplier<OptionalLong> clock;

    LakeCatalog(
            NodeCatalog versions,
            TableRoles roles,
            Threads threads,
            Supplier<OptionalLong> clock,
            Cluster cluster,
            NodeContext node,
            LakeEdits.Writing writing) {
        this.edits = new LakeEdits(node.peers(), cluster, this, versions, roles, threads, writing);
        this.cluster = cluster;
        this.clock = clock;
        this.directories = new KeyDirectories(versions.store().objects(), node.memory());
        this.versions = versions;
        this.roles = roles;
        this.threads = threads;
    }

    @Override
    public EditStore edits() {
        return edits;
    }

    @Override
    public boolean mayKnowPlaces(TableDefinition table, List<DataFile> files) {
        return !KeyDirectories.byDay(table, files).isEmpty();
    }

    @Override
    public KeyPlaces placesOf(TableDefinition table, List<DataFile> files, long[] keys, Deadline deadline) {
        return directories.placesOf(table, files, keys, deadline);
    }

    @Override
    public OptionalLong nowMillis() {
        return clock.get();
    }

    @Override
    public CompletableFuture<TableVersion> pin(long tableId, Deadline deadline) {
        PinnedVersion known = versions.pinKnown(tableId);
        if (known != null && mayHaveRemovedRows(known)) {
            known.close();
            known = null;
        }
        return known != null ? CompletableFuture.completedFuture(known) : pinCurrent(tableId, deadline);
    }

    @Override
    public CompletableFuture<?> whenCurrent(long tableId, Deadline deadline) {
        if (isStoreDown()) {
            return askCommitter(tableId, deadline);
        }
        CompletableFuture<Void> stored = pinCurrent(tableId, deadline).thenAccept(TableVersion::close);
        CompletableFuture<Void> either = stored.copy()
                .orTimeout(STORE_PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                .exceptionallyComposeAsync(
                        _ -> askCommitter(tableId, deadline).exceptionallyCompose(_ -> stored), threads);
        stored.thenAccept(either::complete);
        return either;
    }

    /** Only the controller can say that the committer has not been replaced. */
    private CompletableFuture<Void> askCommitter(long tableId, Deadline deadline) {
        return cluster.refresh(deadline)
                .thenAcceptAsync(
                        state -> roles.learnFrom(state.table(tableId).committer(), tableId, deadline), threads);
    }

    /** Reads stop testing rows against an ERASE once their definition has it as removed. */
    private boolean mayHaveRemovedRows(PinnedVersion version) {
        TableDefinition own = version.root().table();
        TablePlacement published = cluster.state().tables().get(own.id());
        return published != null
                && own.erasures().generation()
                        < published.definition().erasures().generation();
    }

    @Override
    public DeletedPositions storePositions(long tableId, int schemaVersion, byte[] positions, Deadline deadline) {
        return versions.definitionObjects().put(tableId, schemaVersion, positions, deadline);
    }

    @Override
    public ByteBuffer positionsOf(DeletedPositions positions, Deadline deadline) {
        return versions.definitionObjects().get(positions, deadline);
    }

    @Override
    public void distrust(DeletedPositions positions) {
        versions.definitionObjects().distrust(positions);
    }

    @Override
    public Erasure prepareErasure(
            long tableId, ErasureCondition condition, Erasure.Footprint footprint, Deadline deadline) {
        return versions.erasureConditions().put(tableId, condition, footprint, deadline);
    }

    @Override
    public ErasureCondition conditionOf(Erasure erasure, Deadline deadline) {
        return versions.erasureConditions().get(erasure, deadline);
    }

    @Override
    public int latestRewrittenErasure(long tableId) {
        KnownVersion known = versions.newest(tableId);
        return known == null ? 0 : known.root().table().erasures().rewriting();
    }

    @Override
    public CompletableFuture<TableVersion> pinCurrent(long tableId, Deadline deadline) {
        CompletableFuture<TableVersion> answer = new CompletableFuture<>();
        threads.supply(() -> versions.pinCurrent(tableId, deadline)).whenComplete((pinned, failure) -> {
            if (failure != null) {
                answer.completeExceptionally(TidewaterException.from(failure));
            } else if (mayHaveRemovedRows(pinned)) {
                pinned.close();
                answer.completeExceptionally(new TidewaterException(
                        ErrorCode.UNAVAILABLE, "The store's version of the table is from before an ERASE"));
            } else if (!answer.complete(pinned)) {
                // The caller has cancelled, and a pin that nobody closes would keep its files for ever.
                pinned.close();
            }
        });
        return answer;
    }

    @Override
    public @Nullable Floors knownFloors(TableDefinition table) {
        return cluster.isFloorDue(table) ? null : Catalog.super.knownFloors(table);
    }

    @Override
    public boolean lacksVersionOf(TableDefinition table) {
        KnownVersion known = versions.newest(table.id());
        return known == null || known.root().table().revision() < table.revision();
    }

    @Override
    public OptionalLong dueFloorMicros(TableDefinition table) {
        KnownVersion known = versions.newest(table.id());
        Root.Proposal proposal = known == null ? null : known.root().proposal();
        return known == null
                        || proposal == null
                        || proposal.isInForceUnder(table)
                        || (table.floorIsDue()
                                && !proposal.isDueUnder(known.root().table(), table))
                ? OptionalLong.empty()
                : OptionalLong.of(proposal.micros());
    }

    /** Blocks for the current version, but makes do with the known one while the store is down. */
    PinnedVersion pinFreshest(long tableId, Deadline deadline) {
        PinnedVersion known = isStoreDown() ? versions.pinKnown(tableId) : null;
        return known != null ? known : versions.pinCurrent(tableId, deadline);
    }

    @Override
    public @Nullable TableVersion oldestVersionWith(long tableId, PositionRanges ranges) {
        PinnedVersion oldest = versions.oldestWith(tableId, ranges);
        return oldest == null || mayHaveRemovedRows(oldest) ? null : oldest;
    }

    @Override
    public boolean isStoreDown() {
        return versions.store().objects().isKnownDown();
    }

    @Override
    public boolean isStoreSlow() {
        return versions.store().objects().isSlow();
    }

    @Override
    public long @Nullable [] knownBoundary(long tableId) {
        return versions.knownBoundary(tableId);
    }

    @Override
    public boolean isDurable(long tableId, long[] positions, Deadline deadline) {
        long[] known = knownBoundary(tableId);
        if (known != null
                && IntStream.range(0, positions.length)
                        .allMatch(at -> Position.proves(Cut.at(known, at), positions[at]))) {
            return true;
        }
        try (PinnedVersion current = versions.pinCurrent(tableId, deadline)) {
            int logs = current.root().boundary().length;
            return current.root().editsOrNone().log().added().has(Cut.at(positions, logs))
                    && versions.store()
                            .hasRecordsAt(current.root(), Arrays.copyOf(positions, logs), deadline.remainingMillis());
        }
    }

    @Override
    public Map<Token.Mark, Long> lastRowsBefore(long tableId, List<Token.Mark> starts, Deadline deadline) {
        Map<Token.Mark, Long> rows = lastRowsAtKnownBoundary(tableId, starts);
        if (rows.keySet().containsAll(starts) || isStoreDown()) {
            return rows;
        }
        try (PinnedVersion current = versions.pinCurrent(tableId, deadline)) {
            return versions.store().lastRowsBefore(current.root(), starts, deadline);
        }
    }

    private Map<Token.Mark, Long> lastRowsAtKnownBoundary(long tableId, List<Token.Mark> starts) {
        Map<Token.Mark, Long> rows = new HashMap<>();
        PinnedVersion known = versions.pinKnown(tableId);
        if (known != null) {
            try (known) {
                for (Token.Mark start : starts) {
                    long row = known.root().lastRows()[start.partition()];
                    if (known.root().boundary()[start.partition()] == start.position() && row != Token.UNKNOWN) {
                        rows.put(start, row);
                    }
                }
            }
        }
        return rows;
    }

    @Override
    public void onVersion(LongConsumer listener) {
        versions.onVersion(listener);
    }

    @Override
    public void noteLookup(long tableId, List<DataFile> files) {
        ReadSamples.draw(tableId, files, ThreadLocalRandom.current()).ifPresent(roles::report);
    }

    @Override
    public String sealingError(long tableId) {
        return roles.sealingError(tableId);
    }

    @Override
    public boolean lacksDurableRows(long tableId) {
        return versions.hasGoneBack(tableId) || roles.hasGap(tableId);
    }

    @Override
    public void sealNow(long tableId) {
        roles.withSealer(tableId, TableSealer::sealNow);
    }

    @Override
    public void sealNow(long tableId, int partition) {
        roles.withSealer(tableId, sealer -> sealer.sealNow(partition));
    }
}
