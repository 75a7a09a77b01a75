package io.tidewater.spi.log;

import io.tidewater.core.PositionRanges;
import java.util.function.LongConsumer;

/** The replicated rows that this node holds. Any thread may call; calls are short, and never wait for disk or network. */
public interface HotTier {
    /**
     * Pins as much of the ranges as this node holds and knows to be replicated, as leader or follower. Nothing above the
     * durable end is missing on a leader; a recent window below it is kept too.
     */
    HotRows pin(long tableId, PositionRanges wanted);

    /** By partition, the replicated position of those that this node leads, and -1 elsewhere. It needs no lease, so it is not for clients. */
    long[] ledPositions(long tableId);

    /**
     * Hears a table's ID when a replicated position of a partition that this node leads has risen, or when it starts or
     * stops leading one. It runs on the log's thread, many times a second: just set a flag or wake a thread.
     */
    void onProgress(LongConsumer listener);
}
