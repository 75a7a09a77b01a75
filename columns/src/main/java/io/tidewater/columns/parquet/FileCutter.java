package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.lake.Sorting;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** Says where the sorted rows of a merge pass from one file to the next. It is given the slices in turn. */
final class FileCutter {
    /** A file may take this share more rows, so as to end with all the rows of a value. */
    private static final int SLACK_DIVISOR = 8;
    /** Fewer rows are read whole so quickly that {@link TimeTiles} would save less than they cost each lookup. */
    private static final long MIN_TILED_ROWS = 2_000_000;

    /** The rows {@code order[from..to)} go to the file of this number. */
    record Part(long file, int from, int to) {}

    private final Column column;
    private final List<byte[]> cuts;
    private final long fileRows;
    private final boolean wantsTiles;
    private int nextCut;
    private int file;
    private long rowsInFile;

    FileCutter(Column column, Sorting how, long rowCount, long sizeBytes, long targetBytes) {
        this.column = column;
        this.cuts = how.cuts();
        this.wantsTiles = how.cuts().isEmpty() && how.leastFiles() == 1 && rowCount >= MIN_TILED_ROWS;
        this.fileRows = Math.ceilDiv(rowCount, Math.max(how.leastFiles(), Math.ceilDiv(sizeBytes, targetBytes)));
    }

    /** The one whose values {@link #cut} takes. */
    Column column() {
        return column;
    }

    /** Not if the files are just input for further merges, or small. */
    boolean wantsTiles() {
        return wantsTiles;
    }

    List<Part> cut(ColumnValues values, int[] order, int rows) {
        List<Part> parts = new ArrayList<>();
        for (int from = 0, to; from < rows; from = to) {
            boolean crosses = false;
            for (; nextCut < cuts.size() && reaches(values, order[from], cuts.get(nextCut)); nextCut++) {
                crosses = true;
            }
            if (crosses || rowsInFile >= fileRows) {
                file++;
                rowsInFile = 0;
            }
            int end = nextCut == cuts.size()
                    ? rows
                    : firstWhere(from, rows, place -> reaches(values, order[place], cuts.get(nextCut)));
            to = (int) Math.min(end, from + fileRows - rowsInFile);
            int last = order[to - 1];
            int endOfValue = firstWhere(to, end, place -> differ(values, last, order[place]));
            to = endOfValue - to <= fileRows / SLACK_DIVISOR ? endOfValue : to;
            parts.add(new Part(file, from, to));
            rowsInFile += to - from;
        }
        return parts;
    }

    private static int firstWhere(int from, int to, IntPredicate holds) {
        int low = from;
        for (int high = to; low < high; ) {
            int middle = (low + high) >>> 1;
            if (holds.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private static boolean reaches(ColumnValues values, int row, byte[] cut) {
        long word = values.words[row];
        return !values.nulls[row]
                && (ColumnValues.isBinary(values.type)
                        ? Arrays.compareUnsigned(values.bytesOf(word), cut) >= 0
                        : word >= Sorting.numberOf(cut));
    }

    static boolean differ(ColumnValues values, int row, int other) {
        return values.nulls[row] != values.nulls[other]
                || (ColumnValues.isBinary(values.type)
                        ? values.compareSpans(values.words[row], values.words[other]) != 0
                        : values.words[row] != values.words[other]);
    }
}
