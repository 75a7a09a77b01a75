package io.tidewater.cuts;

import static io.tidewater.spi.testing.Waiting.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SharedRoundsTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final SharedRounds<String> shared = new SharedRounds<>();
    private final List<CompletableFuture<String>> rounds = new CopyOnWriteArrayList<>();
    private final List<Deadline> limits = new CopyOnWriteArrayList<>();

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

        assertThatThrownBy(impatient::join).hasMessageContaining("Partition 1 is missing");
        rounds.get(2).complete("late");
        assertThat(patient.join()).isEqualTo("late");
    }

    @Test
    void aRoundLastsForItsMostPatientCaller() {
        IntStream.range(0, 2).forEach(_ -> join(HOUR_MILLIS));
        IntStream.of(2, 3, 1).forEach(hours -> join(hours * HOUR_MILLIS));
        rounds.get(0).complete("first");
        assertThat((long) limits.get(2).remainingMillis()).isGreaterThan(2 * HOUR_MILLIS);
    }

    private CompletableFuture<String> join(long millis) {
        return shared.join(
                limit -> {
                    limits.add(limit);
                    CompletableFuture<String> round = new CompletableFuture<>();
                    rounds.add(round);
                    return new SharedRounds.Round<>(
                            round, () -> new TidewaterException(ErrorCode.UNAVAILABLE, "Partition 1 is missing"));
                },
                Deadline.afterMillis(millis),
                timer);
    }
}
