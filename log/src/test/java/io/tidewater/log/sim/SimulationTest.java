package io.tidewater.log.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SimulationTest {
    @Test
    void keepsThePromisesUnderRandomFaults() {
        Simulation.SEEDS.runFromProperties(300);
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 1; seed <= 5; seed++) {
            assertThat(Simulation.SEEDS.run(seed))
                    .isEqualTo(Simulation.SEEDS.run(seed))
                    .isNotEqualTo(Simulation.SEEDS.run(seed + 5));
        }
    }
}
