package io.tidewater.control.link;

import io.tidewater.control.leader.ControllerTimeouts;
import io.tidewater.control.protocol.ControlProtocol.Grant;
import io.tidewater.control.state.ControlState;
import io.tidewater.spi.cluster.DefinitionsLease;
import org.jspecify.annotations.Nullable;

/**
 * A node's side of the definitions lease: until when it may serve clients with the names, schemas and keys that it
 * knows. It does no I/O. Its owner must synchronize every call but {@link #isHeld}.
 */
public final class NodeLease {
    private static final long NEVER = Long.MIN_VALUE / 2;

    private volatile long untilMillis = NEVER;
    private long incarnation;
    private long latestIncarnation;

    /** A grant for a state that this node does not have yet. */
    private @Nullable Grant early;

    public boolean isHeld(long nowMillis) {
        return nowMillis < untilMillis;
    }

    /** Whether the usual renewals have failed to come. */
    public boolean isShort(long nowMillis) {
        return !isReplaced() && !isHeld(nowMillis + DefinitionsLease.MILLIS - ControllerTimeouts.LEASE_OVERDUE_MILLIS);
    }

    /** Takes a grant from the controller or the store. It counts once the node serves a state that is as new. */
    void offer(Grant grant, ControlState served) {
        early = grant;
        follow(served);
    }

    /** Call it once clients are served from this state, and not before. */
    void follow(ControlState served) {
        if (served.incarnation() != incarnation) {
            incarnation = served.incarnation();
            untilMillis = NEVER;
        }
        if (!isReplaced()
                && early != null
                && early.incarnation() == incarnation
                && early.version() <= served.version()) {
            untilMillis = Math.max(untilMillis, early.askedAtMillis() + DefinitionsLease.MILLIS);
            early = null;
        }
    }

    /** The store has shown this incarnation, so no grant of an earlier one counts. */
    void noteIncarnation(long shown) {
        latestIncarnation = Math.max(latestIncarnation, shown);
        if (isReplaced()) {
            untilMillis = NEVER;
        }
    }

    boolean isReplaced() {
        return incarnation < latestIncarnation;
    }
}
