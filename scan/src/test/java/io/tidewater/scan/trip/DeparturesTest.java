package io.tidewater.scan.trip;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.scan.ReadQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DeparturesTest {
    private static final Departures.Limits LIMITS = new Departures.Limits(2, 3);
    private static final long NEVER = Long.MAX_VALUE;
    private static final int MAX_WAITING = 2_048;

    private final List<Integer> refused = new ArrayList<>();
    private final List<Integer> declined = new ArrayList<>();
    private final Departures<Read> departures = new Departures<>(MAX_WAITING * 1_000);

    private final class Read implements Departures.Read {
        final int number;
        private final @Nullable Object party;
        private final long cameMillis;
        private final long untilMillis;

        Read(int number, @Nullable Object party, long cameMillis, long untilMillis) {
            this.number = number;
            this.party = party;
            this.cameMillis = cameMillis;
            this.untilMillis = untilMillis;
        }

        @Override
        public @Nullable Object party() {
            return party;
        }

        @Override
        public long cameMillis() {
            return cameMillis;
        }

        @Override
        public long untilMillis() {
            return untilMillis;
        }

        @Override
        public long heapBytes() {
            return 1_000;
        }

        @Override
        public void decline() {
            declined.add(number);
        }

        @Override
        public void refuse() {
            refused.add(number);
        }
    }

    @Test
    void readsThatComeWhileTripsRunShareTheNextAndOtherCompaniesStillLeave() {
        Departures.Departure<Read> first = leave("a", 0, 0);
        leave("a", 1, 0);
        IntStream.range(2, 8).forEach(read -> add("a", read, 0));
        assertThat(departures.next(LIMITS, 0)).isNull();
        assertThat(numbers(leave("b", 8, 0))).containsExactly(8);
        assertThat(leave("c", 9, 0)).isNull();

        departures.ended(first, List.of(), 0);
        assertThat(numbers(departures.next(LIMITS, 0))).containsExactly(2, 3, 4);
        assertThat(refused).isEmpty();
    }

    @Test
    void aStandingBacklogGoesNewestFirstAndAReadWhoseTimeIsGoneNeverLeaves() {
        departures.add("a", new Read(0, null, 0, 100), LIMITS);
        IntStream.range(1, 12)
                .forEach(read -> departures.add("a", new Read(read, null, 0, read == 5 ? 2_000 : NEVER), LIMITS));

        assertThat(numbers(departures.next(LIMITS, ReadQueue.TARGET_MILLIS))).containsExactly(11, 10, 9, 8, 7, 6);
        departures.expire(2_001);
        assertThat(refused).containsExactly(0, 5);
        assertThat(numbers(departures.next(LIMITS, 2_001))).containsExactly(1, 4);
    }

    @Test
    void readsThatKeepApartLeaveWithTheirPartyAloneAndTakeNoMorePlacesThanOtherShapes() {
        IntStream.range(0, 9).forEach(read -> departures.add("rollup", new Read(read, read % 3, 0, NEVER), LIMITS));

        assertThat(numbers(departures.next(LIMITS, 0))).containsExactly(0, 3, 6);
        assertThat(numbers(departures.next(LIMITS, 0))).containsExactly(1, 4, 7);
        assertThat(numbers(leave("lookup", 9, 0))).containsExactly(9);
    }

    @Test
    void aFullQueueRefusesTheOldestReadOfTheLongestLine() {
        add("rare", -1, 0);
        IntStream.range(0, MAX_WAITING + 1).forEach(read -> add("flood", read, 0));

        assertThat(refused).containsExactly(0, 1);
    }

    @Test
    void readsWaitOutAFailoverBehindOneScoutAndNoneTakesTheGeneralPath() {
        IntStream.range(0, 100).forEach(read -> add("a", read, 0));
        Departures.Departure<Read> trip = departures.next(LIMITS, 0);
        long nowMillis = 0;
        while (nowMillis < 2_000) {
            departures.ended(trip, trip.reads(), nowMillis);
            assertThat(departures.next(LIMITS, nowMillis)).isNull();
            nowMillis += Departures.SCOUT_GAP_MILLIS;
            departures.expire(nowMillis);
            trip = departures.next(LIMITS, nowMillis);
            assertThat(trip.reads()).hasSize(1);
            assertThat(departures.next(LIMITS, nowMillis)).isNull();
        }

        List<Integer> answered = new ArrayList<>();
        for (; trip != null; trip = departures.next(LIMITS, nowMillis)) {
            answered.addAll(numbers(trip));
            departures.ended(trip, List.of(), nowMillis);
        }
        assertThat(answered).hasSize(100).doesNotHaveDuplicates();
        assertThat(declined).isEmpty();
        assertThat(refused).isEmpty();
        assertThat(departures.isIdle()).isTrue();
    }

    /** The general path can go round a broken link. */
    @Test
    void troubleThatLastsIsLeftToTheGeneralPathUntilAScoutGetsThrough() {
        Departures.Departure<Read> trip = leave("a", 0, 0);
        departures.ended(trip, trip.reads(), 0);
        trip = leave("a", 1, 100);
        long lastingMillis = Departures.LASTING_TROUBLE_MILLIS;
        departures.ended(trip, trip.reads(), lastingMillis);
        assertThat(declined).containsExactly(0, 1);

        Departures.Departure<Read> scout = leave("a", 2, lastingMillis + 100);
        assertThat(leave("a", 3, lastingMillis + 100)).isNull();
        departures.ended(scout, List.of(), lastingMillis + 101);

        assertThat(numbers(leave("a", 4, lastingMillis + 101))).containsExactly(4);
        assertThat(declined).containsExactly(0, 1, 3);
    }

    private void add(String company, int read, long nowMillis) {
        departures.add(company, new Read(read, null, nowMillis, NEVER), LIMITS);
    }

    private Departures.Departure<Read> leave(String company, int read, long nowMillis) {
        add(company, read, nowMillis);
        return departures.next(LIMITS, nowMillis);
    }

    private static List<Integer> numbers(Departures.Departure<Read> trip) {
        return trip.reads().stream().map(read -> read.number).toList();
    }
}
