package io.tidewater.spi.log;

import io.tidewater.core.Deadline;
import io.tidewater.core.Level;
import io.tidewater.core.PartitionId;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.spi.table.Edit;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The partitions that this node leads. Any thread may call, and nothing here blocks. A call for a partition that it does
 * not lead, or not yet, fails with NOT_LEADER. Futures complete on the log's thread, so what follows must be short.
 */
public interface PartitionLogs {
    /**
     * Sequences a batch that has passed {@code BatchCheck}. One thread's calls keep their order. It completes at the
     * level asked for, or at replicated if that is durable. A failure always has an outcome, and comes by the request's
     * timeout.
     */
    CompletableFuture<WriteAck> append(WriteRequest request);

    /**
     * Uses up a producer's sequence for an edit, by a record without rows. It is judged and refused as a batch is, and completes once that
     * record is replicated, also if an earlier attempt wrote it.
     *
     * @param onlyLooks if so, it writes nothing, and gives false if the sequence could be taken now
     */
    default CompletableFuture<Boolean> takeSequence(
            PartitionId partition, Edit.Origin origin, long incarnation, boolean onlyLooks, int timeoutMillis) {
        throw new UnsupportedOperationException();
    }

    /** Whether a write would be sequenced now. If not, it is refused, or waits for a recovery without adding to the log's work. */
    boolean serves(long tableId, int partition);

    /** How much longer this node's recent syncs took than their bytes explain. Fewer writes at a time would not shorten that. */
    default long diskDelayNanos() {
        return 0;
    }

    /**
     * Settles a write. A written one is reported as durable once a quorum of the replicas knows so. One that is not written has
     * a replicated fence.
     */
    CompletableFuture<WriteStatus> status(StatusRequest request);

    /** Looks a sequence up and fences nothing. It fails as a write would if the batch is too old to compare. */
    CompletableFuture<OriginalBatch> recall(StatusRequest request);

    /** The partitions of a table whose figures this node can prove now, in order. */
    CompletableFuture<List<LedPartition>> prove(long tableId);

    /**
     * By partition, the replicated position of each that this node leads and can prove now, and -1 elsewhere. The array
     * is empty if the log does not know the table. It is complete on return, unless a record has waited some milliseconds
     * for its commit or a lease has lapsed; then it takes a round trip to a follower.
     */
    CompletableFuture<long[]> provePositions(long tableId);

    /**
     * Stands in for a late leader. By partition, a position for each that this node follows from that leader, and -1
     * where it cannot tell; the array may be empty. The position covers all that was replicated before the call and is
     * never lost, and no cut or watermark that is asked for afterwards lies below it. {@link HotTier#pin} on this node
     * then covers it, though on the leader it may not yet. It takes a round trip to the other follower, up to 10 ms more
     * if the leader is still sending, and gives up within about 200 ms.
     */
    CompletableFuture<long[]> provePositionsFor(long tableId, String leaderId);

    /**
     * Completes once each position has survived and is replicated, or only accepted if {@code level} says so. For
     * durable, a quorum of the replicas must know so. It fails
     * with POSITION_LOST if one lies beyond its epoch's surviving end, and with TIMEOUT at the deadline.
     */
    CompletableFuture<Void> await(List<Token.Mark> marks, Level level, Deadline deadline);

    /** Completes once all that the partition has replicated so far is durable, fences included. */
    CompletableFuture<Void> awaitDurable(long tableId, int partition, Deadline deadline);
}
