package io.tidewater.control.plan;

import io.tidewater.control.state.StateDraft;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.ReadPlacement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses which ingest nodes hold partitions, and so form the {@link Ring}. A large cluster uses only some, equally
 * many of each zone. Few are cheaper: a leader shares one round of replication and one fsync among the writes that
 * reach it together, and every read must hear from every leader. See journal/few-log-nodes.md.
 */
final class LogNodeSelector {
    /** Whoever runs many nodes expects a load that needs them, and it may come at once. */
    private static final int MEMBERS_PER_IDLE_NODE = 5;

    /** Half of a smaller cluster's members hold logs, within these bounds. See journal/twelve-nodes.md. */
    private static final int MIN_IDLE_NODES = 6;

    private static final int MAX_HALF_NODES = 12;
    private static final int MAX_IDLE_NODES = 120;

    private final StateDraft draft;
    private final NodeEligibility nodes;
    private final int leastSize;

    /** A {@code leastSize} of 0 leaves that to the number of members. */
    LogNodeSelector(StateDraft draft, NodeEligibility nodes, int leastSize) {
        this.draft = draft;
        this.nodes = nodes;
        this.leastSize = leastSize;
    }

    /** How many nodes the ring has without any load, if there are that many. */
    int idleSize() {
        if (leastSize > 0) {
            return leastSize;
        }
        long members = nodes.countWith(Member.Role.INGEST);
        int half = Math.clamp(members / 2, MIN_IDLE_NODES, MAX_HALF_NODES);
        return Math.clamp(members / MEMBERS_PER_IDLE_NODE, half, MAX_IDLE_NODES);
    }

    /** Makes the ring if there is none and three nodes are eligible. It returns whether there is one now. */
    boolean ensure(Predicate<String> eligible) {
        if (draft.ring().isEmpty()) {
            List<String> ready = recruits(List.of(), eligible, quota());
            if (ready.size() >= Ring.REPLICAS) {
                draft.setRing(Ring.arrange(ready, nodes));
            }
        }
        return !draft.ring().isEmpty();
    }

    /** Brings each zone up to its quota with listed nodes, and takes out nodes that should hold nothing. */
    void maintain(Resize resize, Predicate<String> isListed) {
        if (draft.ring().isEmpty()) {
            return;
        }
        List<String> leaving =
                draft.ring().stream().filter(this::shouldHoldNothing).toList();
        List<String> ring = new ArrayList<>(draft.ring());
        List<String> staying = new ArrayList<>(ring);
        staying.removeAll(leaving);
        for (String nodeId : recruits(staying, isListed.and(nodes::isStaying), resize.grown(quota()))) {
            Ring.insert(ring, nodeId, nodes);
        }
        for (String nodeId : leaving) {
            if (ring.size() > Ring.REPLICAS) {
                ring.remove(nodeId);
            }
        }
        draft.setRing(resize == Resize.SHRINK && ring.equals(draft.ring()) ? withoutLastLap() : ring);
    }

    /** Gives the node's very place to a sound spare of its zone, so that no other replica has to move. It returns whether there is one. */
    boolean replaceBySpare(String nodeId, Predicate<String> isListed) {
        int usualPercent = nodes.medianCpuPercent();
        Optional<String> spare = draft.members().values().stream()
                .filter(member -> member.zone().equals(draft.member(nodeId).zone())
                        && !draft.ring().contains(member.id())
                        && isListed.test(member.id())
                        && member.isOnDuty()
                        && nodes.mayGainReplicas(member.id())
                        && nodes.health().cpu(member.id()).isSpareBeside(usualPercent)
                        && !isSpared(member))
                .min(preference(draft.reads(), nodes.committers())
                        .thenComparingInt(
                                member -> nodes.health().cpu(member.id()).percent()))
                .map(Member::id);
        spare.ifPresent(recruit -> draft.setRing(draft.ring().stream()
                .map(id -> id.equals(nodeId) ? recruit : id)
                .toList()));
        return spare.isPresent();
    }

