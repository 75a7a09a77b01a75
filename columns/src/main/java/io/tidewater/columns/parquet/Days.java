package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.Values;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ParquetFiles;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** The days that get files of their own in one merge. */
final class Days {
    /** Stands for the day of a row without a time, beyond the range of real ones. */
    static final long NONE = ParquetFiles.OTHER_DAYS - 1L;

    private static final long MICROS_PER_DAY = 86_400_000_000L;

    /** Ascending. {@link #NONE} and {@link ParquetFiles#OTHER_DAYS} come first, whether or not any row needs them. */
    private final long[] days;

    private Days(long[] days) {
        this.days = days;
    }

    /** Misra and Gries's count, which is exact until there are too many days, and then still finds all the heavy ones. */
    static Days count(List<Slice> slices, Column time) throws IOException {
        Map<Long, Long> rowsByDay = new HashMap<>();
        boolean[] overflowed = {false};
        Values times = new Values(false).reset(time.type());
        for (Slice slice : slices) {
            slice.open().get().load(time.fieldId(), times, () -> {
                for (int row = 0, end; row < times.size; row = end) {
                    long day = of(times, row);
                    end = row + 1;
                    while (end < times.size && of(times, end) == day) {
                        end++;
                    }
                    overflowed[0] |= day != NONE && add(rowsByDay, day, end - row);
                }
                times.reset(time.type());
            });
            // A file that lacks the column adds its nulls without a call.
            times.reset(time.type());
        }
        long leastRows =
                overflowed[0] ? slices.stream().mapToLong(Slice::rowCount).sum() / ParquetFiles.MAX_DAYS : 0;
        rowsByDay.values().removeIf(rows -> rows < leastRows);
        return new Days(LongStream.concat(
                        LongStream.of(NONE, ParquetFiles.OTHER_DAYS),
                        rowsByDay.keySet().stream().mapToLong(day -> day).sorted())
                .toArray());
    }

    /** Returns whether there were too many days. */
    private static boolean add(Map<Long, Long> rowsByDay, long day, long rows) {
        rowsByDay.merge(day, rows, Long::sum);
        if (rowsByDay.size() <= ParquetFiles.MAX_DAYS) {
            return false;
        }
        long least = Collections.min(rowsByDay.values());
        rowsByDay.replaceAll((_, count) -> count - least);
        rowsByDay.values().removeIf(count -> count == 0);
        return true;
    }

    static long of(Values times, int row) {
        if (times.nulls[row]) {
            return NONE;
        }
        long time = times.words[row];
        return times.type.kind() == ColumnType.Kind.DATE ? time : Math.floorDiv(time, MICROS_PER_DAY);
    }

    int size() {
        return days.length;
    }

    /** The number of the file that takes a day's rows. */
    int placeOf(long day) {
        int place = Arrays.binarySearch(days, day);
        return place >= 0 ? place : Arrays.binarySearch(days, ParquetFiles.OTHER_DAYS);
    }

    long dayAt(int place) {
        return days[place];
    }
}
