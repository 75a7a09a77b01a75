package io.tidewater.log.protocol;

import io.tidewater.core.PartitionId;
import io.tidewater.core.Since;
import io.tidewater.log.replica.LogRecord;
import io.tidewater.log.replica.LogSummary;
import io.tidewater.log.replica.ProducerPageCopy;
import io.tidewater.spi.log.LogMark;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** The part of a {@link Message} that concerns one partition in one epoch. */
public record PartitionMessage(PartitionId partition, int epoch, Body body) {
    /** What an item says. */
    public sealed interface Body {}

    /** Leader to follower: makes the sender this partition's leader, and asks for a {@link Holds}. */
    public record Probe(LogMark durable) implements Body {}

    /** Leader to follower, before its probe: this run has answered the fence, and so leads no earlier epoch any more. */
    @Since(InterimLease.LEVEL)
    public record Stopped(long runId) implements Body {}

    /** Leader to follower: records follow from {@code shared}. The log had reached {@code target} after the probe. */
    public record Resume(long shared, long target) implements Body {}

    /** The receiver gives up its log. {@link StoredProducers} items follow, if there are any, and then an {@link Install}. */
    public record Discard() implements Body {}

    /** Some of the sender's stored producers. */
    public record StoredProducers(ProducerPageCopy producerPage) implements Body {}

    /** An encoded {@link io.tidewater.log.replica.ReplicaSnapshot}, from which the receiver's log starts. */
    public record Install(MemorySegment snapshot) implements Body {}

    /** The next record. */
    public record Append(LogRecord record) implements Body {}

    /** Leader to follower: the catalog holds all up to here. */
    public record Durable(LogMark mark) implements Body {}

    /** Leader to follower: earlier leases have run out, and this epoch answers. */
    public record Serving() implements Body {}

    /** A record number, whose meaning the message gives. */
    public record Through(long number) implements Body {}

    /** Follower to leader: what it has. */
    public record Holds(LogSummary log) implements Body {}

    /** Follower to leader: it has fsynced the leader's log this far. */
    public record Synced(long number) implements Body {}

    /** Follower to leader: it has fsynced that the log is durable this far. */
    public record Noted(long number) implements Body {}

    /** Follower to leader: it knows a later epoch or, with 0, has not heard of the table yet. */
    public record Refused(int fence) implements Body {}

    /** New leader to replica: take nothing more from earlier epochs, and answer with {@link Fenced}. */
    public record Fence(long unansweredMillis) implements Body {}

    /**
     * A replica's answer to a fence.
     *
     * @param counts whether it is sure to hold all that it ever acknowledged
     */
    public record Fenced(LogSummary log, LogMark durable, boolean counts, List<Lease> leases) implements Body {}

    /**
     * Former leader to its successor, before its {@link Fenced}: its log ends here, all committed, and it passes on its lease.
     *
     * @param forMillis counted from when the successor began to ask
     */
    @Since(InterimLease.LEVEL)
    public record Lent(LogMark end, long forMillis) implements Body {}

    /**
     * How much longer an earlier leader may rely on a replica.
     *
     * @param holderRunId 0 if it is not known
     */
    public record Lease(long holderRunId, long leftMillis) {}

    /**
     * New leader to the replica with the highest log: send what follows my log, towards {@code target}.
     *
     * @param lastProducerPage the location of the last that has come, or 0
     * @param repeated whether this ticket was asked for before. Its answer is then empty, and follows the first on the same
     *     line. So it shows that the first was lost, however slow the line is
     */
    public record Fetch(long ticket, LogSummary log, LogMark target, long lastProducerPage, boolean repeated)
            implements Body {}

    /** Comes before the items that answer a fetch. */
    public record Fetched(long ticket, boolean hasTarget) implements Body {}
}
