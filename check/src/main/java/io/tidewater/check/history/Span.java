package io.tidewater.check.history;

/** Some numbered rows, in brief. */
public record Span(long rows, long first, long last) {
    private static final Span EMPTY = new Span(0, 0, -1);

    public static Span of(long rows, long first, long last) {
        return rows == 0 ? EMPTY : new Span(rows, first, last);
    }

    public boolean hasNoGap() {
        return rows == last - first + 1;
    }

    public boolean includes(Span other) {
        return other.rows == 0 || (first <= other.first && last >= other.last);
    }
}
