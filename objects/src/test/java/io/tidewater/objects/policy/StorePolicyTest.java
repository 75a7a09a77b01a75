package io.tidewater.objects.policy;

import static io.tidewater.spi.objects.ObjectStore.Priority.BACKGROUND;
import static io.tidewater.spi.objects.ObjectStore.Priority.BACKLOG;
import static io.tidewater.spi.objects.ObjectStore.Priority.URGENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.objects.policy.StorePolicy.Mode;
import io.tidewater.objects.policy.StorePolicy.Request;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.objects.ObjectStore.Priority;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
class StorePolicyTest {
    private static final long SECOND = 1_000_000_000L;
    private static final Deadline NEVER = Deadline.afterMillis(Long.MAX_VALUE);

    @Test
    void storeIsDownOnlyAfterFailuresThatLast() {
        StoreHealth health = new StoreHealth();
        IntStream.range(0, 100).forEach(_ -> health.failed(0));
        assertThat(health.isDown(SECOND / 2)).isFalse();
        assertThat(health.isDown(SECOND)).isTrue();
        health.answered();
        assertThat(health.isDown(100 * SECOND)).isFalse();
        health.stalled(100 * SECOND);
        assertThat(health.isDown(102 * SECOND)).isFalse();
        assertThat(health.isDown(104 * SECOND)).isTrue();
    }

    @Test
    void aRunOfThrottledRequestsMustBeLongToCountAsAnOutage() {
        StoreHealth health = new StoreHealth();
        for (int second = 0; second < 15; second++) {
            assertThat(health.isDown(second * SECOND)).isFalse();
            health.throttled(second * SECOND);
        }
        assertThat(health.isDown(15 * SECOND)).isTrue();
    }

    @Test
    void aStoreThatThrottlesSlowlyKeepsTheRateOfTheFloor() {
        RequestWindow window = new RequestWindow(100, 0);
        for (int second = 0; second < 200; second++) {
            window.throttledAfter(second < 50 ? 2_010 : 20);
            window.pushedBack(second * SECOND);
            if (second == 49) {
                assertThat(window.size()).isEqualTo(64);
            }
        }
        assertThat(window.size()).isEqualTo(8);
    }

    @Test
    void windowShrinksOnceForABurstAndGrowsBack() {
        RequestWindow window = new RequestWindow(100, 0);
        IntStream.range(0, 50).forEach(_ -> window.pushedBack(0));
        assertThat(window.size()).isEqualTo(70);
        IntStream.range(1, 50).forEach(second -> window.pushedBack(second * SECOND));
        assertThat(window.size()).isEqualTo(8);
        assertThat(window.admits(BACKGROUND, 4)).isFalse();
        assertThat(window.admits(BACKLOG, 6)).isFalse();
        assertThat(window.admits(URGENT, 7)).isTrue();
        IntStream.range(0, 1_000).forEach(_ -> window.succeeded());
        assertThat(window.size()).isEqualTo(100);
    }

