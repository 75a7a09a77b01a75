package io.tidewater.log.protocol;

import io.tidewater.core.PartitionId;
import io.tidewater.log.replica.HotReader;
import io.tidewater.log.replica.Replica;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Keeps the partitions on this node in step with the controller's assignments. */
final class LocalPartitions {
    private final LogContext context;
    private final HotReader reader;
    private final Map<Long, LocalTable> tables = new TreeMap<>();
    private final Map<Replica, LocalPartition> held = new LinkedHashMap<>();
    private final Map<PartitionId, Replica> foundOnDisk = new HashMap<>();
    private final Set<LocalPartition> behind = new HashSet<>();
    private final long inheritedLeaseUntilMillis;
    private ClusterState state = ClusterState.UNKNOWN;

    LocalPartitions(LogContext context, HotReader reader) {
        this.context = context;
        this.reader = reader;
        this.inheritedLeaseUntilMillis = context.now() + LogTiming.LEASE_GRANTED_MILLIS;
    }

    void restore(List<Replica> replicas) {
        replicas.forEach(replica -> foundOnDisk.put(replica.id(), replica));
    }

    ClusterState state() {
        return state;
    }

    /** A node that the controller does not know at all is taken to be down. */
    Member.State stateOf(String nodeId) {
        Member member = state.members().get(nodeId);
        return member == null ? Member.State.DOWN : member.state();
    }

    Collection<LocalTable> tables() {
        return tables.values();
    }

    Collection<LocalPartition> all() {
        return held.values();
    }

    boolean allCount() {
        return behind.isEmpty();
    }

    Collection<Replica> replicas() {
        return held.keySet();
    }

    @Nullable
    LocalTable table(long tableId) {
        return tables.get(tableId);
    }

    @Nullable
    LocalPartition find(long tableId, int partition) {
        LocalTable table = tables.get(tableId);
        return table == null || partition < 0 || partition >= table.partitions.length
                ? null
                : table.partitions[partition];
    }

    @Nullable
    LocalPartition find(PartitionId id) {
        return find(id.tableId(), id.partition());
    }

    /**
     * For a leader's first message, which may arrive before the controller's assignment. Null if the table or epoch is
     * not current.
     */
    @Nullable
    LocalPartition findOrJoin(PartitionMessage item) {
        LocalPartition partition = find(item.partition());
        LocalTable table = tables.get(item.partition().tableId());
        int number = item.partition().partition();
        if (partition == null
                && table != null
                && item.epoch() > table.assignments.get(number).epoch()) {
            return join(table, number);
        }
        return partition;
    }

    /** {@code changed} hears each partition that stays, with its previous assignment if it had one here. */
    void apply(ClusterState next, BiConsumer<LocalPartition, @Nullable Assignment> changed) {
        if (next.incarnation() != context.wal().incarnation()) {
            // Only a run's first state can differ, so no reader has seen these logs.
            discardUnclaimed();
            context.wal().startIncarnation(next.incarnation());
        }
        state = next;
        List.copyOf(tables.values()).stream()
                .filter(table -> !next.tables().containsKey(table.id))
                .forEach(this::drop);
        new TreeMap<>(next.tables()).forEach((id, placement) -> update(id, placement.assignments(), changed));
        discardUnclaimed();
    }

    @SuppressWarnings("ReferenceEquality") // The controller shares what has not changed.
    private void update(
            long id, List<Assignment> assignments, BiConsumer<LocalPartition, @Nullable Assignment> changed) {
        LocalTable known = tables.get(id);
        List<Assignment> before = known == null ? null : known.assignments;
        if (before == assignments) {
            return;
        }
        LocalTable table = known == null ? new LocalTable(id, assignments) : known;
        tables.put(id, table);
        table.assignments = assignments;
        for (int number = 0; number < assignments.size(); number++) {
            Assignment assignment = assignments.get(number);
            Assignment previous = before == null ? null : before.get(number);
            if (assignment.equals(previous)) {
                continue;
            }
            LocalPartition partition = table.partitions[number];
            if (assignment.replicas().contains(context.nodeId())
                    || assignment.activeReplicas().contains(context.nodeId())) {
                changed.accept(partition == null ? join(table, number) : partition, previous);
            } else if (partition != null && assignment.epoch() >= partition.fence()) {
                leave(partition);
            }
        }
    }

    private LocalPartition join(LocalTable table, int number) {
        PartitionId id = new PartitionId(table.id, number);
        Replica found = foundOnDisk.remove(id);
        Replica replica = found != null ? found : new Replica(id, context.wal(), context.backlog());
        LocalPartition partition = new LocalPartition(
                table, replica, table.assignments.get(number).epoch(), inheritedLeaseUntilMillis, behind);
        table.partitions[number] = partition;
        held.put(replica, partition);
        reader.publish(table.id, table.partitions.length, number, replica);
        return partition;
    }

    private void leave(LocalPartition partition) {
        LocalTable table = partition.table;
        partition.raiseFence(Integer.MAX_VALUE, LocalPartition.UNKNOWN_HOLDER, context.now());
        reader.publish(table.id, table.partitions.length, partition.id().partition(), null);
        partition.replica.discard();
        table.partitions[partition.id().partition()] = null;
        held.remove(partition.replica);
        behind.remove(partition);
    }

    private void drop(LocalTable table) {
        for (LocalPartition partition : table.partitions) {
            if (partition != null) {
                leave(partition);
            }
        }
        tables.remove(table.id);
        reader.forget(table.id);
    }

    private void discardUnclaimed() {
        foundOnDisk.values().forEach(Replica::discard);
        foundOnDisk.clear();
    }
}
