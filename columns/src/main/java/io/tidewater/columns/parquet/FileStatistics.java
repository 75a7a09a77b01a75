package io.tidewater.columns.parquet;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.vector.ValueRange;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.objects.FileCache.Piece;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** What a file's footer and page indexes tell of its rows. Nothing here fetches a page. */
public final class FileStatistics {
    /** A row that Java picks costs about this many that DuckDB decodes and drops. */
    public static final int PICKING_COST = 6;

    /** The bounds of one page of a column of whole numbers. */
    public record PageBounds(long lower, long upper, int rows) {}

    private FileStatistics() {}

    /** Each run of neighbouring row groups that may have rows for the filter. */
    public static List<Footer> runsFor(Footer footer, RowFilter filter) {
        List<Footer> runs = new ArrayList<>();
        List<Footer.Group> groups = footer.groups;
        for (int from = 0, to = 0; to <= groups.size(); to++) {
            if (to == groups.size() || !mayMatch(footer, groups.get(to), filter)) {
                if (from < to) {
                    runs.add(footer.within(startOf(groups.get(from)), startOf(groups.get(to - 1)) + 1));
                }
                from = to + 1;
            }
        }
        return runs;
    }

    /** The rows in the pages that a {@link FileRead} would decode. */
    public static long rowsInPages(FileSource file, Footer footer, RowFilter filter) throws IOException {
        if (!footer.mayHaveKeysOf(file, filter)) {
            return 0;
        }
        long rows = 0;
        for (PageRun group : pagesOf(
                file,
                footer,
                footer.groups.stream()
                        .filter(group -> mayMatch(footer, group, filter))
                        .toList())) {
            rows += IntStream.range(0, group.pages().count())
                    .filter(page -> footer.mayMatch(filter, group.group(), column -> group.extentOf(column, page)))
                    .map(group.pages()::rows)
                    .sum();
        }
        return rows;
    }

    public static boolean mayHaveNulls(Footer footer, int fieldId) {
        int column = footer.indexOf(fieldId);
        return column < 0
                || footer.groups.stream()
                        .anyMatch(group -> group.chunks.get(column).hasNulls());
    }

    /** In the file's own order, names and types. */
    public static List<Column> columnsOf(Footer footer) {
        return footer.columns;
    }

    /** Those of every page that has any. */
    public static List<PageBounds> boundsOf(FileSource file, Footer footer, int fieldId) throws IOException {
        int column = footer.indexOf(fieldId);
        List<PageBounds> bounds = new ArrayList<>();
        for (PageRun group : pagesOf(file, footer, column < 0 ? List.of() : footer.groups)) {
            for (int page = 0; page < group.pages().count(); page++) {
                if (group.extentOf(column, page) instanceof ValueRange.Numbers(long lower, long upper)) {
                    bounds.add(new PageBounds(lower, upper, group.pages().rows(page)));
                }
            }
        }
        return bounds;
    }

    private static List<PageRun> pagesOf(FileSource file, Footer footer, List<Footer.Group> groups) throws IOException {
        List<Piece> indexes = groups.stream()
                .filter(group -> group.pages == null)
                .map(Footer.Group::indexBytes)
                .toList();
        if (!indexes.isEmpty()) {
            file.fetch(indexes);
        }
        List<PageRun> found = new ArrayList<>();
        for (Footer.Group group : groups) {
            found.add(new PageRun(file, footer, group, footer.pagesOf(group, file), 0, 0));
        }
        return found;
    }

    private static boolean mayMatch(Footer footer, Footer.Group group, RowFilter filter) {
        return footer.mayMatch(filter, group, column -> group.chunks.get(column).extent());
    }

    private static long startOf(Footer.Group group) {
        return group.chunks.getFirst().bytes().offset();
    }
}
