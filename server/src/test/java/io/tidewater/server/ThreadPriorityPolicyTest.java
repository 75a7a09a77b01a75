package io.tidewater.server;

import static io.tidewater.server.ThreadPriorityPolicy.Verdict.DEMOTE;
import static io.tidewater.server.ThreadPriorityPolicy.Verdict.KEEP;
import static io.tidewater.server.ThreadPriorityPolicy.Verdict.PROMOTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.server.ThreadPriorityPolicy.Sample;
import io.tidewater.server.ThreadPriorityPolicy.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class ThreadPriorityPolicyTest {
    @Test
    void aThreadThatMostlySleepsIsPromotedOnce() {
        assertThat(verdicts(10, 0, 40)).containsExactly(PROMOTE, KEEP, KEEP);
    }

    @Test
    void aBusyThreadIsNeverPromoted() {
        assertThat(verdicts(100, 70, 55)).containsExactly(KEEP, KEEP, KEEP);
    }

    @Test
    void oneBusyPeriodCostsThePriorityHoweverLongItSleptBefore() {
        assertThat(verdicts(0, 0, 0, 90, 90, 10)).containsExactly(PROMOTE, KEEP, KEEP, DEMOTE, KEEP, PROMOTE);
    }

    @Test
    void aThreadNearTheLimitStaysAsItIs() {
        assertThat(verdicts(45, 55, 45, 65, 55, 65)).containsExactly(PROMOTE, KEEP, KEEP, DEMOTE, KEEP, KEEP);
    }

    @Test
    void oneOfTwoCoresIsAlwaysLeftToOrdinaryThreads() {
        Semaphore places = ThreadPriorityPolicy.placesFor(2);
        ThreadPriorityPolicy first = new ThreadPriorityPolicy(new Sample(0, 0), places);
        ThreadPriorityPolicy second = new ThreadPriorityPolicy(new Sample(0, 0), places);
        assertThat(first.review(new Sample(0, 100))).isEqualTo(PROMOTE);
        assertThat(second.review(new Sample(0, 100))).isEqualTo(KEEP);

        assertThat(first.review(new Sample(100, 200))).isEqualTo(DEMOTE);
        assertThat(second.review(new Sample(0, 200))).isEqualTo(PROMOTE);
        assertThat(first.review(new Sample(100, 300))).isEqualTo(KEEP);

        second.threadEnded();
        assertThat(first.review(new Sample(100, 400))).isEqualTo(PROMOTE);
    }

    private static List<Verdict> verdicts(int... busyPercents) {
        Sample sample = new Sample(7_000, -500);
        ThreadPriorityPolicy standing = new ThreadPriorityPolicy(sample, ThreadPriorityPolicy.placesFor(2));
        List<Verdict> verdicts = new ArrayList<>();
        for (int percent : busyPercents) {
            sample = new Sample(sample.busyNanos() + percent, sample.atNanos() + 100);
            verdicts.add(standing.review(sample));
        }
        return verdicts;
    }
}
