package io.tidewater.columns.parquet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts sorted rows into row groups and pages. Long values are counted where they lie, since sorting may put them all side by
 * side. Short ones cannot make a page very large, and count at their average.
 *
 * @param rowBytes a row's average, without its long values
 * @param longBytes gives those of the row at a place in the sorted order. Null if no row has any
 * @param rowLimit a row group has no more, even if they are small
 */
record RowGroupLayout(
        long rowBytes,
        @Nullable IntUnaryOperator longBytes,
        @Nullable TimeTiles tiles,
        long rowLimit) {
    private static final int GROUP_ROWS = 1 << 18;
    private static final long GROUP_BYTES = 32 << 20;
    private static final long PAGE_BYTES = 1 << 20;
    private static final int MIN_PAGE_ROWS = 64;

    RowGroupLayout(long rowBytes, @Nullable IntUnaryOperator longBytes) {
        this(rowBytes, longBytes, null);
    }

    RowGroupLayout(long rowBytes, @Nullable IntUnaryOperator longBytes, @Nullable TimeTiles tiles) {
        this(rowBytes, longBytes, tiles, GROUP_ROWS);
    }

    private int maxGroupRows() {
        return Math.clamp(Math.min(rowLimit, GROUP_BYTES / rowBytes), 1, GROUP_ROWS);
    }

    /** A row group for the file of a day. It has a page between each two breaks, which are places in the sorted order. */
    record Group(long day, int[] breaks) {
        int from() {
            return breaks[0];
        }

        int to() {
            return breaks[breaks.length - 1];
        }

        int rowCount() {
            return to() - from();
        }
    }

    List<Group> groups(long day, int from, int to) {
        int rows = to - from;
        int groupRows = Math.ceilDiv(rows, Math.ceilDiv(rows, maxGroupRows()));
        int pageRows = Math.clamp(PAGE_BYTES / rowBytes, MIN_PAGE_ROWS, PageValues.MAX_ROWS) & -MIN_PAGE_ROWS;
        int[] starts = breaks(from, to, groupRows, GROUP_BYTES);
        List<Group> groups = new ArrayList<>();
        for (int group = 0; group + 1 < starts.length; group++) {
            groups.add(new Group(day, pages(starts[group], starts[group + 1], pageRows)));
        }
        return groups;
    }

    private int[] pages(int from, int to, int maxRows) {
        if (tiles == null) {
            return breaks(from, to, maxRows, PAGE_BYTES);
        }
        IntStream.Builder all = IntStream.builder().add(from);
        for (int start = from, end; start < to; start = end) {
            end = tiles.endOf(start, to);
            int evenRows = Math.ceilDiv(end - start, Math.ceilDiv(end - start, maxRows));
            Arrays.stream(breaks(start, end, evenRows, PAGE_BYTES)).skip(1).forEach(all);
        }
        return all.build().toArray();
    }

    private int[] breaks(int from, int to, int maxRows, long maxLongBytes) {
        if (longBytes == null) {
            return IntStream.rangeClosed(0, Math.ceilDiv(to - from, maxRows))
                    .map(number -> Math.min(to, from + number * maxRows))
                    .toArray();
        }
        IntStream.Builder breaks = IntStream.builder().add(from);
        long bytes = 0;
        for (int start = from, place = from; place < to; place++) {
            int more = longBytes.applyAsInt(place);
            if (place - start == maxRows || (place > start && bytes + more > maxLongBytes)) {
                breaks.add(place);
                start = place;
                bytes = 0;
            }
            bytes += more;
        }
        return breaks.add(to).build().toArray();
    }
}
