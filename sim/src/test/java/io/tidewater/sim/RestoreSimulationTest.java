package io.tidewater.sim;

import org.junit.jupiter.api.Test;

class RestoreSimulationTest {
    @Test
    void survivorsAndSecondClustersLoseNoRow() {
        RestoreSimulation.SEEDS.runFromProperties(60);
    }

    @Test
    void backupsAndMissingObjectsLoseNoRowAndReuseNoName() {
        EraSimulation.SEEDS.runFromProperties(30);
    }
}
