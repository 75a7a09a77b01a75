package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.server.SpareTime.Ticks;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpareTimeTest {
    private final SpareTime spare = new SpareTime();
    private Ticks ticks = new Ticks(0, 0, 0);

    @Test
    void backgroundThreadsYieldUntilAFullMachineStarvesThem() {
        assertThat(reviews(4, 50, 0)).containsExactly(false, false, false, true);
        assertThat(reviews(2, 0, 45)).containsOnly(true);
        assertThat(reviews(1, 0, 20)).containsOnly(false);
        assertThat(reviews(8, 0, 45)).containsOnly(false);
        assertThat(reviews(4, 20, 0)).containsExactly(false, false, false, true);
        spare.noteQuiet();
        assertThat(spare.yields()).isFalse();
    }

    @Test
    void stolenTimeIsNoRoom() {
        assertThat(Ticks.parse("cpu  10 20 30 40 1 2 3 100 7 0")).isEqualTo(new Ticks(206, 41, 20));
    }

    private List<Boolean> reviews(int count, int idlePercent, int yieldingPercent) {
        List<Boolean> verdicts = new ArrayList<>();
        while (verdicts.size() < count) {
            ticks = new Ticks(ticks.total() + 100, ticks.idle() + idlePercent, ticks.yielding() + yieldingPercent);
            spare.review(ticks);
            verdicts.add(spare.yields());
        }
        return verdicts;
    }
}
