package io.tidewater.cuts;

import io.tidewater.core.Deadline;
import io.tidewater.spi.cluster.Cluster;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Detects that this node is cut off from the rest of the cluster. Clients may still reach it, and are better told at
 * once than kept until their deadline, since any other node can answer them.
 */
final class IsolationDetector {
    private static final long PATIENCE_MILLIS = 600;
    private static final long PROBE_MILLIS = 600;

    private final String nodeId;
    private final Cluster cluster;
    private final ScheduledExecutorService timer;

    /** Whether the controller answered. Guarded by this. */
    private CompletableFuture<Boolean> probe = CompletableFuture.completedFuture(true);

    IsolationDetector(String nodeId, Cluster cluster, ScheduledExecutorService timer) {
        this.nodeId = nodeId;
        this.cluster = cluster;
        this.timer = timer;
    }

    boolean isOther(String node) {
        return !node.equals(nodeId);
    }

    /** Gives the work up if no other node has answered it for long, and the controller cannot be reached either. */
    void watch(CompletableFuture<?> work, BooleanSupplier heardOthers, Runnable giveUp) {
        if (work.isDone() || heardOthers.getAsBoolean()) {
            return;
        }
        Runnable check = () -> {
            if (!heardOthers.getAsBoolean()) {
                reachesController().thenAccept(reached -> {
                    if (!reached && !heardOthers.getAsBoolean()) {
                        giveUp.run();
                    }
                });
            }
        };
        Future<?> checks = timer.scheduleAtFixedRate(check, PATIENCE_MILLIS, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
        work.whenComplete((_, _) -> checks.cancel(false));
    }

    private synchronized CompletableFuture<Boolean> reachesController() {
        if (probe.isDone()) {
            probe = cluster.refresh(Deadline.afterMillis(PROBE_MILLIS)).handle((_, failure) -> failure == null);
        }
        return probe;
    }
}
