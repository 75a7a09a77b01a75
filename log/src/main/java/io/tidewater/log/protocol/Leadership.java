package io.tidewater.log.protocol;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.log.replica.BacklogAuthors;
import io.tidewater.log.replica.LeaderLease;
import io.tidewater.log.replica.LogRecord;
import io.tidewater.log.replica.ProducerStateEntry;
import io.tidewater.log.replica.Replica;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.log.LedPartition;
import io.tidewater.spi.log.LogMark;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One epoch of one partition on its leader, from the moment that the start record is in its log.
 *
 * <pre>
 * STARTING -> SERVING -> RETIRING -> STOPPED     (any phase may stop at once)
 * </pre>
 *
 * It serves once the start record is on a quorum and earlier leases have run out. Until it hears that a changed replica set is
 * active, a later recovery may ask either set, so a quorum is then a majority of both.
 */
final class Leadership {
    /** A new leader reads about this many records of a full backlog to see who wrote it. */
    private static final int SAMPLES_PER_BUDGET = 256;

    private enum Phase {
        STARTING,
        SERVING,
        /** A later epoch exists. Writes under way are finished, and no others are taken. Reads still get its position. */
        RETIRING,
        STOPPED
    }

    /** A producer as of the end of the log, where the replica knows it as of the last commit. */
    static final class Writer {
        final ProducerStateEntry producer;
        final BacklogUsage usage;

        /** Once this record is committed, so is everything in {@link #producer}. */
        long lastRecord;

        /** The record that raised the producer to its generation, or 0 if that is among the untracked ones. */
        long generationRecord;

        /** None of the producer's records from before this writer comes later. */
        final long lastUntrackedRecord;

        Writer(ProducerStateEntry producer, BacklogUsage usage, long lastUntrackedRecord) {
            this.lastUntrackedRecord = lastUntrackedRecord;
            this.producer = producer;
            this.usage = usage;
        }
    }

    final LocalPartition partition;

    /** The usage of all writers that have no producer ID. */
    final BacklogUsage unnamed = new BacklogUsage();

    /** Whether it is in the node's list of those with pending work. */
    boolean listedBusy;

    private final Leaders leaders;
    private final LogContext context;
    private final Replica replica;
    private final int epoch;
    private final long startRecord;
    private final long recovered;
    private final long notBeforeMillis;
    private final List<String> formerReplicas;
    private final List<PartitionStream> streams;
    private final int quorum;
    private final LeaderLease lease = new LeaderLease();
    private final AppendTimes uncommitted = new AppendTimes();
    private final Map<String, Writer> writers = new HashMap<>();
    private final PriorityQueue<CommitWaiter<?>> waiters =
            new PriorityQueue<>(2, Comparator.comparingLong(CommitWaiter::recordNumber));
    private final PriorityQueue<CommitWaiter<?>> durableWaiters = new PriorityQueue<>(1, waiters.comparator());
    private final DurableQuorum durable;

    private Phase phase = Phase.STARTING;
    private long retiredMillis;
    private long clearedTicket;

    /** No producer that {@link #writers} lacks has a later record. */
    private long lastUntrackedRecord;

    private boolean isActive;
    private boolean activationReported;
    private boolean rolloverRequested;

    Leadership(
            Leaders leaders,
            LogContext context,
            LocalPartition partition,
            Assignment assignment,
            long notBeforeMillis) {
        this.leaders = leaders;
        this.context = context;
        this.partition = partition;
        this.replica = partition.replica;
        this.epoch = assignment.epoch();
        this.startRecord = replica.lastNumber();
        this.recovered = replica.mark(startRecord - 1).position();
        this.lastUntrackedRecord = startRecord - 1;
        this.notBeforeMillis = notBeforeMillis;
        this.formerReplicas = assignment.activeReplicas();
        this.isActive = assignment.isActive();
        this.quorum = assignment.replicas().size() / 2 + 1;
        this.durable = new DurableQuorum(replica, context.wal());
        context.shares().chargeTable(partition.table, replica.backlogBytes());
        replica.onSpilled(this::forgetIfCommitted);
        // A copy of two elements is one object.
        this.streams = List.copyOf(assignment.replicas().stream()
                .filter(nodeId -> !nodeId.equals(context.nodeId()))
                .map(nodeId -> new PartitionStream(this, replica, leaders.link(nodeId)))
                .toList());
        streams.forEach(stream -> stream.link.add(stream));
    }

