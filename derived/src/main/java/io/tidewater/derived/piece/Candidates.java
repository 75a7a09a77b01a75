package io.tidewater.derived.piece;

/** Some rows of a piece, found block by block in rising order. */
public interface Candidates {
    Candidates ALL = (_, rowCount, rows) -> {
        for (int row = 0; row < rowCount; row++) {
            rows[row] = row;
        }
        return rowCount;
    };

    /** Puts those of a block into {@code rows}, numbered from the block's start, and returns how many they are. */
    int collect(int firstRow, int rowCount, int[] rows);
}
