package io.tidewater.core;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * The rows that retention has removed from a table. A floor removes the rows before its time, but only up to the positions
 * at which it was set, so nothing that is written later falls under it. Rows without a time are never removed.
 *
 * @param all latest time first. There is one, unless retention has been lengthened or clocks have been set back
 */
public record Floors(List<Floor> all) {
    public static final Floors NONE = new Floors(List.of());

    /** A table has no more, and so has no cut. */
    public static final int MAX_COUNT = 16;

    /** What {@link #highest} gives without a floor. No time lies before it. */
    public static final long NO_TIME = Long.MIN_VALUE;

    /**
     * @param time in microseconds since 1970, unless {@link #inUnit converted}
     * @param through by partition, the last position that it applies to. Nobody changes the array
     */
    public record Floor(long time, long[] through) {
        /** Whether it removes every row that the other does. */
        public boolean includes(Floor other) {
            for (int partition = 0; partition < other.through.length; partition++) {
                if (Cut.at(through, partition) < other.through[partition]) {
                    return false;
                }
            }
            return time >= other.time;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Floor floor && time == floor.time && Arrays.equals(through, floor.through);
        }

        @Override
        public int hashCode() {
            return Long.hashCode(time);
        }
    }

    public Floors {
        all = all.stream()
                .sorted(Comparator.comparingLong(Floor::time).reversed())
                .toList();
    }

    public static Floors of(long time, long[] through) {
        return time == NO_TIME ? NONE : new Floors(List.of(new Floor(time, through)));
    }

    public boolean isEmpty() {
        return all.isEmpty();
    }

    /** No row of this time or later is removed. */
    public long highest() {
        return all.isEmpty() ? NO_TIME : all.getFirst().time;
    }

    public boolean removes(int partition, long position, long time) {
        return mayRemove(partition, partition, position, time);
    }

    /** False if no row is removed that lies in these partitions, at this position or later, and at this time or later. */
    public boolean mayRemove(int firstPartition, int lastPartition, long leastPosition, long leastTime) {
        for (int index = 0; index < all.size() && leastTime < all.get(index).time; index++) {
            long[] through = all.get(index).through;
            for (int partition = firstPartition;
                    partition <= Math.min(lastPartition, through.length - 1);
                    partition++) {
                if (leastPosition <= through[partition]) {
                    return true;
                }
            }
        }
        return false;
    }

    /** False if no row of these ranges is removed, as for all that were not yet durable when the last floor was set. */
    public boolean mayRemove(PositionRanges ranges) {
        for (int range = 0; !all.isEmpty() && range < ranges.size(); range++) {
            if (removes(ranges.partition(range), ranges.after(range) + 1, NO_TIME)) {
                return true;
            }
        }
        return false;
    }

    /** The part of the ranges in which any row may be removed. */
    public PositionRanges coveredPartOf(PositionRanges ranges) {
        return ranges.minus(keepingBefore(NO_TIME, ranges));
    }

    /** The part of the ranges in which rows before this time may be left. */
    public PositionRanges keepingBefore(long time, PositionRanges ranges) {
        PositionRanges left = ranges;
        for (Floor floor : all) {
            left = floor.time >= time ? left.minus(PositionRanges.upTo(floor.through)) : left;
        }
        return left;
    }

    /** The time before which these remove rows of the ranges that {@code earlier} keep, or {@link #NO_TIME}. */
    public long highestBeyond(Floors earlier, PositionRanges ranges) {
        for (Floor floor : equals(earlier) ? NONE.all : all) {
            PositionRanges under = ranges.intersect(PositionRanges.upTo(floor.through));
            if (!earlier.keepingBefore(floor.time, under).isEmpty()) {
                return floor.time;
            }
        }
        return NO_TIME;
    }

    /** Removes what either does. */
    public Floors plus(Floors others) {
        List<Floor> needed = new ArrayList<>();
        Stream.concat(all.stream(), others.all.stream()).forEach(floor -> {
            if (needed.stream().noneMatch(kept -> kept.includes(floor))) {
                needed.removeIf(floor::includes);
                needed.add(floor);
            }
        });
        return new Floors(needed);
    }

    /** The same floors for a time column that does not count microseconds. */
    public Floors inUnit(LongUnaryOperator fromMicros) {
        return new Floors(all.stream()
                .map(floor -> new Floor(fromMicros.applyAsLong(floor.time), floor.through))
                .toList());
    }
}
