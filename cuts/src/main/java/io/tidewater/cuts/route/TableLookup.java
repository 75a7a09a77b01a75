package io.tidewater.cuts.route;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Looks tables up in this node's picture of the cluster, and asks the controller before it calls one unknown. */
public final class TableLookup {
    /** CREATE TABLE does not wait for a node that is cut off, so only the controller can say that a table is not there. */
    private static final long REFRESH_MILLIS = 1_000;

    /** A write that waits to be judged must outlast a planned change of the controller's leader. */
    private static final long ELECTION_MILLIS = 10_000;

    private final Cluster cluster;

    public TableLookup(Cluster cluster) {
        this.cluster = cluster;
    }

    public CompletableFuture<TablePlacement> byName(String name, Deadline deadline) {
        return find(state -> state.findTable(name), "There is no table named " + name, deadline);
    }

    public CompletableFuture<TablePlacement> byId(long tableId, Deadline deadline) {
        return find(state -> state.findLiveTable(tableId), noSuchId(tableId), deadline);
    }

    /**
     * The table with this version of its schema, which a cut or a write may use before this node has heard of it. If the
     * controller does not know that version either, the table is returned as it is.
     */
    public CompletableFuture<TablePlacement> withSchema(long tableId, int schemaVersion, Deadline deadline) {
        // The stages of a dropped table are still kept up, and they ask too.
        return find(state -> Optional.ofNullable(state.tables().get(tableId)), noSuchId(tableId), deadline)
                .thenCompose(known -> known.definition().schema().version() >= schemaVersion
                        ? CompletableFuture.completedFuture(known)
                        : cluster.refresh(deadline.atMostMillis(ELECTION_MILLIS))
                                .handle((fresh, failure) -> {
                                    if (failure != null) {
                                        throw new TidewaterException(
                                                ErrorCode.UNAVAILABLE,
                                                "This node may have missed a change to the table and cannot reach the controller",
                                                failure);
                                    }
                                    return fresh.table(tableId);
                                }));
    }

    /** By ID if there is one, so that another table of the same name is never taken for the table that was meant. */
    public CompletableFuture<TablePlacement> byNameOrId(String name, @Nullable Long tableId, Deadline deadline) {
        return tableId == null ? byName(name, deadline) : byId(tableId, deadline);
    }

    /** The table that a token names. */
    public CompletableFuture<TablePlacement> ofToken(long tableId, Deadline deadline) {
        return byId(tableId, deadline).exceptionally(failure -> {
            TidewaterException cause = TidewaterException.from(failure);
            throw cause.code() == ErrorCode.NOT_FOUND
                    ? new TidewaterException(
                            ErrorCode.INVALID_TOKEN,
                            "The token's table has been dropped, or belongs to another cluster")
                    : cause;
        });
    }

    private static String noSuchId(long tableId) {
        return "No table has ID " + tableId + "; it may have been dropped";
    }

    private CompletableFuture<TablePlacement> find(
            Function<ClusterState, Optional<TablePlacement>> lookUp, String otherwise, Deadline deadline) {
        Optional<TablePlacement> known = lookUp.apply(cluster.state());
        if (known.isPresent()) {
            return CompletableFuture.completedFuture(known.get());
        }
        return cluster.refresh(deadline.atMostMillis(REFRESH_MILLIS)).handle((fresh, failure) -> {
            Optional<TablePlacement> found = lookUp.apply(failure == null ? fresh : cluster.state());
            return found.orElseThrow(() -> failure == null
                    ? new TidewaterException(ErrorCode.NOT_FOUND, otherwise)
                    : new TidewaterException(
                            ErrorCode.UNAVAILABLE,
                            "This node does not know the table and cannot reach the controller",
                            failure));
        });
    }
}
