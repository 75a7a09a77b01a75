package io.tidewater.cuts;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.cuts.route.LeaderRound;
import io.tidewater.spi.node.LateNodes;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HedgedRoundTest {
    @AutoClose("shutdownNow")
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    private final LateNodes lateNodes = new LateNodes();
    private final CompletableFuture<List<Integer>> leader = new CompletableFuture<>();
    private final CompletableFuture<Boolean> standIns = new CompletableFuture<>();
    private final BlockingQueue<String> hedged = new LinkedBlockingQueue<>();

    @Test
    void othersAnswerForALeaderThatIsLateUntilItIsBack() {
        standIns.complete(true);
        assertThat(ask().join()).isEmpty();
        assertThat(hedged).containsExactly("slow");
        assertThat(lateNodes.late()).containsExactly("slow");

        leader.complete(List.of());
        assertThat(lateNodes.late()).isEmpty();
    }

    @Test
    void theLeaderIsStillAwaitedIfOthersCannotAnswer() throws InterruptedException {
        standIns.complete(false);
        CompletableFuture<List<Integer>> rest = ask();
        hedged.take();
        assertThat(rest).isNotDone();

        leader.complete(List.of(1));
        assertThat(rest.join()).containsExactly(1);
    }

    @Test
    void aLeaderThatCannotBeReachedFailsOnlyIfTheOthersDo() {
        leader.completeExceptionally(new TidewaterException(ErrorCode.UNAVAILABLE, "cut off"));
        CompletableFuture<List<Integer>> rest = ask();
        assertThat(rest).isNotDone();

        standIns.complete(false);
        assertThatThrownBy(rest::join).hasMessageContaining("cut off");
    }

    @Test
    void aLeadersFinalErrorStands() {
        standIns.complete(true);
        leader.completeExceptionally(new TidewaterException(ErrorCode.POSITION_LOST, "lost"));
        assertThatThrownBy(ask()::join).hasMessageContaining("lost");
    }

    @Test
    void nobodyElseIsAskedWhileMostLeadersAreLate() throws Exception {
        Map<String, List<Integer>> items =
                IntStream.range(0, 12).boxed().collect(Collectors.toMap(number -> "n" + number, List::of));
        Map<String, CompletableFuture<List<Integer>>> answers =
                LeaderRound.each(items, (_, _) -> new CompletableFuture<>());
        new HedgedRound<Integer>(_ -> answers, this::standIn, lateNodes, timer).ask(items);
        // The timer runs its tasks in the order of their times, so the round has been looked at since its patience
        // ended.
        timer.schedule(() -> {}, 300, TimeUnit.MILLISECONDS).get();
        assertThat(hedged).isEmpty();

        timer.submit(() -> IntStream.range(1, 12)
                        .forEach(number ->
                                requireNonNull(answers.get("n" + number)).complete(List.of())))
                .get();
        assertThat(hedged.take()).isEqualTo("n0");
    }

    @Test
    void theSlowestOfLeadersThatAreAllSlowAreNotLate() throws Exception {
        Map<String, List<Integer>> items =
                IntStream.range(0, 64).boxed().collect(Collectors.toMap(number -> "n" + number, List::of));
        Map<String, CompletableFuture<List<Integer>>> answers =
                LeaderRound.each(items, (_, _) -> new CompletableFuture<>());
        AtomicLong nanos = new AtomicLong();
        new HedgedRound<Integer>(_ -> answers, this::standIn, lateNodes, timer, nanos::get).ask(items);

        timer.submit(() -> {
                    nanos.set(TimeUnit.SECONDS.toNanos(2));
                    IntStream.range(1, 64)
                            .forEach(number ->
                                    requireNonNull(answers.get("n" + number)).complete(List.of()));
                    nanos.set(TimeUnit.SECONDS.toNanos(5));
                })
                .get();
        timer.schedule(() -> {}, 300, TimeUnit.MILLISECONDS).get();
        assertThat(hedged).isEmpty();

        nanos.set(TimeUnit.SECONDS.toNanos(6));
        assertThat(hedged.take()).isEqualTo("n0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void atMostAnEighthOfTheLeadersHaveOthersAskedHoweverManyAreLateOrFail(boolean fail) throws Exception {
        Map<String, List<Integer>> items =
                IntStream.range(0, 64).boxed().collect(Collectors.toMap(number -> "n" + number, List::of));
        Map<String, CompletableFuture<List<Integer>>> answers = LeaderRound.each(items, (node, number) -> {
            if (number.getFirst() >= 24) {
                return CompletableFuture.completedFuture(List.of());
            }
            lateNodes.missed(node, System.nanoTime());
            return fail
                    ? CompletableFuture.failedFuture(new TidewaterException(ErrorCode.UNAVAILABLE, "busy"))
                    : new CompletableFuture<>();
        });

        new HedgedRound<Integer>(_ -> answers, this::standIn, lateNodes, timer).ask(items);
        timer.schedule(() -> {}, 300, TimeUnit.MILLISECONDS).get();

        assertThat(hedged).hasSize(fail ? 8 : 0);
    }

    private CompletableFuture<Boolean> standIn(String node, List<Integer> items) {
        hedged.add(node);
        return standIns;
    }

    private CompletableFuture<List<Integer>> ask() {
        return new HedgedRound<Integer>(
                        _ -> Map.of("quick", CompletableFuture.completedFuture(List.of()), "slow", leader),
                        this::standIn,
                        lateNodes,
                        timer)
                .ask(Map.of("quick", List.of(0), "slow", List.of(1)))
                .get("slow");
    }
}
