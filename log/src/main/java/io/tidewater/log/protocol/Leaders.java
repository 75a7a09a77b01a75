package io.tidewater.log.protocol;

import io.tidewater.core.PartitionId;
import io.tidewater.spi.cluster.Assignment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The leader's side of a node: its links to followers, and those of its leaderships that have pending work. Idle ones
 * cost nothing.
 */
final class Leaders {
    /** In place of a location, for work that one node's sync may bring on. */
    static final long ANY_SYNC = -1;

    private final LogContext context;
    private final LocalPartitions partitions;
    private final Map<String, ReplicaLink> links = new TreeMap<>();
    private final Deque<Leadership> busy = new ArrayDeque<>();
    private final Set<LocalTable> progressed = new LinkedHashSet<>();
    private final Map<PartitionId, Integer> activations = new LinkedHashMap<>();
    private long seenSynced;
    private long awaitedLocation = Long.MAX_VALUE;
    private boolean heardAck;
    private boolean hasHandoverStep;
    private long unreplicatedBytes;
    private int waiters;

    Leaders(LogContext context, LocalPartitions partitions) {
        this.context = context;
        this.partitions = partitions;
    }

    ReplicaLink link(String nodeId) {
        return links.computeIfAbsent(nodeId, _ -> new ReplicaLink(context, nodeId));
    }

    /** Keeps in touch with just these nodes. */
    void setPeers(Set<String> peers) {
        peers.forEach(this::link);
        links.forEach((nodeId, link) -> link.setInUse(peers.contains(nodeId)));
    }

    /** Takes over a partition whose log ends in this epoch's start record. */
    void lead(LocalPartition partition, Assignment assignment, long notBeforeMillis) {
        Leadership leadership = new Leadership(this, context, partition, assignment, notBeforeMillis);
        partition.leadership = leadership;
        partition.owesTail = false;
        markBusy(leadership);
    }

    void onAck(ReplicaLink link, Message.Ack ack) {
        if (!link.onAck(ack)) {
            return;
        }
        heardAck = true;
        for (PartitionMessage item : ack.items()) {
            LocalPartition partition = partitions.find(item.partition());
            Leadership leadership = partition == null ? null : partition.leadership;
            if (leadership != null && leadership.epoch() == item.epoch()) {
                leadership.onAnswer(link, item.body());
            }
        }
    }

    void markBusy(Leadership leadership) {
        markBusy(leadership, ANY_SYNC);
    }

    /** It has nothing new to do until two replicas have synced beyond this location in the WAL. */
    void markBusy(Leadership leadership, long location) {
        awaitedLocation = Math.min(awaitedLocation, location);
        if (!leadership.listedBusy) {
            leadership.listedBusy = true;
            busy.addLast(leadership);
        }
    }

    void progressed(LocalTable table) {
        progressed.add(table);
    }

    /** A leadership has finished its last writes or begun to serve, so what waits for that can go on. */
    void noteHandoverStep() {
        hasHandoverStep = true;
    }

    boolean takeHandoverStep() {
        boolean had = hasHandoverStep;
        hasHandoverStep = false;
        return had;
    }

    void activate(PartitionId id, int epoch) {
        activations.put(id, epoch);
    }

    void countWaiters(int change) {
        waiters += change;
    }

    int waiters() {
        return waiters;
    }

    void countUnreplicated(long bytes) {
        unreplicatedBytes += bytes;
    }

    /** Leaves out partitions without a quorum, whose stuck rows must not close the window on healthy ones. */
    long unreplicatedBytes() {
        return Math.max(0, unreplicatedBytes);
    }

    boolean isIdle() {
        return busy.isEmpty() && links.values().stream().allMatch(ReplicaLink::isIdle);
    }

    void forgive(long millis) {
        links.values().forEach(link -> link.forgive(millis));
    }

    void tick(long nowMillis) {
        links.values().forEach(link -> link.tick(nowMillis));
        advanceBusy();
        for (Leadership leadership : List.copyOf(busy)) {
            leadership.expireWaiters(nowMillis);
        }
    }

    /** Sends, commits and reports what the turn's events have brought about. */
    void finishTurn() {
        links.values().forEach(ReplicaLink::pump);
        if (heardAck || seenSynced != context.wal().synced()) {
            heardAck = false;
            seenSynced = context.wal().synced();
            if (syncedByTwo() > awaitedLocation) {
                advanceBusy();
            }
        }
        if (!activations.isEmpty()) {
            context.world().activate(new LinkedHashMap<>(activations));
            activations.clear();
        }
        progressed.forEach(table -> context.world().progressed(table.id));
        progressed.clear();
    }

    /** No record from this location on is synced on two nodes. */
    private long syncedByTwo() {
        long first = context.wal().synced();
        long second = 0;
        for (ReplicaLink link : links.values()) {
            second = Math.max(second, Math.min(first, link.live.syncedBelow()));
            first = Math.max(first, link.live.syncedBelow());
        }
        return second;
    }

    private void advanceBusy() {
        long now = context.now();
        unreplicatedBytes = 0;
        awaitedLocation = Long.MAX_VALUE;
        for (int left = busy.size(); left > 0; left--) {
            Leadership leadership = busy.removeFirst();
            if (leadership.isBusy()) {
                leadership.advance();
            }
            if (!leadership.isBusy()) {
                leadership.listedBusy = false;
                continue;
            }
            busy.addLast(leadership);
            awaitedLocation = Math.min(awaitedLocation, leadership.awaitedLocation());
            if (leadership.isServing() && leadership.hasQuorum(now)) {
                unreplicatedBytes += leadership.partition.replica.uncommittedBytes();
            }
        }
    }
}
