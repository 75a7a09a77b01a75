package io.tidewater.derived.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SuccessorsTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final AtomicInteger looks = new AtomicInteger();

    @Test
    void aReadWaitsUntilItsRangesHaveLeaders() {
        new Successors(HOUR_MILLIS).await(() -> looks.incrementAndGet() < 4, Deadline.afterMillis(HOUR_MILLIS));
        assertThat(looks).hasValue(4);
    }

    @Test
    void onceOneHasWaitedInVainTheNextDoesNot() {
        Successors successors = new Successors(30);
        successors.await(() -> true, Deadline.afterMillis(HOUR_MILLIS));
        successors.await(() -> looks.incrementAndGet() > 0, Deadline.afterMillis(HOUR_MILLIS));
        assertThat(looks).hasValue(1);
    }
}
