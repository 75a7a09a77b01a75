package io.tidewater.spi.cluster;

import io.tidewater.core.Build;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.PartitionId;
import io.tidewater.core.Problem;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A node's link to the controller. Any thread may call, and nothing here blocks. */
public interface Cluster {
    /** The newest state that this node has heard. It is {@link ClusterState#UNKNOWN} until this run has registered. */
    ClusterState state();

    /**
     * Hears the current state and newer ones, in order, on one thread that it must not block. The first that it hears
     * is no older than this run's registration, so its epochs are the fences of a restarted node.
     */
    void subscribe(Consumer<ClusterState> listener);

    /** The same on a thread of the listener's own, which after the first state does not wait for the other listeners. */
    default void subscribe(Executor thread, Consumer<ClusterState> listener) {
        subscribe(state -> thread.execute(() -> listener.accept(state)));
    }

    /**
     * Whether this node can prove that its definitions and keys are current, and so may serve clients: see
     * {@link DefinitionsLease}. Ask after the request has arrived and before reading {@link #state}. It costs one volatile
     * read and one of the clock. Replication, fencing, recovery and sealing never ask.
     */
    default boolean holdsLease() {
        return state().incarnation() != 0;
    }

    /** Adds to a failure's message what this node or the cluster is waiting for, if anything, and the command that ends the wait. */
    default String explain(String failure) {
        return failure;
    }

    /** Fails with UNAVAILABLE and outcome NOT_WRITTEN unless this node {@link #holdsLease}. */
    default void requireLease() {
        if (!holdsLease()) {
            throw Problem.of(
                            ErrorCode.UNAVAILABLE,
                            explain(
                                    "This node cannot prove that its tables and keys are current; try again, or try another node"))
                    .withOutcome(Outcome.NOT_WRITTEN)
                    .withRetryAfterMillis(250)
                    .toException();
        }
    }

    /**
     * Completes once no node can serve a name, schema or key that had been changed or taken away by this version of
     * {@link #state}. The calls that make such a change wait for that by themselves.
     */
    default CompletableFuture<Void> whenSettled(long version, Deadline deadline) {
        return CompletableFuture.completedFuture(null);
    }

    /** The store has shown this incarnation, so this node serves no client on an earlier one. */
    default void noteIncarnation(long incarnation) {}

    /** Whether the voters may have gone on to a copy of this node's store, or this node to a copy of theirs. It commits nothing until that is settled. */
    default boolean doubtsStore() {
        return false;
    }

    /** Whether the controller has been in touch lately. Without it, a member that has died goes on showing as running. */
    default boolean hearsController() {
        return false;
    }

    /** Fails with UNAVAILABLE unless the store, read after this call, holds this cluster in this incarnation. */
    default CompletableFuture<Void> confirmStore(Deadline deadline) {
        return CompletableFuture.completedFuture(null);
    }

    /** A state with every change made before this call. It needs the controller's quorum. */
    CompletableFuture<ClusterState> refresh(Deadline deadline);

    /**
     * Whether a retention floor that this definition does not count may come in force while this node holds its lease. A read
     * must then {@link #refreshFloors}.
     */
    default boolean isFloorDue(TableDefinition table) {
        return table.floorIsDue();
    }

    /** Whether a store outage has made the controller give up the due floor. No other is enforced while this node holds its lease and says so. */
    default boolean isFloorWaived(TableDefinition table) {
        return false;
    }

    /** Whether a store outage has made the controller give up the hold, so that its ERASE must start again. */
    default boolean isWaived(Erasures.Hold hold) {
        return false;
    }

    /** A state that counts every floor of this table that came in force before this call. It may do without the quorum. */
    default CompletableFuture<ClusterState> refreshFloors(long tableId, Deadline deadline) {
        return refresh(deadline);
    }

    /** Creates a table. It completes once the definition is in the store and every running node knows it. */
    CompletableFuture<Void> createTable(TableDefinition table, Deadline deadline);

    /**
     * Replaces a definition whose revision is one lower, and completes {@link #whenSettled}. If it has changed meanwhile,
     * this fails with UNAVAILABLE and outcome NOT_WRITTEN.
     */
    CompletableFuture<Void> alterTable(TableDefinition table, Deadline deadline);

    /** Like {@link #alterTable}, for two tables at once: one that only loses plain views, and one that gains views of those names. */
    default CompletableFuture<Void> moveViews(TableDefinition from, TableDefinition to, Deadline deadline) {
        throw new UnsupportedOperationException();
    }

    /** Erases a table for good. If it is no longer at this revision, this fails as {@link #alterTable} does. */
    CompletableFuture<Void> dropTable(long tableId, long revision, Deadline deadline);

    /**
     * Reports that these epochs' start records are on a quorum of their new replica sets. The report is repeated until
     * the controller has it. The outcome shows in a later state.
     */
    void activate(Map<PartitionId, Integer> epochs);

    /** Asks for epochs above these ones, which this node leads but cannot go on with. It is repeated likewise. */
    void requestEpochs(Map<PartitionId, Integer> epochs);

    /** Reports that a replica peer has gone silent. Repeat it while that lasts. */
    void suspect(String nodeId);

    /** Reports whether every replica on this node counts toward a recovery. */
    void reportCaughtUp(boolean caughtUp);

    /** Reports the nodes that are down, and without which this node's recoveries cannot go on. */
    default void reportAwaited(List<String> nodeIds) {}

    /** Reports what this node knows of the demand for mirrors. */
    default void reportMirrors(MirrorUsage usage) {}

    /** Names what this node does each time before it gets queries again. That must not block, and must end, since others wait for their turn. */
    default void prepareForQueriesBy(Supplier<CompletableFuture<Void>> work) {}

    /** The messages and stored formats that every node knows, and so this one may use. It never falls. See {@link Build}. */
    default int featureLevel() {
        return Build.FIRST_LEVEL;
    }
}
