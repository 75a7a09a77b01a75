package io.tidewater.sim.edits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code -Dsim.first} and {@code -Dsim.seeds} choose other runs. */
class EditSimulationTest {
    private static final long FIRST = Long.getLong("sim.first", 1);
    private static final long SEEDS = Long.getLong("sim.seeds", 200);

    @Test
    void editsKeepTheirPromisesUnderFaults() {
        long edits = LongStream.range(FIRST, FIRST + SEEDS)
                .parallel()
                .map(seed -> {
                    try {
                        return new EditSimulation(seed, Bug.NONE).run();
                    } catch (AssertionError | RuntimeException e) {
                        throw new AssertionError("Replay it with -Dsim.first=%d -Dsim.seeds=1".formatted(seed), e);
                    }
                })
                .sum();

        assertThat(edits).as("Edits that were committed").isGreaterThan(5 * (SEEDS - 1));
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void eachPlantedBugBreaksAPromise(Bug bug) {
        assertThat(LongStream.rangeClosed(1, 1_000).parallel().anyMatch(seed -> breaksAPromise(seed, bug)))
                .isTrue();
    }

    private static boolean breaksAPromise(long seed, Bug bug) {
        try {
            new EditSimulation(seed, bug).run();
            return false;
        } catch (AssertionError _) {
            return true;
        }
    }
}
