package io.tidewater.log.protocol;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.log.replica.BacklogAuthors;
import io.tidewater.log.replica.Lease;
import io.tidewater.log.replica.LogRecord;
import io.tidewater.log.replica.Producer;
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

/**
 * One epoch of one partition on its leader, from the moment that the start record is in its log.
 *
 * <pre>
 * STARTING -> SERVING -> RETIRING -> STOPPED     (any phase may stop at once)
 * </pre>
 *
 * It serves once the start record is on a quorum, earlier leases have run out, and the replica set is active. Until then
 * it commits nothing, since a later recovery from the old replica set may not find this log.
 */
final class Leadership {
    /** A new leader reads about this many records of a full backlog to see who wrote it. */
    private static final int SAMPLES_PER_BUDGET = 256;

    private enum Phase {
        STARTING,
        SERVING,
        /** A later epoch exists. Writes under way are finished, and no others are taken. */
        RETIRING,
        STOPPED
    }

    /** A producer as of the end of the log, where the replica knows it as of the last commit. */
    static final class Writer {
        final Producer producer;
        final Usage usage;

        /** Once this record is committed, so is everything in {@link #producer}. */
        long lastRecord;

        Writer(Producer producer, Usage usage) {
            this.producer = producer;
            this.usage = usage;
        }
    }

    final Partition partition;

    /** Of all who write without a name. */
    final Usage unnamed = new Usage();

    /** Whether it is in the node's list of those with work in hand. */
    boolean listedBusy;

    private final Leaders leaders;
    private final Local local;
    private final Replica replica;
    private final int epoch;
    private final long startRecord;
    private final long recovered;
    private final long notBeforeMillis;
    private final List<Feed> feeds;
    private final int quorum;
    private final Lease lease = new Lease();
    private final AppendTimes uncommitted = new AppendTimes();
    private final Map<String, Writer> writers = new HashMap<>();
    private final PriorityQueue<Waiter<?>> waiters =
            new PriorityQueue<>(2, Comparator.comparingLong(Waiter::recordNumber));
    private final PriorityQueue<Waiter<?>> durableWaiters = new PriorityQueue<>(1, waiters.comparator());
    private final DurableSpread durable;

    private Phase phase = Phase.STARTING;
    private long retiredMillis;
    private long clearedTicket;
    private boolean activationReported;
    private boolean rolloverRequested;

    Leadership(Leaders leaders, Local local, Partition partition, Assignment assignment, long notBeforeMillis) {
        this.leaders = leaders;
        this.local = local;
        this.partition = partition;
        this.replica = partition.replica;
        this.epoch = assignment.epoch();
        this.startRecord = replica.lastNumber();
        this.recovered = replica.mark(startRecord - 1).position();
        this.notBeforeMillis = notBeforeMillis;
        this.quorum = assignment.replicas().size() / 2 + 1;
        this.durable = new DurableSpread(replica, local.wal());
        local.shares().chargeTable(partition.table, replica.backlogBytes());
        replica.onShelved(this::forgetIfCommitted);
        // A copy of two elements is one object.
        this.feeds = List.copyOf(assignment.replicas().stream()
                .filter(nodeId -> !nodeId.equals(local.nodeId()))
                .map(nodeId -> new Feed(this, replica, leaders.link(nodeId)))
                .toList());
        feeds.forEach(feed -> feed.link.add(feed));
    }

    int epoch() {
        return epoch;
    }

    boolean isServing() {
        return phase == Phase.SERVING;
    }

    /** Whether it has sequenced something for a client that no quorum has yet. */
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

    /** The empty name stands for all who write without one. */
    Writer writer(String name) {
        Writer known = writers.get(name);
        return known != null ? known : writers.computeIfAbsent(name, this::recall);
    }

    private Writer recall(String name) {
        Writer writer = new Writer(replica.copyOfProducer(name), name.isEmpty() ? unnamed : new Usage());
        local.shares().chargeProducer(writer.usage, replica.backlogBytesOf(writer.producer));
        return writer;
    }

