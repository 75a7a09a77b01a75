package io.tidewater.server.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A flood meets a log that takes one write each millisecond, and answers after a further delay. */
class WriteWindowTest {
    private static final int WRITE_BYTES = 20_000;
    private static final long MILLISECOND = 1_000_000;

    private record Open(long sentNanos, long doneNanos) {}

    private record Figures(int writesPerSecond, long slowestMillis) {}

    private long diskDelayNanos;
    private final WriteWindow window = new WriteWindow(100_000, 64 << 20, () -> diskDelayNanos, 0);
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
    void aFloodsQueueIsBoundedHoweverSlowTheDiskIs() {
        flood(10, 2);
        diskDelayNanos = 5_000 * MILLISECOND;

        assertThat(flood(20, 2).slowestMillis()).isLessThan(700);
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

    /** The disk has room for any load. After five seconds a sync takes 20 ms at the median, and 160 at p99. */
    @Test
    void aDiskThatIsOnlySlowToAnswerStartsNoLongQueue() {
        Random random = new Random(1);
        int waiting = 0;
        int mostWaiting = 0;
        long syncStartNanos = 0;
        long syncEndNanos = 0;
        long nextEndNanos = 0;
        for (int millis = 0; millis < 60_000; millis++, now += MILLISECOND) {
            if (now >= syncEndNanos) {
                double weight = Math.min(1, (now - syncStartNanos) / 250e6);
                diskDelayNanos += (long) (weight * (now - syncStartNanos - diskDelayNanos));
                syncStartNanos = now;
                syncEndNanos = nextEndNanos;
                nextEndNanos = syncEndNanos
                        + (millis < 5_000 ? 2 : (long) Math.exp(random.nextGaussian(3, 0.9))) * MILLISECOND;
            }
            finishWrites();
            for (waiting++; waiting > 0 && window.hasRoom(); waiting--) {
                window.opened(WRITE_BYTES);
                open.add(new Open(now, nextEndNanos));
            }
            mostWaiting = Math.max(mostWaiting, waiting);
        }

        // One write comes each millisecond. With no allowance for the disk, they queue for many seconds.
        assertThat(mostWaiting).isLessThan(250);
    }

    /** The log's thread gets its core every 5 to 60 ms, and answers only then. */
    @Test
    void aLogThatWaitsForItsCoreIsGivenLargerRounds() {
        flood(10, 2);
        Random random = new Random(1);
        long turnNanos = now;
        int done = 0;
        for (int millis = 0; millis < 30_000; millis++, now += MILLISECOND) {
            finishWrites();
            for (; window.hasRoom(); done++) {
                window.opened(WRITE_BYTES);
                freeNanos = Math.max(freeNanos, now) + MILLISECOND;
                while (turnNanos < freeNanos + 2 * MILLISECOND) {
                    turnNanos += random.nextInt(5, 60) * MILLISECOND;
                }
                open.add(new Open(now, turnNanos));
            }
        }

        // If that wait is taken for a queue, a third of the writes pass.
        assertThat(done / 30).isGreaterThan(750);
        flood(10, 2);
        assertThat(flood(10, 2).slowestMillis()).isLessThan(44);
    }

    private void finishWrites() {
        while (!open.isEmpty() && open.getFirst().doneNanos() <= now) {
            window.closed(WRITE_BYTES);
            window.replicatedAfter(now - open.remove().sentNanos());
        }
        window.advance(now);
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
