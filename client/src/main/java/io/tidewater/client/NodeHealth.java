package io.tidewater.client;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** What all of a client's connections have learned about which nodes answer. Any thread may call. */
final class NodeHealth {
    /** One connection at a time finds out whether a node is back, however many producers are waiting for it. */
    private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long AVOID_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Trouble(long seenNanos, boolean unreachable) {}

    private final Map<String, Trouble> troubles = new ConcurrentHashMap<>();

    void answered(String address) {
        if (troubles.containsKey(address)) {
            troubles.remove(address);
        }
    }

    /** The node is slow to answer, and may be paused or cut off. */
    void silent(String address) {
        troubles.merge(
                address, new Trouble(System.nanoTime(), false), (old, latest) -> old.unreachable() ? old : latest);
    }

    void unreachable(String address) {
        troubles.put(address, new Trouble(System.nanoTime(), true));
    }

    /** Whether a call that any node could take should go elsewhere. */
    boolean isSuspect(String address) {
        Trouble trouble = troubles.get(address);
        return trouble != null && System.nanoTime() - trouble.seenNanos() < AVOID_NANOS;
    }

    /** Asks for a turn to open a connection. */
    boolean mayDial(String address) {
        Trouble trouble = troubles.get(address);
        if (trouble == null || !trouble.unreachable()) {
            return true;
        }
        long now = System.nanoTime();
        return now - trouble.seenNanos() >= REDIAL_NANOS && troubles.replace(address, trouble, new Trouble(now, true));
    }
}
