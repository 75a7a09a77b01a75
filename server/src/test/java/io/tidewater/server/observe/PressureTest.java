package io.tidewater.server.observe;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PressureTest {
    private long workMillis;
    private double fill;
    private boolean pressed;
    private final Pressure pressure = new Pressure(2, () -> workMillis, () -> fill, value -> pressed = value);

    @Test
    void onlyALastingShortageOfCpuOrRoomCounts() {
        assertThat(after(20, 1.2)).isFalse();
        assertThat(after(5, 1.9)).isFalse();
        assertThat(after(1, 1.9)).isTrue();
        assertThat(after(1, 0.5)).isFalse();

        fill = 0.3;
        assertThat(after(6, 0.5)).isTrue();
    }

    private boolean after(int periods, double cores) {
        for (int period = 0; period < periods; period++) {
            workMillis += (long) (cores * Pressure.PERIOD_MILLIS);
            pressure.run();
        }
        return pressed;
    }
}
