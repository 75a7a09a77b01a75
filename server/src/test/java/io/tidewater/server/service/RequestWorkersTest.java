package io.tidewater.server.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.TidewaterException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RequestWorkersTest {
    private static final int PLACES = 512;

    /** The constructor of a thread asks this of the thread that creates it. */
    private final InheritableThreadLocal<String> lineage = new InheritableThreadLocal<>() {
        @Override
        protected String childValue(String parent) {
            return Thread.currentThread().getName();
        }
    };

    @Test
    void statementsGetThreadsThatTheirCallerDidNotStartUpToALimit() throws InterruptedException {
        CompletableFuture<String> release = new CompletableFuture<>();
        CountDownLatch running = new CountDownLatch(PLACES - 1);
        lineage.set("");
        try (RequestWorkers workers = new RequestWorkers(2)) {
            CompletableFuture<String> creator = workers.query(() -> release.join() + lineage.get());
            for (int each = 1; each < PLACES; each++) {
                workers.statements().execute(() -> {
                    running.countDown();
                    release.join();
                });
            }
            running.await();
            assertThatThrownBy(() -> workers.query(() -> ""))
                    .isInstanceOfSatisfying(
                            TidewaterException.class,
                            refusal -> assertThat(refusal.problem().retryAfterMillis())
                                    .isNotNull());

            release.complete("");
            assertThat(creator.join()).startsWith("starter-");
        } finally {
            release.complete("");
            lineage.remove();
        }
    }
}
