package io.tidewater.cli.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the marked rows of one column are totals, wherever they stand. A marked row adds up if it holds the sum
 * of the run of unmarked rows above it or below it, or of all those above it. They are totals if at least half add up.
 */
final class Subtotals {
    /** A spreadsheet adds up more digits than it shows. */
    private static final double TOLERANCE = 1e-3;

    private static final int MAX_ADDENDS_BY_CHANCE = 3;

    /** Counts up to this are ordinary in any column. */
    private static final double SMALL = 9;

    /** Unmarked rows that follow each other. */
    private static final class Run {
        double sum;
        long addends;
        double largest;

        void add(Run later) {
            sum += later.sum;
            addends += later.addends;
            largest = Math.max(largest, later.largest);
        }

        /** How many of its numbers add up to this one: all or none. */
        long addendsOf(double total) {
            return agree(sum, total) ? addends : 0;
        }
    }

    private record Mark(FileRow row, double number, Run below) {}

    /** What one chunk of the file holds. Chunks are read side by side, and then judged in order. */
    static final class Chunk {
        private final Run first = new Run();
        private final List<Mark> marks = new ArrayList<>();
        private Run last = first;

        void add(FileRow row, double number, boolean isMarked) {
            if (isMarked) {
                last = new Run();
                marks.add(new Mark(row, number, last));
            } else if (number != 0) {
                last.sum += number;
                last.addends++;
                last.largest = Math.max(last.largest, Math.abs(number));
            }
        }
    }

    /**
     * The first row that adds up, and how many do.
     *
     * @param couldBeChance whether they are small counts like the column's others, or one ordinary sum of few rows, as the 3 after 1 and 2
     */
    record Found(FileRow first, long count, boolean couldBeChance) {}

    private final Run whole = new Run();
    private Run run = new Run();

    /** The last marked row, which waits for the end of the run below it. */
    private @Nullable Mark open;

    private long addendsAboveOpen;
    private @Nullable Mark first;
    private long addendsOfFirst;
    private double largestMatch;
    private long matches;
    private long misses;

    void append(Chunk chunk) {
        run.add(chunk.first);
        for (Mark mark : chunk.marks) {
            judgeOpen();
            whole.add(run);
            addendsAboveOpen = Math.max(run.addendsOf(mark.number), whole.addendsOf(mark.number));
            open = mark;
            run = mark.below;
        }
    }

    /** Call it after the last chunk. */
    Optional<Found> finish() {
        judgeOpen();
        if (first == null || matches < misses) {
            return Optional.empty();
        }
        double largest = Math.max(whole.largest, run.largest);
        boolean isLone = matches == 1 && addendsOfFirst <= MAX_ADDENDS_BY_CHANCE;
        double ordinary = isLone ? Math.max(SMALL, largest) : Math.min(SMALL, largest);
        return Optional.of(new Found(first.row, matches, largestMatch <= ordinary));
    }

    /** A zero, or a copy of a single row, says nothing either way. */
    private void judgeOpen() {
        if (open != null && open.number != 0) {
            long addends = Math.max(addendsAboveOpen, run.addendsOf(open.number));
            largestMatch = Math.max(largestMatch, addends > 1 ? Math.abs(open.number) : 0);
            if (addends == 0) {
                misses++;
            } else if (addends > 1 && matches++ == 0) {
                first = open;
                addendsOfFirst = addends;
            }
        }
        open = null;
    }

    /** Whole numbers must add up exactly. */
    static boolean agree(double sum, double shown) {
        double error = Math.abs(sum - shown);
        return error < TOLERANCE * Math.abs(shown)
                && (error == 0 || sum != Math.rint(sum) || shown != Math.rint(shown));
    }
}
