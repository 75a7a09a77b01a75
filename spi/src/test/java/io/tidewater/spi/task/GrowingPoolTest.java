package io.tidewater.spi.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class GrowingPoolTest {
    private static final int CALLERS = 8;

    @Test
    void aCrowdStartsOneThreadAtATimeAndAllItsTasksRun() throws InterruptedException {
        CompletableFuture<Boolean> slowStart = new CompletableFuture<>();
        AtomicInteger starts = new AtomicInteger();
        CountDownLatch ran = new CountDownLatch(CALLERS);
        try (GrowingPool pool = new GrowingPool(CALLERS, work -> {
            starts.incrementAndGet();
            slowStart.join();
            return new Thread(work);
        })) {
            List<Thread> callers = Stream.generate(() -> Thread.ofPlatform().start(() -> pool.execute(ran::countDown)))
                    .limit(CALLERS)
                    .toList();
            while (starts.get() == 0 || callers.stream().anyMatch(one -> one.getState() != Thread.State.WAITING)) {
                Thread.sleep(1);
            }
            int startsAtOnce = starts.get();
            slowStart.complete(true);
            ran.await();

            assertThat(startsAtOnce).isOne();
        }
    }
}
