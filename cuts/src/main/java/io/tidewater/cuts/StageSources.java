package io.tidewater.cuts;

import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.log.HotTier;
import io.tidewater.spi.log.PartitionLogs;
import io.tidewater.spi.stage.DerivedStages;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The parts of this node that know how far its stages have got. */
public record StageSources(
        PartitionLogs logs, HotTier hotTier, Catalog catalog, DerivedStages derived, BooleanSupplier storeKnownDown) {
    /** How far a stage beyond the log has got, before any proof that the figure is current. */
    DerivedStages.@Nullable Progress progress(long tableId, Stage stage) {
        if (!stage.isInCatalog()) {
            return derived.progress(tableId, stage.derivedId());
        }
        long[] boundary = catalog.knownBoundary(tableId);
        return boundary == null
                ? null
                : new DerivedStages.Progress(
                        boundary,
                        storeKnownDown.getAsBoolean() ? "the object store is down" : catalog.sealingError(tableId));
    }
}