    @Test
    void higherPrioritiesPassThoseWhoCameFirst() throws InterruptedException {
        RequestGate gate = new RequestGate(new RequestWindow(1, 0));
        List<Priority> order = new CopyOnWriteArrayList<>();
        assertThat(gate.tryEnter(URGENT)).isTrue();
        assertThat(gate.enter(URGENT, Deadline.afterMillis(1))).isFalse();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Priority priority : List.of(BACKGROUND, BACKLOG, URGENT)) {
                int before = gate.waiting();
                threads.submit(() -> {
                    gate.enter(priority, NEVER);
                    order.add(priority);
                    gate.leave();
                    return null;
                });
                while (gate.waiting() == before) {
                    Thread.sleep(1);
                }
            }
            gate.leave();
        }
        assertThat(order).containsExactly(URGENT, BACKLOG, BACKGROUND);
        assertThat(gate.inFlight()).isZero();
    }

    @Test
    void attemptsOverlapOnceTheStoreIsSlowToRefuse() {
        try (StorePolicy policy = new StorePolicy(64, 600_000, () -> {}, new Metrics(), "")) {
            // The usual hedge is stuck too.
            AtomicInteger stuck = new AtomicInteger();
            Supplier<String> attempt = () -> stuck.incrementAndGet() < 3 ? hang(new CountDownLatch(1)) : "answer";
            policy.gate().adjust(window -> window.throttledAfter(8_000));

            assertThat(policy.perform(new Request<>(Mode.READ, "read", 0, attempt), URGENT, NEVER))
                    .isEqualTo("answer");
            assertThat(policy.gate().inFlight()).isZero();
        }
    }

    @Test
    void hedgesStayWithinATenthOfReads() {
        Hedging hedging = new Hedging();
        int hedges = 0;
        for (int read = 0; read < 1_000; read++) {
            hedges += hedging.trySpend() ? 1 : 0;
            hedging.record(read % 100);
        }
        assertThat(hedges).isBetween(100, 110);
        assertThat(hedging.delayMillis()).isBetween(90L, 96L);
    }

    @ParameterizedTest
    @EnumSource(names = {"READ", "WRITE"})
    void hedgeAnswersForAStuckRequestWhichIsThenCancelled(Mode mode) throws InterruptedException {
        AtomicInteger attempts = new AtomicInteger();
        CountDownLatch cancelled = new CountDownLatch(1);
        try (StorePolicy policy = new StorePolicy(8, 3_600_000, () -> {}, new Metrics(), "")) {
            Request<String> request = new Request<>(
                    mode, "answer", 1, () -> attempts.incrementAndGet() == 1 ? hang(cancelled) : "second");
            assertThat(policy.perform(request, URGENT, NEVER)).isEqualTo("second");
            cancelled.await();
        }
    }

    @Test
    void silentStoreFailsReadsLongBeforeTheirDeadline() {
        CountDownLatch unused = new CountDownLatch(0);
        try (StorePolicy policy = new StorePolicy(8, 3_600_000, () -> hang(unused), new Metrics(), "")) {
            assertThatThrownBy(() ->
                            policy.perform(new Request<>(Mode.READ, "read", 0, () -> hang(unused)), URGENT, NEVER))
                    .hasMessageContaining("it is down");
        }
    }

    @Test
    void stuckWriteIsRetriedUnlessItMayBeSentOnlyOnce() {
        AtomicInteger attempts = new AtomicInteger();
        CountDownLatch unused = new CountDownLatch(0);
        try (StorePolicy policy = new StorePolicy(8, 200, () -> {}, new Metrics(), "")) {
            Request<String> write = new Request<>(
                    Mode.WRITE, "write", 0, () -> attempts.incrementAndGet() == 1 ? hang(unused) : "stored");
            assertThat(policy.perform(write, URGENT, NEVER)).isEqualTo("stored");

            attempts.set(0);
            Request<String> once = new Request<>(Mode.ONCE, "replace", 0, () -> {
                attempts.incrementAndGet();
                throw new AttemptFailure(AttemptFailure.Kind.BROKEN, "dropped", null);
            });
            assertThatThrownBy(() -> policy.perform(once, URGENT, NEVER)).hasMessageContaining("dropped");
            assertThat(attempts).hasValue(1);
        }
    }

    @Test
    void uploadOutlivesItsTimeoutWhileItSendsButNotOnceItStops() {
        AtomicInteger attempts = new AtomicInteger();
        AtomicInteger sent = new AtomicInteger();
        Supplier<String> upload = () -> {
            if (attempts.incrementAndGet() > 1) {
                return "stored";
            }
            while (sent.get() < 100 && !Thread.currentThread().isInterrupted()) {
                sent.incrementAndGet();
                LockSupport.parkNanos(SECOND / 50);
            }
            return hang(new CountDownLatch(0));
        };
        try (StorePolicy policy = new StorePolicy(8, 1_000, () -> {}, new Metrics(), "")) {
            assertThat(policy.perform(new Request<>(Mode.WRITE, "write", 0, upload, sent::get), URGENT, NEVER))
                    .isEqualTo("stored");
        }
        assertThat(sent).hasValue(100);
    }

    /** Buffers have taken the whole file, so nothing shows that it moves. */
    @Test
    void uploadThatSeemsStuckIsKeptPastItsDeadlineBesideOneCopy() {
        AtomicInteger attempts = new AtomicInteger();
        CountDownLatch copied = new CountDownLatch(1);
        Supplier<String> upload = () -> {
            if (attempts.incrementAndGet() > 1) {
                copied.countDown();
                return hang(new CountDownLatch(0));
            }
            await(copied);
            return "first";
        };
        try (StorePolicy policy = new StorePolicy(8, 1, () -> {}, new Metrics(), "")) {
            Request<String> request = new Request<>(Mode.UPLOAD, "write", 1 << 20, upload);
            assertThat(policy.perform(request, BACKLOG, Deadline.afterMillis(1_000)))
                    .isEqualTo("first");
        }
        assertThat(attempts).hasValue(2);
    }

    @Test
    void uploadOnADeadConnectionIsAnsweredByItsCopy() throws InterruptedException {
        AtomicInteger attempts = new AtomicInteger();
        CountDownLatch cancelled = new CountDownLatch(1);
        try (StorePolicy policy = new StorePolicy(8, 1, () -> {}, new Metrics(), "")) {
            Supplier<String> upload = () -> attempts.incrementAndGet() == 1 ? hang(cancelled) : "second";
            assertThat(policy.perform(new Request<>(Mode.UPLOAD, "write", 1 << 20, upload), BACKLOG, NEVER))
                    .isEqualTo("second");
            cancelled.await();
        }
    }

    /** No retry follows the deadline, so only a further copy can answer. */
    @Test
    void uploadWhoseCopyIsLostTooGetsAnother() {
        AtomicInteger attempts = new AtomicInteger();
        Supplier<String> upload = () -> attempts.incrementAndGet() < 3 ? hang(new CountDownLatch(0)) : "third";
        try (StorePolicy policy = new StorePolicy(8, 1, () -> {}, new Metrics(), "")) {
            Request<String> request = new Request<>(Mode.UPLOAD, "write", 1 << 20, upload);
            assertThat(policy.perform(request, BACKLOG, Deadline.afterMillis(1_000)))
                    .isEqualTo("third");
        }
    }

    /** Each is overdue after 2 s. If that counted as the link's pace, the waits would be 2, 6, 18 and 54 s. */
    @Test
    void lostRepliesDoNotMakeTheLinkSeemNarrow() {
        AtomicInteger attempts = new AtomicInteger();
        Supplier<String> upload = () -> attempts.incrementAndGet() % 2 == 1 ? hang(new CountDownLatch(0)) : "copy";
        try (StorePolicy policy = new StorePolicy(8, 1, () -> {}, new Metrics(), "")) {
            Request<String> request = new Request<>(Mode.UPLOAD, "write", 1 << 20, upload);
            for (int file = 0; file < 4; file++) {
                assertThat(policy.perform(request, BACKGROUND, Deadline.afterMillis(30_000)))
                        .isEqualTo("copy");
            }
        }
    }

    @Test
    void aCopyThatIsAsSlowAsItsUploadIsCancelled() {
        AtomicInteger attempts = new AtomicInteger();
        CountDownLatch cancelled = new CountDownLatch(1);
        Supplier<String> upload = () -> switch (attempts.incrementAndGet()) {
            case 1 -> {
                await(cancelled);
                yield "first";
            }
            case 2 -> hang(cancelled);
            default -> "a third beside them";
        };
        try (StorePolicy policy = new StorePolicy(8, 1, () -> {}, new Metrics(), "")) {
            assertThat(policy.perform(new Request<>(Mode.UPLOAD, "write", 1 << 20, upload), BACKLOG, NEVER))
                    .isEqualTo("first");
        }
    }

    /** The first probe is answered after 2.5 s, and the upload is overdue after 3.5. */
    @Test
    void noCopyIsSentWhileTheStoresNewDelayExplainsTheWait() {
        AtomicInteger attempts = new AtomicInteger();
        LongConsumer pause = millis -> new CompletableFuture<>()
                .completeOnTimeout(null, millis, TimeUnit.MILLISECONDS)
                .join();
        Supplier<Integer> upload = () -> {
            attempts.incrementAndGet();
            pause.accept(4_500);
            return attempts.get();
        };
        try (StorePolicy policy = new StorePolicy(8, 3_500, () -> pause.accept(1_500), new Metrics(), "")) {
            assertThat(policy.perform(new Request<>(Mode.UPLOAD, "write", 1, upload), BACKLOG, NEVER))
                    .isOne();
        }
    }

    @Test
    void anOfferedFileIsGivenUpAsTheLinkTurnsNarrowAndItsLikeAreNotSent() {
        AtomicInteger attempts = new AtomicInteger();
        Supplier<String> upload = () -> attempts.incrementAndGet() == 1 ? hang(new CountDownLatch(0)) : "stored";
        try (StorePolicy policy = new StorePolicy(8, 1, () -> {}, new Metrics(), "")) {
            for (int file = 0; file < 2; file++) {
                assertThatThrownBy(() ->
                                policy.perform(new Request<>(Mode.OFFER, "write", 32 << 20, upload), BACKLOG, NEVER))
                        .hasMessageContaining("too slow");
            }

            assertThat(attempts).hasValueLessThan(2);
            assertThat(policy.fittingFileBytes()).isEqualTo(1 << 20);
            assertThat(policy.isSlow()).isTrue();
        }
    }

    @Test
    void filesShrinkWithTheLinkButNotWithLatencyAndGrowAgain() {
        UploadPace pace = new UploadPace();
        pace.fitTo(100_000, 9_000, 5_000);
        assertThat(pace.fittingBytes()).isEqualTo(Long.MAX_VALUE);

        pace.fitTo(8_000_000, 80_000, 5_000);
        assertThat(pace.fittingBytes()).isEqualTo(2_000_000);
        assertThat(pace.offerDeadline(4_000_000, 0).hasPassed()).isFalse();

        pace.fitTo(2_000_000, 100, 5_000);
        assertThat(pace.fittingBytes()).isEqualTo(400_000_000);
        assertThat(pace.isNarrow()).isFalse();
    }

    @Test
    void aFileThatHadANarrowLinkToItselfDoesNotMakeTheNextTooLargeToShareIt() {
        UploadPace pace = new UploadPace();
        pace.fitTo(1_000_000, 40_000, 5_000);
        pace.fitTo(500_000, 7_000, 5_000);
        assertThat(pace.fittingBytes()).isEqualTo(500_000);
    }

    /** Its grace would outlast the test. */
    @Test
    void silentUploadIsGivenUpInAnOutage() throws InterruptedException {
        CountDownLatch cancelled = new CountDownLatch(1);
        try (StorePolicy policy = new StorePolicy(8, 1, () -> hang(new CountDownLatch(0)), new Metrics(), "")) {
            Request<String> request = new Request<>(Mode.UPLOAD, "write", 2 << 20, () -> hang(cancelled));
            assertThatThrownBy(() -> policy.perform(request, BACKLOG, Deadline.afterMillis(2_000)))
                    .hasMessageContaining("did not answer");
            cancelled.await();
        }
    }

    @Test
    void aLinkThatIsKnownToBeNarrowGetsTheTimeThatItNeeds() {
        UploadPace pace = new UploadPace();
        pace.record(1 << 20, 20_000);
        pace.record(100, 1);
        assertThat(pace.patienceMillis(2 << 20)).isGreaterThan(80_000);
        pace.record(1 << 20, 10);
        assertThat(pace.patienceMillis(2 << 20)).isLessThan(100);
    }

    private static void await(CountDownLatch latch) {
        try {
            latch.await();
        } catch (InterruptedException e) {
            throw new AttemptFailure(AttemptFailure.Kind.BROKEN, "cancelled", e);
        }
    }

    private static String hang(CountDownLatch cancelled) {
        try {
            Thread.sleep(Long.MAX_VALUE);
        } catch (InterruptedException _) {
            cancelled.countDown();
        }
        throw new AttemptFailure(AttemptFailure.Kind.BROKEN, "cancelled", null);
    }
}
