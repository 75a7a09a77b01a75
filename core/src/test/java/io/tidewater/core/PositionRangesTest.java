package io.tidewater.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.wire.Records;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PositionRangesTest {
    private static final int PARTITIONS = 3;
    private static final int POSITIONS = 24;

    @Test
    void arithmeticAgreesWithSetsOfPositions() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 5_000; round++) {
            BitSet one = randomSet(random);
            BitSet other = randomSet(random);
            BitSet difference = (BitSet) one.clone();
            difference.andNot(other);
            BitSet both = (BitSet) one.clone();
            both.and(other);

            assertThat(ranges(one).minus(ranges(other))).isEqualTo(ranges(difference));
            assertThat(ranges(one).intersect(ranges(other))).isEqualTo(ranges(both));
            assertThat(ranges(difference).plus(ranges(both))).isEqualTo(ranges(one));
            assertThat(ranges(other).encloses(ranges(one))).isEqualTo(difference.isEmpty());
            assertThat(ranges(one).encloses(ranges(both))).isTrue();
            int bit = random.nextInt(PARTITIONS * POSITIONS);
            assertThat(ranges(one).contains(bit / POSITIONS, bit % POSITIONS + 1))
                    .isEqualTo(one.get(bit));
            if (!both.isEmpty()) {
                assertThatThrownBy(() -> ranges(one).plus(ranges(other))).isInstanceOf(IllegalStateException.class);
            }
        }
    }

    @Test
    void rangesCrossTheWire() {
        PositionRanges ranges = PositionRanges.between(new long[] {0, 5, 9}, new long[] {Position.of(3, 7), 5, 10});

        assertThat(ranges.size()).isEqualTo(2);
        assertThat(Records.fromBytes(Records.toBytes(ranges), PositionRanges.class))
                .isEqualTo(ranges);
    }

    private static BitSet randomSet(SplittableRandom random) {
        BitSet set = new BitSet();
        for (int run = random.nextInt(6); run > 0; run--) {
            int start = random.nextInt(PARTITIONS * POSITIONS);
            set.set(start, Math.min(PARTITIONS * POSITIONS, start + random.nextInt(20)));
        }
        return set;
    }

    private static PositionRanges ranges(BitSet set) {
        PositionRanges.Builder builder = new PositionRanges.Builder();
        set.stream().forEach(bit -> builder.add(bit / POSITIONS, bit % POSITIONS, bit % POSITIONS + 1));
        return builder.build();
    }
}
