package io.tidewater.reads.mirror;

import io.tidewater.core.Rendezvous;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.ReadPlacement;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Which nodes keep a subject's mirrors for all the others. Every node works out the same from the cluster's state. */
final class MirrorOwners {
    /** A smaller cluster has one owner for a subject, since each has every leader go through its new rows. */
    private static final int MIN_NODES_FOR_TWO_OWNERS = 8;

    /**
     * When many readers join at once, both owners may be new. The former ones are then among the next few in the hash's
     * order.
     */
    private static final int RUNNERS_UP = 8;

    private MirrorOwners() {}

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

    /** A view's recent rows are few. */
    static boolean isDivisible(Subject subject) {
        return subject.viewId() == 0 && subject.keyIndex() >= 0;
    }

    static int shardCount(ClusterState state, Subject subject) {
        return listed(state, subject).map(shards -> shards.owners().size()).orElse(1);
    }

    /** Of the shards that answer until the present ones are loaded, or 0. */
    static int formerShardCount(ClusterState state, Subject subject) {
        return listed(state, subject)
                .map(shards -> shards.formerOwners().size())
                .orElse(0);
    }

    /**
     * One node or two, in different zones if possible. The controller lists those of shards. Any other subject is hashed to the
     * readers: when a node or a zone goes or comes, one of the two stays an owner, so the new one can copy it.
     */
    static List<String> of(ClusterState state, Subject subject) {
        return listed(state, subject).stream()
                .flatMap(shards -> Stream.of(shards.owners(), shards.formerOwners()))
                .filter(byShard -> byShard.size() == subject.shardCount())
                .map(byShard -> byShard.get(subject.shard()))
                .filter(owners -> !owners.isEmpty())
                .findFirst()
                .orElseGet(() -> subject.shardCount() == 1 ? among(state.readers(), state, subject) : List.of());
    }

    /** Whether a member that is not on duty will be an owner once it is, in a cluster where every query node reads. */
    static boolean willOwn(Member newcomer, ClusterState state, Subject subject) {
        return listed(state, subject).isEmpty()
                && among(
                                Stream.concat(state.readers().stream(), Stream.of(newcomer))
                                        .toList(),
                                state,
                                subject)
                        .contains(newcomer.id());
    }

    /** The former shard that has all of this one's rows, while its table is being divided further. */
    static Optional<Subject> parentOf(ClusterState state, Subject subject) {
        int former = formerShardCount(state, subject);
        return former > 0 && former < subject.shardCount() && subject.shardCount() % former == 0
                ? Optional.of(subject.enclosing(former))
                : Optional.empty();
    }

    static Optional<ReadPlacement.Shards> listed(ClusterState state, Subject subject) {
        return isDivisible(subject) ? state.reads().shardsOf(subject.tableId()) : Optional.empty();
    }

    private static Comparator<String> orderFor(Subject subject) {
        return Rendezvous.orderFor(subject.tableId() + "/" + subject.viewId() + "/" + subject.shard());
    }

    private static List<String> among(List<Member> able, ClusterState state, Subject subject) {
        Comparator<Member> order = Comparator.comparing(Member::id, orderFor(subject));
        Member first = able.stream().min(order).orElse(null);
        if (first == null) {
            return List.of();
        }
        Optional<Member> twin = able.stream()
                .filter(member -> !member.equals(first) && state.members().size() >= MIN_NODES_FOR_TWO_OWNERS)
                .min(Comparator.comparing((Member member) -> member.zone().equals(first.zone()))
                        .thenComparing(order));
        return Stream.concat(Stream.of(first), twin.stream()).map(Member::id).toList();
    }

    /**
     * Whom a node asks for a copy, in turn. One that is no owner tries any node first, so when many become busy together their
     * copies spread from one another. The first owner comes last, since it makes the mirror if nobody has it.
     */
    static List<String> donorsFor(String self, Subject subject, ClusterState state, RandomGenerator random) {
        List<String> owners = of(state, subject);
        List<String> others = readers(state).stream()
                .filter(node -> !node.equals(self) && !owners.contains(node))
                .toList();
        Stream<String> any = owners.contains(self) || others.isEmpty()
                ? Stream.empty()
                : Stream.of(others.get(random.nextInt(others.size())));
        boolean wouldScan = owners.indexOf(self) == 0
                && subject.shardCount() == 1
                && !state.reads().readers().isEmpty();
        Stream<String> runnersUp = others.stream().sorted(orderFor(subject)).limit(wouldScan ? RUNNERS_UP : 0);
        return Stream.of(any, owners.reversed().stream().filter(owner -> !owner.equals(self)), runnersUp)
                .flatMap(donors -> donors)
                .toList();
    }
}
