package io.tidewater.reads.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MirrorDemandTest {
    @Test
    void readsWaitThroughTwoSetbacksAndThenTakeTheGeneralPath() {
        MirrorDemand demand = new MirrorDemand(0);
        demand.read(0, false, 16);
        demand.read(0, false, 16);
        long now = 0;
        for (int setbacks = 0; setbacks < 2; setbacks++) {
            assertThat(demand.mayBeginAttempt(now)).isTrue();
            demand.beginAttempt(now);
            demand.setBack(now);

            assertThat(demand.wantsMirror(now)).isTrue();
            assertThat(demand.restMillis(now)).isZero();
            assertThat(demand.mayBeginAttempt(now)).isFalse();
            now += 1_000;
        }
        demand.beginAttempt(now);
        demand.setBack(now);

        assertThat(demand.wantsMirror(now)).isFalse();
        assertThat(demand.restMillis(now)).isPositive();
    }
}
