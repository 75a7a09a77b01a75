package io.tidewater.log.wal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The disk takes 10 ns for a byte, after a wait. */
class SyncDelayTest {
    private static final long MILLISECOND = 1_000_000;

    private final SyncDelay delay = new SyncDelay(0);
    private long now;

    @Test
    void syncsThatAreLongForTheirSizeAreNoDelay() {
        sync(1_000, 10_000, 1);
        sync(10, 20_000_000, 1);

        assertThat(delay.nanos()).isLessThan(MILLISECOND);
    }

    @Test
    void aWaitCountsWhileItLastsAndNotWhenItIsRare() {
        sync(1_000, 500_000, 0);
        sync(1, 500_000, 20);
        assertThat(delay.nanos()).isLessThan(3 * MILLISECOND);

        sync(20, 500_000, 60);
        assertThat(delay.nanos()).isBetween(55 * MILLISECOND, 60 * MILLISECOND);

        sync(300, 500_000, 0);
        assertThat(delay.nanos()).isLessThan(MILLISECOND);
    }

    private void sync(int times, long bytes, long waitMillis) {
        for (int count = 0; count < times; count++) {
            long start = now;
            now += waitMillis * MILLISECOND + 10 * bytes;
            delay.record(bytes, start, now);
        }
    }
}
