package io.tidewater.server.observe;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PressureTest {
    private double cpuShare;
    private double fill;
    private boolean pressed;
    private final Pressure pressure = new Pressure(() -> cpuShare, () -> fill, value -> pressed = value);

    @Test
    void aShortageOfCpuCountsOnceItLastsAndOneOfRoomAtOnce() {
        assertThat(after(20, 0.6)).isFalse();
        assertThat(after(11, 0.9)).isFalse();
        assertThat(after(1, 0.9)).isTrue();
        assertThat(after(1, 0.3)).isFalse();

        fill = 0.4;
        assertThat(after(1, 0.3)).isTrue();
    }

    private boolean after(int periods, double share) {
        cpuShare = share;
        for (int period = 0; period < periods; period++) {
            pressure.run();
        }
        return pressed;
    }
}
