package io.tidewater.reads.mirror;

import io.tidewater.core.Rendezvous;
import io.tidewater.core.TokenBucket;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * What a node knows of the hubs that its mirrors ask. Any node can be a hub for any leader at any time, so nodes that choose
 * differently only share fewer pulls. It does no I/O and reads no clock, and one thread owns it.
 */
final class HubChoice {
    /** As long as the budget takes to allow it again, so that one slow hub can be avoided all the time. */
    private static final long AVOID_NANOS = TimeUnit.SECONDS.toNanos(4);

    // Under overload every hub is late now and then, and each change has leaders send their rows to one more.
    private static final int SPARE_HEDGES = 1;
    private static final double HEDGES_PER_SECOND = 0.25;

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
    private final Set<String> gone = new HashSet<>();
    private final NodeWatch watch;
    private final TokenBucket passes;

    HubChoice(String self, NodeWatch watch, Runnable onAvoid, long nowNanos) {
        this.watch = watch;
        passes = new TokenBucket(SPARE_HEDGES, HEDGES_PER_SECOND, nowNanos);

        this.onAvoid = onAvoid;
        this.self = self;
    }

    void heard(String hub, long nowNanos) {
        heardNanos.put(hub, nowNanos);
        gone.remove(hub);
    }

    /** For how long a hub that was asked at some time has given no sign of life. */
    long silentNanos(String hub, long askedNanos, long nowNanos) {
        return hub.equals(self)
                ? 0
                : Math.min(nowNanos - askedNanos, nowNanos - heardNanos.getOrDefault(hub, askedNanos));
    }

    /** Whether a hub that is late with a question of that time may be avoided. One that may be just busy is charged to a budget. */
    boolean mayAvoid(String hub, long askedNanos, long nowNanos) {
        long heardAtNanos = heardNanos.getOrDefault(hub, askedNanos - 2 * AVOID_NANOS);
        Long untilNanos = avoidedUntilNanos.get(hub);
        boolean isSilentSinceAvoided = untilNanos != null && untilNanos - AVOID_NANOS - heardAtNanos > 0;
        return isAvoided(hub, nowNanos) || isSilentSinceAvoided || gone.contains(hub) || passes.tryTake(nowNanos);
    }

    /** Finds out whether the node of a hub that owes an answer from that time is gone. */
    void check(String hub, long askedNanos, long nowNanos) {
        if (watch.isGone(hub, silentNanos(hub, askedNanos, nowNanos), nowNanos)) {
            gone.add(hub);
        }
    }

    /** It has refused a question, or could not be reached. */
    void failed(String hub, long nowNanos) {
        gone.add(hub);
        avoid(hub, nowNanos);
    }

    /** Whether it is avoided, and not just for being slow. */
    boolean isGone(String hub, long nowNanos) {
        return gone.contains(hub) && isAvoided(hub, nowNanos);
    }

    void avoid(String hub, long nowNanos) {
        onAvoid.run();
        avoidedUntilNanos.put(hub, nowNanos + AVOID_NANOS);
    }

    boolean isAvoided(String hub, long nowNanos) {
        return avoidedUntilNanos.getOrDefault(hub, nowNanos) - nowNanos > 0;
    }
}
