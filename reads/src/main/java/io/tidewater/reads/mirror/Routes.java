package io.tidewater.reads.mirror;

import io.tidewater.spi.cluster.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Chooses this node's hubs. Seldom senders all use the {@link Grid}'s first row, where their questions meet and share packets.
 * A busy one fills packets by itself, and uses its own row, which spreads the work. It does no I/O, and one thread owns it.
 */
final class Routes {
    private static final long AVOID_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** One message in so many takes the second row, whose connections are then open when the first fails. */
    private static final int SPARE_TURN = 8;

    private final String self;
    private final Map<String, Long> avoidedUntilNanos = new HashMap<>();
    private Map<String, Member> members = Map.of();
    private Grid grid = new Grid(List.of());
    private int turn;

    Routes(String self) {
        this.self = self;
    }

    @SuppressWarnings("ReferenceEquality") // Unchanged members are shared between states.
    Routes among(Map<String, Member> current) {
        if (current != members) {
            members = current;
            grid = new Grid(current.values());
            avoidedUntilNanos.keySet().retainAll(current.keySet());
        }
        return this;
    }

    /** A hub sends at most once in this time. It grows with its column, so that its packets take a bounded share of it. */
    long tickNanos() {
        return 4_000_000 + 300_000L * grid.height();
    }

    int nextRow(boolean isBusy) {
        if (isBusy) {
            return grid.rowOf(self);
        }
        return ++turn % SPARE_TURN == 0 ? 1 : 0;
    }

    String hubFor(String target, int row, long nowNanos) {
        return grid.hubFor(target, row, hub -> avoidedUntilNanos.getOrDefault(hub, nowNanos) - nowNanos > 0);
    }

    void avoid(String hub, long nowNanos) {
        if (!hub.equals(self)) {
            avoidedUntilNanos.put(hub, nowNanos + AVOID_NANOS);
        }
    }
}
