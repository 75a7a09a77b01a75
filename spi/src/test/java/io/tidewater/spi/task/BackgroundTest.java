package io.tidewater.spi.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BackgroundTest {
    private final AtomicLong clockMillis = new AtomicLong();
    private final Background background = new Background(clockMillis::get);
    private final BlockingQueue<Runnable> due = new LinkedBlockingQueue<>();
    private final AtomicInteger runs = new AtomicInteger();

    @Test
    void aTaskOutlivesWhateverItThrowsAndIsReportedWhileThatLasts() throws InterruptedException {
        Task task = background.task("Deleting", 7, due::add, () -> switch (runs.incrementAndGet()) {
            case 1 -> throw new StackOverflowError();
            case 2 -> throw new TidewaterException(ErrorCode.UNAVAILABLE, "Access denied");
            default -> Task.SLEEP;
        });
        task.wake();
        due.take().run();
        assertThat(task.error()).contains("StackOverflowError");
        assertThat(background.failing()).isEmpty();

        clockMillis.addAndGet(FailureTracker.LASTING_MILLIS);
        due.take().run();
        assertThat(background.failing())
                .containsExactly(new Background.Failing("Deleting", 7, FailureTracker.LASTING_MILLIS, "Access denied"));
        assertThat(background.failedAttempts()).isPositive();

        due.take().run();
        assertThat(task.error()).isEmpty();
        assertThat(background.failing()).isEmpty();
    }

    @Test
    void workThatIsGivenUpIsNoLongerReported() {
        FailureTracker failureTracker = background.failureTracker("Uploading", 7);
        for (int attempt = 0; attempt < 2; attempt++) {
            failureTracker.failed(new TidewaterException(ErrorCode.TIMEOUT, "No answer"));
            clockMillis.addAndGet(FailureTracker.LASTING_MILLIS);
        }
        assertThat(background.failing()).hasSize(1);
        failureTracker.close();
        failureTracker.failed(new TidewaterException(ErrorCode.TIMEOUT, "No answer"));
        assertThat(background.failing()).isEmpty();
    }

    @Test
    void aWakeDuringARunCausesAnotherAndNoneStartsAfterClosing() throws InterruptedException {
        CompletableFuture<Task> task = new CompletableFuture<>();
        task.complete(background.task("Sealing", 7, due::add, () -> {
            runs.incrementAndGet();
            task.join().wake();
            return Task.SLEEP;
        }));
        task.join().wake();
        due.take().run();
        due.take().run();
        Runnable third = due.take();
        task.join().close();
        third.run();
        assertThat(runs).hasValue(2);
    }

    @Test
    void manyTasksShareFewThreads() throws InterruptedException {
        Set<Thread> used = ConcurrentHashMap.newKeySet();
        CountDownLatch left = new CountDownLatch(1_000);
        try (Threads threads = Threads.platform("test", 2)) {
            for (int view = 0; view < 1_000; view++) {
                background
                        .task("Updating", view, threads, () -> {
                            used.add(Thread.currentThread());
                            left.countDown();
                            return Task.SLEEP;
                        })
                        .wake();
            }
            left.await();
        }
        assertThat(used).hasSizeLessThanOrEqualTo(2);
    }
}
