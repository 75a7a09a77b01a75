package io.tidewater.log.protocol;

import io.tidewater.log.wal.WalBlock;
import java.util.List;

/**
 * What logs say to each other. A leader's stream to a follower runs in a <em>session</em>, which the follower names. Any
 * loss, and any fence against the leader, ends the session, and the next starts by probing every partition again.
 */
public sealed interface Message {
    /**
     * Asks for a lease and, with session 0, for a fresh session.
     *
     * @param behind whether the stream has long had more to send than its window allows
     */
    record Ping(long sentMillis, long session, boolean behind, BacklogDemand demand) implements Message {}

    /**
     * Grants a lease on the partitions that were probed in this session.
     *
     * @param fill the share of the sender's tightest budget that is in use
     */
    record Pong(long askerRunId, long sentMillis, long session, float fill, BacklogDemand demand) implements Message {}

    /** Saves the leader from waiting until its next ping to learn that the session is over. */
    record SessionEnded() implements Message {}

    /** The stretch {@code [from, through)} of a stream, measured in bytes of work. Its blocks come before its items. */
    record Push(
            long session,
            long from,
            long through,
            boolean opensSession,
            List<WalBlock> blocks,
            List<PartitionMessage> items)
            implements Message {}

    /** All that the stretch brought is fsynced. That includes each record of its blocks, which gets no item. */
    record Ack(long session, long from, long through, float fill, List<PartitionMessage> items) implements Message {}

    /** A new leader's {@link PartitionMessage.Fence} or {@link PartitionMessage.Fetch} items. */
    record Ask(List<PartitionMessage> items) implements Message {}

    /** The answer to an {@link Ask}. */
    record Tell(List<PartitionMessage> items) implements Message {}

    /** Follower to follower: any records that the receiver lacks, and where the sender's logs end. */
    record Compare(long ticket, List<PartitionMessage> items) implements Message {}

    /** The same in answer, once the sender has fsynced its logs that far. */
    record Compared(long ticket, List<PartitionMessage> items) implements Message {}

    /** Leader to follower: how far have you vouched for these partitions? */
    record Inquiry(long ticket, List<PartitionMessage> items) implements Message {}

    /** The answer to an {@link Inquiry}. */
    record Vouched(long ticket, List<PartitionMessage> items) implements Message {}
}
