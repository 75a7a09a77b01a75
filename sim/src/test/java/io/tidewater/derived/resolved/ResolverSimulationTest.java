package io.tidewater.derived.resolved;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;

class ResolverSimulationTest {
    @Test
    void theListsAgreeWithTheDefinitionAtRandomCuts() {
        for (long seed = 1; seed <= 100; seed++) {
            assertThatCode(new ResolverSimulation(seed)::run)
                    .as("seed %d", seed)
                    .doesNotThrowAnyException();
        }
    }
}