    int epoch() {
        return epoch;
    }

    boolean isServing() {
        return phase == Phase.SERVING;
    }

    /** What followers may be told of the predecessor, or {@link LocalPartition#UNKNOWN_HOLDER}. */
    long stoppedRunId() {
        return context.world().featureLevel() >= InterimLease.LEVEL
                ? partition.stoppedFor(epoch)
                : LocalPartition.UNKNOWN_HOLDER;
    }

    /** Not while a recovery could start from the former replicas, since that need fence neither follower. */
    boolean letsFollowersVouch() {
        return isServing() && isActive;
    }

    boolean givesPosition() {
        return phase == Phase.SERVING || phase == Phase.RETIRING;
    }

    /** Whether it has accepted a client's write that no quorum has yet. */
    boolean owesRows() {
        return phase != Phase.STARTING && hasUnreplicated();
    }

    /** Whether time or a local sync can change anything. */
    boolean isBusy() {
        return phase != Phase.STOPPED
                && (hasUnreplicated()
                        || !partition.counts()
                        || !waiters.isEmpty()
                        || !durableWaiters.isEmpty()
                        || durable.awaitsSync());
    }

    /** For one that is busy. See {@link Leaders#markBusy(Leadership, long)}. */
    long awaitedLocation() {
        boolean awaitsOnlyQuorum =
                quorum > 1 && isServing() && partition.counts() && !durable.lags() && hasUnreplicated();
        return awaitsOnlyQuorum ? replica.location(replica.committedNumber() + 1) : Leaders.ANY_SYNC;
    }

    /** The empty name stands for all writers that have no producer ID. */
    Writer writer(String name) {
        Writer known = writers.get(name);
        return known != null ? known : writers.computeIfAbsent(name, this::recall);
    }

    private Writer recall(String name) {
        Writer writer = new Writer(
                replica.copyOfProducer(name), name.isEmpty() ? unnamed : new BacklogUsage(), lastUntrackedRecord);
        context.shares().chargeProducer(writer.usage, replica.backlogBytesOf(writer.producer));
        return writer;
    }

    /**
     * A producer that flooded and then stopped still fills the backlog, so quiet producers must still be compared with
     * it.
     */
    private void recallFloods() {
        BacklogAuthors authors = new BacklogAuthors(replica, context.limits().backlogBytes() / SAMPLES_PER_BUDGET);
        context.shares().chargeProducer(unnamed, authors.unnamedBytes());
        context.shares().chargeProducer(new BacklogUsage(), authors.heaviestBytes());
    }

    /** Lets go of a producer that has only been refused, so that such requests cost no memory. */
    void forgetIfIdle(String name, Writer writer) {
        if (writer.lastRecord == 0) {
            writers.remove(name);
        }
    }

    /** A writer goes when its producer leaves the replica's heap, so that one budget bounds both. */
    private void forgetIfCommitted(String name) {
        Writer writer = writers.get(name);
        if (writer != null && writer.lastRecord <= replica.committedNumber()) {
            lastUntrackedRecord = Math.max(lastUntrackedRecord, writer.lastRecord);
            writers.remove(name);
        }
    }

    /** Whether a quorum knows that a producer's generation is durable. */
    boolean isDurable(Writer writer) {
        return Math.max(writer.generationRecord, writer.lastUntrackedRecord) <= lastDurableRecord();
    }

    /** As a quorum knows it. */
    long lastDurableRecord() {
        return durable.mark().recordNumber();
    }

    /** False if the disk is full. */
    boolean append(LogRecord.Kind kind, long position, LogRecord.Origin origin, MemorySegment batch) {
        if (!replica.append(kind, position, origin, batch)) {
            return false;
        }
        // Indexing the record can append a page of the index after it.
        long end = context.wal().end();
        long number = replica.lastNumber();
        long location = replica.location(number);
        if (streams.size() + 1 == LocalPartition.VOUCHING_REPLICAS) {
            uncommitted.appended(number, context.now());
            lease.setUnvouchedUntil(uncommitted.unvouchedUntilMillis());
        }
        for (int at = 0; at < streams.size(); at++) {
            streams.get(at).onAppended(number, location, end);
        }
        leaders.markBusy(this, quorum > 1 ? location : Leaders.ANY_SYNC);
        if (Position.index(position) >= context.limits().rolloverIndex() && !rolloverRequested) {
            rolloverRequested = true;
            context.world().requestEpochs(Map.of(replica.id(), epoch));
        }
        return true;
    }

