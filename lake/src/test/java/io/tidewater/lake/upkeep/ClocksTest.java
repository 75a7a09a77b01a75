package io.tidewater.lake.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ClocksTest {
    @Test
    void oneClockThatIsBehindDoesNotSetTheTimeOfADrop() {
        assertThat(Clocks.middle(List.of(1L, 1_000L, 1_001L))).isEqualTo(1_000);
        assertThat(Clocks.middle(List.of(1_000L, 1L))).as("with a node down").isEqualTo(1_000);
        assertThat(Clocks.middle(List.of(9_000L, 1_000L, 1_001L)))
                .as("one ahead")
                .isEqualTo(1_001);
    }
}
