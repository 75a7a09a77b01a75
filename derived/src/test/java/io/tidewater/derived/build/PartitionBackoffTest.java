package io.tidewater.derived.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PartitionBackoffTest {
    private final TidewaterException badCast = new TidewaterException(ErrorCode.INVALID_SQL, "bad\nSELECT");
    private final TidewaterException noMemory = new TidewaterException(ErrorCode.TOO_LARGE, "out of memory");

    private final PartitionBackoff failures = new PartitionBackoff();

    @Test
    void aBadRowHoldsBackOnlyItsPartition() {
        failures.add(3, badCast, 0);
        failures.add(4, noMemory, 0);
        assertThat(failures.has(5)).isFalse();
        assertThat(failures.isDue(3, PartitionBackoff.RETRY_MILLIS - 1)).isFalse();
        assertThat(failures.isDue(3, PartitionBackoff.RETRY_MILLIS)).isTrue();
        assertThat(failures.reason()).isEqualTo("Fails on partition 3 and 1 more: bad");
    }

    @Test
    void aViewThatNeverFitsInMemoryIsTriedAFewTimesAnHour() {
        int tries = 0;
        for (long now = 0; now < TimeUnit.HOURS.toMillis(1); now += 100) {
            for (int partition = 0; partition < 100; partition++) {
                if (failures.isDue(partition, now)) {
                    failures.add(partition, noMemory, now);
                    tries++;
                }
            }
        }
        assertThat(tries).isBetween(5, 10);
        assertThat(failures.reason()).contains("too much memory");

        failures.succeeded(Set.of(0));
        assertThat(failures.has(99)).isFalse();
    }
}
