package io.tidewater.control.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.spi.cluster.ClusterState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class StateNotifierTest {
    private final AtomicReference<ClusterState> state = new AtomicReference<>(ClusterState.UNKNOWN);

    @Test
    void aListenerWithItsOwnThreadDoesNotWaitForOneThatIsStuck() throws InterruptedException {
        BlockingQueue<Runnable> own = new LinkedBlockingQueue<>();
        List<Long> heard = new ArrayList<>();
        CompletableFuture<Void> released = new CompletableFuture<>();
        try (StateNotifier notifier = new StateNotifier(state::get)) {
            notifier.subscribe(own::add, next -> heard.add(next.version()));
            notifier.subscribe(_ -> released.join());
            publish(notifier, 1);
            own.take().run();

            publish(notifier, 2);
            publish(notifier, 3);
            own.forEach(Runnable::run);

            assertThat(heard).containsExactly(1L, 3L);
        } finally {
            released.complete(null);
        }
    }

    private void publish(StateNotifier notifier, long version) {
        state.set(new ClusterState(version, 1, Map.of(), Map.of()));
        notifier.stateChanged();
    }
}
