package io.tidewater.derived.build;

import io.tidewater.core.Floors;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.piece.PieceExpiry;
import io.tidewater.derived.store.Edit;
import io.tidewater.derived.store.Layer;
import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.store.Slice;
import io.tidewater.derived.store.StageId;
import io.tidewater.spi.lake.Days;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.TableDefinition;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Before an ERASE rewrites a table's files, prepares the <i>heir</i> of one stage: the manifest with which its next generation starts.
 * That names the pieces which have no erased row, and patched copies of the others. What cannot be patched is left to be made again,
 * so a failure here costs only time. It runs on the table's committer, and its calls block.
 */
final class Bequest {
    private static final Logger LOG = LoggerFactory.getLogger(Bequest.class);

    private final Derivation stage;
    private final PieceMaker maker;
    private final HistoricalRows history;
    private final StageDependencies parts;
    private final SliceWorkers workers;

    Bequest(Derivation stage, PieceMaker maker, HistoricalRows history, StageDependencies parts, SliceWorkers workers) {
        this.stage = stage;
        this.maker = maker;
        this.history = history;
        this.parts = parts;
        this.workers = workers;
    }

    /** @param erasure the schema version of the last ERASE that the rewrite will take */
    void prepare(int erasure, StageId successor) {
        TableDefinition table = maker.table();
        Manifest manifest = new Edit.Gather(System.currentTimeMillis())
                .applyTo(stage.manifests().load());
        if (manifest.allPieces().findAny().isEmpty()) {
            return;
        }
        Floors floors = history.floors(table.id());
        IdentityHashMap<Slice, CompletableFuture<Slice>> patched = new IdentityHashMap<>();
        for (Layer layer : manifest.allLayers()) {
            for (Slice slice : layer.slices()) {
                patched.put(slice, patch(layer, slice, erasure, table, floors));
            }
        }
        patched.values().forEach(CompletableFuture::join);
        // A floor that rose meanwhile may have let merges drop erased rows before a job had read them.
        long floorMicros = history.floors(table.id()).highest();
        Manifest heir = manifest.withEachSlice(slice -> hasExpiredRows(slice, table, floorMicros)
                ? Slice.unplanned(slice.days())
                : Objects.requireNonNull(patched.get(slice)).join());
        // So may a rewrite that another committer has begun.
        if (ErasedRows.areStillStored(parts, table.id(), erasure)) {
            stage.manifests().bequeath(heir, erasure, successor);
        }
    }

    private CompletableFuture<Slice> patch(
            Layer layer, Slice slice, int erasure, TableDefinition table, Floors floors) {
        Slice unmade = Slice.unplanned(slice.days());
        if (slice.waits() || hasExpiredRows(slice, table, floors.highest())) {
            return CompletableFuture.completedFuture(unmade);
        }
        boolean isReached = table.erasures().pending().stream()
                .filter(pending -> pending.schemaVersion() <= erasure)
                .anyMatch(pending -> reaches(pending.footprint(), layer, slice.days(), table));
        if (!isReached || (slice.hasPieces() && slice.pieces().isEmpty())) {
            return CompletableFuture.completedFuture(slice);
        }
        if (!slice.hasPieces()) {
            return CompletableFuture.completedFuture(unmade);
        }
        SlicePatcher.Job job = new SlicePatcher.Job(stage.id(), erasure, layer.ranges(), slice, floors);
        return workers.submit(SlicePatcher.PATCH, job, slice.pieces().getFirst().writer())
                .handle((result, failure) -> {
                    if (failure != null) {
                        LOG.warn(
                                "Some days of a view or index could not be patched for an ERASE, and will be made again: {}",
                                TidewaterException.from(failure).code());
                    }
                    return result == null || result.pieces() == null
                            ? unmade
                            : new Slice(slice.days(), slice.state(), slice.rows(), result.pieces());
                });
    }

    private static boolean reaches(Erasure.Footprint erased, Layer layer, Days days, TableDefinition table) {
        Column time = table.timeColumn().orElse(null);
        return !erased.rows().intersect(layer.ranges()).isEmpty()
                && (time == null
                        || days.contains(Days.NO_TIME)
                        || days.overlaps(Days.of(time, erased.firstTime(), erased.lastTime(), false)));
    }

    /** An ERASE does not see the rows that retention has removed, and a piece may still have them. */
    private boolean hasExpiredRows(Slice slice, TableDefinition table, long floorMicros) {
        if (floorMicros == Floors.NO_TIME || slice.pieces().isEmpty()) {
            return false;
        }
        PieceExpiry expiry = PieceExpiry.of(stage.kind().timeColumn(table), floorMicros);
        return expiry.equals(PieceExpiry.NONE)
                || slice.pieces().stream()
                        .anyMatch(piece -> piece.bounds().low(expiry.fieldId()) < expiry.lowestKept());
    }
}
