package io.tidewater.cuts;

import static io.tidewater.spi.testing.Waiting.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SharedRoundsTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final SharedRounds<String> shared = new SharedRounds<>();
    private final List<CompletableFuture<String>> rounds = new CopyOnWriteArrayList<>();

    @AfterEach
    void stop() {
        timer.shutdownNow();
    }

    @Test
    void aBacklogSharesOneRoundThatBeganAfterAllOfIt() {
        List<CompletableFuture<String>> answers =
                IntStream.range(0, 100).mapToObj(_ -> join(HOUR_MILLIS)).toList();
        assertThat(rounds).hasSize(2);

        rounds.get(0).complete("first");
        rounds.get(1).complete("second");
        assertThat(answers.subList(2, 100)).noneMatch(CompletableFuture::isDone);
        assertThat(rounds).hasSize(3);
        rounds.get(2).complete("third");
        assertThat(answers.subList(2, 100)).allMatch(answer -> answer.join().equals("third"));
    }

    @Test
    void anImpatientCallerGetsARoundInTimeWhoseFailureSparesThePatient() {
        IntStream.range(0, 2).forEach(_ -> join(HOUR_MILLIS));
        CompletableFuture<String> patient = join(HOUR_MILLIS);
        CompletableFuture<String> impatient = join(2);
        await("a third round", () -> rounds.size() == 3);

        rounds.get(2).completeExceptionally(new TidewaterException(ErrorCode.UNAVAILABLE, "Partition 1 is missing"));
        await("its failure", impatient::isCompletedExceptionally);
        rounds.get(0).complete("early");
        await("a fourth round", () -> rounds.size() == 4);
        rounds.get(3).complete("late");
        assertThat(patient.join()).isEqualTo("late");
    }

    private CompletableFuture<String> join(long millis) {
        return shared.join(
                _ -> {
                    CompletableFuture<String> round = new CompletableFuture<>();
                    rounds.add(round);
                    return round;
                },
                Deadline.afterMillis(millis),
                timer);
    }
}
