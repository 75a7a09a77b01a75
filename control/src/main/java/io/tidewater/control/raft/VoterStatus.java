package io.tidewater.control.raft;

import java.util.List;

/**
 * What a voter has on its disk. Voters exchange this after a restart, for the {@link VoterGate}.
 *
 * @param incarnation that its log belongs to, or 0 if it has not seen one
 * @param gone the voters that its state shows an operator to have declared gone
 * @param blank whether its log has entries and yet proves nothing. Without an incarnation, none of them holds a state. With one,
 *     the voter has restarted and has not caught up with a log that is known to be current
 * @param joining whether it has taken no part yet since it started
 */
record VoterStatus(long term, LogEnd end, long incarnation, List<String> gone, boolean blank, boolean joining) {
    /** Whether its log has every entry that this voter has ever acknowledged and that may have committed. */
    boolean isCurrent() {
        return incarnation != 0 && !blank && !joining;
    }

    /** Whether its log has entries, and none of them holds a state. */
    boolean lacksState() {
        return incarnation == 0 && blank;
    }

    /** The last entry of a Raft log. Logs compare by it. */
    record LogEnd(long term, long index) implements Comparable<LogEnd> {
        static final LogEnd EMPTY = new LogEnd(0, -1);

        static LogEnd of(long term, long index) {
            return term == 0 ? EMPTY : new LogEnd(term, index);
        }

        @Override
        public int compareTo(LogEnd other) {
            return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
        }
    }
}
