package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.ValueRange;
import io.tidewater.spi.objects.FileCache.Piece;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The pages {@code [from, to)} of one row group. */
record PageRun(FileSource file, Footer footer, Footer.Group group, Footer.Pages pages, int from, int to) {
    /** Joins neighbours, which can then be read at once. */
    static List<PageRun> joined(List<PageRun> runs) {
        List<PageRun> joined = new ArrayList<>();
        for (PageRun run : runs) {
            if (!joined.isEmpty() && joined.getLast().group.equals(run.group) && joined.getLast().to == run.from) {
                joined.add(run.withPages(joined.removeLast().from, run.to));
            } else {
                joined.add(run);
            }
        }
        return joined;
    }

    int rowCount() {
        return pages.firstRows()[to] - pages.firstRows()[from];
    }

    /** The page that has a row, which counts from the start of this run. */
    int pageOf(int row) {
        int found = Arrays.binarySearch(pages.firstRows(), from, to, pages.firstRows()[from] + row);
        return found >= 0 ? found : ~found - 1;
    }

    /** The nearest row at which decoding can start: one whose definition level starts a byte. */
    int startAtOrBefore(int row) {
        int inPage = pages.firstRows()[from] + row - pages.firstRows()[pageOf(row)];
        return row - inPage % Byte.SIZE;
    }

    PageRun withPages(int newFrom, int newTo) {
        return new PageRun(file, footer, group, pages, newFrom, newTo);
    }

    Piece dataOf(int column) {
        long[] offsets = pages.offsets()[column];
        return new Piece(offsets[from], offsets[to] - offsets[from]);
    }

    /** Empty if the chunk has no dictionary. */
    Piece dictionaryOf(int column) {
        long start = group.chunks.get(column).bytes().offset();
        return new Piece(start, pages.offsets()[column][0] - start);
    }

    /** The bounds of a column in one page, or else in the whole row group. */
    ValueRange extentOf(int column, int page) {
        ValueRange[] extents = pages.extents()[column];
        return extents == null ? group.chunks.get(column).extent() : extents[page];
    }
}
