package io.tidewater.sql.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverdueReadsTest {
    private static final long MILLI = 1_000_000;

    private record Try(long endNanos, CompletableFuture<Boolean> end) {}

    private final Queue<Runnable> ticks = new ArrayDeque<>();
    private final Queue<Try> tries = new ArrayDeque<>();
    private long now;
    private int tryCount;
    private boolean comeFirst = true;

    @Test
    void aReadEndsAtItsDeadlineThoughItsPathIsStuck() {
        OverdueReads reads = new OverdueReads(() -> 3, () -> now, ticks::add);
        CompletableFuture<Void> answer = new CompletableFuture<>();
        reads.watch(answer, now, 10_000, () -> tryFor(60_000));

        pass(10_000);
        assertThat(answer).isNotDone();
        assertThat(tryCount).isOne();

        pass(100);
        assertThat(TidewaterException.from(answer.exceptionNow()).code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(ticks).isEmpty();
    }

    @Test
    void aPromptReadHasNoSecondTry() {
        OverdueReads reads = new OverdueReads(() -> 3, () -> now, ticks::add);
        CompletableFuture<Void> answer = new CompletableFuture<>();
        reads.watch(answer, now, 10_000, () -> tryFor(100));

        pass(400);
        answer.complete(null);
        pass(400);

        assertThat(tryCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"12, 200", "12, 2000", "300, 200", "300, 2000"})
    void theClusterHasAsManySecondTriesUnderWayHoweverLongTheyTake(int nodes, int tryMillis) {
        assertThat(meanTriesInCluster(nodes, tryMillis))
                .isBetween(0.9 * OverdueReads.TRIES_IN_CLUSTER, 1.05 * OverdueReads.TRIES_IN_CLUSTER);
    }

    @Test
    void triesThatDoNotComeFirstAddLittleLoad() {
        comeFirst = false;

        assertThat(meanTriesInCluster(12, 1_000)).isBetween(1.0, 0.1 * OverdueReads.TRIES_IN_CLUSTER);
    }

    private double meanTriesInCluster(int nodes, int tryMillis) {
        OverdueReads reads = new OverdueReads(() -> nodes, () -> now, ticks::add);
        int millis = 200_000;
        while (now < millis * MILLI) {
            for (int read = 0; read < 5; read++) {
                reads.watch(new CompletableFuture<>(), now, 2_000, () -> tryFor(tryMillis));
            }
            pass(100);
        }

        return (double) tryCount * tryMillis / millis * nodes;
    }

    private CompletableFuture<Boolean> tryFor(int millis) {
        tryCount++;
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        tries.add(new Try(now + millis * MILLI, end));
        return end;
    }

    private void pass(int millis) {
        for (int tick = 0; tick < millis / 100; tick++) {
            now += 100 * MILLI;
            while (!tries.isEmpty() && tries.element().endNanos() <= now) {
                tries.remove().end().complete(comeFirst);
            }
            if (!ticks.isEmpty()) {
                ticks.remove().run();
            }
        }
    }
}
