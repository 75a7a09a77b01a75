package io.tidewater.derived.read;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.derived.build.Derivation;
import io.tidewater.derived.build.Handoff;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.derived.piece.PieceSelection;
import io.tidewater.derived.piece.RangeFilter;
import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.store.StageId;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.spi.lake.Days;
import io.tidewater.spi.node.LateNodes;
import io.tidewater.spi.node.SpareMemory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a view's or index's pieces at a cut, with this node as coordinator. Any thread may call, and calls block.
 *
 * <p>Pieces only ever spare work. Whatever the nodes do not cover, because a stage is backfilling, because a saved piece
 * passes the cut or because a node is down, the caller computes from the table's rows.
 */
public final class PieceReader {
    private static final Logger LOG = LoggerFactory.getLogger(PieceReader.class);
    private static final int MAX_ATTEMPTS = 4;

    /** Computes what pieces have left. It is called once, when that is known, and may give null for no rows. */
    public interface Rest {
        @Nullable
        BatchStream open(PositionRanges uncovered);
    }

    /** Computes what pieces would give of the rows of some ranges in some days. Like them, it leaves out what lies before the floor. */
    public interface Unmade {
        @Nullable
        BatchStream open(PositionRanges ranges, Days days);
    }

    /** @param columns those of the rows that the nodes send, as SQL should see them */
    public record Request(
            long storageId, Cut cut, PieceSelection selection, List<ResultColumn> columns, Rest rest, Unmade unmade) {}

    private final StageDependencies parts;
    private final Function<StageId, @Nullable Derivation> stages;
    private final LongAdder replans;
    private final SpareMemory heldBack;
    private final Successors successors = new Successors(Successors.FAILOVER_MILLIS);

    public PieceReader(StageDependencies parts, Function<StageId, @Nullable Derivation> stages) {
        this.parts = parts;
        this.stages = stages;
        this.heldBack = parts.node().memory().newSpare(parts.node().memory().stepBytes());
        this.replans = parts.node()
                .metrics()
                .counter("piece_read_replans_total", "Reads of views and search indexes that were planned again");
    }

    /** The rows stand for exactly the cut. */
    public BatchStream read(Request request, Deadline deadline) {
        Derivation stage = stages.apply(new StageId(request.cut.tableId(), request.storageId));
        Set<String> failed =
                new HashSet<>(parts.node().peers().fanout().lateNodes().silent());
        for (int attempt = 1; stage != null && attempt <= MAX_ATTEMPTS; attempt++) {
            Manifest manifest = stage.state().manifest();
            if (manifest.floorMicros() > request.cut.floors().highest()) {
                break;
            }
            long version = attempt == MAX_ATTEMPTS ? ReadProtocol.FINAL_PLAN : manifest.version();
            BatchStream rows = attempt(request, stage, manifest, version, failed, deadline);
            if (rows != null) {
                return rows;
            }
            replans.increment();
        }
        return withoutPieces(request.cut, request.columns, request.rest);
    }

    /** Null if this node does not run the stage. */
    public @Nullable PieceKind kindOf(long tableId, long storageId) {
        Derivation stage = stages.apply(new StageId(tableId, storageId));
        return stage == null ? null : stage.kind();
    }

    /** Leaves the whole cut to {@code rest}. */
    public static BatchStream withoutPieces(Cut cut, List<ResultColumn> columns, Rest rest) {
        PositionRanges everything = PositionRanges.upTo(cut.positions());
        return new Concatenation(columns).add(() -> rest.open(everything));
    }

