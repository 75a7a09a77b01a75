package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.lake.sim.Bug;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code -Dlake.seeds=N} runs more seeds, and {@code -Dlake.first_seed=S} starts at another. */
class HandoffSimulationTest {
    private static final int STEPS = 1_500;

    @Test
    void theInvariantsHoldUnderEveryFault() {
        long first = Long.getLong("lake.first_seed", 0);
        LongStream.range(first, first + Long.getLong("lake.seeds", 100))
                .parallel()
                .forEach(seed -> {
                    try {
                        new HandoffSimulation(seed, Bug.NONE).run(STEPS);
                    } catch (AssertionError | RuntimeException e) {
                        throw new AssertionError("Replay with -Dlake.first_seed=%d -Dlake.seeds=1".formatted(seed), e);
                    }
                });
    }

    @Test
    void aSeedReplays() {
        assertThat(new HandoffSimulation(7, Bug.NONE).run(STEPS))
                .isEqualTo(new HandoffSimulation(7, Bug.NONE).run(STEPS))
                .anyMatch(key -> key.endsWith("_1-n.parquet"));
    }

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void aPlantedBugIsCaught(Bug bug) {
        assertThatThrownBy(() -> LongStream.range(0, 20).forEach(seed -> new HandoffSimulation(seed, bug).run(STEPS)))
                .isInstanceOf(AssertionError.class);
    }
}
