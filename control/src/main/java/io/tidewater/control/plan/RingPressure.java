package io.tidewater.control.plan;

import java.util.Map;
import java.util.stream.Collectors;

/**
 * Says whether uneven weights are worth moving. In a large cluster every read waits for each round of moves, and a node that leads three
 * times its share does no harm while it has room. One leadership of the controller owns it. See journal/steady-ring.md.
 */
final class RingPressure {
    /** Longer than one measurement, which a single seal can fill. */
    private static final long LASTING_MILLIS = 4_000;

    /** The first moves relieve the fullest node, and the others must still follow. */
    private static final long REMEMBERED_MILLIS = 60_000;

    private Map<String, Long> sinceMillis = Map.of();
    private long untilMillis = Long.MIN_VALUE;

    boolean review(NodeEligibility nodes, long nowMillis) {
        sinceMillis = nodes.draft().ring().stream()
                .filter(nodes::isShortOfRoom)
                .collect(Collectors.toMap(id -> id, id -> sinceMillis.getOrDefault(id, nowMillis)));
        if (sinceMillis.values().stream().anyMatch(millis -> nowMillis - millis >= LASTING_MILLIS)) {
            untilMillis = nowMillis + REMEMBERED_MILLIS;
        }
        return !nodes.movesSparingly() || nowMillis < untilMillis;
    }
}
