package io.tidewater.sql.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LanesTest {
    private final Lanes<String> lanes = new Lanes<>(new Lanes.Limits(1, 1, 2, 1_000));

    @Test
    void theCoordinatorsOfALargeClusterShareItsPlaces() {
        Lanes.Limits own = new Lanes.Limits(16, 2, 128, 1_000);
        assertThat(own.sharedBy(3)).isEqualTo(own);
        assertThat(own.sharedBy(96)).isEqualTo(new Lanes.Limits(4, 2, 128, 4_000));
        assertThat(own.sharedBy(1_000)).isEqualTo(new Lanes.Limits(2, 2, 128, 5_000));
    }

    @Test
    void longQueriesQueueInOrderAndAreThenRefusedWhileShortOnesPass() {
        assertThat(start("long 1", true, 0)).containsExactly("long 1");
        assertThat(start("long 2", true, 0)).isEmpty();
        assertThat(start("long 3", true, 0)).isEmpty();
        assertThat(lanes.offer("long 4", true)).isFalse();

        assertThat(start("short", false, 0)).containsExactly("short");

        lanes.remove("long 1");
        assertThat(lanes.decide(0).started()).containsExactly("long 2");
    }

    @Test
    void aQueryThatOnlyLookedShortMakesWayAndRunsOn() {
        start("slow", false, 0);
        assertThat(start("quick", false, 999)).isEmpty();

        assertThat(lanes.decide(1_000)).isEqualTo(new Lanes.Decisions<>(List.of("quick"), List.of()));
    }

    @Test
    void onlyABoundedNumberMayOverstay() {
        start("slow 1", false, 0);
        start("slow 2", false, 1_000);
        lanes.offer("quick", false);

        assertThat(lanes.decide(2_000)).isEqualTo(new Lanes.Decisions<>(List.of("quick"), List.of("slow 2")));
    }

    @Test
    void aQueryThatGivesUpLeavesTheQueue() {
        start("running", true, 0);
        start("impatient", true, 0);
        lanes.remove("impatient");
        lanes.remove("running");

        assertThat(lanes.decide(0).started()).isEmpty();
        assertThat(lanes.waitingCount()).isZero();
    }

    private List<String> start(String query, boolean isLong, long nowMillis) {
        assertThat(lanes.offer(query, isLong)).isTrue();
        return lanes.decide(nowMillis).started();
    }
}
