package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.columns.vector.ValueRange;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ParquetFiles;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The days that get files of their own in one merge or seal. */
final class Days {
    /** Stands for the day of a row without a time, beyond the range of real ones. */
    static final long NONE = ParquetFiles.OTHER_DAYS - 1L;

    private static final long MICROS_PER_DAY = 86_400_000_000L;
    private static final int MAX_UNCOUNTED = 32;

    /** Days that lie less than this far apart never share a slot. */
    private static final int SLOTS = 512;

    /** Ascending. {@link #NONE} and {@link ParquetFiles#OTHER_DAYS} come first, whether or not any row needs them. */
    private final long[] days;

    /** The place of one of the days in each slot, which spares nearly every row a search. */
    private final int[] slotPlaces = new int[SLOTS];

    private Days(long[] days) {
        this.days = days;
        for (int place = 0; place < days.length; place++) {
            slotPlaces[slotOf(days[place])] = place;
        }
    }

    /** Misra and Gries's count, which is exact until there are too many days, and then still finds all the heavy ones. */
    static Days count(List<Slice> slices, Column time) throws IOException {
        Tally tally = new Tally();
        ColumnValues times = new ColumnValues(false).reset(time.type());
        for (Slice slice : slices) {
            slice.open().get().load(time.fieldId(), times, () -> {
                for (int row = 0; row < times.size; row++) {
                    tally.add(of(times, row));
                }
                times.reset(time.type());
            });
            // A file that lacks the column adds its nulls without a call.
            times.reset(time.type());
        }
        LongStream heavy =
                tally.heavyDays(slices.stream().mapToLong(Slice::rowCount).sum());
        return listing(heavy.sorted());
    }

    /** Every day between the bounds of some times, if those are few enough to need no count. Otherwise null. */
    static @Nullable Days within(ValueRange times, Column time) {
        if (!(times instanceof ValueRange.Numbers(long lower, long upper))) {
            return null;
        }
        long first = of(time.type(), lower);
        long last = of(time.type(), upper);
        return last - first < MAX_UNCOUNTED ? listing(LongStream.rangeClosed(first, last)) : null;
    }

    static Days listing(LongStream ascending) {
        return new Days(LongStream.concat(LongStream.of(NONE, ParquetFiles.OTHER_DAYS), ascending)
                .toArray());
    }

    private static final class Tally {
        private final Map<Long, Long> rowsByDay = new HashMap<>();
        private boolean overflowed;

        // Rows are counted in their day's slot, and reach the map only when another day needs that.
        private final long[] slotDays = new long[SLOTS];
        private final long[] slotRows = new long[SLOTS];

        void add(long day) {
            int slot = slotOf(day);
            if (slotDays[slot] != day) {
                flush(slot);
                slotDays[slot] = day;
            }
            slotRows[slot]++;
        }

        LongStream heavyDays(long rowCount) {
            IntStream.range(0, SLOTS).forEach(this::flush);
            long leastRows = overflowed ? rowCount / ParquetFiles.MAX_DAYS : 0;
            rowsByDay.values().removeIf(rows -> rows < leastRows);
            return rowsByDay.keySet().stream().mapToLong(day -> day);
        }

        private void flush(int slot) {
            if (slotRows[slot] > 0 && slotDays[slot] != NONE) {
                rowsByDay.merge(slotDays[slot], slotRows[slot], Long::sum);
            }
            slotRows[slot] = 0;
            if (rowsByDay.size() > ParquetFiles.MAX_DAYS) {
                overflowed = true;
                long least = Collections.min(rowsByDay.values());
                rowsByDay.replaceAll((_, count) -> count - least);
                rowsByDay.values().removeIf(count -> count == 0);
            }
        }
    }

    private static int slotOf(long day) {
        return (int) day & (SLOTS - 1);
    }

    static long of(ColumnValues times, int row) {
        return times.nulls[row] ? NONE : of(times.type, times.words[row]);
    }

    static long of(ColumnType type, long time) {
        return type.kind() == ColumnType.Kind.DATE ? time : Math.floorDiv(time, MICROS_PER_DAY);
    }

    int size() {
        return days.length;
    }

    /** The number of the file that takes a day's rows. */
    int placeOf(long day) {
        int likely = slotPlaces[slotOf(day)];
        int place = days[likely] == day ? likely : Arrays.binarySearch(days, day);
        return place >= 0 ? place : Arrays.binarySearch(days, ParquetFiles.OTHER_DAYS);
    }

    long dayAt(int place) {
        return days[place];
    }
}
