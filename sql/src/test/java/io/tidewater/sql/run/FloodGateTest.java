package io.tidewater.sql.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FloodGateTest {
    private static final long MILLI = 1_000_000;
    private static final int PEAK_PER_MILLI = 10;
    private static final int TIMEOUT_MILLIS = 30_000;

    private final FloodGate gate = new FloodGate(0);
    private final Queue<Integer> open = new ArrayDeque<>();
    private long nowNanos;
    private int offered;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 50})
    void aFloodIsCutToWhatIsAnsweredAndAQuietCallerPasses(int callers) {
        run(10_000, 3 * PEAK_PER_MILLI, callers);
        assertThat(open.size() / PEAK_PER_MILLI).as("the wait in ms").isBetween(100, 200);
        assertThat(gate.backoffMillis(nowNanos)).isEqualTo(13_000);
        assertThat(gate.admits(open.element(), 900, nowNanos))
                .as("a late retry")
                .isFalse();

        assertThat(gate.admits("quiet", 900, nowNanos)).isTrue();
        for (int read = 0; read < PEAK_PER_MILLI + 2; read++) {
            assertThat(gate.admits("quiet", TIMEOUT_MILLIS, nowNanos)).isTrue();
        }
        assertThat(gate.isOver(nowNanos)).isFalse();

        run(1_100, PEAK_PER_MILLI / 2, callers);
        assertThat(gate.isOver(nowNanos)).isTrue();
    }

    private void run(int millis, int offeredPerMilli, int callers) {
        for (long end = nowNanos + millis * MILLI; nowNanos < end; nowNanos += MILLI) {
            for (int read = 0; read < offeredPerMilli; read++) {
                int caller = offered++ % callers;
                if (gate.admits(caller, TIMEOUT_MILLIS, nowNanos)) {
                    open.add(caller);
                }
            }
            for (int read = 0; read < PEAK_PER_MILLI && !open.isEmpty(); read++) {
                gate.ended(open.remove(), true, nowNanos);
            }
        }
    }
}