    /** One node fewer in each of the fullest zones, unless that is too few. */
    private List<String> withoutLastLap() {
        int quota = quota();
        Map<String, Integer> counts = countByZone(draft.ring());
        List<String> ring = new ArrayList<>(draft.ring());
        for (String nodeId : draft.ring().reversed()) {
            if (counts.remove(draft.member(nodeId).zone(), quota)) {
                ring.remove(nodeId);
            }
        }
        return quota > idleQuota() && ring.size() >= idleSize() ? ring : draft.ring();
    }

    /**
     * How many nodes each zone may have in the ring. The fullest zone sets it, so nothing else has to remember how far
     * the ring has grown.
     */
    private int quota() {
        return countByZone(draft.ring()).values().stream().reduce(idleQuota(), Math::max);
    }

    private int idleQuota() {
        List<Member> able = draft.members().values().stream()
                .filter(member ->
                        member.state() != Member.State.GONE && member.roles().contains(Member.Role.INGEST))
                .toList();
        int size = idleSize();
        if (able.size() <= size) {
            return able.size();
        }
        int zones = countZones(able.stream());
        int quota = Math.ceilDiv(size, zones);
        // Once a zone has gone, the loss of another must not leave fewer nodes than replicas while some are idle.
        int stayingZones = countZones(able.stream().filter(member -> !isLostOrDraining(member.id())));
        return stayingZones < Math.min(zones, Ring.REPLICAS) ? Math.max(quota, Ring.REPLICAS) : quota;
    }

    private static int countZones(Stream<Member> members) {
        return (int) members.map(Member::zone).distinct().count();
    }

    /** Voters and committers, and then readers and hubs, come last. */
    static Comparator<Member> preference(ReadPlacement reads, Set<String> committers) {
        Set<String> reading = new HashSet<>(reads.readers());
        reading.addAll(reads.hubs());
        return Comparator.comparing((Member member) -> reading.contains(member.id()))
                .thenComparing(
                        member -> member.roles().contains(Member.Role.CONTROLLER) || committers.contains(member.id()));
    }

    private List<String> recruits(List<String> staying, Predicate<String> eligible, int quota) {
        Set<String> present = new HashSet<>(draft.ring());
        Map<String, Integer> counts = countByZone(staying);
        Comparator<Member> preference = Comparator.comparing((Member member) -> nodes.isWeak(member.id()))
                .thenComparing(preference(draft.reads(), nodes.committers()));
        List<String> recruits = new ArrayList<>();
        int idleQuota = idleQuota();
        for (Member member :
                draft.members().values().stream().sorted(preference).toList()) {
            if (!present.contains(member.id())
                    && counts.getOrDefault(member.zone(), 0) < (isNeededElsewhere(member.id()) ? idleQuota : quota)
                    && eligible.test(member.id())
                    && !nodes.health().isLost(member.id())
                    && !isSpared(member)) {
                counts.merge(member.zone(), 1, Integer::sum);
                recruits.add(member.id());
            }
        }
        return recruits.stream().sorted().toList();
    }

    /** A large cluster's ring would gain little by growing onto a busy reader or hub, or a committer, and all would wait for it. */
    private boolean isNeededElsewhere(String nodeId) {
        boolean reads =
                draft.reads().readers().contains(nodeId) || draft.reads().hubs().contains(nodeId);
        return nodes.movesSparingly()
                && ((reads && nodes.health().cpu(nodeId).isBusy())
                        || (nodes.committers().contains(nodeId) && nodes.isSurging()));
    }

    private Map<String, Integer> countByZone(List<String> nodeIds) {
        Map<String, Integer> counts = new HashMap<>();
        nodeIds.stream()
                .filter(draft.members()::containsKey)
                .forEach(nodeId -> counts.merge(draft.member(nodeId).zone(), 1, Integer::sum));
        return counts;
    }

    private boolean shouldHoldNothing(String nodeId) {
        return nodes.isGone(nodeId)
                || isLostOrDraining(nodeId)
                || !draft.member(nodeId).roles().contains(Member.Role.INGEST)
                || isSpared(draft.member(nodeId));
    }

    private boolean isLostOrDraining(String nodeId) {
        return nodes.health().isLost(nodeId) || draft.metadata().draining().contains(nodeId);
    }

    private boolean isSpared(Member member) {
        return Duties.isSpared(member, Member.Role.INGEST, draft.members().values());
    }
}
