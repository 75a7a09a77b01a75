package io.tidewater.spi.cluster;

import io.tidewater.core.Deadline;
import io.tidewater.core.PartitionId;
import io.tidewater.spi.table.TableDefinition;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A node's link to the controller. Any thread may call, and nothing here blocks. */
public interface Cluster {
    /** The newest state that this node has heard. It is {@link ClusterState#UNKNOWN} until this run has registered. */
    ClusterState state();

    /**
     * Hears the current state and newer ones, in order, on one thread that it must not block. The first that it hears
     * is no older than this run's registration, so its epochs are the fences of a restarted node.
     */
    void subscribe(Consumer<ClusterState> listener);

    /** A state with every change made before this call. It needs the controller's quorum. */
    CompletableFuture<ClusterState> refresh(Deadline deadline);

    /** Creates a table. It completes once the definition is in the store and every running node knows it. */
    CompletableFuture<Void> createTable(TableDefinition table, Deadline deadline);

    /**
     * Replaces a definition whose revision is one lower, as {@link #createTable} does. If it has changed meanwhile, this
     * fails with UNAVAILABLE and outcome NOT_WRITTEN.
     */
    CompletableFuture<Void> alterTable(TableDefinition table, Deadline deadline);

    CompletableFuture<Void> dropTable(long tableId, Deadline deadline);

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
}
