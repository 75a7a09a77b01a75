package io.tidewater.lake.upkeep;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Ranks that divide overlapping files into <em>cells</em>, each of which one merge can take. They are worked out from the files' bounds
 * alone, so a new committer finds the ones that its predecessor used.
 */
record RangeCuts(List<byte[]> ranks) {
    /** One merge writes at most this many pieces. */
    static final int MAX_CELLS = 256;

    // The size of a cell, in merges. The margins let a cut stay where it is while the estimates move.
    private static final double LEAST_FILL = 0.3;
    private static final double BEST_FILL = 0.65;
    private static final double MOST_FILL = 1;

    /** @param fill the size of the cells before it, in merges */
    private record Candidate(byte[] rank, double fill, long crossingBytes) {}

    /** @param volume the size of all the files, in merges */
    static int cellsFor(double volume) {
        return (int) Math.clamp(Math.ceil(volume / BEST_FILL), 2, MAX_CELLS);
    }

    /** The files that best show how the keys are spread: many of like size, side by side. Often one merge has written them. */
    static List<KeyRange> sample(List<KeyRange> ranges) {
        return KeyRange.heaviestChain(ranges, range -> Math.sqrt((double) range.bytes()));
    }

    /** There are none if the sample is too coarse. */
    static RangeCuts of(List<KeyRange> ranges, List<KeyRange> sample, double volume) {
        double fillPerByte = Math.min(volume, BEST_FILL * MAX_CELLS) / (double) KeyRange.bytesOf(sample);
        if (sample.stream().anyMatch(range -> (double) range.bytes() * fillPerByte > 2 * MOST_FILL)) {
            return new RangeCuts(List.of());
        }
        List<Candidate> gaps = gaps(ranges, sample, fillPerByte);
        double total = fillPerByte * (double) KeyRange.bytesOf(sample);
        List<byte[]> ranks = new ArrayList<>();
        double done = 0;
        for (int next = 0; next < gaps.size() && total - done > MOST_FILL; ) {
            int best = next;
            for (int at = next + 1; at < gaps.size() && gaps.get(at).fill() - done <= MOST_FILL; at++) {
                best = isBetter(gaps.get(at), gaps.get(best), done) ? at : best;
            }
            ranks.add(gaps.get(best).rank());
            done = gaps.get(best).fill();
            next = best + 1;
        }
        return new RangeCuts(ranks);
    }

    private static boolean isBetter(Candidate later, Candidate best, double done) {
        if (best.fill() - done < LEAST_FILL) {
            return true;
        }
        return later.crossingBytes() != best.crossingBytes()
                ? later.crossingBytes() < best.crossingBytes()
                : Math.abs(later.fill() - done - BEST_FILL) < Math.abs(best.fill() - done - BEST_FILL);
    }

    /** Between each two files of the sample, the rank that the fewest bytes of files lie across. */
    private static List<Candidate> gaps(List<KeyRange> ranges, List<KeyRange> sample, double fillPerByte) {
        List<KeyRange> byLower = ranges.stream().sorted(KeyRange.BY_LOWER).toList();
        List<KeyRange> byUpper = ranges.stream()
                .sorted(Comparator.comparing(KeyRange::upper, Arrays::compareUnsigned))
                .toList();
        List<Candidate> gaps = new ArrayList<>();
        int begun = 0;
        int ended = 0;
        long crossingBytes = 0;
        double fill = 0;
        for (int index = 1; index < sample.size(); index++) {
            KeyRange before = sample.get(index - 1);
            fill += fillPerByte * (double) before.bytes();
            Candidate best = new Candidate(sample.get(index).lower(), fill, Long.MAX_VALUE);
            while (begun < byLower.size()
                    && Arrays.compareUnsigned(
                                    byLower.get(begun).lower(),
                                    sample.get(index).lower())
                            <= 0) {
                byte[] rank = byLower.get(begun).lower();
                while (Arrays.compareUnsigned(byUpper.get(ended).upper(), rank) <= 0) {
                    crossingBytes -= byUpper.get(ended++).bytes();
                }
                if (Arrays.compareUnsigned(rank, before.upper()) >= 0 && crossingBytes < best.crossingBytes()) {
                    best = new Candidate(rank, fill, crossingBytes);
                }
                while (begun < byLower.size()
                        && Arrays.equals(byLower.get(begun).lower(), rank)) {
                    crossingBytes += byLower.get(begun++).bytes();
                }
            }
            gaps.add(best);
        }
        return gaps;
    }

    /** The cell in which a file begins. */
    int cellOf(KeyRange range) {
        return KeyRange.countAtMost(ranks, range.lower());
    }

    boolean isCrossedBy(KeyRange range) {
        int cell = cellOf(range);
        return cell < ranks.size() && Arrays.compareUnsigned(range.upper(), ranks.get(cell)) > 0;
    }
}
