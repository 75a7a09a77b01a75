package io.tidewater.sql.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueryLanesTest {
    private final QueryLanes<String> lanes = new QueryLanes<>(new QueryLanes.Limits(1, 1, 2, 1_000, true));

    @Test
    void theCoordinatorsOfALargeClusterShareItsPlaces() {
        QueryLanes.Limits own = new QueryLanes.Limits(16, 2, 128, 1_000, true);
        assertThat(own.sharedBy(3)).isEqualTo(own);
        assertThat(own.sharedBy(32)).isEqualTo(new QueryLanes.Limits(12, 2, 128, 1_333, false));
        assertThat(own.sharedBy(96)).isEqualTo(new QueryLanes.Limits(8, 2, 128, 4_000, false));
        assertThat(own.sharedBy(1_000)).isEqualTo(new QueryLanes.Limits(8, 2, 128, 5_000, false));
    }

    @Test
    void longQueriesQueueInOrderWhileShortOnesPass() {
        assertThat(start("long 1", true, 0)).containsExactly("long 1");
        assertThat(start("long 2", true, 0)).isEmpty();
        assertThat(start("long 3", true, 0)).isEmpty();

        assertThat(start("short", false, 0)).containsExactly("short");

        lanes.remove("long 1", 0);
        assertThat(lanes.decide(false, 0).started()).containsExactly("long 2");
    }

    @Test
    void callersShareTheLongPlacesHoweverManyQueriesEachSends() {
        lanes.resize(new QueryLanes.Limits(1, 2, 4, 1_000, true));
        IntStream.range(0, 6).forEach(query -> start("ann " + query, true, 0));

        lanes.addLong("bob 0", "bob");
        assertThat(lanes.decide(false, 0).started()).containsExactly("bob 0");
        lanes.addLong("bob 1", "bob");
        lanes.remove("ann 0", 0);
        assertThat(lanes.decide(false, 0).started()).isEmpty();
        lanes.remove("bob 0", 0);
        assertThat(lanes.decide(false, 0).started()).containsExactly("bob 1");
        lanes.remove("ann 1", 0);
        assertThat(lanes.decide(false, 0).started()).containsExactly("ann 2");
    }

    @Test
    void anOverloadUsesHalfOfThePlaces() {
        lanes.resize(new QueryLanes.Limits(4, 1, 2, 1_000, true));
        IntStream.range(0, 9).forEach(query -> lanes.addShort("query " + query, "t", "ann", 0));
        assertThat(lanes.decide(true, 0).started()).hasSize(2);
        assertThat(lanes.decide(false, 0).started()).hasSize(2);
    }

    @Test
    void aQueryThatOnlyLookedShortMakesWayAndRunsOn() {
        start("slow", false, 0);
        assertThat(start("quick", false, 999)).isEmpty();

        assertThat(lanes.decide(false, 1_000)).isEqualTo(new QueryLanes.Decisions<>(List.of("quick"), List.of()));
    }

    @Test
    void onlyABoundedNumberMayOverstay() {
        start("slow 1", false, 0);
        start("slow 2", false, 1_000);
        lanes.addShort("quick", "t", "ann", 0);

        assertThat(lanes.decide(false, 2_000))
                .isEqualTo(new QueryLanes.Decisions<>(List.of("quick"), List.of("slow 2")));
    }

    @Test
    void whenNoQueryIsQuickFewAreEndedForTheNext() {
        QueryLanes<Integer> busy = new QueryLanes<>(new QueryLanes.Limits(4, 1, 100, 1_000, true));
        IntStream.range(0, 100).forEach(query -> busy.addShort(query, "t", "ann", 0));

        assertThat(IntStream.range(0, 6)
                        .map(second ->
                                busy.decide(false, 1_000L * second).evicted().size()))
                .containsExactly(0, 0, 4, 1, 1, 1);
    }

    @Test
    void aLargeClusterEndsNoQueryThatItHasWorkedFor() {
        lanes.resize(new QueryLanes.Limits(1, 1, 2, 1_000, false));
        start("slow 1", false, 0);
        start("slow 2", false, 1_000);
        lanes.addShort("next", "t", "ann", 2_000);

        assertThat(lanes.decide(false, 9_000)).isEqualTo(new QueryLanes.Decisions<>(List.of(), List.of()));
    }

    @Test
    void aStandingBacklogIsServedNewestFirstWithoutStarvingTheOldest() {
        lanes.resize(new QueryLanes.Limits(1, 1, 10, 60_000, true));
        List.of("0", "1", "2", "3", "4", "5", "6").forEach(query -> start(query, false, 0));
        List<String> order = new ArrayList<>(List.of("0"));
        for (long nowMillis : List.of(199L, 200L, 200L, 200L, 200L)) {
            lanes.remove(order.getLast(), 0);
            order.addAll(lanes.decide(false, nowMillis).started());
        }

        assertThat(order).containsExactly("0", "1", "6", "5", "4", "2");
    }

    @Test
    void aQueryThatGivesUpLeavesTheQueue() {
        start("running", true, 0);
        start("impatient", true, 0);
        lanes.remove("impatient", 0);
        lanes.remove("running", 0);

        assertThat(lanes.decide(false, 0).started()).isEmpty();
        assertThat(lanes.waitingCount()).isZero();
    }

    @Test
    void aTableThatFillsThePlacesDoesNotHoldUpAnother() {
        List.of("stuck", "waiting 1", "waiting 2").forEach(query -> start(query, false, 0));

        lanes.addShort("other 1", "other table", "ann", 0);
        assertThat(lanes.decide(false, 0).started()).containsExactly("other 1");
        lanes.addShort("other 2", "other table", "ann", 0);
        assertThat(lanes.decide(false, 0).started()).isEmpty();
        lanes.remove("other 1", 0);
        assertThat(lanes.decide(false, 0).started()).containsExactly("other 2");
    }

    @Test
    void aBoundedNumberWaitForTheStoreWithoutAPlace() {
        for (String cold : List.of("cold 1", "cold 2", "cold 3")) {
            assertThat(start(cold, false, 0)).containsExactly(cold);
            lanes.noteFetching(cold);
        }
        assertThat(start("warm", false, 0)).isEmpty();
        lanes.remove("cold 3", 0);
        assertThat(lanes.decide(false, 0).started()).containsExactly("warm");
    }

    private List<String> start(String query, boolean isLong, long nowMillis) {
        if (isLong) {
            lanes.addLong(query, "ann");
        } else {
            lanes.addShort(query, "t", "ann", nowMillis);
        }
        return lanes.decide(false, nowMillis).started();
    }
}
