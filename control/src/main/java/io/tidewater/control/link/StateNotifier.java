package io.tidewater.control.link;

import io.tidewater.spi.cluster.ClusterState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes each new cluster state to the node's listeners, on a thread of its own and in the order in which they
 * subscribed. While they are slow, it skips to the newest state.
 */
final class StateNotifier implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StateNotifier.class);

    private final Supplier<ClusterState> states;
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("cluster-listeners").daemon().factory());
    private final AtomicBoolean due = new AtomicBoolean();
    private final List<Apart> apart = new CopyOnWriteArrayList<>();

    // Owned by the thread.
    private final List<Consumer<ClusterState>> listeners = new ArrayList<>();
    private ClusterState announced = ClusterState.UNKNOWN;

    StateNotifier(Supplier<ClusterState> states) {
        this.states = states;
    }

    void subscribe(Consumer<ClusterState> listener) {
        thread.execute(() -> {
            listeners.add(listener);
            if (announced.incarnation() != 0) {
                announce(listener);
            }
        });
    }

    /** Its first state comes in turn, since earlier listeners record that this run has registered. */
    void subscribe(Executor own, Consumer<ClusterState> listener) {
        Apart one = new Apart(own, listener);
        subscribe(_ -> {
            if (!apart.contains(one)) {
                apart.add(one);
                one.stateChanged();
            }
        });
    }

    void stateChanged() {
        apart.forEach(Apart::stateChanged);
        if (!due.getAndSet(true)) {
            thread.execute(this::announceNewest);
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private void announceNewest() {
        due.set(false);
        ClusterState newest = states.get();
        if (newest.version() != announced.version()) {
            announced = newest;
            listeners.forEach(this::announce);
        }
    }

    private void announce(Consumer<ClusterState> listener) {
        try {
            listener.accept(announced);
        } catch (RuntimeException e) {
            LOG.error("A listener failed on version {} of the cluster's state", announced.version(), e);
        }
    }

    /** A listener on a thread of its own. */
    private final class Apart {
        private final Executor own;
        private final Consumer<ClusterState> listener;
        private final AtomicBoolean isDue = new AtomicBoolean();
        private ClusterState heard = ClusterState.UNKNOWN;

        Apart(Executor own, Consumer<ClusterState> listener) {
            this.own = own;
            this.listener = listener;
        }

        void stateChanged() {
            if (!isDue.getAndSet(true)) {
                own.execute(this::tell);
            }
        }

        private void tell() {
            isDue.set(false);
            ClusterState newest = states.get();
            if (newest.version() != heard.version()) {
                heard = newest;
                listener.accept(newest);
            }
        }
    }
}
