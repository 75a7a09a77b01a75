package io.tidewater.scan.split;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RowNumbersTest {
    @Test
    void theRunsThatFinishHaveEachNumberOnce() {
        for (int seed = 0; seed < 500; seed++) {
            Random random = new Random(seed);
            RowNumbers numbers = new RowNumbers();
            int[] sizes = random.ints(4, 1, 40).toArray();
            List<List<Long>> drawn = Stream.<List<Long>>generate(ArrayList::new)
                    .limit(sizes.length)
                    .toList();
            int total = Arrays.stream(sizes).sum();
            while (drawn.stream().mapToInt(List::size).sum() < total) {
                int part = random.nextInt(sizes.length);
                int left = sizes[part] - drawn.get(part).size();
                if (left == 0) {
                    numbers.keep(part);
                } else if (random.nextInt(5) == 0) {
                    assertThat(numbers.takeBack(part)).isEqualTo(left < sizes[part]);
                    drawn.get(part).clear();
                } else {
                    numbers.draw(part, random.nextInt(left) + 1)
                            .forEach(range -> LongStream.range(range.first(), range.first() + range.count())
                                    .forEach(drawn.get(part)::add));
                }
            }

            assertThat(drawn.stream().flatMap(List::stream).sorted())
                    .as("seed %s", seed)
                    .containsExactlyElementsOf(
                            LongStream.range(0, total).boxed().toList());
            assertThat(numbers.hasGap()).isFalse();
            assertThat(numbers.end()).isEqualTo(total);
        }
    }

    @Test
    void aSecondRunWithFewerRowsLeavesAGap() {
        RowNumbers numbers = new RowNumbers();
        numbers.draw(1, 10);
        numbers.takeBack(1);

        assertThat(numbers.draw(2, 9)).containsExactly(new PartSink.Range(0, 9));
        assertThat(numbers.hasGap()).isTrue();
    }
}
