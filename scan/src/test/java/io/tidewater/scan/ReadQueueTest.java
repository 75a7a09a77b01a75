package io.tidewater.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.TidewaterException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that takes reads from the queue at a fixed rate, under a clock of whole milliseconds. */
class ReadQueueTest {
    private static final int PATIENCE_MILLIS = 60_000;

    private final class Read {
        final long cameMillis = nowMillis;
        final ReadQueue.Pass pass;

        Read(String caller) {
            pass = queue.enter(caller, ReadAdmission.READ_BYTES, patienceMillis, this::shed);
            turns.add(this, caller, nowMillis);
        }

        private void shed(TidewaterException refusal) {
            refusedLater++;
            turns.remove(this);
            pass.leave();
        }
    }

    private long memoryBytes = Long.MAX_VALUE;
    private long claimedBytes;
    private final ReadAdmission node = new ReadAdmission(this::claim, () -> this.nowMillis);
    private final ReadQueue queue = node.queue("t", "reads", new ReadQueue.Limits(2, ReadAdmission.MAX_READS));
    private final Turns<Read> turns = new Turns<>();
    private long patienceMillis = PATIENCE_MILLIS;
    private long hintMillis;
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
            Read quiet = new Read("quiet");
            int shedBefore = refusedLater;
            serve();
            serve();
            assertThat(turns.remove(quiet)).isFalse();
            assertThat(refusedLater).isEqualTo(shedBefore);
        }
        assertThat(queue.isShedding()).isTrue();
    }

    @Test
    void aCrowdThatWaitsForItsAnswersIsNeverRefused() {
        for (int caller = 0; caller < 3_000; caller++) {
            offer();
        }
        for (; nowMillis < 30_000; nowMillis++) {
            serve();
            offer();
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
        assertThat(queue.size()).isZero();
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
        assertThat(refusedAtOnce).as("in a burst").isZero();
        run(8_000, 3_000, 1_000);
        assertThat(hintMillis).isBetween(9_500L, 22_500L);
        run(25_000, 3_000, 1_000);
        assertThat(hintMillis).isBetween(30_500L, 61_500L);
        run(2_000, 500, 1_000);
        run(4_000, 3_000, 1_000);
        assertThat(hintMillis).isBetween(3_500L, 10_500L);
    }

    @Test
    void slowReadsThatCouldNotStartInTimeAreRefusedAtOnceThoughTheyComeTooSeldomToBeAFlood() {
        patienceMillis = 20_000;
        for (int second = 0; second < 300; second++) {
            run(1_000, 1, second % 3 == 0 ? 1 : 0);
            assertThat(queue.size()).isLessThanOrEqualTo(second < 45 ? 14 : 7);
        }

        assertThat(waitsMillis).hasSize(100);
    }

    @Test
    void aFailoverInTheMiddleOfABacklogIsNotTakenForItsPace() {
        patienceMillis = 5_000;
        run(100, 800, 100);
        run(3_000, 800, 0);
        run(15_000, 800, 1_000);
        assertThat(refusedAtOnce + refusedLater).isZero();
    }

    @Test
    void aThousandThinCallersAreAFloodToo() {
        for (; nowMillis < 10_000; nowMillis++) {
            IntStream.range(0, 3).forEach(_ -> offer("caller " + count % 1_000));
            serve();
        }
        assertThat(waitsMillis.subList(5_000, 10_000)).allMatch(millis -> millis < 1_000);
    }

    @Test
    void allQueuesShareTheMemoryAndAFloodLeavesSomeForAQuietCaller() {
        memoryBytes = 1 << 20;
        run(1_000, 1_000, 0);
        assertThat((long) queue.size() * ReadAdmission.READ_BYTES).isBetween(memoryBytes / 2, memoryBytes - 1);
        ReadQueue other = node.queue("u", "reads", new ReadQueue.Limits(2, 100));
        other.enter("quiet", ReadAdmission.READ_BYTES, PATIENCE_MILLIS, null).leave();
        assertThatThrownBy(() -> other.enter("quiet", memoryBytes / 2, PATIENCE_MILLIS, null))
                .hasMessageContaining("no memory");
        run(1_000, 0, 1_000);
        assertThat(claimedBytes).isLessThan(memoryBytes / 2);
    }

    @Test
    void aQueueThatOthersHaveFilledStillTakesAFewOfAQuietCaller() {
        ReadQueue small = node.queue("u", "reads", new ReadQueue.Limits(2, 4));
        Consumer<String> enter = caller -> small.enter(caller, 1, PATIENCE_MILLIS, null);
        List.of("ann", "ann", "ann", "ann", "bob").forEach(enter);
        assertThatThrownBy(() -> enter.accept("ann")).hasMessageContaining("Too many reads");
        assertThatThrownBy(() -> small.check("bob", PATIENCE_MILLIS)).hasMessageContaining("Too many reads");
    }

    private boolean claim(long bytes) {
        claimedBytes = bytes <= memoryBytes ? bytes : claimedBytes;
        return bytes <= memoryBytes;
    }

    private void serve() {
        Read read = turns.take(queue.isShedding(), nowMillis);
        assertThat(read.pass.serve()).isTrue();
        waitsMillis.add(nowMillis - read.cameMillis);
    }

    private void run(int millis, int offeredPerSecond, int servedPerSecond) {
        for (long end = nowMillis + millis; nowMillis < end; nowMillis++) {
            for (long left = dueNow(offeredPerSecond); left > 0; left--) {
                offer();
            }
            for (long left = dueNow(servedPerSecond); left > 0 && !turns.isEmpty(); left--) {
                serve();
            }
        }
    }

    private long dueNow(int perSecond) {
        return (nowMillis + 1) * perSecond / 1_000 - nowMillis * perSecond / 1_000;
    }

    private void offer() {
        offer("flood");
    }

    private void offer(String caller) {
        count++;
        try {
            var _ = new Read(caller);
        } catch (TidewaterException refusal) {
            refusedAtOnce++;
            hintMillis = refusal.problem().retryAfterMillis();
        }
    }

    private void forget() {
        waitsMillis.clear();
        refusedAtOnce = 0;
        refusedLater = 0;
    }
}
