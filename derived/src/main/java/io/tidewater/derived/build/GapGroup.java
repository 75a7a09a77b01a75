package io.tidewater.derived.build;

import java.util.Comparator;

/**
 * Gaps that one piece may fill together. A partition's pieces are saved in order, whichever nodes hold them. So a piece that
 * filled the gaps of two leader moves could wait for another node's piece from between those, which waits for it. See
 * journal/bugs/unsaved-pieces-waited-in-a-circle.md.
 *
 * @param move the number of the controller's change that began the epochs in which they end, or 0 if this node missed it
 * @param epoch those epochs' number if the move is not known, and else 0
 */
record GapGroup(long move, int epoch) implements Comparable<GapGroup> {
    /** Gaps that wait for no other piece, such as the history of a new view. */
    static final GapGroup FIRST = new GapGroup(-1, 0);

    private static final Comparator<GapGroup> OLDEST_FIRST =
            Comparator.comparingLong(GapGroup::move).thenComparingInt(GapGroup::epoch);

    @Override
    public int compareTo(GapGroup other) {
        return OLDEST_FIRST.compare(this, other);
    }
}
