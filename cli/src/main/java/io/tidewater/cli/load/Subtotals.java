package io.tidewater.cli.load;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the marked rows of one column are totals, wherever they stand. A marked row adds up if it holds the sum
 * of the run of unmarked rows above it or below it, or of all those above it. They are totals if at least half add up.
 */
final class Subtotals {
    /** What marks a row. The more it says, the less the row's number must prove. */
    enum Sign {
        /** The number need only be nearer to the sum than to the largest part. */
        LABEL,
        /** Even small parts may have been rounded to whole numbers. */
        MENTION,
        EMPTY_FIRST_FIELD,
        /** Ordinary rows have them too, so one round sum is too little. */
        EMPTY_FIELD
    }

    /** A spreadsheet adds up more digits than it shows. */
    private static final double TOLERANCE = 1e-3;

    private static final double TOLERANCE_OF_ROUNDED = 0.025;
    private static final int MAX_ADDENDS_BY_CHANCE = 3;

    /** Counts up to this are ordinary in any column. */
    private static final double SMALL = 9;

    /** Numbers that follow each other. */
    static final class Run {
        private double sum;
        private long addends;
        private double largest;

        void add(double number) {
            if (number != 0) {
                sum += number;
                addends++;
                largest = Math.max(largest, Math.abs(number));
            }
        }

        void add(Run later) {
            sum += later.sum;
            addends += later.addends;
            largest = Math.max(largest, later.largest);
        }

        /** How many of its numbers add up to this one: all or none. Without a sign, whole numbers must do so exactly. */
        long addendsOf(double total, @Nullable Sign sign) {
            double error = Math.abs(sum - total);
            double size = Math.abs(total);
            boolean areWhole = sum == Math.rint(sum) && total == Math.rint(total);
            double tolerance = areWhole && sign == Sign.MENTION ? TOLERANCE_OF_ROUNDED : TOLERANCE;
            boolean isClose = error < tolerance * size && (!areWhole || (sign != null && 2 * error <= addends));
            boolean isNearerToSum = error < Math.abs(size - largest);
            return error == 0 || (isNearerToSum && (isClose || sign == Sign.LABEL)) ? addends : 0;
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
            } else {
                last.add(number);
            }
        }
    }

    /** The first row that adds up, and how many do. */
    record Found(FileRow first, long count) {}

    private final Sign sign;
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
    private @Nullable FileRow firstMarked;
    private final Run marked = new Run();

    Subtotals(Sign sign) {
        this.sign = sign;
    }

    void append(Chunk chunk) {
        run.add(chunk.first);
        for (Mark mark : chunk.marks) {
            judgeOpen();
            whole.add(run);
            addendsAboveOpen = Math.max(run.addendsOf(mark.number, sign), whole.addendsOf(mark.number, sign));
            open = mark;
            run = mark.below;
            firstMarked = firstMarked == null ? mark.row : firstMarked;
            marked.add(mark.number);
        }
    }

    /** Call it once, after the last chunk. */
    Optional<Found> finish() {
        judgeOpen();
        whole.add(run);
        if (first != null && matches >= misses && (sign == Sign.LABEL || !couldBeChance())) {
            return Optional.of(new Found(first.row, matches));
        }
        // Statistics list their totals apart from the parts.
        return firstMarked != null
                        && sign == Sign.LABEL
                        && marked.largest > Math.max(SMALL, whole.largest)
                        && whole.addendsOf(marked.sum, Sign.MENTION) > marked.addends
                ? Optional.of(new Found(firstMarked, marked.addends))
                : Optional.empty();
    }

    /** Whether the sums are small counts like the column's others, or one ordinary sum of few rows, as the 3 after 1 and 2. */
    private boolean couldBeChance() {
        if (sign == Sign.EMPTY_FIELD && matches < misses + 2 && isRound(largestMatch)) {
            return true;
        }
        boolean isLone = matches == 1 && addendsOfFirst <= MAX_ADDENDS_BY_CHANCE;
        return largestMatch <= (isLone ? Math.max(SMALL, whole.largest) : Math.min(SMALL, whole.largest));
    }

    /** A sum of one or two digits apart from its last zeros, such as 3 or 250, often comes by chance. */
    static boolean isRound(double sum) {
        return BigDecimal.valueOf(sum).stripTrailingZeros().precision() <= 2;
    }

    /** A zero says nothing either way, and neither does a copy of a single row, unless it is labelled. */
    private void judgeOpen() {
        if (open != null && open.number != 0) {
            long addends = Math.max(addendsAboveOpen, run.addendsOf(open.number, sign));
            if (addends == 0) {
                misses++;
            } else if (addends > 1 || sign == Sign.LABEL) {
                largestMatch = Math.max(largestMatch, Math.abs(open.number));
                if (matches++ == 0) {
                    first = open;
                    addendsOfFirst = addends;
                }
            }
        }
        open = null;
    }
}
