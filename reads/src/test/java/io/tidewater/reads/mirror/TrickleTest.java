package io.tidewater.reads.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrickleTest {
    private static final long MILLI = 1_000_000;

    @ParameterizedTest
    @ValueSource(ints = {3, 48, 300})
    void aFloodOnEveryNodePassesAtTheSameRateInAClusterOfAnySize(int nodes) {
        Trickle trickle = new Trickle(() -> nodes, 0);

        long passed = LongStream.range(0, 300_000)
                .filter(millis -> trickle.tryPass(millis * MILLI))
                .count();

        assertThat(passed * nodes / 300).isBetween(29L, 31L);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 48, 300})
    void aSeldomReadIsNeverHeldBack(int nodes) {
        Trickle trickle = new Trickle(() -> nodes, 0);

        assertThat(LongStream.range(0, 100).mapToObj(read -> trickle.tryPass(read * nodes * 34 * MILLI)))
                .containsOnly(true);
    }
}
