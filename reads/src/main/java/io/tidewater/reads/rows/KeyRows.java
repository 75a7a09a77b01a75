package io.tidewater.reads.rows;

/** One key's rows in a {@link RowLayout}. Nobody changes these bytes, so any thread may read them. */
public record KeyRows(long key, byte[] bytes, int from, int to) {
    public int sizeBytes() {
        return to - from;
    }
}
