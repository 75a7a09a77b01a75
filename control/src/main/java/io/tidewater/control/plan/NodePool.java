package io.tidewater.control.plan;

import io.tidewater.spi.cluster.Member;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** The nodes that have one role, and the spare ones that could. It keeps equally many in each zone, as far as there are any. */
final class NodePool {
    private final NavigableMap<String, Member> chosen = new TreeMap<>();
    private final Map<String, Integer> countByZone = new HashMap<>();
    private final Map<String, Queue<Member>> spareByZone = new TreeMap<>();
    private final ToIntFunction<Member> cost;
    private final Predicate<String> isWeak;
    private final Comparator<Member> preference;

    /**
     * @param current those that had the role. They keep it if they are eligible
     * @param cost within a zone, the node with the lowest is taken first
     * @param isWeak among equals, these are taken last
     */
    NodePool(List<String> current, Collection<Member> eligible, ToIntFunction<Member> cost, Predicate<String> isWeak) {
        this.isWeak = isWeak;
        this.cost = cost;
        this.preference = Comparator.comparingInt(this::countInZoneOf).thenComparingInt(cost);
        Set<String> staying = Set.copyOf(current);
        for (Member member : eligible) {
            if (staying.contains(member.id())) {
                choose(member);
            } else {
                spareIn(member.zone()).add(member);
            }
        }
    }

    /** In order. */
    List<String> ids() {
        return List.copyOf(chosen.keySet());
    }

    List<Member> members() {
        return List.copyOf(chosen.values());
    }

    boolean contains(String nodeId) {
        return chosen.containsKey(nodeId);
    }

    int size() {
        return chosen.size();
    }

    int spareCount() {
        return spareByZone.values().stream().mapToInt(Queue::size).sum();
    }

    int countInZoneOf(Member member) {
        return countByZone.getOrDefault(member.zone(), 0);
    }

    void growTo(int count) {
        for (int missing = Math.min(count - size(), spareCount()); missing > 0; missing--) {
            add(_ -> true);
        }
    }

    /** Takes the best spare node of the allowed zones. */
    Optional<Member> add(Predicate<String> allowsZone) {
        Optional<Member> best = bestSpare(allowsZone);
        best.ifPresent(member -> choose(spareIn(member.zone()).remove()));
        return best;
    }

    void remove(Member member) {
        chosen.remove(member.id());
        countByZone.merge(member.zone(), -1, Integer::sum);
    }

    /** Lets one node go if there are more than so many, and returns whether there were. */
    boolean shrinkToward(int count) {
        Optional<Member> worst = chosen.values().stream().max(preference).filter(_ -> size() > count);
        worst.ifPresent(this::remove);
        return worst.isPresent();
    }

    /** Replaces one node by a spare one in an emptier zone, or else by a cheaper one. It returns whether there was such a pair. */
    boolean improve() {
        for (Member member :
                chosen.values().stream().sorted(preference.reversed()).toList()) {
            remove(member);
            if (bestSpare(_ -> true)
                    .filter(spare -> preference.compare(spare, member) < 0)
                    .isPresent()) {
                add(_ -> true);
                spareIn(member.zone()).add(member);
                return true;
            }
            choose(member);
        }
        return false;
    }

    private Optional<Member> bestSpare(Predicate<String> allowsZone) {
        return spareByZone.entrySet().stream()
                .filter(zone -> !zone.getValue().isEmpty() && allowsZone.test(zone.getKey()))
                .map(zone -> zone.getValue().element())
                .min(preference);
    }

    private void choose(Member member) {
        chosen.put(member.id(), member);
        countByZone.merge(member.zone(), 1, Integer::sum);
    }

    private Queue<Member> spareIn(String zone) {
        return spareByZone.computeIfAbsent(
                zone,
                _ -> new PriorityQueue<>(Comparator.comparingInt(cost)
                        .thenComparing(member -> isWeak.test(member.id()))
                        .thenComparing(Member::cold)
                        .thenComparing(Member::id)));
    }
}
