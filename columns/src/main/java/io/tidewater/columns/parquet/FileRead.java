package io.tidewater.columns.parquet;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.columns.vector.Columns;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.objects.FileCache.Piece;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the pages of one file that may hold rows which a {@link RowFilter} wants, and no others. */
public final class FileRead {
    /** Pages are decoded this many at a time, which keeps the arrays small. */
    private static final int MAX_RUN_PAGES = 8;

    /** Or fewer, if they would be larger than this. */
    private static final long MAX_RUN_BYTES = 4 << 20;

    /** Remembers which of this file's rows the filter's mask keeps: its deletion vectors. */
    public interface Vectors {
        Vectors NONE = new Vectors() {};

        /** Some rows of the pages that start at this byte. */
        record Span(long offset, int fromRow, int toRow) {}

        /** Whether they also leave out the rows beyond the positions to read. */
        default boolean includeRanges() {
            return false;
        }

        default long @Nullable [] get(Span rows) {
            return null;
        }

        default void put(Span rows, long[] keptRows) {}
    }

    private final long rowBytes;
    private final FileSource file;
    private final List<PageRun> runs;
    private final RowFilter filter;
    private final RowFilter.@Nullable Positions only;
    private long unnamedRows;

    /**
     * Finds the pages and fetches them. This only reads the filter, so many files can be prepared at once.
     *
     * @param only the positions to read, or null for all
     */
    public FileRead(FileSource file, Footer footer, RowFilter filter, RowFilter.@Nullable Positions only)
            throws IOException {
        this.file = file;
        this.filter = filter;
        this.only = only;
        this.rowBytes = footer.rowBytes();
        Column namedColumn = filter.namedColumn();
        int named = namedColumn == null ? -1 : footer.indexOf(namedColumn.fieldId());
        List<Footer.Group> groups = new ArrayList<>();
        List<Piece> indexes = new ArrayList<>();
        for (Footer.Group group : footer.mayHaveKeysOf(file, filter) ? footer.groups : List.<Footer.Group>of()) {
            if (footer.mayMatch(
                    filter, group, column -> group.chunks.get(column).extent())) {
                groups.add(group);
                if (group.pages == null) {
                    indexes.add(group.indexBytes());
                }
            } else if (named >= 0 && !filter.mayName(group.chunks.get(named).extent())) {
                unnamedRows += group.rows;
            }
        }
        if (!indexes.isEmpty()) {
            file.fetch(indexes);
        }
        List<PageRun> pages = new ArrayList<>();
        for (Footer.Group group : groups) {
            addPages(new PageRun(file, footer, group, footer.pagesOf(group, file), 0, 0), named, pages);
        }
        runs = PageRun.joined(pages);
        List<Piece> pieces = file.isWhole() ? List.of() : piecesOf(footer);
        if (!pieces.isEmpty()) {
            file.fetch(pieces);
        }
    }

    /** The rows in the pages that were found. */
    public long rowCount() {
        long rows = 0;
        for (PageRun run : runs) {
            rows += run.rowCount();
        }
        return rows;
    }

    /** The rows that were passed over because their bounds have none of the values of the filter's named column. */
    public long unnamedRows() {
        return unnamedRows;
    }

    /** See {@link Footer#rowBytes}. */
    public long rowBytes() {
        return rowBytes;
    }

    /** Gives the pages to the filter. {@code check} runs now and then, and throws to stop. */
    public void run(Runnable check) throws IOException {
        run(check, Vectors.NONE);
    }

    public void run(Runnable check, Vectors vectors) throws IOException {
        try (PageDecoder decoder = PageDecoder.take()) {
            for (PageRun whole : runs) {
                long pageBytes = whole.group().uncompressedBytes / whole.pages().count();
                int pages = Math.clamp(MAX_RUN_BYTES / Math.max(1, pageBytes), 1, MAX_RUN_PAGES);
                for (int from = whole.from(); from < whole.to(); from += pages) {
                    check.run();
                    PageRun run = whole.withPages(from, Math.min(whole.to(), from + pages));
                    read(run, decoder, vectors);
                }
            }
        } finally {
            file.release();
        }
    }

    /** A key's rows lie side by side, so its other columns are decoded only from the first of them to the last. */
    private void read(PageRun run, PageDecoder decoder, Vectors vectors) throws IOException {
        Column named = filter.namedColumn();
        if (named == null) {
            filter.add(run.rowCount(), new Rows(run, decoder, vectors, 0, run.rowCount(), 0, null), only);
            return;
        }
        ColumnValues keys = decoder.searched.reset(named.type());
        decoder.read(run, named.fieldId(), keys);
        int first = filter.nextNamed(keys, 0, 1);
        if (first == keys.size) {
            return;
        }
        int fromRow = run.startAtOrBefore(first);
        int toRow = filter.nextNamed(keys, keys.size - 1, -1) + 1;
        filter.add(toRow - fromRow, new Rows(run, decoder, vectors, fromRow, toRow, named.fieldId(), keys), only);
    }

    /** Some of a run's rows. {@code keys} has one field of all of them, if that has been decoded. */
    private record Rows(
            PageRun run,
            PageDecoder decoder,
            Vectors vectors,
            int from,
            int to,
            int keyFieldId,
            @Nullable ColumnValues keys)
            implements Columns.Loader<IOException>, RowFilter.Unchanging {
        @Override
        public boolean includesRanges() {
            return vectors.includeRanges();
        }

        @Override
        public long @Nullable [] keptRows() {
            return vectors.get(span());
        }

        @Override
        public void remember(long[] keptRows) {
            vectors.put(span(), keptRows);
        }

        private Vectors.Span span() {
            return new Vectors.Span(run.dataOf(0).offset(), from, to);
        }

        @Override
        public void load(int fieldId, ColumnValues into) throws IOException {
            if (keys != null && fieldId == keyFieldId && into.type.equals(keys.type)) {
                into.add(keys, from, to);
            } else {
                decoder.read(run, from, to, fieldId, into);
            }
        }

        @Override
        public Columns.Part<IOException> around(int fromRow, int toRow) {
            int start = run.startAtOrBefore(from + fromRow);
            return new Columns.Part<>(
                    start - from, new Rows(run, decoder, vectors, start, from + toRow, keyFieldId, keys));
        }
    }

    private void addPages(PageRun group, int key, List<PageRun> found) {
        for (int page = 0; page < group.pages().count(); page++) {
            int number = page;
            // The key alone rules out nearly every page, and for a fraction of the whole test's cost.
            if (key >= 0 && !filter.mayName(group.extentOf(key, page))) {
                unnamedRows +=
                        group.pages().firstRows()[page + 1] - group.pages().firstRows()[page];
            } else if (group.footer().mayMatch(filter, group.group(), column -> group.extentOf(column, number))) {
                found.add(group.withPages(page, page + 1));
            }
        }
    }

    private List<Piece> piecesOf(Footer footer) {
        List<Piece> pieces = new ArrayList<>();
        boolean byPosition = only != null || footer.anyGroup(filter::needsPositions);
        for (int fieldId : runs.isEmpty() ? List.<Integer>of() : filter.fieldsRead(byPosition)) {
            int column = footer.indexOf(fieldId);
            for (PageRun run : column < 0 ? List.<PageRun>of() : runs) {
                pieces.add(run.dataOf(column));
                if (run.dictionaryOf(column).length() > 0) {
                    pieces.add(run.dictionaryOf(column));
                }
            }
        }
        return pieces;
    }
}