    void await(CommitWaiter<?> waiter) {
        if (waiter.recordNumber() <= replica.committedNumber()) {
            waiter.release();
        } else {
            waiters.add(waiter);
            leaders.countWaiters(1);
        }
    }

    /** Holds an answer until a quorum knows that its record is durable. */
    void awaitDurable(CommitWaiter<?> waiter) {
        if (waiter.recordNumber() <= durable.mark().recordNumber()) {
            waiter.release();
        } else {
            durableWaiters.add(waiter);
            leaders.countWaiters(1);
            leaders.markBusy(this);
        }
    }

    void onAnswer(ReplicaLink link, PartitionMessage.Body answer) {
        for (PartitionStream stream : streams) {
            if (!stream.link.equals(link)) {
                continue;
            }
            switch (answer) {
                case PartitionMessage.Synced(long number) -> {
                    stream.onSynced(number);
                    advance();
                }
                case PartitionMessage.Noted(long number) -> {
                    stream.onNoted(number);
                    advance();
                }
                case PartitionMessage.Holds holds -> stream.onHolds(holds.log());
                case PartitionMessage.Refused(int fence) when fence > epoch -> partition.stopLeading();
                default -> stream.probeAgainLater();
            }
        }
    }

    void learnDurable(LogMark mark) {
        long before = replica.durableNumber();
        replica.learnDurable(mark);
        if (replica.durableNumber() > before) {
            streams.forEach(PartitionStream::wake);
            leaders.markBusy(this);
            advance();
        }
    }

    /** Commits what a quorum has synced, and answers those who waited for it. */
    void advance() {
        long syncedHere = replica.syncedNumber();
        if (syncedHere >= startRecord && phase != Phase.STOPPED) {
            partition.caughtUp();
        }
        // Decided once: an idle leader that serves is not advanced again, so it must have asked for its activation by
        // then.
        boolean isUnopposed = (!isActive || phase == Phase.STARTING) && isUnopposed();
        if (!isActive && phase != Phase.STOPPED) {
            followActivation(syncedHere, isUnopposed);
        }
        long syncedByQuorum = byQuorum(syncedHere, PartitionStream::synced);
        if (phase != Phase.STOPPED
                && durable.lags()
                && durable.raise(byQuorum(durable.voteHere(), PartitionStream::noted))) {
            leaders.progressed(partition.table);
        }
        if (phase == Phase.STOPPED
                || (phase == Phase.STARTING && (syncedByQuorum < startRecord || !mayServe(isUnopposed)))) {
            publishLease();
            return;
        }
        if (syncedByQuorum > replica.committedNumber()) {
            replica.commitLazily(syncedByQuorum);
            leaders.progressed(partition.table);
            if (phase == Phase.RETIRING && !hasUnreplicated()) {
                leaders.noteHandoverStep();
            }
        }
        uncommitted.committed(replica.committedNumber());
        lease.setUnvouchedUntil(uncommitted.unvouchedUntilMillis());
        if (phase == Phase.STARTING) {
            phase = Phase.SERVING;
            recallFloods();
            streams.forEach(PartitionStream::wake);
            publishLease();
            replica.setLed(lease);
            partition.endInterim();
            leaders.noteHandoverStep();
            leaders.progressed(partition.table);
        }
        release(waiters, replica.committedNumber());
        release(durableWaiters, durable.mark().recordNumber());
    }

    void expireWaiters(long nowMillis) {
        long dueMillis = nowMillis + LogTiming.TICK_MILLIS;
        abandon(waiters, dueMillis, ErrorCode.TIMEOUT, "was not replicated in time");
        abandon(durableWaiters, dueMillis, ErrorCode.TIMEOUT, "was not known to be durable in time");
    }

    /** Until then no other leader answers anything. */
    long leaseUntilMillis() {
        return byQuorum(Long.MAX_VALUE, PartitionStream::leaseUntilMillis);
    }

    /** Whether all is committed that the followers had vouched for at this time, or when this inquiry was sent. */
    boolean coversVouched(long sinceMillis, long ticket) {
        return lease.isUnvouchedAt(sinceMillis) || clearedTicket >= ticket;
    }

    /** Whether a majority still had this epoch as its fence after this inquiry was sent. */
    boolean isConfirmed(long ticket) {
        return byQuorum(Long.MAX_VALUE, stream -> stream.confirmedTicket) >= ticket;
    }

