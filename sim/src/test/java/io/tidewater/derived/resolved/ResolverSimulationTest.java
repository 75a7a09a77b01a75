package io.tidewater.derived.resolved;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResolverSimulationTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theListsAgreeWithTheDefinitionAtRandomCuts(boolean hasEdits) {
        for (long seed = 1; seed <= 100; seed++) {
            assertThatCode(new ResolverSimulation(seed, hasEdits)::run)
                    .as("seed %d", seed)
                    .doesNotThrowAnyException();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {127, 2167})
    void piecesThatHaveLostTheirContestedRowsLeaveNoWrongOrMissingDeath(long seed) {
        assertThatCode(new ResolverSimulation(seed, true)::run).doesNotThrowAnyException();
    }
}
