package io.tidewater.query.stage;

/** The numbers of some rows of a piece, found in rising order. */
public interface Candidates {
    int END = Integer.MAX_VALUE;
    Candidates ALL = row -> row;

    /** The first candidate at or after this row, or {@link #END}. The argument never falls from call to call. */
    int firstFrom(int row);
}
