package io.tidewater.lake.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterClockTest {
    @Test
    void oneClockThatIsBehindDoesNotSetTheTimeOfADrop() {
        assertThat(ClusterClock.notPassed(List.of(1L, 1_000L, 1_001L), 3)).hasValue(1_000);
        assertThat(ClusterClock.notPassed(List.of(1_000L, 1L), 3))
                .as("with a node down")
                .hasValue(1_000);
        assertThat(ClusterClock.notPassed(List.of(9_000L, 1_000L, 1_001L), 3))
                .as("one ahead")
                .hasValue(1_001);
    }

    @Test
    void aMinorityOfClocksSetsNoTime() {
        assertThat(ClusterClock.notPassed(List.of(1L), 3))
                .as("only its own answers")
                .isEmpty();
        assertThat(ClusterClock.notPassed(List.of(1L, 2L), 5)).isEmpty();
        assertThat(ClusterClock.notPassed(List.of(1L, 2L, 1_000L), 5))
                .as("two behind and two down")
                .hasValue(1_000);
    }
}
