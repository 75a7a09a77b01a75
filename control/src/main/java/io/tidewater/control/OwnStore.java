package io.tidewater.control;

import io.tidewater.control.store.RecordCheck;
import io.tidewater.core.Deadline;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.task.Task;
import java.util.concurrent.CompletableFuture;

/**
 * Whether a running node's store still holds its cluster, which ends if its gateway is pointed elsewhere. A node looks only
 * while some of its work keeps failing, so a sound cluster pays nothing. Any thread may call.
 */
final class OwnStore implements AutoCloseable {
    private static final long LOOK_MILLIS = 5_000;

    /** It fails unless the node now reads its cluster's record. */
    private static final Method<Empty, Empty> CONFIRM =
            Method.of(121, "confirm the store", Method.Lane.CONTROL, Empty.class, Empty.class);

    private final NodeContext context;
    private final ObjectStore store;
    private final Cluster cluster;
    private final RecordCheck record;
    private final Task looking;

    OwnStore(NodeContext context, ObjectStore store, Cluster cluster, RecordCheck record) {
        this.context = context;
        this.store = store;
        this.cluster = cluster;
        this.record = record;
        context.peers().serve(CONFIRM, (_, _) -> confirm().thenApply(_ -> Empty.VALUE));
        looking = context.background()
                .repeat("Looking for the cluster record", Thread::startVirtualThread, LOOK_MILLIS, this::look);
    }

    boolean isLost() {
        return record.wasNotOwn();
    }

    /** Blocks, and asks another node. */
    boolean isReachedBy(String nodeId) {
        return succeeds(context.peers().call(nodeId, CONFIRM, Empty.VALUE, LOOK_MILLIS));
    }

    private void look() {
        boolean isSuspect = isLost() || !context.background().failing().isEmpty();
        if (isSuspect && cluster.state().incarnation() != 0 && !store.isKnownDown()) {
            succeeds(confirm());
        }
    }

    private CompletableFuture<Void> confirm() {
        return cluster.confirmStore(Deadline.afterMillis(LOOK_MILLIS));
    }

    private static boolean succeeds(CompletableFuture<?> call) {
        return Deadline.awaitWithoutLimit(call.handle((_, failure) -> failure == null));
    }

    @Override
    public void close() {
        looking.close();
    }
}
