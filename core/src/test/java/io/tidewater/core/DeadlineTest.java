package io.tidewater.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class DeadlineTest {
    @Test
    void aFutureThatOutlastsItsFirstMomentStillTimesOut() {
        for (int millis : List.of(0, 20, 300, 300)) {
            Deadline deadline = Deadline.afterMillis(millis);
            assertThatThrownBy(deadline.bound(new CompletableFuture<>())::join)
                    .cause()
                    .isInstanceOfSatisfying(
                            TidewaterException.class,
                            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.TIMEOUT));
            assertThat(deadline.hasPassed()).isTrue();
        }
    }

    @Test
    void manyFuturesShareOneWakeUpAndKeepTheirResults() {
        List<Runnable> wakeUps = new ArrayList<>();
        LateAlarms alarms = new LateAlarms(wakeUps::add);
        for (int call = 0; call < 100; call++) {
            CompletableFuture<Integer> answer = new CompletableFuture<>();
            CompletableFuture<Integer> bounded = alarms.orTimeout(answer, Deadline.afterMillis(600_000));
            answer.complete(call);
            assertThat(bounded).isCompletedWithValue(call);
        }
        assertThat(wakeUps).hasSize(1);
    }

    @Test
    void aWaitForAPermitThatIsInterruptedCanBeTriedElsewhere() {
        Thread.currentThread().interrupt();

        assertThatThrownBy(() -> Deadline.afterMillis(1_000).acquire(new Semaphore(0), "waiting"))
                .isInstanceOfSatisfying(TidewaterException.class, failure -> {
                    assertThat(Thread.interrupted()).isTrue();
                    assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE);
                });
    }
}
