package io.tidewater.columns.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DivisorTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 7, 1_024, 1_000_000, 60_000_000, 86_400_000_000L, (1L << 61) - 1, 1L << 61})
    void itRoundsDownOnBothSidesOfEveryMultiple(long step) {
        Divisor divisor = new Divisor(step);
        SplittableRandom random = new SplittableRandom(step);
        LongStream multiples = LongStream.range(0, 20_000)
                .map(index -> Math.floorDiv(random.nextLong() >> (2 + index % 62), step) * step);

        assertThat(LongStream.concat(multiples, LongStream.of(-1L << 61, 1L << 61))
                        .flatMap(multiple -> LongStream.rangeClosed(multiple - 1, multiple + 1))
                        .filter(Divisor::isOrdinary)
                        .filter(value -> divisor.floorOf(value) != Math.floorDiv(value, step)))
                .isEmpty();
    }
}
