package io.tidewater.scan.split;

import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.task.Part;
import io.tidewater.scan.worker.LocalTables.Sample;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** How a column's values are spread, going by the bounds of its pages. Within a page they are taken to be even. */
public record KeySpread(List<Sample> pages) {
    private static final int MANY_BOUNDS = 64;
    private static final int WIDE_PAGE = 32;

    /** Up to this many ranges with about as many rows each. A value that has more than its share leaves fewer. */
    public List<Part> ranges(int count, ColumnType type) {
        double total = pages.stream().mapToDouble(Sample::rows).sum();
        return Part.ranges(IntStream.range(1, pages.isEmpty() ? 1 : count)
                .mapToLong(index -> firstWithRowsBelow(total * index / count))
                .filter(start -> Part.canStartAt(start, type))
                .sorted()
                .distinct()
                .boxed()
                .toList());
    }

    /**
     * Whether it seems to have more values than this. Few values come up again and again as bounds. So do those of files that each hold
     * every key, but then there are many bounds, and each page spans many values.
     */
    public boolean hasMoreValuesThan(long count) {
        long bounds = pages.stream()
                .flatMapToLong(page -> LongStream.of(page.lower(), page.upper()))
                .distinct()
                .count();
        long widePages = pages.stream()
                .filter(page -> distance(page.lower(), page.upper()) >= WIDE_PAGE)
                .count();
        return !pages.isEmpty()
                && (double) greatest() - least() > count
                && (2 * bounds > pages.size() || (bounds >= MANY_BOUNDS && 2 * widePages > pages.size()));
    }

    private long firstWithRowsBelow(double rows) {
        long low = least();
        for (long high = greatest(); low < high; ) {
            long middle = low + ((high - low) >>> 1);
            if (rowsBelow(middle) >= rows) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private double rowsBelow(long value) {
        double rows = 0;
        for (Sample page : pages) {
            if (value > page.lower()) {
                rows += page.rows()
                        * (value > page.upper()
                                ? 1
                                : distance(page.lower(), value) / (distance(page.lower(), page.upper()) + 1));
            }
        }
        return rows;
    }

    private static double distance(long from, long to) {
        return to - from >= 0 ? (double) (to - from) : (double) to - (double) from;
    }

    private long least() {
        return pages.stream().mapToLong(Sample::lower).min().orElseThrow();
    }

    private long greatest() {
        return pages.stream().mapToLong(Sample::upper).max().orElseThrow();
    }
}
