package io.tidewater.server.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A flood meets a log that takes one write each millisecond, and answers after a further delay. */
class WriteWindowTest {
    private static final int WRITE_BYTES = 20_000;
    private static final long MILLISECOND = 1_000_000;

    private record Open(long sentNanos, long doneNanos) {}

    private record Figures(int writesPerSecond, long slowestMillis) {}

    private final WriteWindow window = new WriteWindow(100_000, 64 << 20, 0);
    private final Deque<Open> open = new ArrayDeque<>();
    private long now;
    private long freeNanos;

    @ParameterizedTest
    @ValueSource(ints = {2, 80})
    void theLogStaysBusyAndItsQueueShort(int delayMillis) {
        flood(10, delayMillis);

        Figures figures = flood(10, delayMillis);

        assertThat(figures.writesPerSecond()).isGreaterThan(900);
        assertThat(figures.slowestMillis()).isLessThan(2L * delayMillis + 40);
    }

    @Test
    void aWayThatHasBecomeLongerIsSoonFilledAgain() {
        flood(10, 2);
        flood(6, 80);

        assertThat(flood(10, 80).writesPerSecond()).isGreaterThan(900);
    }

    @Test
    void writesThatAreStuckDoNotKeepOthersOut() {
        flood(10, 2);
        while (window.hasRoom()) {
            window.opened(WRITE_BYTES);
        }

        window.advance(now + WriteWindow.PERIOD_NANOS);
        window.advance(now + 2 * WriteWindow.PERIOD_NANOS);
        window.advance(now + 3 * WriteWindow.PERIOD_NANOS);

        assertThat(window.hasRoom()).isTrue();
    }

    private Figures flood(int seconds, int delayMillis) {
        int done = 0;
        long slowestNanos = 0;
        for (long end = now + 1_000 * MILLISECOND * seconds; now < end; now += MILLISECOND) {
            for (; !open.isEmpty() && open.getFirst().doneNanos() <= now; done++) {
                long tookNanos = now - open.remove().sentNanos();
                slowestNanos = Math.max(slowestNanos, tookNanos);
                window.closed(WRITE_BYTES);
                window.replicatedAfter(tookNanos);
            }
            window.advance(now);
            while (window.hasRoom()) {
                window.opened(WRITE_BYTES);
                freeNanos = Math.max(freeNanos, now) + MILLISECOND;
                open.add(new Open(now, freeNanos + delayMillis * MILLISECOND));
            }
        }
        return new Figures(done / seconds, slowestNanos / MILLISECOND);
    }
}
