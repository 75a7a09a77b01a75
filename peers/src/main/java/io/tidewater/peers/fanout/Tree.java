package io.tidewater.peers.fanout;

import io.tidewater.core.Rendezvous;
import io.tidewater.spi.cluster.Member;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Which relay reaches which node. All nodes choose alike, so all calls for one node meet at one relay and share messages. The
 * choice is by rendezvous hashing: a node's coming or going changes few routes, and nodes that disagree only batch less.
 */
final class Tree {
    static final Tree DIRECT = new Tree(List.of());

    /** Times the square root of the nodes. A relay calls each of its own 100 times a second, and usually has a log too. */
    private static final double RELAYS_PER_ROOT = 2.5;

    private final List<String> relays;
    private final Map<String, List<String>> relaysByTarget = new ConcurrentHashMap<>();

    private Tree(List<String> relays) {
        this.relays = relays;
    }

    /**
     * This tree if its relays are still the right ones. Query nodes without a log relay if there are enough of them, since
     * relaying takes much of a small node. Committers are spared if they can be, and voters always.
     */
    Tree among(Collection<Member> members, Set<String> committers, int maxDirectNodes) {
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
        List<Member> idle = spare.stream()
                .filter(member -> !committers.contains(member.id()))
                .toList();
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
        return chosen.equals(relays) ? this : new Tree(chosen);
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
                                .thenComparing(byWeightFor(target)))
                        .toList());
    }

    private static Comparator<String> byWeightFor(String target) {
        return Rendezvous.orderFor(target).reversed().thenComparing(Comparator.naturalOrder());
    }
}
