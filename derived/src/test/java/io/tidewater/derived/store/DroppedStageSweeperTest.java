package io.tidewater.derived.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DroppedStageSweeperTest {
    private final MemoryObjectStore store = new MemoryObjectStore();
    private final StageObjects listing = new StageObjects(store);

    @Test
    void anUndefinedStageIsDeletedOnlyFromTheClustersOwnStore() {
        StageId stage = new StageId(1, 2);
        store.put(stage.manifestKey(), new byte[1], Deadline.afterMillis(30_000));

        assertThatThrownBy(() -> sweep(CompletableFuture.failedFuture(
                        new TidewaterException(ErrorCode.UNAVAILABLE, "another cluster"))))
                .hasMessageContaining("another cluster");
        assertThat(listing.keys(stage)).containsExactly(stage.manifestKey());

        sweep(CompletableFuture.completedFuture(null));
        assertThat(listing.keys(stage)).isEmpty();
    }

    private void sweep(CompletableFuture<Void> confirmation) {
        Cluster cluster = (Cluster) Proxy.newProxyInstance(
                Cluster.class.getClassLoader(),
                new Class<?>[] {Cluster.class},
                (_, method, _) -> switch (method.getName()) {
                    case "state" -> ClusterState.UNKNOWN;
                    case "refresh" -> CompletableFuture.completedFuture(ClusterState.UNKNOWN);
                    case "confirmStore" -> confirmation;
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        new DroppedStageSweeper(cluster, listing, (_, _) -> false, (_, _) -> Set.of(), 1).run();
    }
}