    boolean mayBeConfirmed(long nowMillis) {
        return byQuorum(1, stream -> stream.link.isAnswering(nowMillis) ? 1 : 0) == 1;
    }

    void onVouched(String from, long ticket, long number) {
        for (PartitionStream stream : streams) {
            if (stream.link.nodeId().equals(from)) {
                stream.confirmedTicket = Math.max(stream.confirmedTicket, ticket);
            }
        }
        if (number <= replica.committedNumber()) {
            clearedTicket = Math.max(clearedTicket, ticket);
        }
    }

    void forEachFollower(Consumer<String> action) {
        streams.forEach(stream -> action.accept(stream.link.nodeId()));
    }

    void publishLease() {
        lease.holdUntil(givesPosition() ? leaseUntilMillis() : Long.MIN_VALUE);
        InterimLease interim = partition.interim;
        if (phase == Phase.STARTING && interim != null && interim.epoch == epoch) {
            interim.publish(interimUntilMillis(interim), context.now());
        }
    }

    /**
     * The former replicas stand by a loan, which is not enough once the new ones' activation may have been heard. This epoch's own lease
     * renews it, if no epoch has started in between.
     */
    private long interimUntilMillis(InterimLease interim) {
        if (!interim.isLent()) {
            boolean isCommitted = byQuorum(replica.syncedNumber(), PartitionStream::synced) >= startRecord;
            return isCommitted && interim.isUnrivalledAt(context.now()) ? leaseUntilMillis() : Long.MIN_VALUE;
        }
        long untilMillis = interim.lentUntilMillis();
        if (context.now() >= notBeforeMillis && interim.endsAt(new LogMark(startRecord - 1, recovered))) {
            untilMillis = Math.max(untilMillis, leaseUntilMillis());
        }
        return activationReported ? Math.min(untilMillis, leaseUntilMillis()) : untilMillis;
    }

    /** What it can pass on as it stops. Null unless it holds its lease and has committed its whole log. */
    LocalPartition.@Nullable Loan lendTo(int nextEpoch) {
        long now = context.now();
        long untilMillis = Math.min(leaseUntilMillis(), now + LogTiming.LEASE_USED_MILLIS);
        return givesPosition()
                        && !hasUnreplicated()
                        && untilMillis > now
                        && context.world().featureLevel() >= InterimLease.LEVEL
                ? new LocalPartition.Loan(nextEpoch, replica.last(), untilMillis)
                : null;
    }

    boolean hasQuorum(long nowMillis) {
        return byQuorum(1, stream -> stream.link.isAlive(nowMillis) ? 1 : 0) == 1;
    }

    /** How full the fullest follower is, of the emptiest live ones that make a quorum with this node. */
    float followerFill(long nowMillis) {
        // The bits of floats that are not negative sort as the floats do.
        ToLongFunction<PartitionStream> emptiness =
                stream -> -Float.floatToIntBits(stream.link.isAlive(nowMillis) ? stream.link.fill() : Float.MAX_VALUE);
        return Float.intBitsToFloat((int) -byOwnQuorum(0, emptiness));
    }

    /** How full the fullest follower is that a new record would be sent to even if a quorum could do without it. */
    float fullestFollowerFill(long nowMillis) {
        float fullest = 0;
        for (PartitionStream stream : streams) {
            if (stream.link.isAlive(nowMillis) && stream.link.fill() < WriteAdmission.OVERFULL) {
                fullest = Math.max(fullest, stream.link.fill());
            }
        }
        return fullest;
    }

    /** Whether a quorum with room is left if nothing more is sent to this follower. */
    boolean canDoWithout(PartitionStream full) {
        long now = context.now();
        ToLongFunction<PartitionStream> usable = stream -> !stream.equals(full)
                        && stream.isFollowed()
                        && stream.link.isAlive(now)
                        && stream.link.fill() < WriteAdmission.OVERFULL
                ? 1
                : 0;
        return byQuorum(1, usable) == 1;
    }

    LedPartition figures(long nowMillis) {
        CommitWaiter<?> oldest = waiters.peek();
        return new LedPartition(
                replica.id().partition(),
                epoch,
                recovered,
                replica.last().position(),
                replica.committedPosition(),
                durable.mark().position(),
                oldest == null ? 0 : nowMillis - oldest.sinceMillis());
    }

