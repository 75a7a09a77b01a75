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
     * or goes moves only what it owns. One that is down is replaced only when its twin is too: a new owner loads its shard
     * by a scan, and after the loss of a zone dozens of those at once would stop all reads.
     */
    static List<String> of(ClusterState state, Subject subject) {
        List<Member> able = state.members().values().stream()
                .filter(member ->
                        member.state() != Member.State.GONE && member.roles().contains(Member.Role.QUERY))
                .toList();
        List<Member> inShard = able.stream()
                .filter(member -> Math.floorMod(member.id().hashCode(), subject.shardCount()) == subject.shard())
                .toList();
        Comparator<Member> order = Comparator.comparing(
                Member::id, Rendezvous.orderFor(subject.tableId() + "/" + subject.viewId() + "/" + subject.shard()));
        List<Member> ranked =
                (inShard.size() < 2 ? able : inShard).stream().sorted(order).toList();
        List<String> kept = ranked.size() < 2 || !hasTwins(state) ? List.of() : running(pairOf(ranked), 2);
        if (!kept.isEmpty()) {
            return kept;
        }
        List<String> next = running(ranked, 1);
        return next.isEmpty() ? running(able.stream().sorted(order).toList(), 1) : next;
    }

    static boolean hasTwins(ClusterState state) {
        return state.members().size() >= TWIN_NODES;
    }

    private static List<Member> pairOf(List<Member> ranked) {
        Member first = ranked.getFirst();
        return List.of(
                first,
                ranked.stream()
                        .skip(1)
                        .filter(member -> !member.zone().equals(first.zone()))
                        .findFirst()
                        .orElse(ranked.get(1)));
    }

    private static List<String> running(List<Member> members, int most) {
        return members.stream()
                .filter(member -> member.state() == Member.State.UP)
                .limit(most)
                .map(Member::id)
                .toList();
    }
}
