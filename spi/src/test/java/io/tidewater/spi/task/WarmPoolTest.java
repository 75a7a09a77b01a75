package io.tidewater.spi.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class WarmPoolTest {
    private static final long HOUR_NANOS = TimeUnit.HOURS.toNanos(1);

    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();

    @Test
    void theThreadThatWasBusyLastGetsTheNextTask() throws InterruptedException {
        try (WarmPool pool = pool(3, HOUR_NANOS)) {
            List<CompletableFuture<Void>> gates =
                    List.of(new CompletableFuture<>(), new CompletableFuture<>(), new CompletableFuture<>());
            gates.forEach(gate -> pool.execute(gate::join));
            for (int number : new int[] {0, 2, 1}) {
                gates.get(number).complete(null);
                awaitIdle(threads.get(number));
            }

            assertThat(CompletableFuture.supplyAsync(Thread::currentThread, pool)
                            .join())
                    .isSameAs(threads.get(1));
        }
    }

    @Test
    void tasksRunInOrderAndNeitherAFailureNorAnInterruptReachesTheNext() {
        List<Integer> ran = new ArrayList<>();
        try (WarmPool pool = pool(1, HOUR_NANOS)) {
            IntStream.range(0, 100)
                    .forEach(number -> pool.execute(() -> {
                        ran.add(Thread.currentThread().isInterrupted() ? -1 : number);
                        Thread.currentThread().interrupt();
                        throw new IllegalStateException();
                    }));
            CompletableFuture.runAsync(() -> {}, pool).join();
        }

        assertThat(ran).isEqualTo(IntStream.range(0, 100).boxed().toList());
        assertThat(failures).hasSize(100);
    }

    @Test
    void noTaskIsLostOrRunsBeyondTheLimitWhileThreadsKeepEnding() throws InterruptedException {
        AtomicInteger running = new AtomicInteger();
        AtomicInteger most = new AtomicInteger();
        CountDownLatch left = new CountDownLatch(4_000);
        try (WarmPool pool = pool(2, 20_000)) {
            IntStream.range(0, 4_000)
                    .parallel()
                    .forEach(_ -> pool.execute(() -> {
                        most.accumulateAndGet(running.incrementAndGet(), Math::max);
                        running.decrementAndGet();
                        left.countDown();
                    }));
            left.await();
            for (Thread thread : threads) {
                thread.join();
            }
        }

        assertThat(most.get()).isBetween(1, 2);
    }

    @Test
    void stoppingInterruptsTheRunningTaskAndGivesBackTheRest() throws InterruptedException {
        WarmPool pool = pool(1, HOUR_NANOS);
        pool.execute(() -> assertThatThrownBy(new CountDownLatch(1)::await).isInstanceOf(InterruptedException.class));
        Runnable second = () -> {};
        pool.execute(second);

        assertThat(pool.shutdownNow()).containsExactly(second);
        assertThat(pool.awaitTermination(1, TimeUnit.HOURS)).isTrue();
        assertThatThrownBy(() -> pool.execute(second)).isInstanceOf(RejectedExecutionException.class);
        assertThat(failures).isEmpty();
    }

    private WarmPool pool(int maxThreads, long idleNanos) {
        return new WarmPool(maxThreads, idleNanos, work -> {
            Thread thread = Thread.ofPlatform()
                    .uncaughtExceptionHandler((_, failure) -> failures.add(failure))
                    .unstarted(work);
            threads.add(thread);
            return thread;
        });
    }

    private static void awaitIdle(Thread thread) throws InterruptedException {
        while (thread.getState() != Thread.State.TIMED_WAITING) {
            Thread.sleep(1);
        }
    }
}
