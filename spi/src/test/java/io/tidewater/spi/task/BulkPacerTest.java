package io.tidewater.spi.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class BulkPacerTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final BulkPacer pacer = new BulkPacer(0);
    private long nowNanos;

    @Test
    void aBurstStartsSlowlyAndABacklogSoonGoesFast() {
        assertThat(megabytesIn(1)).isBetween(100L, 130L);
        megabytesIn(7);
        assertThat(megabytesIn(1)).isGreaterThan(1_500);

        nowNanos += 2 * SECOND_NANOS;
        assertThat(megabytesIn(1)).isBetween(100L, 130L);
    }

    @Test
    void workOnHistoryRestsLongerAsTheMachineFills() {
        assertThat(DoubleStream.of(0.3, 0.5, 0.7, 1).mapToLong(share -> {
                    pacer.noteCpu(share);
                    return pacer.roomNanos(1_000);
                }))
                .containsExactly(0L, 1_000L, 2_000L, 2_000L);
    }

    @Test
    void slowSyncsHoldAWriterToItsFloor() {
        megabytesIn(5);
        pacer.watchSyncs(() -> 20_000_000);
        megabytesIn(2);
        assertThat(megabytesIn(10)).isBetween(390L, 410L);

        pacer.watchSyncs(() -> 0);
        assertThat(megabytesIn(1)).isGreaterThan(100);
    }

    @Test
    void writesWaitUntilTheLogGivesUpItsClaim() {
        AtomicInteger claimsLeft = new AtomicInteger(3);
        pacer.watchSyncs(() -> 20_000_000);
        pacer.yieldDiskWhile(() -> claimsLeft.getAndDecrement() > 0);

        pacer.awaitTurn(1);
        assertThat(claimsLeft).hasValue(-1);

        claimsLeft.set(3);
        pacer.restAfterWriting(1);
        assertThat(claimsLeft).hasValue(-1);
    }

    private long megabytesIn(int seconds) {
        long megabytes = 0;
        for (long endNanos = nowNanos + seconds * SECOND_NANOS; nowNanos < endNanos; megabytes++) {
            nowNanos += pacer.reserve(1_000_000, nowNanos);
        }
        return megabytes;
    }
}
