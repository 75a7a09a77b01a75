package io.tidewater.scan.trip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeparturesTest {
    private static final Departures.Limits LIMITS = new Departures.Limits(2, 3);
    private static final long NEVER = Long.MAX_VALUE;

    private final List<Integer> refused = new ArrayList<>();
    private final Departures<Integer> departures = new Departures<>(refused::add);

    @Test
    void readsThatComeWhileTripsRunShareTheNextAndOtherCompaniesStillLeave() {
        Departures.Departure<Integer> first = leave("a", 0);
        leave("a", 1);
        IntStream.range(2, 8).forEach(read -> departures.add("a", null, read, 0, NEVER));
        assertThat(departures.next(LIMITS, 0)).isNull();
        assertThat(leave("b", 8).reads()).containsExactly(8);
        assertThat(leave("c", 9)).isNull();

        departures.ended(first);
        assertThat(departures.next(LIMITS, 0).reads()).containsExactly(2, 3, 4);
        assertThat(refused).isEmpty();
    }

    @Test
    void aStandingBacklogGoesNewestFirstAndAReadWhoseTimeIsGoneNeverLeaves() {
        departures.add("a", null, 0, 0, 500);
        IntStream.range(1, 12).forEach(read -> departures.add("a", null, read, 0, read == 5 ? 2_000 : NEVER));

        assertThat(departures.next(LIMITS, Backlog.STANDING_MILLIS).reads()).containsExactly(11, 10, 9, 8, 7, 6);
        departures.expire(2_001);
        assertThat(refused).containsExactly(0, 5);
        assertThat(departures.waitingCount()).isEqualTo(4);
    }

    @Test
    void readsThatKeepApartLeaveWithTheirPartyAloneAndTakeNoMorePlacesThanOtherShapes() {
        IntStream.range(0, 9).forEach(read -> departures.add("rollup", read % 3, read, 0, NEVER));

        assertThat(departures.next(LIMITS, 0).reads()).containsExactly(0, 3, 6);
        assertThat(departures.next(LIMITS, 0).reads()).containsExactly(1, 4, 7);
        assertThat(leave("lookup", 9).reads()).containsExactly(9);
    }

    @Test
    void aFullQueueRefusesTheOldestReadOfTheLongestLine() {
        departures.add("rare", null, -1, 0, NEVER);
        IntStream.range(0, Departures.MAX_WAITING + 1).forEach(read -> departures.add("flood", null, read, 0, NEVER));

        assertThat(refused).containsExactly(0, 1);
    }

    private Departures.Departure<Integer> leave(String company, int read) {
        departures.add(company, null, read, 0, NEVER);
        return departures.next(LIMITS, 0);
    }
}
