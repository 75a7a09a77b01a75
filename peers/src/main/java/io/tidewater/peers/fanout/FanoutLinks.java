package io.tidewater.peers.fanout;

import io.tidewater.core.wire.Method;
import io.tidewater.spi.node.Calls;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** A node's links, and the one timer that watches them while any is owed an answer. Any thread may call. */
final class FanoutLinks {
    /** As long as the log's replicas wait for each other. */
    private static final long MAX_SILENCE_MILLIS = 1_000;

    private static final long CHECK_MILLIS = 50;

    /** If so many neighbours have lately been slow to answer a probe, the cluster is busy, and silence is no sign of a fault. */
    private static final int BUSY_NEIGHBOURS = 3;

    private static final int BUSY_MARGIN = 3;
    private static final long MAX_EXCUSED_MILLIS = 4_000;

    private record Line(String neighbour, Method.Lane lane) {}

    private final Calls peers;
    private final ScheduledExecutorService timer;
    private final FanoutMetrics traffic;
    private final Map<Line, FanoutLink> links = new ConcurrentHashMap<>();
    private final AtomicBoolean watching = new AtomicBoolean();
    private volatile long maxSilenceMillis = MAX_SILENCE_MILLIS;

    FanoutLinks(Calls peers, ScheduledExecutorService timer, FanoutMetrics traffic) {
        this.peers = peers;
        this.timer = timer;
        this.traffic = traffic;
    }

    /** A short timeout must leave time to ask elsewhere. */
    long silenceMillis(int timeoutMillis) {
        return Math.min(maxSilenceMillis, timeoutMillis / 4);
    }

    void allowSilence(long millis) {
        maxSilenceMillis = millis;
    }

    FanoutLink to(String neighbour, Method.Lane lane) {
        return links.computeIfAbsent(
                new Line(neighbour, lane), _ -> new FanoutLink(peers, neighbour, lane, timer, traffic));
    }

    /** All kinds of call share a relay's messages, so they share a lane. */
    FanoutLink inTree(String neighbour) {
        return to(neighbour, Method.Lane.BULK);
    }

    /** Call it after giving calls to a link. */
    void watch() {
        if (!watching.get() && !watching.getAndSet(true)) {
            timer.schedule(this::check, CHECK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private long excusedMillis() {
        Map<String, Long> delays = new HashMap<>();
        links.forEach((line, link) -> {
            long millis = link.recentDelayMillis();
            if (millis > CHECK_MILLIS) {
                delays.merge(line.neighbour(), millis, Math::max);
            }
        });
        long commonMillis = delays.values().stream()
                .sorted(Comparator.reverseOrder())
                .skip(BUSY_NEIGHBOURS - 1)
                .findFirst()
                .orElse(0L);
        return Math.min(BUSY_MARGIN * commonMillis, MAX_EXCUSED_MILLIS);
    }

    private void check() {
        watching.set(false);
        boolean owed = false;
        long excusedMillis = excusedMillis();
        for (FanoutLink link : links.values()) {
            owed |= link.checkSilence(excusedMillis);
        }
        if (owed) {
            watch();
        }
    }
}
