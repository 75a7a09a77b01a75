package io.tidewater.log.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
    /** {@code -Dsim.first} and {@code -Dsim.seeds} choose other seeds. */
    @Test
    void keepsThePromisesUnderRandomFaults() {
        long first = Long.getLong("sim.first", 1);
        LongStream.range(first, first + Long.getLong("sim.seeds", 300))
                .parallel()
                .forEach(Simulation::run);
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 1; seed <= 5; seed++) {
            assertThat(Simulation.run(seed)).isEqualTo(Simulation.run(seed)).isNotEqualTo(Simulation.run(seed + 5));
        }
    }
}
