package io.tidewater.reads.mirror;

import io.tidewater.core.Rendezvous;
import io.tidewater.core.TokenBucket;
import java.util.ArrayList;
import java.util.Collections;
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

    /** While most answers come this soon, a silent hub has been paused, and is back when it answers. */
    private static final long PROMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    // A prompt answer earns part of a hedge, and a slow one costs more. So there are none in a cluster that is full.
    private static final double HEDGES_FOR_PROMPT = 0.25;
    private static final double HEDGES_FOR_SLOW = -1;
    private static final int MAX_EARNED_HEDGES = 5;

    /** Under overload every hub is late now and then, and each change has leaders send their rows to one more. */
    private static final double HEDGES_PER_SECOND = 0.25;

    /** Hubs that divide the leaders among them. If one is passed by, the next takes its leaders, since each further hub may be late too. */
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
            return orders.computeIfAbsent(leader, _ -> {
                List<String> order = new ArrayList<>(hubs);
                Rendezvous.first(hubs, leader).ifPresent(first -> Collections.rotate(order, -hubs.indexOf(first)));
                return order;
            });
        }
    }

    final String self;

    private final Runnable onAvoid;
    private final Map<String, Long> avoidedUntilNanos = new HashMap<>();
    private final Map<String, Long> heardNanos = new HashMap<>();
    private final Set<String> gone = new HashSet<>();
    private final NodeWatch watch;
    private final Set<String> paused = new HashSet<>();
    private final TokenBucket passes;
    private double earnedHedges = MAX_EARNED_HEDGES;

    HubChoice(String self, NodeWatch watch, Runnable onAvoid, long nowNanos) {
        this.watch = watch;
        passes = new TokenBucket(1, HEDGES_PER_SECOND, nowNanos);

        this.onAvoid = onAvoid;
        this.self = self;
    }

    void answered(String hub, long askedNanos, long nowNanos) {
        heard(hub, nowNanos);
        earnedHedges = Math.clamp(
                earnedHedges + (nowNanos - askedNanos < PROMPT_NANOS ? HEDGES_FOR_PROMPT : HEDGES_FOR_SLOW),
                0,
                MAX_EARNED_HEDGES);
    }

    void heard(String hub, long nowNanos) {
        heardNanos.put(hub, nowNanos);
        gone.remove(hub);
        if (paused.remove(hub)) {
            avoidedUntilNanos.remove(hub);
        }
    }

    /** For how long a hub that was asked at some time has given no sign of life. */
    long silentNanos(String hub, long askedNanos, long nowNanos) {
        return hub.equals(self)
                ? 0
                : Math.min(nowNanos - askedNanos, nowNanos - heardNanos.getOrDefault(hub, askedNanos));
    }

    /** Avoids a hub that has been silent for so long about a question of that time, unless it may be just busy and the budget is spent. */
    boolean tryAvoid(String hub, long askedNanos, long nowNanos) {
        long heardAtNanos = heardNanos.getOrDefault(hub, askedNanos - 2 * AVOID_NANOS);
        Long untilNanos = avoidedUntilNanos.get(hub);
        boolean isSilentSinceAvoided = untilNanos != null && untilNanos - AVOID_NANOS - heardAtNanos > 0;
        if (!isAvoided(hub, nowNanos) && !isSilentSinceAvoided && !gone.contains(hub)) {
            if (earnedHedges >= 1) {
                earnedHedges--;
                paused.add(hub);
            } else if (!passes.tryTake(nowNanos)) {
                return false;
            }
        }
        avoid(hub, nowNanos);
        return true;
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
