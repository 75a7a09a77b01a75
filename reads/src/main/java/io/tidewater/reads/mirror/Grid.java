package io.tidewater.reads.mirror;

import io.tidewater.core.Rendezvous;
import io.tidewater.spi.cluster.Member;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The nodes in a square. A message for a node goes to the <i>hub</i> that shares its column and lies in a row of the
 * sender's choice, so a node talks to about 2 √N others. Hubs keep nothing, so nodes that disagree only share fewer packets.
 */
final class Grid {
    private final List<Member> seats;
    private final Map<String, Integer> seatOf = new HashMap<>();
    private final int width;

    /** The first rows carry the most, so they get the nodes with the least else to do. One that is down keeps its seat. */
    Grid(Collection<Member> members) {
        seats = members.stream()
                .filter(member -> member.state() != Member.State.GONE)
                .sorted(Comparator.comparing((Member member) -> member.roles().contains(Member.Role.CONTROLLER))
                        .thenComparing(member -> member.roles().contains(Member.Role.INGEST))
                        .thenComparing(Member::id, Rendezvous.orderFor("grid")))
                .toList();
        seats.forEach(member -> seatOf.put(member.id(), seatOf.size()));
        width = Math.max(1, (int) Math.sqrt(seats.size()));
    }

    /** Of the longest column. */
    int height() {
        return Math.ceilDiv(seats.size(), width);
    }

    int rowOf(String node) {
        return seatOf.getOrDefault(node, 0) / width;
    }

    /** The first in the target's column, from this row on, that is on duty and not avoided. Failing that, the target itself. */
    String hubFor(String target, int row, Predicate<String> isAvoided) {
        Integer seat = seatOf.get(target);
        int column = seat == null ? 0 : seat % width;
        int height = seat == null ? 0 : Math.ceilDiv(seats.size() - column, width);
        for (int step = 0; step < height; step++) {
            Member hub = seats.get((row + step) % height * width + column);
            if (hub.isOnDuty() && !isAvoided.test(hub.id())) {
                return hub.id();
            }
        }
        return target;
    }
}
