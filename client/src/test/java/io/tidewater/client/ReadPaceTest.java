package io.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadPaceTest {
    private static final long MILLI = 1_000_000;
    private static final int MANY = 5_000;

    private final ReadPace pace = new ReadPace(0);

    @Test
    void readsUseMoreNodesOnlyAsTheyBecomeFrequentOrConcurrent() {
        for (int read = 0; read < 50; read++) {
            assertThat(pace.nodesFor(1, 1, read * MILLI * 200)).isEqualTo(4);
        }
        assertThat(pace.nodesFor(1, 30, 10_000 * MILLI)).isEqualTo(30);
        int nodes = 0;
        for (int read = 0; read < 30_000; read++) {
            nodes = pace.nodesFor(1, 1, 10_000 * MILLI + read * MILLI / 10);
        }
        assertThat(nodes).isBetween(490, 510);
    }

    @Test
    void readsGoInRunsOnlyWhenTheyAreFrequentAndManyAreOpen() {
        pace.nodesFor(500, 500, 0);
        assertThat(pace.runLength(500)).as("a crowd of slow statements").isEqualTo(1);

        pace.nodesFor(5_000, 500, 500 * MILLI);
        pace.nodesFor(1, 500, 1_000 * MILLI);
        assertThat(pace.runLength(8)).isEqualTo(1);
        assertThat(pace.runLength(160)).isEqualTo(10);
        assertThat(pace.runLength(50_000)).isEqualTo(32);
    }

    @Test
    void copiesAndRetriesCannotMultiplyAnOverload() {
        int burst = 0;
        while (pace.mayCopy(0)) {
            burst++;
        }
        int later = 0;
        for (int read = 0; read < 800; read++) {
            pace.answered(MILLI);
            later += pace.mayCopy(0) ? 1 : 0;
        }
        assertThat(burst).isEqualTo(256);
        assertThat(later).isEqualTo(100);
        assertThat(ReadPace.afterRefusalNanos(10, 0, 1_000)).isEqualTo(10);
        assertThat(ReadPace.afterRefusalNanos(10, 9, 1_000)).isEqualTo(80);
        assertThat(ReadPace.afterRefusalNanos(10, 9, 60)).isEqualTo(30);
    }

    @Test
    void onceTheRetryBudgetIsSpentOnlyAnswersAndTimeEarnMore() {
        for (long millis = 0; millis < 4_000; millis += 10) {
            pace.admits(0, millis * MILLI);
        }
        assertThat(retriesAt(4_000 * MILLI)).isEqualTo(1_000);
        for (int read = 0; read < 505; read++) {
            pace.answered(MILLI);
        }
        assertThat(retriesAt(4_000 * MILLI)).isEqualTo(50);
        assertThat(retriesAt(5_000 * MILLI)).isEqualTo(10);
        assertThat(retriesAt(6_000 * MILLI)).as("the flood is over").isEqualTo(MANY);
    }

    @Test
    void aBurstAndACallerThatWaitsForItsAnswersAreRetriedWithoutABudget() {
        for (long millis = 0; millis < 1_000; millis++) {
            pace.admits(0, millis * MILLI);
            pace.admits(0, millis * MILLI);
        }
        for (long millis = 1_000; millis < 10_000; millis += 10) {
            pace.answered(MILLI);
            pace.admits(0, millis * MILLI);
            for (int refusal = 0; refusal < 20; refusal++) {
                assertThat(pace.mayRetry(millis * MILLI)).isTrue();
            }
        }
    }

    @Test
    void aBurstOfAnySizeIsSentButAFloodIsRefusedHere() {
        for (long millis = 0; millis < 2_000; millis += 100) {
            assertThat(pace.admits(1_000_000, millis * MILLI)).isTrue();
        }
        assertThat(pace.admits(ReadPace.MAX_LOAD, 2_000 * MILLI)).isFalse();
        assertThat(pace.admits(ReadPace.MAX_LOAD - 1, 2_000 * MILLI)).isTrue();

        for (int refusal = 0; refusal < ReadPace.MAX_LOAD; refusal++) {
            pace.mayRetry(2_000 * MILLI);
        }
        assertThat(pace.admits(0, 2_000 * MILLI)).isFalse();
        assertThat(pace.admits(0, 2_100 * MILLI)).isTrue();
        assertThat(pace.admits(1_000_000, 3_000 * MILLI)).isTrue();
    }

    private int retriesAt(long nowNanos) {
        int retries = 0;
        while (retries < MANY && pace.mayRetry(nowNanos)) {
            retries++;
        }
        return retries;
    }

    @Test
    void aStallIsJudgedByUsualReadsAndByTheWorkAlreadyDone() {
        for (int read = 0; read < 1_000; read++) {
            pace.answered(read % 10 == 0 ? 300 * MILLI : 10 * MILLI);
        }

        assertThat(pace.isStalled(40 * MILLI, 15 * MILLI)).isFalse();
        assertThat(pace.isStalled(40 * MILLI, 25 * MILLI)).isTrue();
        assertThat(pace.isStalled(5_000 * MILLI, 300 * MILLI)).isFalse();
    }
}
