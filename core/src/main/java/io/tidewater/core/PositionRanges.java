package io.tidewater.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * An immutable set of position ranges {@code (after, through]} in the partitions of one table, sorted by partition and
 * position. Ranges that touch are joined, and none is empty or overlaps another.
 *
 * <p>Positions jump at each new epoch, so a range is tied to its predecessor by {@code after == previous through},
 * never by counting rows.
 */
public final class PositionRanges {
    public static final PositionRanges EMPTY = new PositionRanges(new long[0]);

    /** Partition, after and through of each range. */
    private final long[] triples;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    private PositionRanges(long[] triples) {
        this.triples = triples;
    }

    public static PositionRanges of(int partition, long after, long through) {
        return new Builder().add(partition, after, through).build();
    }

    /** The ranges between two cuts' positions. Partitions where {@code through} is not ahead add nothing. */
    public static PositionRanges between(long[] after, long[] through) {
        Builder builder = new Builder(through.length);
        for (int partition = 0; partition < through.length; partition++) {
            builder.add(partition, Cut.at(after, partition), through[partition]);
        }
        return builder.build();
    }

    /** All of each partition, up to its position. */
    public static PositionRanges upTo(long[] positions) {
        return between(new long[positions.length], positions);
    }

    @JsonValue
    private long[] triples() {
        return triples;
    }

    public int size() {
        return triples.length / 3;
    }

    public boolean isEmpty() {
        return triples.length == 0;
    }

    public int partition(int range) {
        return (int) triples[3 * range];
    }

    public long after(int range) {
        return triples[3 * range + 1];
    }

    public long through(int range) {
        return triples[3 * range + 2];
    }

    public boolean contains(int partition, long position) {
        int low = 0;
        int high = size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (endsBefore(middle, partition, position)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < size() && partition(low) == partition && after(low) < position;
    }

    /** Whether every position of the others is among these. */
    public boolean encloses(PositionRanges others) {
        for (int range = 0, mine = 0; range < others.size(); range++) {
            while (mine < size() && endsBefore(mine, others.partition(range), others.through(range))) {
                mine++;
            }
            if (mine == size() || partition(mine) != others.partition(range) || after(mine) > others.after(range)) {
                return false;
            }
        }
        return true;
    }

    /** Whether no range passes the given positions. */
    public boolean liesWithin(long[] positions) {
        for (int range = 0; range < size(); range++) {
            if (through(range) > positions[partition(range)]) {
                return false;
            }
        }
        return true;
    }

    /** Moves positions to the ends of these ranges if each starts exactly at them. Otherwise it changes nothing and returns false. */
    public boolean advance(long[] positions) {
        for (int range = 0; range < size(); range++) {
            if (positions[partition(range)] != after(range)) {
                return false;
            }
        }
        for (int range = 0; range < size(); range++) {
            positions[partition(range)] = through(range);
        }
        return true;
    }

    /**
     * Adds ranges that must be new.
     *
     * @throws IllegalStateException if the two overlap, which would count a row twice
     */
    public PositionRanges plus(PositionRanges other) {
        if (isEmpty() || other.isEmpty()) {
            return isEmpty() ? other : this;
        }
        // Mostly the ones go on where the others end, and the sum has no more ranges than either.
        Builder sum = new Builder(Math.max(size(), other.size()));
        int mine = 0;
        int theirs = 0;
        while (mine < size() || theirs < other.size()) {
            if (theirs == other.size()
                    || (mine < size() && endsBefore(mine, other.partition(theirs), other.through(theirs)))) {
                sum.add(partition(mine), after(mine), through(mine));
                mine++;
            } else {
                sum.add(other.partition(theirs), other.after(theirs), other.through(theirs));
                theirs++;
            }
        }
        return sum.finish();
    }

    public PositionRanges minus(PositionRanges other) {
        if (other.isEmpty()) {
            return this;
        }
        Builder rest = new Builder(size());
        int first = 0;
        for (int range = 0; range < size(); range++) {
            int partition = partition(range);
            long after = after(range);
            while (first < other.size() && other.endsBefore(first, partition, after)) {
                first++;
            }
            for (int hole = first;
                    hole < other.size() && other.partition(hole) == partition && other.after(hole) < through(range);
                    hole++) {
                rest.add(partition, after, other.after(hole));
                after = Math.max(after, other.through(hole));
            }
            rest.add(partition, after, through(range));
        }
        return rest.finish();
    }

    public PositionRanges intersect(PositionRanges other) {
        return minus(minus(other));
    }

    public PositionRanges onlyPartitions(IntPredicate keep) {
        Builder kept = new Builder();
        for (int range = 0; range < size(); range++) {
            if (keep.test(partition(range))) {
                kept.add(partition(range), after(range), through(range));
            }
        }
        return kept.build();
    }

    private boolean endsBefore(int range, int partition, long position) {
        return partition(range) < partition || (partition(range) == partition && through(range) < position);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof PositionRanges ranges && Arrays.equals(triples, ranges.triples);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(triples);
    }

    @Override
    public String toString() {
        return IntStream.range(0, Math.min(size(), 8))
                .mapToObj(range -> "%s:(%s, %s]".formatted(partition(range), after(range), through(range)))
                .collect(Collectors.joining(", ", "{", size() > 8 ? ", and %s more}".formatted(size() - 8) : "}"));
    }

    /** Takes ranges in order of partition and position. */
    public static final class Builder {
        private long[] triples;
        private int length;

        public Builder() {
            this(4);
        }

        private Builder(int expectedRanges) {
            triples = new long[3 * Math.max(1, expectedRanges)];
        }

        public Builder add(int partition, long after, long through) {
            if (through <= after) {
                return this;
            }
            if (length > 0 && triples[length - 3] >= partition) {
                if (triples[length - 3] > partition || triples[length - 1] > after) {
                    throw new IllegalStateException("Range %s:(%s, %s] overlaps or precedes one that ends at %s:%s"
                            .formatted(partition, after, through, triples[length - 3], triples[length - 1]));
                }
                if (triples[length - 1] == after) {
                    triples[length - 1] = through;
                    return this;
                }
            }
            if (length == triples.length) {
                triples = Arrays.copyOf(triples, length * 2);
            }
            triples[length++] = partition;
            triples[length++] = after;
            triples[length++] = through;
            return this;
        }

        public PositionRanges build() {
            return new PositionRanges(Arrays.copyOf(triples, length));
        }

        /** For a builder that is not used again. */
        private PositionRanges finish() {
            return length == triples.length ? new PositionRanges(triples) : build();
        }
    }
}
