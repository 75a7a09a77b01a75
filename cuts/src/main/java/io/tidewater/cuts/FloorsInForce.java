package io.tidewater.cuts;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.table.TableDefinition;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Gives the retention floors for a new cut: at least those of every cut that any node has made before. A floor comes in force
 * by an edit of the table's definition, and only once every node with a lease knows that it is due.
 */
final class FloorsInForce {
    /** It covers an election. A node that is cut off had better send its client elsewhere than wait on. */
    private static final long PATIENCE_MILLIS = 5_000;

    private final Cluster cluster;
    private final Catalog catalog;

    FloorsInForce(Cluster cluster, Catalog catalog) {
        this.cluster = cluster;
        this.catalog = catalog;
    }

    /** It is complete at once, unless a floor is due or this node's catalog lacks one. */
    CompletableFuture<Floors> of(long tableId, Deadline deadline) {
        Deadline limit = deadline.atMostMillis(PATIENCE_MILLIS);
        return CompletableFuture.completedFuture(cluster.state())
                .thenCompose(known -> cluster.isFloorDue(known.table(tableId).definition())
                        ? cluster.refreshFloors(tableId, limit).exceptionally(failure -> {
                            throw unknown("the controller", failure);
                        })
                        : CompletableFuture.completedFuture(known))
                .thenCompose(state -> under(state.table(tableId).definition(), limit));
    }

    /** The same for a watermark, which must answer. It may lack the last floor, so whoever reads at it must check. */
    CompletableFuture<Floors> orLastKnown(TableDefinition table, Deadline deadline) {
        return of(table.id(), deadline)
                .exceptionally(_ -> Optional.ofNullable(
                                catalog.knownFloors(table.withFloors(table.floorCount(), false)))
                        .or(() -> Optional.ofNullable(catalog.knownFloors(table.withFloors(0, false))))
                        .orElse(Floors.NONE));
    }

    private CompletableFuture<Floors> under(TableDefinition table, Deadline deadline) {
        if (table.timeFieldId() == TableDefinition.NO_FIELD) {
            return CompletableFuture.completedFuture(Floors.NONE);
        }
        return catalog.pin(table.id(), deadline)
                .thenApply(known -> take(known, table))
                .thenCompose(floors -> floors.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> catalog.pinCurrent(table.id(), deadline)
                                .thenApply(current -> take(current, table)
                                        .orElseThrow(() -> new TidewaterException(
                                                ErrorCode.UNAVAILABLE, "The catalog lacks the last retention floor")))))
                .exceptionally(failure -> {
                    // The definition cannot show that there are none, since it counts no floor from before release
                    // 0.4.0.
                    throw unknown("the catalog", failure);
                });
    }

    private static Optional<Floors> take(TableVersion version, TableDefinition table) {
        try (version) {
            return Optional.ofNullable(version.floorsUnder(table));
        }
    }

    private static TidewaterException unknown(String source, Throwable failure) {
        return new TidewaterException(
                ErrorCode.UNAVAILABLE,
                "This node cannot learn from %s which rows retention has removed; try another node".formatted(source),
                failure);
    }
}
