package io.tidewater.spi.log;

import io.tidewater.core.PartitionId;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Token;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The replicated rows that this node holds. Any thread may call; calls never wait for the network, and only a pin for the disk. */
public interface HotTier {
    /**
     * Pins as much of the ranges as this node holds and knows to be replicated, as leader or follower. Nothing above the
     * durable end is missing on a leader; a recent window below it is kept too.
     */
    HotRows pin(long tableId, PositionRanges wanted);

    /**
     * The same, but it may stop once it has this many bytes. A pin reads all that it covers, so a backlog of any size is
     * read in such steps, until one covers nothing.
     */
    default HotRows pin(long tableId, PositionRanges wanted, long enoughBytes) {
        return pin(tableId, wanted);
    }

    /**
     * Asks that a table's durable rows beyond these positions be kept too, as long as the log has room to spare. It replaces
     * the last such call, and null ends it.
     */
    default void keepAfter(long tableId, long @Nullable [] positions) {}

    /** For each start record its {@linkplain Token#lastRows last row}, or {@link Token#UNKNOWN} if no log here has it. */
    default CompletableFuture<List<Long>> lastRowsBefore(List<Token.Mark> starts) {
        return CompletableFuture.completedFuture(Collections.nCopies(starts.size(), Token.UNKNOWN));
    }

    /** The last position of each log that this run found on the disk, or null until it has read them. */
    default @Nullable Map<PartitionId, Long> replayedEnds() {
        return Map.of();
    }

    /** By partition, the replicated position of those that this node leads, and -1 elsewhere. It needs no lease, so it is not for clients. */
    long[] ledPositions(long tableId);

    /** The same for all that it has a replica of, as far as it has heard. */
    default long[] heldPositions(long tableId) {
        return ledPositions(tableId);
    }

    /**
     * Hears a table's ID when a replicated position of a partition that this node leads has risen, or when it starts or
     * stops leading one. It runs on the log's thread, many times a second: just set a flag or wake a thread.
     */
    void onProgress(LongConsumer listener);
}
