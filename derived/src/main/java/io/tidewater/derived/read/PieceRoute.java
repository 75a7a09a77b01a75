package io.tidewater.derived.read;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.derived.build.Derivation;
import io.tidewater.derived.node.Neighbours;
import io.tidewater.derived.piece.Selection;
import io.tidewater.derived.piece.Sieve;
import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.store.Owners;
import io.tidewater.derived.store.SavedPieces;
import io.tidewater.derived.store.StageId;
import io.tidewater.scan.trip.Errand;
import io.tidewater.scan.trip.Route;
import io.tidewater.scan.trip.Terms;
import io.tidewater.scan.trip.TripProtocol;
import io.tidewater.scan.trip.TripProtocol.Order;
import io.tidewater.spi.node.GroupMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes reads of views and indexes on trips. Their basis is the manifest, so they visit only leaders and owners of pieces. */
public final class PieceRoute implements Route<PieceRoute.Shape, Manifest.Entry> {
    /** @param selection without its filters and its search's text */
    public record Shape(StageId stage, long floorMicros, Selection selection) {}

    private final GroupMethod<Order<Shape>, TripProtocol.Stop<Manifest.Entry>, TripProtocol.Answer> method =
            TripProtocol.method(613, "pieces.trip", Shape.class, ReadProtocol.ENTRIES);
    private final Neighbours parts;
    private final Function<StageId, @Nullable Derivation> stages;
    private final SavedPieces saved;

    public PieceRoute(Neighbours parts, Function<StageId, @Nullable Derivation> stages, SavedPieces saved) {
        this.parts = parts;
        this.stages = stages;
        this.saved = saved;
    }

    /** For a read that needs no rows from the table, as long as pieces cover its cut. That has no positions yet. */
    public Errand<?, ?> errand(long storageId, Cut open, Selection selection) {
        Selection.Sought search = selection.search();
        Shape shape = new Shape(
                new StageId(open.tableId(), storageId), open.floors().highest(), with(selection, new Terms(List.of())));
        Terms terms = new Terms(selection.filters(), selection.rowFilters(), search == null ? "" : search.query());
        return new Errand<>(this, open, shape, terms, false);
    }

    private static Selection with(Selection selection, Terms terms) {
        Selection.Sought search = selection.search();
        return new Selection(
                selection.columns(),
                terms.filters(),
                terms.rowFilters(),
                selection.expiry(),
                search == null ? null : new Selection.Sought(terms.text(), search.rollup(), search.ranking()),
                selection.totals());
    }

    @Override
    public GroupMethod<Order<Shape>, TripProtocol.Stop<Manifest.Entry>, TripProtocol.Answer> method() {
        return method;
    }

    @Override
    public @Nullable Basis<Manifest.Entry> basisFor(Errand<Shape, Manifest.Entry> first) {
        Derivation stage = stages.apply(first.shape().stage());
        if (stage == null || !stage.heardLoans().isEmpty()) {
            return null;
        }
        Manifest manifest = stage.state().manifest();
        return manifest.floorMicros() > first.shape().floorMicros()
                ? null
                : new Saved(
                        manifest,
                        first.shape().selection(),
                        Owners.of(
                                parts.cluster().state(), Set.of(), parts.node().nodeId()));
    }

    @Override
    public @Nullable List<ColumnBatch> read(
            Order<Shape> order, Terms terms, PositionRanges fresh, List<Manifest.Entry> stored, Deadline deadline) {
        Shape shape = order.shape();
        Derivation stage = stages.apply(shape.stage());
        if (stage == null) {
            return null;
        }
        ReadProtocol.Plan plan = new ReadProtocol.Plan(
                shape.stage(),
                order.version(),
                null,
                shape.floorMicros(),
                with(shape.selection(), terms),
                deadline.remainingMillis());
        try (PieceCursor cursor =
                new PieceCursor(stage, parts, saved, plan, new ReadProtocol.Share(fresh, stored, 0))) {
            ReadProtocol.Page page = cursor.begin(ReadProtocol.NO_MORE + 1).first();
            return page != null
                            && page.cursor() == ReadProtocol.NO_MORE
                            && Objects.requireNonNull(page.progress()).left().isEmpty()
                    ? page.rows()
                    : null;
        }
    }

    private record Saved(Manifest manifest, Selection selection, Owners owners) implements Basis<Manifest.Entry> {
        @Override
        public long[] positions() {
            return manifest.boundary();
        }

        @Override
        public long version() {
            return manifest.version();
        }

        @Override
        public boolean hasStandIns() {
            return false;
        }

        /** Newest first. A node with more than one thread should search is left to the general path. */
        @Override
        public @Nullable Map<String, List<Manifest.Entry>> storedFor(Terms terms) {
            Sieve sieve = new Sieve(with(selection, terms));
            Map<String, List<Manifest.Entry>> byOwner = new HashMap<>();
            for (Manifest.Entry piece : manifest.pieces().reversed()) {
                if (sieve.mayMatch(piece.bounds())) {
                    byOwner.computeIfAbsent(owners.of(piece), _ -> new ArrayList<>())
                            .add(piece);
                }
            }
            for (List<Manifest.Entry> pieces : byOwner.values()) {
                if (Shares.countFor(selection, pieces) > 1) {
                    return null;
                }
            }
            return byOwner;
        }
    }
}
