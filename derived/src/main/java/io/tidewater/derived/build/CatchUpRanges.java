package io.tidewater.derived.build;

import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import java.util.stream.IntStream;

/**
 * The ranges of a table's history that a {@link CatchUp} has yet to make into pieces, and where their rows are.
 * Positions jump between epochs, so the ranges alone say nothing of how much work they hold.
 *
 * @param ranges one for each partition, if steps are to be taken of them
 * @param rows the parts of them in which every position may be a row
 */
record CatchUpRanges(PositionRanges ranges, PositionRanges rows) {
    static final CatchUpRanges EMPTY = new CatchUpRanges(PositionRanges.EMPTY, PositionRanges.EMPTY);

    long rowCount() {
        long count = 0;
        for (int range = 0; range < rows.size(); range++) {
            count += rows.through(range) - rows.after(range);
        }
        return count;
    }

    /** Of a range that spans epochs, only the last is counted. */
    static long rowsAtLeast(PositionRanges ranges) {
        return IntStream.range(0, ranges.size())
                .mapToLong(at -> Math.min(ranges.through(at) - ranges.after(at), Position.index(ranges.through(at))))
                .sum();
    }

    CatchUpRanges plus(CatchUpRanges other) {
        return new CatchUpRanges(ranges.plus(other.ranges), rows.plus(other.rows));
    }

    CatchUpRanges minus(PositionRanges done) {
        return new CatchUpRanges(ranges.minus(done), rows.minus(done));
    }

    CatchUpRanges only(PositionRanges wanted) {
        return minus(ranges.minus(wanted));
    }

    /** The first of each partition's ranges, as far as they are whole within so many rows together. */
    PositionRanges firstWithin(long maxRows) {
        PositionRanges.Builder taken = new PositionRanges.Builder();
        long leftRows = maxRows;
        int ended = -1;
        int run = 0;
        for (int range = 0; range < ranges.size(); range++) {
            int partition = ranges.partition(range);
            long count = 0;
            for (;
                    run < rows.size() && rows.partition(run) == partition && rows.through(run) <= ranges.through(range);
                    run++) {
                count += rows.through(run) - rows.after(run);
            }
            if (partition == ended || count > leftRows) {
                ended = partition;
            } else {
                taken.add(partition, ranges.after(range), ranges.through(range));
                leftRows -= count;
            }
        }
        return taken.build();
    }

    /** The same fraction of every partition, so that a piece holds rows of about the same age and can be pruned by time. */
    PositionRanges nextStep(long maxRows) {
        double fraction = Math.min(1, (double) maxRows / Math.max(1, rowCount()));
        PositionRanges.Builder step = new PositionRanges.Builder();
        int run = 0;
        for (int range = 0; range < ranges.size(); range++) {
            int partition = ranges.partition(range);
            int first = run;
            long count = 0;
            for (; run < rows.size() && rows.partition(run) == partition; run++) {
                count += rows.through(run) - rows.after(run);
            }
            long share = (long) Math.ceil(count * fraction);
            step.add(partition, ranges.after(range), share >= count ? ranges.through(range) : positionOf(first, share));
        }
        return step.build();
    }

    /** The position of the row that has this number, counting from 1 at the start of a run. */
    private long positionOf(int firstRun, long number) {
        long left = number;
        int run = firstRun;
        for (; left > rows.through(run) - rows.after(run); run++) {
            left -= rows.through(run) - rows.after(run);
        }
        return rows.after(run) + left;
    }
}
