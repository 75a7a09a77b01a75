package io.tidewater.derived.build;

import io.tidewater.core.PositionRanges;
import io.tidewater.derived.piece.Piece;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The pieces of one stage that this node has made and not yet saved, oldest first. In each partition they follow on from
 * the manifest's boundary without gap or overlap. Nothing here survives a crash: it is made again from the rows.
 *
 * <p>It holds one reference to each piece, and hands those that it lets go back to the caller to close. It does no I/O
 * and is not thread-safe.
 */
final class Chain {
    /**
     * @param steps how many first-made pieces it stands for
     * @param firstNanos when the oldest of them was made, and {@code lastNanos} the newest
     */
    record Link(Piece piece, long steps, long firstNanos, long lastNanos) {}

    private final List<Link> links = new ArrayList<>();
    private long[] base;
    private long[] ends;

    Chain(long[] boundary) {
        base = boundary;
        ends = boundary.clone();
    }

    /** By partition, where the next piece must start. */
    long[] ends() {
        return ends.clone();
    }

    List<Link> links() {
        return List.copyOf(links);
    }

    /** False if the piece does not follow on, because the chain was cut back while it was being made. */
    boolean append(Piece piece, long nowNanos) {
        return piece.ranges().advance(ends) && links.add(new Link(piece, 1, nowNanos, nowNanos));
    }

    /** Puts a merged piece in the place of a run of links. What it returns is the merged piece if the run has gone. */
    List<Piece> replace(List<Link> run, Piece merged) {
        int at = Collections.indexOfSubList(links, run);
        if (at < 0) {
            return List.of(merged);
        }
        long steps = run.stream().mapToLong(Link::steps).sum();
        List<Piece> replaced = remove(at, at + run.size());
        links.add(at, new Link(merged, steps, run.getFirst().firstNanos, run.getLast().lastNanos));
        return replaced;
    }

    /** Follows a new manifest: lets go of what is saved, and of all from the first piece that no longer follows on. */
    List<Piece> rebase(long[] boundary) {
        base = boundary;
        int saved = 0;
        while (saved < links.size() && links.get(saved).piece.ranges().liesWithin(boundary)) {
            saved++;
        }
        List<Piece> dropped = remove(0, saved);
        dropped.addAll(keepOnly(_ -> true));
        return dropped;
    }

    /** Lets go of all from the first piece that is damaged or has rows of another partition: a piece cannot be taken apart. */
    List<Piece> keepOnly(IntPredicate partitions) {
        ends = base.clone();
        int kept = 0;
        for (; kept < links.size(); kept++) {
            PositionRanges ranges = links.get(kept).piece.ranges();
            if (links.get(kept).piece.isDamaged()
                    || ranges.onlyPartitions(partitions).size() != ranges.size()
                    || !ranges.advance(ends)) {
                break;
            }
        }
        return remove(kept, links.size());
    }

    private List<Piece> remove(int from, int to) {
        List<Piece> removed = new ArrayList<>();
        links.subList(from, to).forEach(link -> removed.add(link.piece));
        links.subList(from, to).clear();
        return removed;
    }
}
