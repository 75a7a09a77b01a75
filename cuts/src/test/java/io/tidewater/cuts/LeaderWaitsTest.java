package io.tidewater.cuts;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.log.HotTier;
import io.tidewater.spi.log.LedPartition;
import io.tidewater.spi.log.PartitionLogs;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.stage.DerivedStages;
import io.tidewater.spi.table.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LeaderWaitsTest {
    private final Map<String, Object> answers = new HashMap<>(Map.of(
            "await", CompletableFuture.completedFuture(null),
            "prove", CompletableFuture.completedFuture(List.of(new LedPartition(0, 20_001, 0, 0, 0, 0, 0))),
            "knownBoundary", new long[1]));

    private final HeapBudget memory = MemoryPool.ofNode(1 << 20).newCrowdBudget(4 << 10);

    @Test
    void waitsBeyondTheirMemoryAreRefusedUntilOthersEnd() {
        answers.put("state", stateOf(1));
        answers.put("await", new CompletableFuture<>());
        LeaderWaits waits = waits();
        List<CompletableFuture<?>> all = Stream.<CompletableFuture<?>>generate(
                        () -> awaitDurable(waits, Position.of(1, 5)))
                .limit(100)
                .toList();

        assertThat(all.get(20)).as("on a loan").isNotDone();
        assertThat(all.getLast()).isCompletedExceptionally();
        assertThat(codeOf(all.getLast())).isEqualTo(ErrorCode.OVERLOADED);

        all.forEach(wait -> wait.cancel(false));
        assertThat(memory.usedBytes()).isZero();
        assertThat(waits.waiting()).isZero();
        assertThat(awaitDurable(waits, Position.of(1, 5))).isNotDone();
    }

    @Test
    void anEpochIsLostOnlyIfTheControllerHasNotIssuedItEither() {
        answers.put("state", stateOf(1));
        answers.put("knownBoundary", new long[] {Position.of(20_001, 1)});

        answers.put("refresh", CompletableFuture.completedFuture(stateOf(20_000)));
        assertThat(codeOf(awaitDurable(waits(), Position.of(20_001, 1)))).isEqualTo(ErrorCode.POSITION_LOST);
        answers.put("refresh", CompletableFuture.failedFuture(new TimeoutException()));
        assertThat(codeOf(awaitDurable(waits(), Position.of(20_001, 1)))).isEqualTo(ErrorCode.NOT_LEADER);
        answers.put("refresh", CompletableFuture.completedFuture(stateOf(20_001)));
        assertThat(awaitDurable(waits(), Position.of(20_001, 1))).isCompleted();
    }

    @Test
    void aWaitForDurableEndsOnlyOnceTheReplicasKnow() {
        answers.put("state", stateOf(1));
        answers.put("knownBoundary", new long[] {Position.of(1, 5)});
        CompletableFuture<Void> replicated = new CompletableFuture<>();
        CompletableFuture<Void> spread = new CompletableFuture<>();
        answers.put("await", replicated);
        CompletableFuture<?> wait = awaitDurable(waits(), Position.of(1, 5));
        answers.put("await", spread);

        replicated.complete(null);
        assertThat(wait).isNotDone();
        spread.complete(null);
        assertThat(wait).isCompleted();
    }

    @Test
    void aPartitionWithoutAQuorumDoesNotFailTheOthers() {
        answers.put("provePositions", CompletableFuture.completedFuture(new long[] {Position.of(1, 5), -1}));
        Token.Mark served = new Token.Mark(1, 0, Position.of(1, 5));
        Token.Mark stuck = new Token.Mark(1, 1, Position.of(1, 5));

        assertThat(waits().awaitServed(1, List.of(served, stuck), Stage.REPLICATED, Deadline.afterMillis(60_000)))
                .isCompletedWithValue(List.of(stuck));
    }

    private LeaderWaits waits() {
        StageSources sources = new StageSources(
                fake(PartitionLogs.class),
                fake(HotTier.class),
                fake(Catalog.class),
                fake(DerivedStages.class),
                () -> false);
        return new LeaderWaits("n1", fake(Cluster.class), sources, Runnable::run, memory);
    }

    private static CompletableFuture<?> awaitDurable(LeaderWaits waits, long position) {
        return waits.await(1, List.of(new Token.Mark(1, 0, position)), Stage.DURABLE, Deadline.afterMillis(60_000));
    }

    private static ErrorCode codeOf(CompletableFuture<?> wait) {
        return TidewaterException.from(wait.exceptionNow()).code();
    }

    private static ClusterState stateOf(int epoch) {
        TablePlacement table = new TablePlacement(
                new TableDefinition(1, "t", 1, 1, List.of(new Schema(1, List.of(), 0)), 0, 0, 0, List.of(), List.of()),
                List.of(new Assignment(epoch, "n1", 1, List.of("n1"), List.of("n1"))),
                "n1",
                1);
        return new ClusterState(epoch, 1, Map.of(), Map.of(1L, table));
    }

    private <T> T fake(Class<T> type) {
        return CutChooserTest.answering(type, answers);
    }
}
