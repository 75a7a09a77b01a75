package io.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.sim.Seeds;
import org.junit.jupiter.api.Test;

class ClusterSimulationTest {
    @Test
    void keepsThePromisesUnderRandomFaults() {
        ClusterSimulation.SEEDS.runFromProperties(60);
    }

    @Test
    void aSeedReplaysExactly() {
        Seeds seeds = ClusterSimulation.SEEDS;
        for (long seed = 1; seed <= 2; seed++) {
            assertThat(seeds.run(seed)).isEqualTo(seeds.run(seed)).isNotEqualTo(seeds.run(seed + 2));
        }
    }
}
