package io.tidewater.derived.store;

import io.tidewater.spi.lake.Days;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The rows of one {@link Layer} in some days. Its pieces divide those rows in no known way, so they are used, lost and made again together.
 *
 * @param rows about how many of the table's rows it stands for, or 0 if nobody has counted them
 * @param pieces none unless it {@linkplain #hasPieces has pieces}
 */
public record Slice(Days days, State state, long rows, List<Manifest.Entry> pieces) {
    /** Reads compute a slice from the table unless it is gathered or made. */
    public enum State {
        /** Nobody has looked at its files yet. It may be divided. */
        UNPLANNED,
        PLANNED,
        /** It has all days, and the pieces that leaders had saved. Those still divide its rows by position. */
        GATHERED,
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

    /** One slice for the rows of all these, which are made or failing. */
    public static Slice joined(List<Slice> slices) {
        Days days = slices.stream().map(Slice::days).reduce(Days::span).orElseThrow();
        long rows = slices.stream().mapToLong(Slice::rows).sum();
        return slices.stream().anyMatch(slice -> slice.state == State.FAILING)
                ? new Slice(days, State.FAILING, rows, List.of())
                : made(
                        days,
                        rows,
                        slices.stream().flatMap(slice -> slice.pieces.stream()).toList());
    }

    /** Puts them in order, and joins those whose days overlap. */
    public static List<Slice> disjoint(List<Slice> slices) {
        List<Slice> apart = new ArrayList<>();
        for (Slice slice : slices.stream()
                .sorted(Comparator.comparingInt(one -> one.days.first()))
                .toList()) {
            boolean overlaps = !apart.isEmpty() && apart.getLast().days.overlaps(slice.days);
            apart.add(overlaps ? joined(List.of(apart.removeLast(), slice)) : slice);
        }
        return List.copyOf(apart);
    }

    /** Whether pieces stand for its rows. */
    public boolean hasPieces() {
        return state == State.GATHERED || state == State.MADE;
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
