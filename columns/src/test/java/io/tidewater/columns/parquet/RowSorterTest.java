package io.tidewater.columns.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.vector.ColumnValues;
import java.util.Comparator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowSorterTest {
    @Test
    void closeAndDistantKeysAreSortedStablyAlsoAtTheEndsOfTheirRange() {
        RowSorter sorter = new RowSorter();
        Random random = new Random(1);
        for (long least : new long[] {Long.MIN_VALUE, -500, Long.MAX_VALUE - 999}) {
            for (int span : new int[] {1, 7, 1_000, 1_990, 2_100, Integer.MAX_VALUE}) {
                long[] words =
                        random.longs(1_000, 0, span).map(step -> least + step).toArray();
                ColumnValues keys = new ColumnValues(false);
                keys.grow(words.length);
                System.arraycopy(words, 0, keys.words, 0, words.length);
                int[] order = new int[words.length];

                sorter.sort(keys, order);

                assertThat(order)
                        .isEqualTo(IntStream.range(0, words.length)
                                .boxed()
                                .sorted(Comparator.comparingLong(row -> words[row]))
                                .mapToInt(row -> row)
                                .toArray());
            }
        }
    }
}
