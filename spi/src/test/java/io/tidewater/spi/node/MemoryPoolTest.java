package io.tidewater.spi.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.node.MemoryPool.Reservation;
import io.tidewater.spi.testing.Waiting;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
    private final MemoryPool pool = new MemoryPool(300);
    private final List<String> admitted = new CopyOnWriteArrayList<>();

    @Test
    void requestsAreRefusedBeyondTheirPartAndLeaveTheRestToBackgroundWork() {
        List<Reservation> held = List.of(pool.forRequest(150), pool.forRequest(50));

        assertRefused(() -> pool.forRequest(1));
        assertRefused(() -> pool.forRequest(1, Deadline.afterMillis(1)));
        try (Reservation _ = pool.forBackground(60);
                Reservation seal = pool.forSeal(40)) {
            assertThat(seal.tryResize(41)).isFalse();
            assertThat(pool.reservedBytes()).isEqualTo(300);
        }
        held.forEach(Reservation::close);
        assertThat(pool.reservedBytes()).isZero();
    }

    @Test
    void aStepLargerThanThePoolRunsAloneAndKeepsNoRequestOut() {
        try (Reservation _ = pool.forSeal(1_000);
                Reservation _ = pool.forRequest(50);
                Reservation _ = pool.forRequest(50)) {
            assertRefused(() -> pool.forRequest(1));
        }
        pool.forRequest(1_000).close();
    }

    @Test
    void sealsGoFirstAndOthersKeepTheirTurn() throws InterruptedException {
        Reservation running = pool.forBackground(100);
        List<Thread> threads = List.of(
                queue("large", () -> pool.forBackground(1_000)),
                queue("small", () -> pool.forBackground(1)),
                queue("seal", () -> pool.forSeal(150)));

        running.close();

        for (Thread thread : threads) {
            thread.join();
        }
        assertThat(admitted).containsExactly("seal", "large", "small");
        assertThat(pool.reservedBytes()).isZero();
    }

    private Thread queue(String name, Supplier<Reservation> reserve) {
        Thread thread = Thread.ofPlatform().start(() -> {
            try (Reservation _ = reserve.get()) {
                admitted.add(name);
            }
        });
        Waiting.await(name + " waits", () -> thread.getState() == Thread.State.TIMED_WAITING);
        return thread;
    }

    private static void assertRefused(Runnable reserve) {
        assertThatExceptionOfType(TidewaterException.class)
                .isThrownBy(reserve::run)
                .matches(refusal -> refusal.code() == ErrorCode.OVERLOADED);
    }
}
