package io.tidewater.peers.fanout;

import io.tidewater.core.Rendezvous;
import io.tidewater.spi.cluster.Member;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which relay reaches which node. All nodes choose alike, so all calls for one node meet at one relay and share messages. The
 * choice is by rendezvous hashing: a node's coming or going changes few routes, and nodes that disagree only batch less.
 */
final class RelayTree {
    static final RelayTree DIRECT = new RelayTree(List.of(), Set.of(), 0);

    /** Times the square root of the nodes. A relay calls each of its own 100 times a second, and usually has a log too. */
    private static final double RELAYS_PER_ROOT = 2.5;

    /**
     * The same for the nodes with logs, which nearly all questions are for. They use only the first relays, so that a question is
     * few messages and the other relays stay idle.
     */
    private static final double LOG_RELAYS_PER_ROOT = 1.5;

    private final List<String> relays;
    private final Set<String> logNodes;
    private final int maxDirectNodes;
    private final Map<String, List<String>> relaysByTarget = new ConcurrentHashMap<>();

    private RelayTree(List<String> relays, Set<String> logNodes, int maxDirectNodes) {
        this.relays = relays;
        this.logNodes = logNodes;
        this.maxDirectNodes = maxDirectNodes;
    }

    /**
     * This tree if its relays are still the right ones. Query nodes without a log relay if there are enough of them, since
     * relaying takes much of a small node. The {@code busy} ones are spared if they can be, and voters always.
     */
    RelayTree among(Collection<Member> members, Set<String> busy, int maxDirectNodes) {
        int size = (int) members.stream()
                .filter(member -> member.state() != Member.State.GONE)
                .count();
        if (size <= maxDirectNodes) {
            return DIRECT;
        }
        List<Member> able = members.stream()
                .filter(member ->
                        member.state() == Member.State.UP && !member.roles().contains(Member.Role.CONTROLLER))
                .toList();
        List<Member> spare = able.stream()
                .filter(member -> !member.roles().contains(Member.Role.INGEST))
                .toList();
        List<Member> idle =
                spare.stream().filter(member -> !busy.contains(member.id())).toList();
        List<String> chosen =
                Stream.of(idle, spare)
                        .filter(some -> some.size() >= Math.sqrt(size) / 2)
                        .findFirst()
                        .orElse(able)
                        .stream()
                        .map(Member::id)
                        .sorted(byWeightFor(""))
                        .limit(Math.round(RELAYS_PER_ROOT * Math.sqrt(size)))
                        .toList();
        Set<String> withLogs = members.stream()
                .filter(member ->
                        member.state() != Member.State.GONE && member.roles().contains(Member.Role.INGEST))
                .map(Member::id)
                .collect(Collectors.toSet());
        return chosen.equals(relays) && withLogs.equals(logNodes) && maxDirectNodes == this.maxDirectNodes
                ? this
                : new RelayTree(chosen, withLogs, maxDirectNodes);
    }

    /** Whether a question for so many nodes does without relays. While few hold logs, relays would only add two hops to it. */
    boolean isDirectFor(int nodeCount) {
        return equals(DIRECT) || Math.max(nodeCount, logNodes.size()) <= maxDirectNodes;
    }

    boolean isRelay(String node) {
        return relays.contains(node);
    }

    /** The first choice first, which for a relay is itself. It is empty if the node is to be called directly. */
    List<String> relaysFor(String target) {
        return relaysByTarget.computeIfAbsent(
                target,
                _ -> relays.stream()
                        .sorted(Comparator.comparing((String relay) -> !relay.equals(target))
                                .thenComparing(relay -> relays.indexOf(relay) >= usualRelayCount(target))
                                .thenComparing(byWeightFor(target)))
                        .toList());
    }

    private long usualRelayCount(String target) {
        // A relay with a log of its own has little time for others.
        return logNodes.contains(target) && !logNodes.contains(relays.getFirst())
                ? Math.round(LOG_RELAYS_PER_ROOT * Math.sqrt(logNodes.size()))
                : relays.size();
    }

    private static Comparator<String> byWeightFor(String target) {
        return Rendezvous.orderFor(target).reversed().thenComparing(Comparator.naturalOrder());
    }
}
