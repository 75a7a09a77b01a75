package io.tidewater.columns.parquet;

import io.tidewater.columns.filter.RowFilter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Makes the deletion vector with which DuckDB reads a file, or some of its row groups. */
public final class KeptRows {
    private KeptRows() {}

    /** One bit for each row, as {@link RowFilter#keptBits} gives them. The rows' partitions and positions must have been fetched. */
    public static long[] of(
            FileSource file,
            Footer footer,
            RowFilter filter,
            RowFilter.@Nullable Positions only,
            FileRead.Vectors known)
            throws IOException {
        // No run of pages starts at a negative offset.
        FileRead.Vectors.Span all =
                new FileRead.Vectors.Span(-1 - footer.firstRow(), 0, Math.toIntExact(footer.rowCount()));
        long[] kept = known.get(all);
        if (kept == null) {
            kept = new long[all.toRow() / Long.SIZE + 2];
            fill(kept, file, footer, filter, only);
            known.put(all, kept);
        }
        return kept;
    }

    private static void fill(
            long[] kept, FileSource file, Footer footer, RowFilter filter, RowFilter.@Nullable Positions only)
            throws IOException {
        int row = 0;
        try (PageDecoder decoder = PageDecoder.take()) {
            for (Footer.Group group : footer.groups) {
                Footer.Pages pages = footer.pagesOf(group, file);
                for (int page = 0; page < pages.count(); page++) {
                    PageRun run = new PageRun(file, footer, group, pages, page, page + 1);
                    long[] bits =
                            filter.keptBits((fieldId, into) -> decoder.read(run, fieldId, into), run.rowCount(), only);
                    for (int word = 0; word < bits.length; word++) {
                        kept[(row >>> 6) + word] |= bits[word] << row;
                        kept[(row >>> 6) + word + 1] |= bits[word] >>> 1 >>> ~row;
                    }
                    row += run.rowCount();
                }
            }
        } finally {
            file.release();
        }
    }
}
