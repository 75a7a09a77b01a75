package io.tidewater.sim;

import org.junit.jupiter.api.Test;

class ColdStartSimulationTest {
    @Test
    void votersOnOldDisksLoseNoRowAndReviveNoKey() {
        ColdStartSimulation.SEEDS.runFromProperties(20);
    }
}
