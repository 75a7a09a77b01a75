package io.tidewater.cuts.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.table.TableDefinition;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** On a node that knows only a table's first schema. */
class TableLookupTest {
    private static final CompletableFuture<ClusterState> CUT_OFF =
            CompletableFuture.failedFuture(new TidewaterException(ErrorCode.UNAVAILABLE, "No quorum"));

    @Test
    void aSchemaThatIsNotKnownHereIsAskedOfTheController() {
        CompletableFuture<ClusterState> altered = CompletableFuture.completedFuture(withSchemas(2));

        assertThat(versionFound(2, altered)).isEqualTo(2);
        assertThat(versionFound(3, altered)).isEqualTo(2);
    }

    @Test
    void withoutTheControllerItIsNeitherUsedNorDenied() {
        assertThat(versionFound(1, CUT_OFF)).isOne();
        assertThatThrownBy(() -> versionFound(2, CUT_OFF))
                .extracting(failure -> TidewaterException.from(failure).code())
                .isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void theControllerGetsTimeForAnElection() {
        AtomicInteger allowedMillis = new AtomicInteger();
        InvocationHandler handler = (_, method, arguments) -> {
            if (method.getName().equals("state")) {
                return withSchemas(1);
            }
            allowedMillis.set(((Deadline) arguments[0]).remainingMillis());
            return CompletableFuture.completedFuture(withSchemas(2));
        };

        new TableLookup(clusterOf(handler))
                .withSchema(1, 2, Deadline.afterMillis(60_000))
                .join();

        assertThat(allowedMillis.get()).isGreaterThan(5_000);
    }

    private static Cluster clusterWith(CompletableFuture<ClusterState> controller) {
        return clusterOf((_, method, _) -> method.getName().equals("state") ? withSchemas(1) : controller);
    }

    private static Cluster clusterOf(InvocationHandler handler) {
        return (Cluster)
                Proxy.newProxyInstance(Cluster.class.getClassLoader(), new Class<?>[] {Cluster.class}, handler);
    }

    private static int versionFound(int wanted, CompletableFuture<ClusterState> controller) {
        Cluster cluster = clusterWith(controller);
        return new TableLookup(cluster)
                .withSchema(1, wanted, Deadline.afterMillis(60_000))
                .join()
                .definition()
                .schema()
                .version();
    }

    private static ClusterState withSchemas(int count) {
        List<Schema> schemas = IntStream.rangeClosed(1, count)
                .mapToObj(version -> new Schema(version, List.of(), 0))
                .toList();
        TableDefinition table = new TableDefinition(1, "t", count, 1, schemas, 0, 0, 0, List.of(), List.of());
        return new ClusterState(count, 1, Map.of(), Map.of(1L, new TablePlacement(table, List.of(), "n1", 1)));
    }
}
