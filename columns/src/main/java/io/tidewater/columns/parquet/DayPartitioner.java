package io.tidewater.columns.parquet;

import java.util.function.IntToLongFunction;
import java.util.function.LongToIntFunction;

/**
 * Assigns rows to output files by their days.
 *
 * @param placeOf gives the number of the file for a day's rows, which is below {@code count}
 * @param dayAt gives the day under which such a file is kept
 */
record DayPartitioner(int count, LongToIntFunction placeOf, IntToLongFunction dayAt) {
    static final DayPartitioner TOGETHER = new DayPartitioner(1, _ -> 0, _ -> Days.NONE);
}
