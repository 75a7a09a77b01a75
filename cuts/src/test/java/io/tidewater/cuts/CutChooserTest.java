package io.tidewater.cuts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Schema;
import io.tidewater.cuts.route.LeaderRouter;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.table.TableDefinition;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class CutChooserTest {
    private final TablePlacement table = new TablePlacement(
            new TableDefinition(1, "t", 1, 2, List.of(new Schema(1, List.of(), 0)), 0, 0, 0, List.of(), List.of()),
            List.of(ledBy("stale"), ledBy("current")),
            "current",
            1);
    private final ClusterState state = new ClusterState(1, 1, Map.of(), Map.of(1L, table));

    /** Closing it would wait out an alarm that is cancelled only just after the answer. */
    @AutoClose("shutdownNow")
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    @Test
    @Timeout(60)
    void aNodeThatReachesNobodyDoesNotKeepItsCallerUntilTheDeadline(@TempDir Path directory) {
        try (LoopbackNode stale = new LoopbackNode("stale", directory, Map.of());
                LoopbackNode current = new LoopbackNode("current", directory, Map.of())) {
            LoopbackNode.introduce(List.of(stale, current));
            answerCuts(stale, new StageProtocol.Replicated(1, new int[] {0}, new long[] {5}));
            current.context().peers().fanout().serve(StageProtocol.CUT, (_, _, _) -> new CompletableFuture<>());

            var noController = new TidewaterException(ErrorCode.UNAVAILABLE, "No controller");
            assertThatThrownBy(() -> latestOn(stale, CompletableFuture.failedFuture(noController)))
                    .hasMessageContaining("partition 1, led by current");
        }
    }

    @Test
    void aNodeThatMissedAnAlterTakesTheSchemaFromALeader(@TempDir Path directory) {
        try (LoopbackNode stale = new LoopbackNode("stale", directory, Map.of());
                LoopbackNode current = new LoopbackNode("current", directory, Map.of())) {
            LoopbackNode.introduce(List.of(stale, current));
            answerCuts(stale, new StageProtocol.Replicated(1, new int[] {0}, new long[] {5}));
            answerCuts(current, new StageProtocol.Replicated(2, new int[] {1}, new long[] {7}));

            Cut cut = latestOn(stale, CompletableFuture.completedFuture(state));

            assertThat(cut.positions()).containsExactly(5, 7);
            assertThat(cut.schemaVersion()).isEqualTo(2);
        }
    }

    private Cut latestOn(LoopbackNode node, CompletableFuture<ClusterState> refreshed) {
        Cluster cluster = answering(Cluster.class, Map.of("state", state, "refresh", refreshed));
        TableVersion empty = answering(TableVersion.class, Map.of("boundary", new long[2], "floors", Floors.NONE));
        Catalog catalog = answering(Catalog.class, Map.of("pin", CompletableFuture.completedFuture(empty)));
        return new CutChooser(
                        node.context().peers().fanout(),
                        new LeaderRouter(cluster, timer),
                        catalog,
                        new Isolation(node.context().nodeId(), cluster, timer),
                        timer)
                .latest(table, new TableMemory(2), List.of(), false, Deadline.afterMillis(3_600_000))
                .join()
                .cut();
    }

    private static Assignment ledBy(String leader) {
        return new Assignment(1, leader, 1, List.of(leader), List.of(leader));
    }

    private static void answerCuts(LoopbackNode node, StageProtocol.Replicated answer) {
        node.context()
                .peers()
                .fanout()
                .serve(StageProtocol.CUT, (_, _, _) -> CompletableFuture.completedFuture(answer));
    }

    /** Any other method gives null. */
    static <T> T answering(Class<T> type, Map<String, Object> byMethod) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> byMethod.get(method.getName())));
    }
}
