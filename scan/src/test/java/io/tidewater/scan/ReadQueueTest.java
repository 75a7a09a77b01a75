package io.tidewater.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that takes reads from the queue at a fixed rate, under a clock of whole milliseconds. */
class ReadQueueTest {
    private record Read(int number, long cameMillis) {}

    private final ReadQueue<Read> queue = new ReadQueue<>(0);
    private final List<Long> waitsMillis = new ArrayList<>();
    private long nowMillis;
    private int count;
    private int refusedAtOnce;
    private int refusedLater;

    @ParameterizedTest
    @ValueSource(ints = {100, 10_000})
    void threeTimesThePeakIsAnsweredAtThePeakAndTheRestRefusedAtOnce(int peak) {
        run(4_000, 3 * peak, peak);
        forget();
        run(10_000, 3 * peak, peak);

        assertThat(waitsMillis.stream().filter(millis -> millis < 1_000)).hasSize(10 * peak);
        assertThat(refusedAtOnce).isBetween(19 * peak, 21 * peak);
        assertThat(refusedLater).isLessThan(peak / 10);

        run(1_000, peak / 2, peak);
        forget();
        run(5_000, peak / 2, peak);
        assertThat(refusedAtOnce + refusedLater).isZero();
        assertThat(waitsMillis).allMatch(millis -> millis <= 10);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 2_000, 8_000})
    void theBacklogOfAStallIsWorkedOffBehindNewReads(int stallMillis) {
        run(1_000, 800, 1_000);
        run(stallMillis, 800, 0);
        run(5 * stallMillis, 800, 1_000);

        assertThat(refusedAtOnce + refusedLater).isZero();
        assertThat(waitsMillis).hasSize(count);
    }

    @Test
    void aQuietCallerIsNeitherRefusedNorKeptWaitingByAFlood() {
        run(500, 3_000, 1_000);
        while (nowMillis < 10_000) {
            run(37, 3_000, 1_000);
            offer();
            assertThat(queue.admits("quiet", nowMillis)).isTrue();
            queue.add(new Read(count++, nowMillis), "quiet", nowMillis);
            run(2, 3_000, 1_000);
            assertThat(queue.countOf("quiet")).isZero();
        }
        assertThat(queue.isShedding()).isTrue();
    }

    @Test
    void aCrowdThatWaitsForItsAnswersIsNeverRefused() {
        for (int caller = 0; caller < 3_000; caller++) {
            offer();
        }
        for (; nowMillis < 30_000; nowMillis++) {
            waitsMillis.add(nowMillis - queue.take(nowMillis).cameMillis());
            offer();
            refusedLater += queue.shed(nowMillis).size();
        }

        assertThat(refusedAtOnce + refusedLater).isZero();
        assertThat(waitsMillis).allMatch(millis -> millis < 13_000);
    }

    @Test
    void anOverloadThatHasEndedDoesNotMakeTheNextBurstOne() {
        run(5_000, 3_000, 1_000);
        run(2_000, 500, 1_000);
        forget();
        run(1_000, 3_000, 1_000);
        run(5_000, 500, 1_000);

        assertThat(refusedAtOnce + refusedLater).isZero();
    }

    @Test
    void anOverloadIsForgottenThoughNobodyLooksAtTheQueueAfterIt() {
        run(5_100, 3_000, 1_000);
        run(300, 0, 1_000);
        assertThat(queue.isEmpty()).isTrue();
        forget();
        nowMillis += 600_000;

        for (int read = 0; read < 20; read++) {
            offer();
        }

        assertThat(refusedAtOnce).isZero();
    }

    @Test
    void shedReadsAreToStayAwayForAsLongAsTheOverloadHasLasted() {
        run(60_000, 500, 1_000);
        run(2_000, 3_000, 1_000);
        assertThat(queue.backoffMillis(nowMillis)).as("in a burst").isZero();
        run(8_000, 3_000, 1_000);
        assertThat(queue.backoffMillis(nowMillis)).isBetween(9_000L, 10_500L);
        run(25_000, 3_000, 1_000);
        assertThat(queue.backoffMillis(nowMillis)).isEqualTo(30_000);

        run(2_000, 500, 1_000);
        assertThat(queue.backoffMillis(nowMillis)).isZero();
        run(4_000, 3_000, 1_000);
        assertThat(queue.backoffMillis(nowMillis)).isBetween(3_000L, 4_500L);
    }

    private void run(int millis, int offeredPerSecond, int servedPerSecond) {
        for (long end = nowMillis + millis; nowMillis < end; nowMillis++) {
            for (long left = dueNow(offeredPerSecond); left > 0; left--) {
                offer();
            }
            for (long left = dueNow(servedPerSecond); left > 0 && !queue.isEmpty(); left--) {
                waitsMillis.add(nowMillis - queue.take(nowMillis).cameMillis());
            }
            refusedLater += nowMillis % 250 == 0 ? queue.shed(nowMillis).size() : 0;
        }
    }

    private long dueNow(int perSecond) {
        return (nowMillis + 1) * perSecond / 1_000 - nowMillis * perSecond / 1_000;
    }

    private void offer() {
        if (queue.admits("flood", nowMillis)) {
            queue.add(new Read(count++, nowMillis), "flood", nowMillis);
        } else {
            refusedAtOnce++;
        }
    }

    private void forget() {
        waitsMillis.clear();
        refusedAtOnce = 0;
        refusedLater = 0;
    }
}