    /** A flood that has given up is still what the quiet producers are to be compared with. */
    private void recallFloods() {
        BacklogAuthors authors = new BacklogAuthors(replica, local.limits().backlogBytes() / SAMPLES_PER_BUDGET);
        local.shares().chargeProducer(unnamed, authors.unnamedBytes());
        local.shares().chargeProducer(new Usage(), authors.heaviestBytes());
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
            writers.remove(name);
        }
    }

    /** False if the disk is full. */
    boolean append(LogRecord.Kind kind, long position, LogRecord.Origin origin, MemorySegment batch) {
        if (!replica.append(kind, position, origin, batch)) {
            return false;
        }
        // Indexing the record can append a page of the index after it.
        long end = local.wal().end();
        long number = replica.lastNumber();
        long location = replica.location(number);
        if (feeds.size() + 1 == Partition.VOUCHING_REPLICAS) {
            uncommitted.appended(number, local.now());
            lease.setUnvouchedUntil(uncommitted.unvouchedUntilMillis());
        }
        for (int at = 0; at < feeds.size(); at++) {
            feeds.get(at).onAppended(number, location, end);
        }
        leaders.markBusy(this, quorum > 1 ? location : Leaders.ANY_SYNC);
        if (Position.index(position) >= local.limits().rolloverIndex() && !rolloverRequested) {
            rolloverRequested = true;
            local.world().requestEpochs(Map.of(replica.id(), epoch));
        }
        return true;
    }

    void await(Waiter<?> waiter) {
        if (waiter.recordNumber() <= replica.committedNumber()) {
            waiter.release();
        } else {
            waiters.add(waiter);
            leaders.countWaiters(1);
        }
    }

    /** Holds an answer until a quorum knows that its record is durable. */
    void awaitDurable(Waiter<?> waiter) {
        if (waiter.recordNumber() <= durable.mark().recordNumber()) {
            waiter.release();
        } else {
            durableWaiters.add(waiter);
            leaders.countWaiters(1);
            leaders.markBusy(this);
        }
    }

    void onAnswer(ReplicaLink link, Item.Body answer) {
        for (Feed feed : feeds) {
            if (!feed.link.equals(link)) {
                continue;
            }
            switch (answer) {
                case Item.Synced(long number) -> {
                    feed.onSynced(number);
                    advance();
                }
                case Item.Noted(long number) -> {
                    feed.onNoted(number);
                    advance();
                }
                case Item.Holds holds -> feed.onHolds(holds.log());
                case Item.Refused(int fence) when fence > epoch -> partition.stopLeading();
                default -> feed.probeAgainLater();
            }
        }
    }

    void learnDurable(LogMark mark) {
        long before = replica.durableNumber();
        replica.learnDurable(mark);
        if (replica.durableNumber() > before) {
            feeds.forEach(Feed::wake);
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
        long syncedByQuorum = byQuorum(syncedHere, Feed::synced);
        if (phase != Phase.STOPPED && durable.lags() && durable.raise(byQuorum(durable.voteHere(), Feed::noted))) {
            leaders.progressed(partition.table);
        }
        if (phase == Phase.STOPPED || (phase == Phase.STARTING && (syncedByQuorum < startRecord || !mayServe()))) {
            return;
        }
        if (syncedByQuorum > replica.committedNumber()) {
            replica.commitLazily(syncedByQuorum);
            leaders.progressed(partition.table);
        }
        uncommitted.committed(replica.committedNumber());
        lease.setUnvouchedUntil(uncommitted.unvouchedUntilMillis());
        if (phase == Phase.STARTING) {
            phase = Phase.SERVING;
            recallFloods();
            feeds.forEach(Feed::wake);
            publishLease();
            replica.setLed(lease);
            leaders.progressed(partition.table);
        }
        release(waiters, replica.committedNumber());
        release(durableWaiters, durable.mark().recordNumber());
    }

    void expireWaiters(long nowMillis) {
        long dueMillis = nowMillis + Timing.TICK_MILLIS;
        abandon(waiters, dueMillis, ErrorCode.TIMEOUT, "was not replicated in time");
        abandon(durableWaiters, dueMillis, ErrorCode.TIMEOUT, "was not known to be durable in time");
    }

    /** Until then no other leader answers anything. */
    long leaseUntilMillis() {
        return byQuorum(Long.MAX_VALUE, Feed::leaseUntilMillis);
    }

    /** Whether all is committed that the followers had vouched for at this time, or when this inquiry was sent. */
    boolean coversVouched(long sinceMillis, long ticket) {
        return lease.isUnvouchedAt(sinceMillis) || clearedTicket >= ticket;
    }

    void onVouched(long ticket, long number) {
        if (number <= replica.committedNumber()) {
            clearedTicket = Math.max(clearedTicket, ticket);
        }
    }

    void forEachFollower(Consumer<String> action) {
        feeds.forEach(feed -> action.accept(feed.link.nodeId()));
    }

    void publishLease() {
        lease.holdUntil(isServing() ? leaseUntilMillis() : Long.MIN_VALUE);
    }

    boolean hasQuorum(long nowMillis) {
        return byQuorum(1, feed -> feed.link.isAlive(nowMillis) ? 1 : 0) == 1;
    }

    /** How full the fullest follower is, of the emptiest live ones that make a quorum with this node. */
    float followerFill(long nowMillis) {
        // The bits of floats that are not negative sort as the floats do.
        ToLongFunction<Feed> emptiness =
                feed -> -Float.floatToIntBits(feed.link.isAlive(nowMillis) ? feed.link.fill() : Float.MAX_VALUE);
        return Float.intBitsToFloat((int) -byQuorum(0, emptiness));
    }

    /** How full the fullest follower is that a new record would be sent to even if a quorum could do without it. */
    float fullestFollowerFill(long nowMillis) {
        float fullest = 0;
        for (Feed feed : feeds) {
            if (feed.link.isAlive(nowMillis) && feed.link.fill() < Admission.OVERFULL) {
                fullest = Math.max(fullest, feed.link.fill());
            }
        }
        return fullest;
    }

    /** Whether a quorum with room is left if nothing more is sent to this follower. */
    boolean canDoWithout(Feed full) {
        long now = local.now();
        ToLongFunction<Feed> usable = feed -> !feed.equals(full)
                        && feed.isFollowed()
                        && feed.link.isAlive(now)
                        && feed.link.fill() < Admission.OVERFULL
                ? 1
                : 0;
        return byQuorum(1, usable) == 1;
    }

    LedPartition figures(long nowMillis) {
        Waiter<?> oldest = waiters.peek();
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
            publishLease();
            retiredMillis = local.now();
        }
        long now = local.now();
        return phase != Phase.RETIRING
                || !hasUnreplicated()
                || !hasQuorum(now)
                || now - retiredMillis >= Timing.HANDOVER_MILLIS;
    }

    void stop() {
        if (phase != Phase.STARTING) {
            partition.owesTail = hasUnreplicated();
            replica.setLed(null);
            leaders.progressed(partition.table);
        }
        if (phase != Phase.STOPPED) {
            local.shares().chargeTable(partition.table, -replica.backlogBytes());
        }
        phase = Phase.STOPPED;
        publishLease();
        writers.clear();
        replica.onShelved(_ -> {});
        feeds.forEach(Feed::stop);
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

    private boolean mayServe() {
        Assignment assignment = partition.assignment();
        if (assignment.epoch() != epoch || local.now() < notBeforeMillis) {
            return false;
        }
        if (!assignment.isActive() && !activationReported) {
            activationReported = true;
            leaders.activate(replica.id(), epoch);
        }
        return assignment.isActive();
    }

    private void release(PriorityQueue<Waiter<?>> queue, long throughNumber) {
        while (!queue.isEmpty() && queue.element().recordNumber() <= throughNumber) {
            leaders.countWaiters(-1);
            queue.remove().release();
        }
    }

    private void abandon(PriorityQueue<Waiter<?>> queue, long dueMillis, ErrorCode code, String what) {
        List<Waiter<?>> abandoned = new ArrayList<>();
        queue.removeIf(waiter -> waiter.deadlineMillis() <= dueMillis && abandoned.add(waiter));
        leaders.countWaiters(-abandoned.size());
        for (Waiter<?> waiter : abandoned) {
            waiter.abandon(
                    code, "The record in partition " + replica.id().partition() + " on " + local.nodeId() + " " + what);
        }
    }

    /** The highest value that a quorum of the replicas has reached. */
    private long byQuorum(long own, ToLongFunction<Feed> ofFollower) {
        if (feeds.size() == 2) {
            long one = ofFollower.applyAsLong(feeds.getFirst());
            long other = ofFollower.applyAsLong(feeds.getLast());
            return Math.clamp(own, Math.min(one, other), Math.max(one, other));
        }
        long[] votes = new long[feeds.size() + 1];
        votes[0] = own;
        for (int at = 0; at < feeds.size(); at++) {
            votes[at + 1] = ofFollower.applyAsLong(feeds.get(at));
        }
        Arrays.sort(votes);
        return votes[votes.length - quorum];
    }
}
