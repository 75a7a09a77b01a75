package io.tidewater.reads.mirror;

import io.tidewater.core.Rendezvous;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import java.util.Comparator;
import java.util.List;

/** Which nodes keep a subject's mirrors for all the others. Every node works out the same from the cluster's state. */
final class Owners {
    /** A smaller cluster has one owner for a subject, since each has every leader go through its new rows. */
    private static final int TWIN_NODES = 8;

    private static final int NODES_PER_SHARD = 9;
    private static final int MAX_SHARDS = 32;

    private Owners() {}

    /** A view's recent rows are few, and are not divided. */
    static int shardCount(ClusterState state, Subject subject) {
        return subject.viewId() != 0
                ? 1
                : Math.clamp(Integer.highestOneBit(state.members().size() / NODES_PER_SHARD), 1, MAX_SHARDS);
    }

    /**
     * One node or two, in different zones if possible. Each node can own only one shard of a table, and one that comes
     * or goes moves only what it owns.
     */
    static List<String> of(ClusterState state, Subject subject) {
        List<Member> able = state.members().values().stream()
                .filter(member ->
                        member.state() == Member.State.UP && member.roles().contains(Member.Role.QUERY))
                .toList();
        List<Member> inShard = able.stream()
                .filter(member -> Math.floorMod(member.id().hashCode(), subject.shardCount()) == subject.shard())
                .toList();
        List<Member> ranked = (inShard.size() < 2 ? able : inShard)
                .stream()
                        .sorted(Comparator.comparing(
                                Member::id,
                                Rendezvous.orderFor(
                                        subject.tableId() + "/" + subject.viewId() + "/" + subject.shard())))
                        .toList();
        if (ranked.size() < 2 || state.members().size() < TWIN_NODES) {
            return ranked.stream().limit(1).map(Member::id).toList();
        }
        Member first = ranked.getFirst();
        Member twin = ranked.stream()
                .skip(1)
                .filter(member -> !member.zone().equals(first.zone()))
                .findFirst()
                .orElse(ranked.get(1));
        return List.of(first.id(), twin.id());
    }
}
