package io.tidewater.derived.build;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.Position;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.spi.stage.DerivedStages;
import io.tidewater.spi.table.TableDefinition;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * One term of a node as the committer, who stands in for a leader of the partition of a table's added rows. Like a new leader, it gives
 * no figure until the stage has passed all the rows that the table had when it began, since another may have reported those. Any thread
 * may call.
 */
final class AddedRowsProgress {
    private static final long CATALOG_MILLIS = 20_000;
    private static final int MAX_SIGHTINGS = 64;
    private static final long UNKNOWN = Long.MAX_VALUE;

    private final StageDependencies parts;
    private final long tableId;

    /** When each position that the stage lacks was first seen, in nanoseconds. */
    private final NavigableMap<Long, Long> sightings = new TreeMap<>();

    private long inherited = UNKNOWN;
    private boolean isAsking;

    AddedRowsProgress(StageDependencies parts, long tableId) {
        this.parts = parts;
        this.tableId = tableId;
    }

    /** Notes what the table has now. Below the feature level, every stage is said to have all of it. */
    private void look(TableDefinition table) {
        long end = endOf(table);
        if (end > Position.NONE && sightings.size() < MAX_SIGHTINGS) {
            sightings.putIfAbsent(end, System.nanoTime());
        }
        if (inherited != UNKNOWN || isAsking || parts.cluster().featureLevel() < DerivedStages.Added.FEATURE_LEVEL) {
            return;
        }
        if (!table.isEdited()) {
            inherited = Position.NONE;
            return;
        }
        isAsking = true;
        parts.catalog()
                .whenCurrent(tableId, Deadline.afterMillis(CATALOG_MILLIS))
                .whenComplete((_, failure) -> inherit(failure == null ? endOf(table) : UNKNOWN));
    }

    private synchronized void inherit(long end) {
        inherited = end;
        isAsking = false;
    }

    synchronized DerivedStages.Added of(TableDefinition table, DerivedStages.Progress progress) {
        long reached = Cut.at(progress.positions(), table.partitionCount());
        look(table);
        sightings.headMap(reached, true).clear();
        Map.Entry<Long, Long> oldest = sightings.firstEntry();
        long lagMillis = oldest == null ? 0 : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - oldest.getValue());
        return new DerivedStages.Added(
                reached, reached >= inherited, Math.clamp(lagMillis, 0, Integer.MAX_VALUE), progress.reason());
    }

    private long endOf(TableDefinition table) {
        long[] boundary = parts.catalog().knownBoundary(tableId);
        return boundary == null ? Position.NONE : Cut.at(boundary, table.partitionCount());
    }
}
