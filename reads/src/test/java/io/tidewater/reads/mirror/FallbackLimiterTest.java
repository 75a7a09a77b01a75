package io.tidewater.reads.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FallbackLimiterTest {
    private static final long MILLI = 1_000_000;

    @ParameterizedTest
    @CsvSource({"3, 240", "48, 30", "300, 30"})
    void aFloodOnEveryNodePassesAtARateThatTheWholeClusterCanCarry(int nodes, long perSecond) {
        FallbackLimiter fallbackLimiter = new FallbackLimiter(() -> nodes, () -> nodes, 0);

        assertThat(LongStream.range(0, 1_000).filter(_ -> fallbackLimiter.tryPass(0)))
                .hasSize(128);
        long passed = LongStream.range(0, 300_000)
                .filter(millis -> fallbackLimiter.tryPass(millis * MILLI))
                .count();

        assertThat(passed * nodes / 300).isBetween(perSecond - 1, perSecond + 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 48, 300})
    void theLateReadsThatLeaveAtOnceDoNotGrowWithTheCluster(int nodes) {
        FallbackLimiter fallbackLimiter = new FallbackLimiter(() -> nodes, () -> nodes, 0);

        assertThat(nodes
                        * LongStream.range(0, 1_000)
                                .filter(_ -> fallbackLimiter.tryPassLate(0))
                                .count())
                .isBetween(300L, 384L);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 48, 300})
    void aSeldomReadIsNeverHeldBack(int nodes) {
        FallbackLimiter fallbackLimiter = new FallbackLimiter(() -> nodes, () -> nodes, 0);

        assertThat(LongStream.range(0, 100).mapToObj(read -> fallbackLimiter.tryPass(read * nodes * 34 * MILLI)))
                .containsOnly(true);
    }
}
