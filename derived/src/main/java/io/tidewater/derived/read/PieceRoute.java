package io.tidewater.derived.read;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.derived.build.Derivation;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.piece.PieceSelection;
import io.tidewater.derived.piece.RangeFilter;
import io.tidewater.derived.store.Layer;
import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.store.PieceOwners;
import io.tidewater.derived.store.SavedPieces;
import io.tidewater.derived.store.StageId;
import io.tidewater.scan.batch.BatchProtocol;
import io.tidewater.scan.batch.BatchProtocol.Request;
import io.tidewater.scan.batch.BatchProtocol.Response;
import io.tidewater.scan.batch.BatchProtocol.Result;
import io.tidewater.scan.batch.BatchProtocol.Rows;
import io.tidewater.scan.batch.BatchProtocol.Skipped;
import io.tidewater.scan.batch.BatchProtocol.Task;
import io.tidewater.scan.batch.BatchProtocol.Work;
import io.tidewater.scan.batch.ReadParameters;
import io.tidewater.scan.batch.ReadRequest;
import io.tidewater.scan.batch.ReadSource;
import io.tidewater.scan.batch.ReadSource.BaseSnapshot;
import io.tidewater.spi.lake.Days;
import io.tidewater.spi.node.GroupMethod;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lets reads of views and indexes run in batches. Their base snapshot is the manifest, so they visit only leaders and owners of pieces. */
public final class PieceRoute implements ReadSource<PieceRoute.Shape, Manifest.Entry> {
    /** Each may hold a page of rows while it waits for the store. */
    private static final int MAX_FETCHING_READS = 64;

    /** @param selection without its filters and its search's text */
    public record Shape(StageId stage, long floorMicros, PieceSelection selection) {}

    private final GroupMethod<Request<Shape>, Task<Manifest.Entry>, Response> method =
            BatchProtocol.method(613, "pieces.batch", Shape.class, ReadProtocol.ENTRIES);
    private final StageDependencies parts;
    private final Function<StageId, @Nullable Derivation> stages;
    private final SavedPieces saved;
    private final Semaphore fetching = new Semaphore(MAX_FETCHING_READS);

    public PieceRoute(StageDependencies parts, Function<StageId, @Nullable Derivation> stages, SavedPieces saved) {
        this.parts = parts;
        this.stages = stages;
        this.saved = saved;
    }

    /** For a read that needs no rows from the table, as long as pieces cover its cut. That has no positions yet. */
    public ReadRequest<?, ?> request(
            long storageId, Cut open, PieceSelection selection, ReadRequest.Remainder remainder) {
        PieceSelection.Sought search = selection.search();
        Shape shape = new Shape(
                new StageId(open.tableId(), storageId),
                open.floors().highest(),
                with(selection, new ReadParameters(List.of())));
        ReadParameters parameters =
                new ReadParameters(selection.filters(), selection.rowFilters(), search == null ? "" : search.query());
        return new ReadRequest<>(this, open, shape, parameters, null, (cut, ranges, deadline) -> {
            Derivation stage = stages.apply(shape.stage());
            if (stage != null && !stage.readWaits().isCheapToScan(ranges)) {
                // By itself, the read asks the holders of handoffs, and waits for the successors of failed leaders.
                throw new TidewaterException(ErrorCode.TOO_LARGE, "A batch's pieces have left too many rows");
            }
            return remainder.open(cut, ranges, deadline);
        });
    }

    private static PieceSelection with(PieceSelection selection, ReadParameters parameters) {
        PieceSelection.Sought search = selection.search();
        return new PieceSelection(
                selection.columns(),
                parameters.filters(),
                parameters.rowFilters(),
                selection.expiry(),
                search == null ? null : new PieceSelection.Sought(parameters.text(), search.rollup(), search.ranking()),
                selection.totals());
    }

    @Override
    public GroupMethod<Request<Shape>, Task<Manifest.Entry>, Response> method() {
        return method;
    }

