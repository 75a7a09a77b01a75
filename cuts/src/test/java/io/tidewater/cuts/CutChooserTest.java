package io.tidewater.cuts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.schema.Schema;
import io.tidewater.cuts.route.LeaderRouter;
import io.tidewater.cuts.route.TableLookup;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.TableDefinition;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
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

    private final TableCutState memory = new TableCutState(2);
    private final long[] boundary = new long[2];
    private CompletableFuture<?> following = CompletableFuture.completedFuture(null);
    private int catalogSchema = 1;
    private StartRecords starts;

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

    @Test
    void aWritesTokenBeyondACutIsReadUnderItsLeadersSchema(@TempDir Path directory) {
        try (LoopbackNode stale = new LoopbackNode("stale", directory, Map.of());
                LoopbackNode current = new LoopbackNode("current", directory, Map.of())) {
            LoopbackNode.introduce(List.of(stale, current));
            answerCuts(current, new StageProtocol.Replicated(2, new int[] {1}, new long[] {9}));
            Token cut = Token.of(List.of(new Cut(1, new long[] {0, 5}, 1, Floors.NONE)));

            assertThat(at(stale, cut).schemaVersion()).isEqualTo(1);
            assertThat(at(stale, cut, Token.of(1, 1, 7))).isEqualTo(new Cut(1, new long[] {0, 7}, 2, Floors.NONE));
        }
    }

    @Test
    void aPartitionThatIsReadAtTheBoundaryIsReadUnderTheCatalogsSchema(@TempDir Path directory) {
        try (LoopbackNode stale = new LoopbackNode("stale", directory, Map.of())) {
            answerCuts(stale, new StageProtocol.Replicated(1, new int[] {0}, new long[] {5}));
            List<Schema> schemas = List.of(new Schema(1, List.of(), 0), new Schema(2, List.of(), 0));
            TableDefinition altered = new TableDefinition(1, "t", 2, 2, schemas, 0, 0, 0, List.of(), List.of());
            ClusterState fresh = new ClusterState(
                    2, 1, Map.of(), Map.of(1L, new TablePlacement(altered, table.assignments(), "current", 1)));
            catalogSchema = 2;

            assertThat(staleOk(stale, CompletableFuture.completedFuture(fresh)).schemaVersion())
                    .isEqualTo(2);
            assertThat(staleOk(stale, CompletableFuture.completedFuture(state)).schemaVersion())
                    .as("the controller has not published it, so no row has it")
                    .isEqualTo(1);
        }
    }

    @Test
    void aSilentPartitionIsReadAtTheBoundaryThatASpareNodeHasYetToLearn(@TempDir Path directory) {
        try (LoopbackNode stale = new LoopbackNode("stale", directory, Map.of())) {
            answerCuts(stale, new StageProtocol.Replicated(1, new int[] {0}, new long[] {5}));
            assertThat(staleOk(stale, CompletableFuture.completedFuture(state)).positions())
                    .containsExactly(5, 0);

            following = CompletableFuture.runAsync(
                    () -> boundary[1] = 9,
                    CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS, Runnable::run));

            assertThat(staleOk(stale, CompletableFuture.completedFuture(state)).positions())
                    .containsExactly(5, 9);
        }
    }

    @Test
    void aSilentPartitionIsNotReadIfNobodyCanTellItsDurablePosition(@TempDir Path directory) {
        try (LoopbackNode stale = new LoopbackNode("stale", directory, Map.of())) {
            answerCuts(stale, new StageProtocol.Replicated(1, new int[] {0}, new long[] {5}));
            following = CompletableFuture.failedFuture(new TidewaterException(ErrorCode.UNAVAILABLE, "No store"));

            assertThatThrownBy(() -> staleOk(stale, CompletableFuture.completedFuture(state)))
                    .hasMessageContaining("durable position");
        }
    }

    @Test
    void aFreshCutCountsEveryDeleteOfItsVersion(@TempDir Path directory) {
        try (LoopbackNode stale = new LoopbackNode("stale", directory, Map.of())) {
            answerCuts(stale, new StageProtocol.Replicated(2, new int[] {0}, new long[] {5}));
            TableDefinition deleted = table.definition()
                    .withDeletion(new Deletion(2, List.of(4L, 8L), "true", List.of(), Long.MAX_VALUE));
            ClusterState fresh = new ClusterState(
                    2, 1, Map.of(), Map.of(1L, new TablePlacement(deleted, table.assignments(), "current", 1)));

            assertThat(staleOk(stale, CompletableFuture.completedFuture(fresh)))
                    .isEqualTo(new Cut(1, new long[] {5, 8}, 2, Floors.NONE));
        }
    }

    private Cut staleOk(LoopbackNode node, CompletableFuture<ClusterState> refreshed) {
        return chooserOn(node, refreshed)
                .latest(table, memory, List.of(), true, Deadline.afterMillis(60_000))
                .join()
                .cut();
    }

    @Test
    void writesTokensAloneTakeNoFloors(@TempDir Path directory) {
        try (LoopbackNode stale = new LoopbackNode("stale", directory, Map.of());
                LoopbackNode current = new LoopbackNode("current", directory, Map.of())) {
            LoopbackNode.introduce(List.of(stale, current));
            answerCuts(stale, new StageProtocol.Replicated(1, new int[] {0}, new long[] {9}));
            answerCuts(current, new StageProtocol.Replicated(1, new int[] {1}, new long[] {9}));

            assertThat(at(stale, Token.of(1, 0, 5), Token.of(1, 1, 7)))
                    .isEqualTo(new Cut(1, new long[] {5, 7}, 1, Floors.NONE));
        }
    }

    /** Nobody answers a question about last rows here, as if every replica had failed just after the cut. */
    @Test
    void theLastRowComesWithThePosition(@TempDir Path directory) {
        try (LoopbackNode stale = new LoopbackNode("stale", directory, Map.of());
                LoopbackNode current = new LoopbackNode("current", directory, Map.of())) {
            LoopbackNode.introduce(List.of(stale, current));
            answerCuts(stale, new StageProtocol.Replicated(1, new int[] {0}, new long[] {5}));
            answerCuts(
                    current,
                    new StageProtocol.Replicated(
                            1, new int[] {1}, new long[] {Position.of(2, 0)}, new long[] {Position.of(1, 7)}));

            Cut cut = latestOn(stale, CompletableFuture.completedFuture(state));

            assertThat(starts.complete(Token.of(List.of(cut))))
                    .isCompletedWithValue(Token.of(List.of(cut)).withLastRows(List.of(Position.of(1, 7))));
        }
    }

    @Test
    void aStartRecordIsBeyondACutOnlyIfItsLastRowIs(@TempDir Path directory) {
        try (LoopbackNode stale = new LoopbackNode("stale", directory, Map.of())) {
            long start = Position.of(2, 0);
            answerCuts(stale, new StageProtocol.Replicated(1, new int[] {0}, new long[] {start}));
            stale.context()
                    .peers()
                    .fanout()
                    .serve(
                            StageProtocol.LAST_ROWS,
                            (_, _, _) -> CompletableFuture.completedFuture(List.of(Position.of(1, 7))));
            Token bare = Token.of(1, 0, start);
            Cut whole = new Cut(1, new long[] {Position.of(1, 7), 0}, 1, Floors.NONE);
            Cut lacking = whole.withPositions(new long[] {Position.of(1, 6), 0});

            for (Token after : List.of(bare, bare.withLastRows(List.of(Position.of(1, 7))))) {
                assertThat(at(stale, List.of(after), Token.of(List.of(whole)))).isEqualTo(whole);
                assertThatThrownBy(() -> at(stale, List.of(after), Token.of(List.of(lacking))))
                        .hasMessageContaining("lies beyond");
            }
        }
    }

    @Test
    void aRowThatThisNodeHasSeenReplicatedCanStillBeLost(@TempDir Path directory) {
        try (LoopbackNode stale = new LoopbackNode("stale", directory, Map.of());
                LoopbackNode current = new LoopbackNode("current", directory, Map.of())) {
            LoopbackNode.introduce(List.of(stale, current));
            long row = Position.of(1, 7);
            AtomicLong replicated = new AtomicLong(row);
            answerCuts(stale, new StageProtocol.Replicated(1, new int[] {0}, new long[] {5}));
            current.context()
                    .peers()
                    .fanout()
                    .serve(
                            StageProtocol.CUT,
                            (_, after, _) -> after.marks().stream()
                                            .allMatch(mark -> Position.proves(replicated.get(), mark.position()))
                                    ? CompletableFuture.completedFuture(new StageProtocol.Replicated(
                                            1, new int[] {1}, new long[] {replicated.get()}))
                                    : CompletableFuture.failedFuture(
                                            new TidewaterException(ErrorCode.POSITION_LOST, "Lost")));
            current.context()
                    .peers()
                    .fanout()
                    .serve(
                            StageProtocol.AWAIT,
                            (_, marks, _) ->
                                    marks.stream().allMatch(mark -> Position.proves(replicated.get(), mark.position()))
                                            ? CompletableFuture.completedFuture(List.of())
                                            : CompletableFuture.failedFuture(
                                                    new TidewaterException(ErrorCode.POSITION_LOST, "Lost")));
            Token seen = Token.of(List.of(latestOn(stale, CompletableFuture.completedFuture(state))));

            // This node has not even heard of the new epoch.
            replicated.set(Position.of(2, 0));

            assertThatThrownBy(() -> at(stale, seen)).hasMessageContaining("Lost");
            assertThatThrownBy(() -> chooserOn(stale, new CompletableFuture<>())
                            .latest(table, memory, List.of(seen), false, Deadline.afterMillis(60_000))
                            .join())
                    .hasMessageContaining("Lost");
        }
    }

    @Test
    void readsWithTokensFromBeforeAMoveShareACutAndAskOnlyTheirOwnLeader(@TempDir Path directory) {
        try (LoopbackNode stale = new LoopbackNode("stale", directory, Map.of());
                LoopbackNode current = new LoopbackNode("current", directory, Map.of())) {
            LoopbackNode.introduce(List.of(stale, current));
            CompletableFuture<Void> released = new CompletableFuture<>();
            AtomicLong cuts = new AtomicLong();
            stale.context().peers().fanout().serve(StageProtocol.CUT, (_, _, _) -> {
                cuts.incrementAndGet();
                return released.thenApply(_ -> new StageProtocol.Replicated(1, new int[] {0}, new long[] {5}));
            });
            answerCuts(current, new StageProtocol.Replicated(1, new int[] {1}, new long[] {Position.of(2, 3)}));
            current.context()
                    .peers()
                    .fanout()
                    .serve(
                            StageProtocol.AWAIT,
                            (_, marks, _) -> marks.getFirst().position() <= Position.of(1, 7)
                                    ? CompletableFuture.completedFuture(List.of())
                                    : CompletableFuture.failedFuture(
                                            new TidewaterException(ErrorCode.POSITION_LOST, "Lost")));
            Assignment next = new Assignment(2, "current", 1, List.of("current"), List.of("current"));
            TablePlacement moved = new TablePlacement(table.definition(), List.of(ledBy("stale"), next), "current", 1);
            CutChooser chooser = chooserOn(stale, CompletableFuture.completedFuture(state));

            var reads = IntStream.rangeClosed(1, 8)
                    .mapToObj(row -> List.of(Token.of(1, 1, Position.of(1, row))))
                    .map(after -> chooser.latest(moved, memory, after, false, Deadline.afterMillis(60_000)))
                    .toList();
            released.complete(null);

            assertThat(reads.subList(0, 7))
                    .allSatisfy(
                            read -> assertThat(read.join().cut().positions()).containsExactly(5, Position.of(2, 3)));
            assertThatThrownBy(reads.getLast()::join).hasMessageContaining("Lost");
            assertThat(cuts).hasValue(3);
        }
    }

    private Cut latestOn(LoopbackNode node, CompletableFuture<ClusterState> refreshed) {
        return chooserOn(node, refreshed)
                .latest(table, memory, List.of(), false, Deadline.afterMillis(3_600_000))
                .join()
                .cut();
    }

    private Cut at(LoopbackNode node, Token... tokens) {
        return at(node, List.of(), tokens);
    }

    private Cut at(LoopbackNode node, List<Token> after, Token... tokens) {
        return chooserOn(node, new CompletableFuture<>())
                .exact(table, after, List.of(tokens), Deadline.afterMillis(60_000))
                .join()
                .cut();
    }

    private CutChooser chooserOn(LoopbackNode node, CompletableFuture<ClusterState> refreshed) {
        Cluster cluster = answering(Cluster.class, Map.of("state", state, "refresh", refreshed));
        TableVersion empty = answering(
                TableVersion.class,
                Map.of("boundary", boundary, "schemaVersion", catalogSchema, "floors", Floors.of(1, new long[] {5, 5
                })));
        Catalog catalog = answering(
                Catalog.class, Map.of("pin", CompletableFuture.completedFuture(empty), "whenCurrent", following));
        starts = new StartRecords(node.context().peers().fanout(), cluster, null, catalog);
        return new CutChooser(
                node.context().peers().fanout(),
                new LeaderRouter(cluster, timer),
                catalog,
                new TableLookup(cluster),
                new FloorsInForce(cluster, catalog),
                starts,
                new IsolationDetector(node.context().nodeId(), cluster, timer),
                (cut, _, _, _) -> CompletableFuture.completedFuture(cut),
                timer);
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
                type.getClassLoader(),
                new Class<?>[] {type},
                (self, method, arguments) -> method.isDefault() && !byMethod.containsKey(method.getName())
                        ? InvocationHandler.invokeDefault(self, method, arguments)
                        : byMethod.get(method.getName())));
    }
}
