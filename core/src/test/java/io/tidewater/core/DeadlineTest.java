package io.tidewater.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class DeadlineTest {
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
