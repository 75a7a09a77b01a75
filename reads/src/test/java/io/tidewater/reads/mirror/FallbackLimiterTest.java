package io.tidewater.reads.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FallbackLimiterTest {
    private static final long MILLI = 1_000_000;

    @ParameterizedTest
    @ValueSource(ints = {3, 48, 300})
    void aFloodOnEveryNodePassesAtTheSameRateInAClusterOfAnySize(int nodes) {
        FallbackLimiter fallbackLimiter = new FallbackLimiter(() -> nodes, 0);

        long passed = LongStream.range(0, 300_000)
                .filter(millis -> fallbackLimiter.tryPass(millis * MILLI))
                .count();

        assertThat(passed * nodes / 300).isBetween(29L, 31L);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 48, 300})
    void aSeldomReadIsNeverHeldBack(int nodes) {
        FallbackLimiter fallbackLimiter = new FallbackLimiter(() -> nodes, 0);

        assertThat(LongStream.range(0, 100).mapToObj(read -> fallbackLimiter.tryPass(read * nodes * 34 * MILLI)))
                .containsOnly(true);
    }
}