    /** Takes no more writes, and says whether it is ready to stop. */
    boolean retire() {
        if (phase == Phase.SERVING) {
            phase = Phase.RETIRING;
            retiredMillis = context.now();
        }
        long now = context.now();
        return phase != Phase.RETIRING
                || !hasUnreplicated()
                || !hasQuorum(now)
                || now - retiredMillis >= LogTiming.HANDOVER_MILLIS;
    }

    void stop() {
        if (phase != Phase.STARTING) {
            partition.owesTail = hasUnreplicated();
            replica.setLed(null);
            leaders.progressed(partition.table);
        }
        if (phase != Phase.STOPPED) {
            context.shares().chargeTable(partition.table, -replica.backlogBytes());
        }
        phase = Phase.STOPPED;
        publishLease();
        writers.clear();
        replica.onSpilled(_ -> {});
        streams.forEach(PartitionStream::stop);
        abandon(waiters, Long.MAX_VALUE, ErrorCode.NOT_LEADER, "was not replicated before this node stopped leading");
        abandon(
                durableWaiters,
                Long.MAX_VALUE,
                ErrorCode.NOT_LEADER,
                "was not known to be durable before this node stopped leading");
    }

    private boolean hasUnreplicated() {
        return replica.committedNumber() < replica.lastNumber();
    }

    /** A later recovery from the former replicas would not ask a leader that is none of them. */
    private boolean mayServe(boolean isUnopposed) {
        return isUnopposed && (isActive || formerReplicas.contains(context.nodeId()));
    }

    private boolean isUnopposed() {
        return partition.assignment().epoch() == epoch && context.now() >= notBeforeMillis;
    }

    /** Asks the controller to activate a changed replica set once the start record is on a quorum of it, and hears when it has. */
    private void followActivation(long syncedHere, boolean isUnopposed) {
        Assignment assignment = partition.assignment();
        if (assignment.epoch() == epoch && assignment.isActive()) {
            isActive = true;
            streams.forEach(PartitionStream::wake);
            publishLease();
        } else if (!activationReported
                && isUnopposed
                && byOwnQuorum(syncedHere, PartitionStream::synced) >= startRecord) {
            activationReported = true;
            publishLease();
            leaders.activate(replica.id(), epoch);
        }
    }

    private void release(PriorityQueue<CommitWaiter<?>> queue, long throughNumber) {
        while (!queue.isEmpty() && queue.element().recordNumber() <= throughNumber) {
            leaders.countWaiters(-1);
            queue.remove().release();
        }
    }

    private void abandon(PriorityQueue<CommitWaiter<?>> queue, long dueMillis, ErrorCode code, String what) {
        List<CommitWaiter<?>> abandoned = new ArrayList<>();
        queue.removeIf(waiter -> waiter.deadlineMillis() <= dueMillis && abandoned.add(waiter));
        leaders.countWaiters(-abandoned.size());
        for (CommitWaiter<?> waiter : abandoned) {
            waiter.abandon(
                    code,
                    "The record in partition " + replica.id().partition() + " on " + context.nodeId() + " " + what);
        }
    }

    /** The highest value that a quorum of the replicas has reached. */
    private long byQuorum(long own, ToLongFunction<PartitionStream> ofFollower) {
        long reached = byOwnQuorum(own, ofFollower);
        return isActive ? reached : Math.min(reached, byFormerQuorum(own, ofFollower));
    }

    private long byFormerQuorum(long own, ToLongFunction<PartitionStream> ofFollower) {
        long[] votes = LongStream.concat(
                        LongStream.of(own).filter(_ -> formerReplicas.contains(context.nodeId())),
                        streams.stream()
                                .filter(stream -> formerReplicas.contains(stream.link.nodeId()))
                                .mapToLong(ofFollower))
                .sorted()
                .toArray();
        int majority = formerReplicas.size() / 2 + 1;
        return votes.length < majority ? Long.MIN_VALUE : votes[votes.length - majority];
    }

    private long byOwnQuorum(long own, ToLongFunction<PartitionStream> ofFollower) {
        if (streams.size() == 2) {
            long one = ofFollower.applyAsLong(streams.getFirst());
            long other = ofFollower.applyAsLong(streams.getLast());
            return Math.clamp(own, Math.min(one, other), Math.max(one, other));
        }
        long[] votes = new long[streams.size() + 1];
        votes[0] = own;
        for (int at = 0; at < streams.size(); at++) {
            votes[at + 1] = ofFollower.applyAsLong(streams.get(at));
        }
        Arrays.sort(votes);
        return votes[votes.length - quorum];
    }
}
