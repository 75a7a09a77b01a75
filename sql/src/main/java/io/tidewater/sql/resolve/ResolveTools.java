package io.tidewater.sql.resolve;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Deadline;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.StoredConditions;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.table.DeletedPositions;
import io.tidewater.spi.table.Deletion;
import java.util.List;

/** What it takes to tell live rows from dead ones, besides the stored rows. */
public record ResolveTools(Engine engine, Catalog catalog) {
    /** It may block on the store, and fails with UNAVAILABLE if a DELETE's positions cannot be had. */
    StoredConditions conditionsOf(List<Deletion> deletions, Deadline deadline) {
        return StoredConditions.of(deletions.stream()
                .map(deletion -> conditionOf(deletion, deadline))
                .toList());
    }

    private StoredConditions.Condition conditionOf(Deletion deletion, Deadline deadline) {
        DeletedPositions stored = deletion.positions();
        return stored == null
                ? StoredConditions.Condition.ofText(deletion)
                : new StoredConditions.Listed(
                        new PositionSet(catalog.positionsOf(stored, deadline), () -> catalog.distrust(stored)));
    }
}
