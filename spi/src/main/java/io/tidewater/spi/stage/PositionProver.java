package io.tidewater.spi.stage;

import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.log.PartitionLogs;
import java.util.concurrent.CompletableFuture;

/** Gives this node's part of a fresh cut, to queries, batches of reads and mirrors alike. Any thread may call, and it never blocks. */
public record PositionProver(String nodeId, Cluster cluster, PartitionLogs logs) {
    /** For the partitions that this node leads. */
    public CompletableFuture<ProvedPositions> proveOwn(long tableId) {
        return prove(tableId, nodeId);
    }

    /** For the partitions of a leader, which is this node or one that it follows. */
    public CompletableFuture<ProvedPositions> prove(long tableId, String leader) {
        return (leader.equals(nodeId) ? logs.provePositions(tableId) : logs.provePositionsFor(tableId, leader))
                .thenApply(positions -> new ProvedPositions(positions, schemaVersion(tableId)));
    }

    /** A node takes no row of a schema that it has not heard of, so this covers all positions that were read before it. */
    public int schemaVersion(long tableId) {
        TablePlacement table = cluster.state().tables().get(tableId);
        return table == null ? 0 : table.definition().schema().version();
    }
}
