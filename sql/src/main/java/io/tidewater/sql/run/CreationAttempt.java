package io.tidewater.sql.run;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.ProducerNames;
import io.tidewater.core.protocol.ProducerSequence;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.lake.Creation;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.table.TableDefinition;
import java.util.function.UnaryOperator;

/**
 * Holds one attempt at a CREATE TABLE AS to its producer's {@link Creation}. Without a producer, or below its feature level, it does
 * nothing. Calls block.
 */
record CreationAttempt(Cluster cluster, EditStore store, String name, RunningQuery query) {
    /** Spares the work of an attempt that {@link #enter} would refuse. */
    void requireOpen() {
        ProducerSequence origin = query.request().sequence();
        if (origin != null && cluster.featureLevel() >= Creation.LEVEL) {
            judge(origin, UnaryOperator.identity());
        }
    }

    /** The staging table may be named only after this. */
    void enter(TableDefinition staging) {
        ProducerSequence origin = query.request().sequence();
        if (origin == null || cluster.featureLevel() < Creation.LEVEL) {
            return;
        }
        var own = new Creation.Attempt(staging.id(), query.request().checksumWithCuts());
        judge(origin, stored -> {
            // It is read after the entries, whose tables were made before them.
            ClusterState state = query.await(cluster.refresh(query.deadline()));
            return stored.with(own, tableId -> !state.tables().containsKey(tableId));
        });
    }

    private void judge(ProducerSequence origin, UnaryOperator<Creation> change) {
        String producer = ProducerNames.of(query.access().principal(), origin.producer());
        Creation creation = store.changeCreation(name, producer, change, query.deadline());
        for (Creation.Attempt earlier : creation.attempts()) {
            if (earlier.checksum() == query.request().checksumWithCuts() && isRenamed(earlier.tableId())) {
                throw Problem.of(
                                ErrorCode.INVALID_REQUEST,
                                ("This statement has already made the table with ID %s, which has been renamed since. "
                                                + "To make another, give it another producer ID")
                                        .formatted(earlier.tableId()))
                        .withOutcome(Outcome.NOT_WRITTEN)
                        .toException();
            }
        }
    }

    private boolean isRenamed(long tableId) {
        return cluster.state()
                .findLiveTable(tableId)
                .filter(table -> !table.definition().name().equalsIgnoreCase(name))
                .isPresent();
    }
}
