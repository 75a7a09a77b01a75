package io.tidewater.columns.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.columns.vector.ValueRange;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BitPackingTest {
    private final Random random = new Random(1);

    @Test
    void aKeyOfASortedPageIsFoundWithinTwoMiniblocks() {
        long[] keys = LongStream.range(0, 4_096).map(row -> row / 3).toArray();
        BitPacking.Span span = BitPacking.searchDeltas(packed(keys, false), false, new ValueRange.Numbers(704, 704));
        assertThat(span.from()).isBetween(3 * 704 - 32, 3 * 704);
        assertThat(span.to()).isBetween(3 * 705, 3 * 705 + 32);
    }

    @Test
    void aSearchMissesNoValueAndAnyPartDecodesWhateverTheWidthsOrderAndOverflow() {
        for (int round = 0; round < 20_000; round++) {
            boolean narrow = random.nextBoolean();
            long[] values = someValues(round % 65, narrow);
            long one = values[random.nextInt(values.length)];
            long other = random.nextBoolean() ? one : values[random.nextInt(values.length)];
            ValueRange.Numbers wanted = new ValueRange.Numbers(Math.min(one, other), Math.max(one, other));
            int[] hits = IntStream.range(0, values.length)
                    .filter(row -> values[row] >= wanted.lower() && values[row] <= wanted.upper())
                    .toArray();

            BitPacking.Span span = BitPacking.searchDeltas(packed(values, narrow), narrow, wanted);
            assertThat(span.from()).isBetween(0, hits[0]);
            assertThat(span.to()).isBetween(hits[hits.length - 1] + 1, values.length);

            int skipped = random.nextInt(values.length);
            long[] rest = new long[values.length - skipped];
            BitPacking.readDeltas(packed(values, narrow), narrow, skipped, rest, 0, rest.length);
            assertThat(rest).isEqualTo(Arrays.copyOfRange(values, skipped, values.length));
        }
    }

    private long[] someValues(int width, boolean narrow) {
        long[] values = new long[1 + random.nextInt(400)];
        long top = narrow ? Integer.MAX_VALUE : Long.MAX_VALUE;
        long value = random.nextBoolean() ? random.nextLong() : top - random.nextInt(1_000);
        long least = random.nextBoolean() ? 0 : random.nextLong() >> random.nextInt(64);
        int fullOneIn = 1 + random.nextInt(20);
        for (int row = 0; row < values.length; row++) {
            long bits = random.nextInt(fullOneIn) == 0 ? -1 : random.nextLong();
            value += least + (width == 0 || row % 100 == 1 ? 0 : bits >>> (64 - width));
            value -= random.nextInt(500) == 0 ? random.nextInt(10_000) : 0;
            values[row] = narrow ? (int) value : value;
        }
        return values;
    }

    private static Bytes packed(long[] values, boolean narrow) {
        Bytes bytes = new Bytes();
        new BitPacking().writeDeltas(values, 0, values.length, narrow, bytes);
        bytes.at = 0;
        return bytes;
    }
}
