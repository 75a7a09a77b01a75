package io.tidewater.columns.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.columns.vector.Extent;
import java.util.Arrays;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class PackingTest {
    @Test
    void aSearchGivesExactlyTheSoughtValuesThoughTheyRiseFallOrWrap() {
        Random random = new Random(1);
        int shortened = 0;
        for (int page = 0; page < 20_000; page++) {
            boolean narrow = random.nextBoolean();
            long[] written = new long[1 + random.nextInt(400)];
            long step = 1L << random.nextInt(random.nextBoolean() ? 6 : 34);
            long value = random.nextBoolean() ? -100 : (narrow ? Integer.MAX_VALUE : Long.MAX_VALUE) - 50 * step;
            for (int row = 0; row < written.length; row++) {
                value += random.nextInt(300) == 0 ? -40 * step : page % 2 + random.nextLong(step);
                written[row] = narrow ? (int) value : value;
            }
            Bytes bytes = new Bytes();
            new Packing().writeDeltas(written, 0, written.length, narrow, bytes);
            long one = written[random.nextInt(written.length)];
            long other = random.nextBoolean() ? one : written[random.nextInt(written.length)];
            Extent.Numbers sought = new Extent.Numbers(Math.min(one, other), Math.max(one, other));
            int skipped = random.nextBoolean() ? 0 : random.nextInt(written.length);
            long[] expected = Arrays.copyOfRange(written, skipped, written.length);
            long[] read = new long[expected.length];

            bytes.at = 0;
            Packing.readDeltas(bytes, narrow, skipped, read, 0, read.length, sought);

            LongUnaryOperator ifSought = word -> word >= sought.lower() && word <= sought.upper() ? word : sought.lower() - 1;
            assertThat(Arrays.stream(read).map(ifSought).toArray())
                    .isEqualTo(Arrays.stream(expected).map(ifSought).toArray());
            shortened += Arrays.equals(read, expected) ? 0 : 1;
        }
        assertThat(shortened).isGreaterThan(5_000);
    }
}
