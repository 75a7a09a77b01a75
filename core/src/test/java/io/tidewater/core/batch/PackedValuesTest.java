package io.tidewater.core.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PackedValuesTest {
    @Test
    void oneDistanceBeyondTheBoundIsFoundAtAnyWidthAndPlace() {
        SplittableRandom random = new SplittableRandom(1);
        for (int width = 1; width <= Packing.MAX_WIDTH; width++) {
            long most = (1L << width) - 1;
            for (int count : new int[] {1, 2, 7, 8, 56, 57, 70}) {
                long span = random.nextBoolean() ? most - 1 : random.nextLong(most);
                long[] distances = random.longs(count, 0, span + 1)
                        .map(distance -> random.nextBoolean() ? span : distance)
                        .toArray();
                assertThat(exceeds(distances, width, span)).isFalse();
                for (int place = 0; place < count; place++) {
                    long[] spoilt = distances.clone();
                    spoilt[place] = random.nextBoolean() ? span + 1 : most;
                    assertThat(exceeds(spoilt, width, span)).isTrue();
                }
            }
        }
    }

    /** The distances lie between bits that are all set. */
    private static boolean exceeds(long[] distances, int width, long span) {
        BitSet bits = new BitSet();
        int size = 1 + Math.ceilDiv(distances.length * width, Byte.SIZE) + Long.BYTES;
        bits.set(0, Byte.SIZE * size);
        for (int bit = 0; bit < distances.length * width; bit++) {
            bits.set(Byte.SIZE + bit, (distances[bit / width] >>> (bit % width) & 1) == 1);
        }
        MemorySegment bytes = MemorySegment.ofArray(Arrays.copyOf(bits.toByteArray(), size));
        return PackedValues.anyExceeds(bytes, 1, width, distances.length, span);
    }
}
