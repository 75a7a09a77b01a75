package io.tidewater.cuts.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.table.TableDefinition;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The leader refuses until the router has asked the controller. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LeaderRouterTest {
    private static final TablePlacement TABLE = new TablePlacement(
            new TableDefinition(1, "t", 1, 1, List.of(new Schema(1, List.of(), 0)), 0, 0, 0, List.of(), List.of()),
            List.of(new Assignment(1, "n1", 1, List.of("n1"), List.of("n1"))),
            "n1",
            1);
    private static final ClusterState STATE = new ClusterState(1, 1, Map.of(), Map.of(1L, TABLE));

    @AutoClose("shutdownNow")
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    /** No other node can reach the controller for it either. */
    @Test
    void aNodeThatCannotHearOfAnotherLeaderGivesUpEarly() {
        var silence = new TidewaterException(ErrorCode.UNAVAILABLE, "No controller");
        assertThatThrownBy(() -> ask(CompletableFuture.failedFuture(silence))).hasMessageContaining("try another node");
    }

    @Test
    void oneThatCanGoesOn() {
        assertThat(ask(CompletableFuture.completedFuture(STATE))).isEmpty();
    }

    @Test
    void aCrowdThatIsRefusedAsksAgainSeldomAndALoneCallSoon() {
        List<Long> pausesMillis = new ArrayList<>();
        ScheduledExecutorService stopped = new ScheduledThreadPoolExecutor(0) {
            @Override
            public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
                pausesMillis.add(unit.toMillis(delay));
                return timer.schedule(task, 1, TimeUnit.DAYS);
            }
        };
        LeaderRouter router = new LeaderRouter(cluster(new CompletableFuture<>(), new AtomicBoolean()), stopped);
        for (int call = 0; call < 1_000; call++) {
            var _ = askUntil(router, new AtomicBoolean());
        }
        pausesMillis.removeIf(untilDeadline -> untilDeadline > 60_000);
        assertThat(pausesMillis.getFirst()).isEqualTo(2);
        assertThat(pausesMillis.getLast()).isBetween(500L, 1_000L);
    }

    private List<Integer> ask(CompletableFuture<ClusterState> refreshed) {
        AtomicBoolean hasAsked = new AtomicBoolean();
        return askUntil(new LeaderRouter(cluster(refreshed, hasAsked), timer), hasAsked)
                .join();
    }

    private static Cluster cluster(CompletableFuture<ClusterState> refreshed, AtomicBoolean hasAsked) {
        return (Cluster) Proxy.newProxyInstance(
                Cluster.class.getClassLoader(), new Class<?>[] {Cluster.class}, (_, method, arguments) -> {
                    if (method.getName().equals("refresh")) {
                        hasAsked.set(true);
                        return refreshed;
                    }
                    return method.getName().equals("explain") ? arguments[0] : STATE;
                });
    }

    private static CompletableFuture<List<Integer>> askUntil(LeaderRouter router, AtomicBoolean hasAsked) {
        return router.ask(
                1,
                List.of(0),
                Integer::intValue,
                Deadline.afterMillis(3_600_000),
                (_, asked) -> CompletableFuture.completedFuture(hasAsked.get() ? List.of() : asked));
    }
}
