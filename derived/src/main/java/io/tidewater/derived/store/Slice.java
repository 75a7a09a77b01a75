package io.tidewater.derived.store;

import java.util.List;

/**
 * The rows of one {@link Layer} in some days. Its pieces divide those rows in no known way, so they are used, lost and made again together.
 *
 * @param rows about how many of the table's rows it stands for, or 0 if nobody has counted them
 * @param pieces none unless it is {@link State#MADE}
 */
public record Slice(Days days, State state, long rows, List<Manifest.Entry> pieces) {
    /** Reads compute a slice from the table unless it is made. */
    public enum State {
        /** Nobody has looked at its files yet. It may be divided. */
        UNPLANNED,
        PLANNED,
        MADE,
        /** The view fails on too many of its rows to name them. It is not tried again. */
        FAILING
    }

    public static Slice unplanned(Days days) {
        return new Slice(days, State.UNPLANNED, 0, List.of());
    }

    public static Slice made(Days days, long rows, List<Manifest.Entry> pieces) {
        return new Slice(days, State.MADE, rows, pieces);
    }

    /** Whether it has yet to be made. */
    public boolean waits() {
        return state == State.UNPLANNED || state == State.PLANNED;
    }

    public List<String> keys() {
        return pieces.stream().map(Manifest.Entry::key).toList();
    }

    public long sizeBytes() {
        return pieces.stream().mapToLong(Manifest.Entry::sizeBytes).sum();
    }
}
