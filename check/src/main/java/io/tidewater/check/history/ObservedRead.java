package io.tidewater.check.history;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** A row of the table whose primary key is (meter, slot). A batch's number decides its rows, which share many keys with its neighbours'. */
public record ObservedRead(int meter, int slot, int version, int feeder, int wh, boolean leaks) {
    public static final int METERS = 6;
    public static final int FEEDERS = 3;
    private static final int BATCH_ROWS = 8;

    public static List<ObservedRead> ofBatch(int number) {
        SplittableRandom random = new SplittableRandom(number);
        return Stream.generate(() -> new ObservedRead(
                        random.nextInt(METERS),
                        number / 4 + random.nextInt(3),
                        random.nextInt(3),
                        random.nextInt(FEEDERS),
                        random.nextInt(1_000_000),
                        random.nextBoolean()))
                .limit(BATCH_ROWS)
                .toList();
    }

    /** Stands for an answer's lines of numbers, in any order. */
    public static long hashOf(List<List<Long>> lines) {
        return lines.stream()
                .mapToLong(line ->
                        line.stream().reduce(1L, (hash, value) -> new SplittableRandom(hash + value).nextLong()))
                .sum();
    }
}
