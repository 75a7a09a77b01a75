package io.tidewater.reads.mirror;

import io.tidewater.core.Rendezvous;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Which nodes keep a subject's mirrors for all the others. Every node works out the same from the cluster's state. */
final class Owners {
    /** A smaller cluster has one owner for a subject, since each has every leader go through its new rows. */
    private static final int TWIN_NODES = 8;

    private static final int NODES_PER_SHARD = 9;
    private static final int MAX_SHARDS = 32;

    private Owners() {}

    /** The nodes that serve short reads, in the order of their IDs. */
    static List<String> readers(ClusterState state) {
        return state.readers().stream().map(Member::id).toList();
    }

    /** The hubs that are on duty. There may be none. */
    static List<String> hubs(ClusterState state) {
        return state.reads().hubs().stream()
                .map(state.members()::get)
                .filter(member -> member != null && member.isOnDuty())
                .map(Member::id)
                .toList();
    }

    /** A view's recent rows are few, and are not divided. */
    static int shardCount(ClusterState state, Subject subject) {
        return subject.viewId() != 0
                ? 1
                : Math.clamp(Integer.highestOneBit(state.members().size() / NODES_PER_SHARD), 1, MAX_SHARDS);
    }

    /**
     * One node or two, in different zones if possible. Each node is a candidate for one shard of a table first. When a node or
     * a zone goes or comes, one of the two stays an owner, so the new one can copy it.
     */
    static List<String> of(ClusterState state, Subject subject) {
        return among(able(state).toList(), state, subject);
    }

    /** Whether a member that is not on duty will be an owner once it is. */
    static boolean willOwn(Member newcomer, ClusterState state, Subject subject) {
        return subject.shardCount() == shardCount(state, subject)
                && among(Stream.concat(able(state), Stream.of(newcomer)).toList(), state, subject)
                        .contains(newcomer.id());
    }

    private static List<String> among(List<Member> able, ClusterState state, Subject subject) {
        String key = subject.tableId() + "/" + subject.viewId() + "/" + subject.shard();
        Comparator<Member> order = Comparator.comparing((Member member) ->
                        Math.floorMod(member.id().hashCode(), subject.shardCount()) != subject.shard())
                .thenComparing(Member::id, Rendezvous.orderFor(key));
        Member first = able.stream().min(order).orElse(null);
        if (first == null) {
            return List.of();
        }
        Optional<Member> twin = able.stream()
                .filter(member -> !member.equals(first) && state.members().size() >= TWIN_NODES)
                .min(Comparator.comparing((Member member) -> member.zone().equals(first.zone()))
                        .thenComparing(order));
        return Stream.concat(Stream.of(first), twin.stream()).map(Member::id).toList();
    }

    /**
     * Whom a node asks for a copy, in turn. One that is no owner tries any node first, so when many become busy together their
     * copies spread from one another. The first owner comes last, since it makes the mirror if nobody has it.
     */
    static List<String> donorsFor(String self, List<String> owners, ClusterState state, RandomGenerator random) {
        List<String> others = able(state)
                .map(Member::id)
                .filter(node -> !node.equals(self) && !owners.contains(node))
                .toList();
        Stream<String> any = owners.contains(self) || others.isEmpty()
                ? Stream.empty()
                : Stream.of(others.get(random.nextInt(others.size())));
        return Stream.concat(any, owners.reversed().stream().filter(owner -> !owner.equals(self)))
                .toList();
    }

    static Stream<Member> able(ClusterState state) {
        return state.members().values().stream()
                .filter(member ->
                        member.state() == Member.State.UP && member.roles().contains(Member.Role.QUERY));
    }
}
