package io.tidewater.reads.mirror;

import io.tidewater.core.Rendezvous;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * What a node knows of the hubs that its mirrors ask. Any node can be a hub for any leader at any time, so nodes that choose
 * differently only share fewer pulls. It does no I/O and reads no clock, and one thread owns it.
 */
final class HubChoice {
    private static final long AVOID_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Hubs that divide the leaders among them. If one is passed by, the others divide its leaders. */
    static final class Team {
        private final List<String> hubs;
        private final Map<String, List<String>> orders = new HashMap<>();

        Team(List<String> hubs) {
            this.hubs = hubs;
        }

        /** The node and its neighbours in a list: so many, or a few more. Each of them gets the same team. */
        static Team around(String node, List<String> all, int size) {
            int count = Math.max(1, all.size() / size);
            int place = all.contains(node) ? all.indexOf(node) : node.hashCode();
            return new Team(IntStream.range(0, all.size())
                    .filter(index -> index % count == Math.floorMod(place, count))
                    .mapToObj(all::get)
                    .toList());
        }

        boolean has(String hub) {
            return hubs.contains(hub);
        }

        List<String> orderFor(String leader) {
            return orders.computeIfAbsent(
                    leader,
                    _ -> hubs.stream().sorted(Rendezvous.orderFor(leader)).toList());
        }
    }

    final String self;

    private final Runnable onAvoid;
    private final Map<String, Long> avoidedUntilNanos = new HashMap<>();
    private final Map<String, Long> heardNanos = new HashMap<>();

    HubChoice(String self, Runnable onAvoid) {
        this.onAvoid = onAvoid;
        this.self = self;
    }

    void heard(String hub, long nowNanos) {
        heardNanos.put(hub, nowNanos);
    }

    /** For how long a hub that was asked at some time has given no sign of life. */
    long silentNanos(String hub, long askedNanos, long nowNanos) {
        return hub.equals(self)
                ? 0
                : Math.min(nowNanos - askedNanos, nowNanos - heardNanos.getOrDefault(hub, askedNanos));
    }

    void avoid(String hub, long nowNanos) {
        onAvoid.run();
        avoidedUntilNanos.put(hub, nowNanos + AVOID_NANOS);
    }

    boolean isAvoided(String hub, long nowNanos) {
        return avoidedUntilNanos.getOrDefault(hub, nowNanos) - nowNanos > 0;
    }
}