    /** Null if it should be planned again. */
    private @Nullable BatchStream attempt(
            Request request, Derivation stage, Manifest manifest, long version, Set<String> failed, Deadline deadline) {
        long[] positions = request.cut.positions();
        PositionRanges tail = PositionRanges.upTo(positions).minus(PositionRanges.upTo(manifest.ends()));
        // If no row of a piece is wanted, then nothing made from a part of its ranges is wanted either.
        RangeFilter rangeFilter = new RangeFilter(request.selection);
        LayerCover layers = LayerCover.of(manifest, positions, request.selection, stage.table());
        List<Manifest.Entry> saved = Stream.concat(
                        layers.pieces().stream(),
                        manifest.pieces().stream().filter(piece -> rangeFilter.mayMatch(piece.bounds())))
                .toList();
        Rest rest = layers.unmade().isEmpty() ? request.rest : uncovered -> withUnmade(request, uncovered, layers);
        PieceReadDispatcher dispatcher =
                new PieceReadDispatcher(parts, stage.id(), manifest, request.cut, request.selection, failed, deadline);
        List<Handoff> handoffs = stage.heardHandoffs();
        PieceReadDispatcher.Tails tails = dispatcher.divide(tail, handoffs);
        PositionRanges orphans = tails.unassigned();
        if (!stage.readWaits().isCheapToScan(orphans)) {
            LateNodes lateNodes = parts.node().peers().fanout().lateNodes();
            successors.await(
                    () -> Successors.areMissing(
                            parts.cluster().state(), lateNodes.late(), request.cut.tableId(), orphans),
                    deadline);
            tails = dispatcher.divide(tail, handoffs);
        }
        List<PieceReadDispatcher.Asked> all = dispatcher.ask(tails, saved, version);
        PieceRows rows = new PieceRows(request.columns, dispatcher, tails.unassigned(), rest, heldBack);
        all.forEach(asked -> rows.add(asked.node(), asked.share(), asked.firstPage()));
        boolean holds = false;
        try {
            List<Handoff> heard = new ArrayList<>();
            holds = holds(all, dispatcher, stage, manifest, heard, deadline);
            stage.hearHandoffs(heard);
            if (holds && version != ReadProtocol.FINAL_PLAN && !handoffs.containsAll(heard)) {
                // A holder that is not asked for its handoff cannot use any piece with a part of it.
                holds = tails.equals(dispatcher.divide(
                        tail, Stream.concat(handoffs.stream(), heard.stream()).toList()));
            }
            return holds ? rows : null;
        } finally {
            if (!holds) {
                rows.close();
            }
        }
    }

    private static BatchStream withUnmade(Request request, PositionRanges uncovered, LayerCover layers) {
        Concatenation rows = new Concatenation(request.columns).add(() -> request.rest.open(uncovered));
        layers.unmade().forEach(part -> rows.add(() -> request.unmade.open(part.ranges(), part.days())));
        return rows;
    }

    /** Waits for every first reply. A plan that is stale, or whose saved pieces may be lost, is dropped before any row is out. */
    private static boolean holds(
            List<PieceReadDispatcher.Asked> all,
            PieceReadDispatcher dispatcher,
            Derivation stage,
            Manifest manifest,
            List<Handoff> heard,
            Deadline deadline) {
        boolean hasFailed = false;
        boolean mayHaveLostPiece = false;
        String newestNode = "";
        long newestVersion = manifest.version();
        boolean isStale = false;
        for (PieceReadDispatcher.Asked asked : all) {
            try {
                ReadProtocol.Opened opened = deadline.await(asked.reply());
                isStale |= opened.first() == null;
                heard.addAll(opened.loans());
                if (opened.manifestVersion() > newestVersion) {
                    newestVersion = opened.manifestVersion();
                    newestNode = asked.node();
                }
            } catch (TidewaterException e) {
                // To do without a node that is too busy would be more work still.
                if (e.code() == ErrorCode.OVERLOADED
                        || deadline.hasPassed()
                        || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                LOG.debug("Reading pieces on {} failed", asked.node(), e);
                dispatcher.giveUp(asked.node());
                hasFailed = true;
                mayHaveLostPiece |= !asked.share().saved().isEmpty();
            }
        }
        if (isStale) {
            stage.learnFrom(newestNode, newestVersion, deadline);
        } else if (newestVersion > manifest.version()) {
            stage.refreshSoon();
        }
        if (mayHaveLostPiece) {
            stage.reloadManifest();
        }
        return !isStale && !hasFailed;
    }
}
