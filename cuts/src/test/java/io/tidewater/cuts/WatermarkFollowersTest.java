package io.tidewater.cuts;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WatermarkFollowersTest {
    private static final TableDefinition TABLE =
            new TableDefinition(1, "t", 1, 1, List.of(new Schema(1, List.of(), 0)), 0, 0, 0, List.of(), List.of());

    private final List<CompletableFuture<TableProgress>> questions = new ArrayList<>();
    private final List<CompletableFuture<Void>> watches = new ArrayList<>();
    private final WatermarkFollowers followers =
            new WatermarkFollowers((_, _) -> next(questions), (_, _) -> next(watches), Runnable::run);

    @Test
    void thousandsCostTheLeadersNoMoreThanTwoDo() {
        List<CompletableFuture<Cut>> all =
                IntStream.range(0, 9_500).mapToObj(_ -> follow(5)).toList();
        answer(5);
        answer(5);
        assertThat(all).noneMatch(CompletableFuture::isDone);

        watches.getLast().complete(null);
        answer(6);

        assertThat(all).allMatch(one -> one.getNow(cut(0)).position(0) == 6);
        assertThat(questions).hasSize(3);
        assertThat(watches).hasSize(1);
    }

    @Test
    void aNewcomerIsAnsweredAtOnceButNotFromEarlierFigures() {
        CompletableFuture<Cut> ahead = follow(9);
        CompletableFuture<Cut> duringQuestion = follow(1);
        answer(5);
        assertThat(duringQuestion).isNotDone();
        answer(6);
        assertThat(duringQuestion.getNow(cut(0)).position(0)).isEqualTo(6);

        CompletableFuture<Cut> duringWatch = follow(1);
        answer(7);

        assertThat(duringWatch.getNow(cut(0)).position(0)).isEqualTo(7);
        assertThat(ahead).isNotDone();
    }

    @Test
    void aFailureSparesLaterCallersAndTheAskingEndsWithTheLast() {
        CompletableFuture<Cut> first = follow(5);
        CompletableFuture<Cut> later = follow(5);
        questions.getLast().completeExceptionally(new IllegalStateException());
        answer(5);
        assertThat(first).isCompletedExceptionally();
        assertThat(later).isNotDone();

        later.cancel(false);
        watches.getLast().complete(null);

        assertThat(questions).hasSize(2);
    }

    private CompletableFuture<Cut> follow(long position) {
        Deadline distant = Deadline.afterMillis(600_000);
        return followers.follow(1, "replicated", cut(position), distant, distant);
    }

    private void answer(long position) {
        var stage = new TableProgress.OfStage(Stage.REPLICATED, new long[] {position}, new int[1], new String[1]);
        questions
                .getLast()
                .complete(new TableProgress(
                        new TablePlacement(TABLE, List.of(), "n1", 1), List.of(stage), 1, Floors.NONE, Map.of()));
    }

    private static Cut cut(long position) {
        return new Cut(1, new long[] {position}, 1, Floors.NONE);
    }

    private static <T> CompletableFuture<T> next(List<CompletableFuture<T>> calls) {
        calls.add(new CompletableFuture<>());
        return calls.getLast();
    }
}
