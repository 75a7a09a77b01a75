package io.tidewater.derived.build;

import io.tidewater.core.PositionRanges;
import io.tidewater.derived.piece.Piece;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The pieces of one stage that this node has made and not yet saved, in the order of their making. They lie beyond the
 * manifest's boundary and do not overlap, but may have gaps between them. Nothing here survives a crash: it is made again
 * from the rows.
 *
 * <p>It holds one reference to each piece, and hands those that it lets go back to the caller to close. It does no I/O
 * and is not thread-safe.
 */
final class UnsavedChain {
    /**
     * Only pieces of one series are merged before they are saved. One with rows from before and after a leader's move
     * could wait for another node's piece that waits for it.
     *
     * @param era rises whenever one of this node's partitions gets a new epoch
     * @param gaps null for a piece of new rows
     */
    record Series(long era, @Nullable GapGroup gaps) {}

    /**
     * @param steps how many first-made pieces it stands for
     * @param firstNanos when the oldest of them was made, and {@code lastNanos} the newest
     */
    record Link(Piece piece, Series series, long steps, long firstNanos, long lastNanos) {}

    private final List<Link> links = new ArrayList<>();
    private PositionRanges saved = PositionRanges.EMPTY;
    private PositionRanges held = PositionRanges.EMPTY;

    List<Link> links() {
        return List.copyOf(links);
    }

    /** The ranges of all the pieces together. */
    PositionRanges held() {
        return held;
    }

    /** False if some of its rows were saved or made into another piece meanwhile. */
    boolean append(Piece piece, Series series, long nowNanos) {
        if (overlap(piece.ranges(), saved) || overlap(piece.ranges(), held)) {
            return false;
        }
        held = held.plus(piece.ranges());
        return links.add(new Link(piece, series, 1, nowNanos, nowNanos));
    }

    /** Puts a merged piece in the place of some links. What it returns is the merged piece if one of them has gone. */
    List<Piece> replace(List<Link> run, Piece merged) {
        if (!links.containsAll(run)) {
            return List.of(merged);
        }
        Link first = run.getFirst();
        long steps = run.stream().mapToLong(Link::steps).sum();
        links.set(
                links.indexOf(first), new Link(merged, first.series, steps, first.firstNanos, run.getLast().lastNanos));
        links.removeAll(run);
        return run.stream().map(Link::piece).toList();
    }

    /** Follows a new manifest: lets go of each piece with a row that is now saved, whoever saved it. */
    List<Piece> rebase(long[] boundary) {
        saved = PositionRanges.upTo(boundary);
        PositionRanges overtaken = held.intersect(saved);
        return overtaken.isEmpty() ? List.of() : drop(piece -> overlap(piece.ranges(), overtaken));
    }

    List<Piece> drop(Predicate<Piece> unwanted) {
        List<Piece> dropped = links.stream().map(Link::piece).filter(unwanted).toList();
        links.removeIf(link -> dropped.contains(link.piece));
        dropped.forEach(piece -> held = held.minus(piece.ranges()));
        return dropped;
    }

    /** The most of these links that together follow on from a boundary without a gap, as the manifest demands. */
    static List<Link> followingOn(List<Link> links, long[] boundary) {
        PositionRanges all = rangesOf(links);
        long[] ends = boundary.clone();
        for (int range = 0; range < all.size(); range++) {
            if (all.after(range) == ends[all.partition(range)]) {
                ends[all.partition(range)] = all.through(range);
            }
        }
        return all.liesWithin(ends)
                ? links
                : followingOn(
                        links.stream()
                                .filter(link -> link.piece.ranges().liesWithin(ends))
                                .toList(),
                        boundary);
    }

    static PositionRanges rangesOf(List<Link> links) {
        return links.stream().map(link -> link.piece.ranges()).reduce(PositionRanges.EMPTY, PositionRanges::plus);
    }

    static long sizeBytes(List<Link> links) {
        return links.stream().mapToLong(link -> link.piece.sizeBytes()).sum();
    }

    static boolean overlap(PositionRanges some, PositionRanges others) {
        return !some.minus(others).equals(some);
    }
}
