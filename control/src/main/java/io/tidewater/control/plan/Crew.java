package io.tidewater.control.plan;

import io.tidewater.control.state.Draft;
import io.tidewater.spi.cluster.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Chooses the nodes of the ring. A large cluster uses only some, equally many of each zone: a leader shares a round of
 * replication and an fsync among the writes that reach it together, and every read hears from every leader. See
 * journal/few-log-nodes.md.
 */
final class Crew {
    private final Draft draft;
    private final Nodes nodes;
    private final int leastSize;

    Crew(Draft draft, Nodes nodes, int leastSize) {
        this.draft = draft;
        this.nodes = nodes;
        this.leastSize = leastSize;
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

    /** Fills each zone's places, half as many again if {@code growing}, and takes out nodes that should hold nothing. */
    void maintain(boolean growing) {
        if (draft.ring().isEmpty()) {
            return;
        }
        List<String> leaving =
                draft.ring().stream().filter(this::shouldHoldNothing).toList();
        List<String> ring = new ArrayList<>(draft.ring());
        List<String> staying = new ArrayList<>(ring);
        staying.removeAll(leaving);
        long quota = quota();
        for (String nodeId : recruits(staying, nodes::isStaying, growing ? quota + Math.ceilDiv(quota, 2) : quota)) {
            Ring.insert(ring, nodeId, nodes);
        }
        for (String nodeId : leaving) {
            if (ring.size() > Ring.REPLICAS) {
                ring.remove(nodeId);
            }
        }
        draft.setRing(ring);
    }

    /** The places of each zone. The fullest sets them, so the ring needs no other memory of how far it has grown. */
    private long quota() {
        List<Member> able = draft.members().values().stream()
                .filter(member ->
                        member.state() != Member.State.GONE && member.roles().contains(Member.Role.INGEST))
                .toList();
        if (able.size() <= leastSize) {
            return leastSize;
        }
        long zones = able.stream().map(Member::zone).distinct().count();
        return countByZone(draft.ring()).values().stream().reduce(Math.ceilDiv((long) leastSize, zones), Math::max);
    }

    private List<String> recruits(List<String> staying, Predicate<String> eligible, long quota) {
        Set<String> present = new HashSet<>(draft.ring());
        Map<String, Long> counts = countByZone(staying);
        List<String> recruits = new ArrayList<>();
        for (Member member : draft.members().values()) {
            if (!present.contains(member.id())
                    && counts.getOrDefault(member.zone(), 0L) < quota
                    && eligible.test(member.id())
                    && !nodes.health().isLost(member.id())
                    && !isSpared(member)) {
                counts.merge(member.zone(), 1L, Long::sum);
                recruits.add(member.id());
            }
        }
        return recruits;
    }

    private Map<String, Long> countByZone(List<String> nodeIds) {
        Map<String, Long> counts = new HashMap<>();
        nodeIds.stream()
                .filter(draft.members()::containsKey)
                .forEach(nodeId -> counts.merge(draft.member(nodeId).zone(), 1L, Long::sum));
        return counts;
    }

    private boolean shouldHoldNothing(String nodeId) {
        return nodes.isGone(nodeId)
                || nodes.health().isLost(nodeId)
                || draft.ledger().draining().contains(nodeId)
                || !draft.member(nodeId).roles().contains(Member.Role.INGEST)
                || isSpared(draft.member(nodeId));
    }

    private boolean isSpared(Member member) {
        return Duties.isSpared(member, Member.Role.INGEST, draft.members().values());
    }
}
