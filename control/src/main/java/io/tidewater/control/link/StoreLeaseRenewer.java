package io.tidewater.control.link;

import static io.tidewater.core.Deadline.nowMillis;

import io.tidewater.control.leader.ControllerTimeouts;
import io.tidewater.control.protocol.ControlProtocol.Grant;
import io.tidewater.control.state.ControlState;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Renews a node's lease from the cluster's record in the store, for as long as the controller does not. So the cluster
 * keeps serving while the controller has no quorum.
 */
final class StoreLeaseRenewer implements Runnable {
    private final NodeLease lease;
    private final Supplier<ControlState> served;
    private final Predicate<ControlState> isOnRecord;
    private final Consumer<Grant> renew;

    private volatile @Nullable String trouble;

    StoreLeaseRenewer(
            NodeLease lease, Supplier<ControlState> served, Predicate<ControlState> isOnRecord, Consumer<Grant> renew) {
        this.lease = lease;
        this.served = served;
        this.isOnRecord = isOnRecord;
        this.renew = renew;
    }

    /** Why the last attempt failed, if it did. */
    @Nullable
    String trouble() {
        return trouble;
    }

    /** Runs until it is interrupted. The pauses vary, so that a thousand nodes do not ask at once. */
    @Override
    public void run() {
        try {
            while (true) {
                Thread.sleep(ThreadLocalRandom.current()
                        .nextLong(ControllerTimeouts.STORE_POLL_MILLIS / 2, ControllerTimeouts.STORE_POLL_MILLIS));
                ControlState state = served.get();
                trouble = state.incarnation() != 0 && lease.isShort(nowMillis()) ? attempt(state) : null;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private @Nullable String attempt(ControlState state) {
        Grant grant = new Grant(nowMillis(), state.incarnation(), state.version());
        try {
            if (!isOnRecord.test(state)) {
                return "the store has newer ones, another cluster, or another node in this one's place";
            }
        } catch (RuntimeException e) {
            return "the store does not answer: " + e.getMessage();
        }
        renew.accept(grant);
        return null;
    }
}