    @Override
    public @Nullable BaseSnapshot<Manifest.Entry> snapshotFor(ReadRequest<Shape, Manifest.Entry> first) {
        Derivation stage = stages.apply(first.shape().stage());
        if (stage == null || !stage.heardHandoffs().isEmpty()) {
            return null;
        }
        Manifest manifest = stage.state().manifest();
        return manifest.floorMicros() > first.shape().floorMicros()
                        || !manifest.allLayers().stream().allMatch(Layer::made)
                ? null
                : new Saved(manifest, first.shape().selection(), stage.table(), parts);
    }

    @Override
    public boolean readsFromFollowers() {
        // Only the leader has the pieces that are not saved yet.
        return false;
    }

    @Override
    public Result read(
            Request<Shape> request, ReadParameters parameters, Work<Manifest.Entry> work, Deadline deadline) {
        Shape shape = request.shape();
        Derivation stage = stages.apply(shape.stage());
        // A batch would test a former leader's notes one by one, at each search. By itself, a read learns who has their
        // pieces.
        if (stage == null
                || (shape.selection().search() != null && stage.state().isHandedOff(work.hot()))) {
            return Skipped.DECLINED;
        }
        ReadProtocol.Plan plan = new ReadProtocol.Plan(
                shape.stage(),
                request.version(),
                null,
                shape.floorMicros(),
                with(shape.selection(), parameters),
                deadline.remainingMillis());
        ReadProtocol.Share share = new ReadProtocol.Share(work.hot(), work.splits(), 0);
        Runnable beforeWaiting = () -> {
            if (!request.fetches()) {
                throw new NotCached();
            }
        };
        if (request.fetches() && !fetching.tryAcquire()) {
            return Skipped.DECLINED;
        }
        try (PieceCursor cursor = new PieceCursor(stage, parts, saved, plan, share, beforeWaiting)) {
            // A search that left its batch would only wait again by itself, and hold a short query's place meanwhile.
            long waitMillis =
                    shape.selection().search() == null ? plan.timeoutMillis() / 2 : plan.timeoutMillis() / 10 * 9;
            ReadProtocol.Page page =
                    cursor.begin(ReadProtocol.NO_MORE + 1, waitMillis).first();
            return page != null && page.cursor() == ReadProtocol.NO_MORE
                    ? new Rows(
                            page.rows(), Objects.requireNonNull(page.progress()).left())
                    : Skipped.DECLINED;
        } catch (NotCached _) {
            return Skipped.DEFERRED;
        } finally {
            if (request.fetches()) {
                fetching.release();
            }
        }
    }

    /** Ends a read that would keep the others of its round waiting for the store. */
    private static final class NotCached extends RuntimeException {
        private static final long serialVersionUID = 1;

        NotCached() {
            super(null, null, false, false);
        }
    }

    private record Saved(Manifest manifest, PieceSelection selection, TableDefinition table, StageDependencies parts)
            implements BaseSnapshot<Manifest.Entry> {
        @Override
        public long[] positions() {
            return manifest.ends();
        }

        @Override
        public long version() {
            return manifest.version();
        }

        /** Newest first. */
        @Override
        public List<Manifest.Entry> splitsFor(ReadParameters parameters) {
            PieceSelection wanted = with(selection, parameters);
            RangeFilter rangeFilter = new RangeFilter(wanted);
            Days days = LayerCover.daysOf(wanted, table);
            return Stream.concat(
                            manifest.allLayers().stream().flatMap(layer -> layer.piecesIn(days)),
                            manifest.pieces().stream())
                    .filter(piece -> rangeFilter.mayMatch(piece.bounds()))
                    .toList()
                    .reversed();
        }

        /** Null if a node would get more than one thread should search. */
        @Override
        public @Nullable Map<String, List<Manifest.Entry>> assign(List<Manifest.Entry> splits, Set<String> avoided) {
            PieceOwners owners = PieceOwners.of(
                    parts.cluster().state(), avoided, parts.node().nodeId());
            Map<String, List<Manifest.Entry>> byOwner = splits.stream().collect(Collectors.groupingBy(owners::of));
            for (List<Manifest.Entry> pieces : byOwner.values()) {
                if (PieceReadDispatcher.countFor(selection, pieces) > 1) {
                    return null;
                }
            }
            return byOwner;
        }
    }
}
