package io.tidewater.server.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.cuts.ExpiringRows;
import io.tidewater.cuts.route.LeaderRouter;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.log.PartitionLogs;
import io.tidewater.spi.table.TableDefinition;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The leader is unavailable for the first three attempts of a write that has no producer. */
class WriteGatewayTest {
    private static final List<Column> COLUMNS = List.of(new Column(3, "n", ColumnType.BIGINT, true));
    private static final TableDefinition TABLE =
            new TableDefinition(1, "t", 1, 1, List.of(new Schema(1, COLUMNS, 3)), 0, 0, 0, List.of(), List.of());
    private static final Assignment LED_HERE = new Assignment(1, "n1", 1, List.of("n1"), List.of("n1"));
    private static final ClusterState STATE =
            new ClusterState(1, 1, Map.of(), Map.of(1L, new TablePlacement(TABLE, List.of(LED_HERE), "n1", 1)));

    private final AtomicInteger attempts = new AtomicInteger();

    @AutoClose
    private final LoopbackNode node = new LoopbackNode("n1", Path.of(""), Map.of());

    @AutoClose("shutdownNow")
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    @Test
    void aLeaderThatHasLostItsQuorumForAMomentIsWaitedFor() {
        assertThat(write(122).join().level()).isEqualTo(Level.REPLICATED);
        assertThat(attempts).hasValue(4);
    }

    @Test
    void aLongerHintGoesToTheClient() {
        Problem problem = write(900)
                .handle((_, failure) -> TidewaterException.from(failure).problem())
                .join();

        assertThat(problem.retryAfterMillis()).isEqualTo(900);
        assertThat(problem.outcome()).isEqualTo(Outcome.NOT_WRITTEN);
        assertThat(attempts).hasValue(1);
    }

    @Test
    void aLeaderTakesNoRowsOfASchemaThatItHasNotHeardOf() {
        List<Schema> schemas = List.of(TABLE.schema(), new Schema(2, COLUMNS, 3));
        TableDefinition altered = new TableDefinition(1, "t", 2, 1, schemas, 0, 0, 0, List.of(), List.of());

        Problem problem = write(altered, 1, 500)
                .handle((_, failure) -> TidewaterException.from(failure).problem())
                .join();

        assertThat(problem.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(attempts).hasValue(0);
    }

    @Test
    void rowsThatAreLostOnTheirWayToTheStoreAreNotCalledWritten() {
        WriteAck ack = new WriteAck(Level.REPLICATED, 1, 0, 1, 1, false);

        Problem lost = WriteGateway.shortOf(Level.DURABLE, ack, Problem.of(ErrorCode.POSITION_LOST, "Lost"));
        Problem late = WriteGateway.shortOf(Level.DURABLE, ack, Problem.of(ErrorCode.TIMEOUT, "Late"));

        assertThat(lost.outcome()).isEqualTo(Outcome.NOT_WRITTEN);
        assertThat(late.outcome()).isEqualTo(Outcome.WRITTEN);
    }

    private CompletableFuture<WriteAck> write(long hintMillis) {
        return write(TABLE, hintMillis, 120_000);
    }

    private CompletableFuture<WriteAck> write(TableDefinition table, long hintMillis, long timeoutMillis) {
        Problem refusal = Problem.of(ErrorCode.UNAVAILABLE, "Not now")
                .withOutcome(Outcome.NOT_WRITTEN)
                .withRetryAfterMillis(hintMillis);
        PartitionLogs logs = fake(
                PartitionLogs.class,
                (_, _, _) -> attempts.incrementAndGet() <= 3
                        ? CompletableFuture.failedFuture(refusal.toException())
                        : CompletableFuture.completedFuture(new WriteAck(Level.REPLICATED, 1, 0, 1, 1, false)));
        Cluster cluster = fake(
                Cluster.class,
                (self, method, arguments) -> method.isDefault()
                        ? InvocationHandler.invokeDefault(self, method, arguments)
                        : method.getName().equals("state") ? STATE : null);
        Catalog catalog = fake(Catalog.class, InvocationHandler::invokeDefault);
        return new WriteGateway(
                        node.context(),
                        cluster,
                        logs,
                        catalog,
                        new LeaderRouter(cluster, timer),
                        null,
                        new ExpiringRows(cluster, catalog, timer))
                .write(
                        table,
                        new BatchBuilder(COLUMNS).addRow(1L).build(),
                        Level.REPLICATED,
                        Deadline.afterMillis(timeoutMillis));
    }

    private static <T> T fake(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
