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
        IntStream.range(2, 8).forEach(read -> departures.add("a", read, 0, NEVER));
        assertThat(departures.next(LIMITS, 0)).isNull();
        assertThat(leave("b", 8).reads()).containsExactly(8);
        assertThat(leave("c", 9)).isNull();

        departures.ended(first);
        assertThat(departures.next(LIMITS, 0).reads()).containsExactly(2, 3, 4);
        assertThat(refused).isEmpty();
    }

    @Test
    void aStandingBacklogGoesNewestFirstAndAReadWhoseTimeIsGoneNeverLeaves() {
        departures.add("a", 0, 0, 500);
        IntStream.range(1, 12).forEach(read -> departures.add("a", read, 0, read == 5 ? 2_000 : NEVER));

        assertThat(departures.next(LIMITS, Backlog.STANDING_MILLIS).reads()).containsExactly(11, 10, 9, 8, 7, 6);
        departures.expire(2_001);
        assertThat(refused).containsExactly(0, 5);
        assertThat(departures.waitingCount()).isEqualTo(4);
    }

    @Test
    void aFullQueueRefusesTheOldestReadOfTheLongestLine() {
        departures.add("rare", -1, 0, NEVER);
        IntStream.range(0, Departures.MAX_WAITING + 1).forEach(read -> departures.add("flood", read, 0, NEVER));

        assertThat(refused).containsExactly(0, 1);
    }

    private Departures.Departure<Integer> leave(String company, int read) {
        departures.add(company, read, 0, NEVER);
        return departures.next(LIMITS, 0);
    }
}
