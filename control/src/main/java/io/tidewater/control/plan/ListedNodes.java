package io.tidewater.control.plan;

import io.tidewater.control.state.ControlState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Chooses the nodes that the store's record lists. Only a listed node gets replicas, and voters that have restarted wait for
 * every listed node. So the list has enough spares for the ring to double in an outage, and no dead node that holds nothing.
 */
public final class ListedNodes {
    private static final int MIN_SPARES_PER_ZONE = 4;

    private ListedNodes() {}

    /** The nodes that a record of this state lists. */
    public static SortedSet<String> of(ControlState state) {
        SortedSet<String> nodeIds = new TreeSet<>(state.holders());
        nodeIds.addAll(state.ring());
        nodeIds.addAll(state.metadata().listedSpares());
        nodeIds.addAll(spares(state));
        nodeIds.removeIf(nodeId -> !state.members().containsKey(nodeId)
                || state.members().get(nodeId).state() == Member.State.GONE);
        return nodeIds;
    }

    /** The running nodes that the ring would take next. There are none before there is a ring. */
    public static Set<String> spares(ControlState state) {
        Set<String> ring = Set.copyOf(state.ring());
        if (ring.isEmpty()) {
            return Set.of();
        }
        long perZone = state.members().values().stream()
                .filter(member -> ring.contains(member.id()))
                .collect(Collectors.groupingBy(Member::zone, Collectors.counting()))
                .values()
                .stream()
                .reduce((long) MIN_SPARES_PER_ZONE, Math::max);
        Set<String> committers =
                state.tables().values().stream().map(TablePlacement::committer).collect(Collectors.toSet());
        List<Member> able = state.members().values().stream()
                .filter(member -> member.state().isRunning()
                        && member.roles().contains(Member.Role.INGEST)
                        && !ring.contains(member.id())
                        && !state.metadata().draining().contains(member.id()))
                .sorted(LogNodeSelector.preference(state.cluster().reads(), committers))
                .toList();
        Map<String, Integer> counts = new HashMap<>();
        Set<String> spares = new TreeSet<>();
        for (Member member : able) {
            if (counts.merge(member.zone(), 1, Integer::sum) <= perZone) {
                spares.add(member.id());
            }
        }
        return spares;
    }
}
