package io.tidewater.scan.testing;

import io.tidewater.core.Build;
import io.tidewater.core.Deadline;
import io.tidewater.core.PartitionId;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A controller whose state only a test changes. Listeners hear of that when the test announces it. */
public final class ReadOnlyCluster implements Cluster {
    private final Supplier<ClusterState> state;
    private final List<Consumer<ClusterState>> listeners = new CopyOnWriteArrayList<>();

    private volatile int featureLevel = Build.FIRST_LEVEL;

    public ReadOnlyCluster(Supplier<ClusterState> state) {
        this.state = state;
    }

    public void setFeatureLevel(int level) {
        featureLevel = level;
    }

    @Override
    public int featureLevel() {
        return featureLevel;
    }

    public void announce() {
        ClusterState current = state();
        listeners.forEach(listener -> listener.accept(current));
    }

    @Override
    public ClusterState state() {
        return state.get();
    }

    @Override
    public void subscribe(Consumer<ClusterState> listener) {
        listeners.add(listener);
        listener.accept(state());
    }

    @Override
    public CompletableFuture<ClusterState> refresh(Deadline deadline) {
        return CompletableFuture.completedFuture(state());
    }

    @Override
    public CompletableFuture<Void> createTable(TableDefinition table, Deadline deadline) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> alterTable(TableDefinition table, Deadline deadline) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> dropTable(long tableId, long revision, Deadline deadline) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void activate(Map<PartitionId, Integer> epochs) {}

    @Override
    public void requestEpochs(Map<PartitionId, Integer> epochs) {}

    @Override
    public void suspect(String nodeId) {}

    @Override
    public void reportCaughtUp(boolean caughtUp) {}
}
