package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.columns.vector.ValueRange;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.node.SpareMemory;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.apache.parquet.format.Encoding;

/** The open files of one merge, which it cuts into slices. */
final class MergeInputs implements AutoCloseable {
    /** Their footers stay on the heap, at some hundred bytes for each column of each row group. */
    private static final int MAX_CHUNKS = 2 * OutputFile.MAX_CHUNKS;

    /** Only seals of 0.6.0 and earlier made footers that take more. */
    private static final long USUAL_PARSING_BYTES = 32 << 20;

    /** As it is stored, as it is loaded, and the room that it grows into. */
    private static final int COLUMN_COPIES = 3;

    /** @param order its place among the pages of the merge */
    record Page(int order, PageRun run, ValueRange key, long encodedBytes, long heapBytes) {}

    private final TableDefinition table;
    private final List<FileSource> files = new ArrayList<>();
    private final List<PageRun> groups = new ArrayList<>();
    private final PageDecoder decoder = PageDecoder.take();

    /** Those that have a value in some row. */
    private final BitSet fields = new BitSet();

    /** Those that some file leaves out. */
    private final BitSet lacked = new BitSet();

    private final MemoryPool pool;
    private final SpareMemory memory;
    private long footerBytes;
    private long chunkCount;

    /** @param pool counts the footers, which {@link #requireRoom} bounds */
    MergeInputs(TableDefinition table, MemoryPool pool) {
        this.pool = pool;
        this.memory = pool.newSpare();
        this.table = table;
    }

    void add(Path path) throws IOException {
        FileSource file = new FileSource(path);
        files.add(file);
        long parsingBytes = Footer.fetch(file);
        if (parsingBytes > USUAL_PARSING_BYTES) {
            pool.requireFreeHeap(parsingBytes);
        }
        Footer footer = Footer.parse(file);
        memory.take(footer.weightBytes());
        footerBytes += footer.weightBytes();
        BitSet own = new BitSet();
        footer.columns.forEach(column -> own.set(column.fieldId()));
        table.schema().columns().stream()
                .mapToInt(Column::fieldId)
                .filter(id -> !own.get(id))
                .forEach(lacked::set);
        for (Footer.Group group : footer.groups) {
            Footer.Pages pages = footer.pagesOf(group, file);
            groups.add(new PageRun(file, footer, group, pages, 0, pages.count()));
            chunkCount += group.chunks.size();
            for (int column = 0; column < group.chunks.size(); column++) {
                if (!group.chunks.get(column).extent().equals(ValueRange.Special.EMPTY)) {
                    fields.set(footer.columns.get(column).fieldId());
                }
            }
        }
    }

    void requireRoom() {
        if (chunkCount > MAX_CHUNKS) {
            throw new TidewaterException(ErrorCode.TOO_LARGE, "The files have too many row groups for one merge");
        }
    }

    /** A merge leaves out no column that all its inputs have, even if it is null throughout. */
    FileColumns columns() {
        BitSet kept = (BitSet) fields.clone();
        table.schema().columns().stream()
                .mapToInt(Column::fieldId)
                .filter(id -> !lacked.get(id))
                .forEach(kept::set);
        return FileColumns.of(table, kept, rowCount());
    }

    /**
     * Takes pages in order of their least key, so that each slice holds nearly all rows of a range of keys. Every page is
     * in exactly one slice, whatever the order. A slice takes at most {@code maxBytes} of heap, unless it is one page.
     */
    List<Slice> slices(long maxBytes) throws IOException {
        List<Page> pages = pages();
        pages.sort((left, right) -> left.key().compareLower(right.key()));
        long limit = Slice.evenLimit(pages.stream().mapToLong(Page::heapBytes).sum(), maxBytes);
        List<Slice> slices = new ArrayList<>();
        for (int start = 0, end; start < pages.size(); start = end) {
            long bytes = pages.get(start).heapBytes();
            for (end = start + 1; end < pages.size() && bytes + pages.get(end).heapBytes() <= limit; end++) {
                bytes += pages.get(end).heapBytes();
            }
            slices.add(sliceOf(pages.subList(start, end), bytes));
        }
        return slices;
    }

    /** Older rows first, so that each key's rows stay close to the order of their times. */
    List<Page> pages() throws IOException {
        groups.sort((left, right) -> timesOf(left).compareLower(timesOf(right)));
        int sortFieldId = table.keyColumn().isPresent() ? table.keyFieldId() : table.timeFieldId();
        List<Page> pages = new ArrayList<>();
        for (PageRun group : groups) {
            addPages(group, group.footer().indexOf(sortFieldId), pages);
        }
        return pages;
    }

    PageDecoder decoder() {
        return decoder;
    }

    long rowCount() {
        return groups.stream().mapToLong(PageRun::rowCount).sum();
    }

    long sizeBytes() {
        return files.stream().mapToLong(FileSource::sizeBytes).sum();
    }

    ValueRange extentOf(int fieldId) {
        return groups.stream()
                .map(PageRun::footer)
                .distinct()
                .map(footer -> footer.extentOf(fieldId))
                .reduce(ValueRange.Special.EMPTY, ValueRange::union);
    }

    Slice sliceOf(List<Page> pages, long heapBytes) {
        List<PageRun> runs = PageRun.joined(pages.stream()
                .sorted(Comparator.comparingInt(Page::order))
                .map(Page::run)
                .toList());
        return new Slice(
                runs.stream().mapToInt(PageRun::rowCount).sum(),
                pages.stream().mapToLong(Page::encodedBytes).sum(),
                heapBytes,
                () -> (fieldId, into, afterPart) -> {
                    for (PageRun run : runs) {
                        decoder.read(run, fieldId, into, afterPart);
                    }
                });
    }

    /** Sorting puts like values side by side, so a page's text is measured, and not taken from its group's average. */
    private void addPages(PageRun group, int keyColumn, List<Page> pages) throws IOException {
        int columnCount = group.footer().columns.size();
        long[] textBytes = new long[group.to()];
        long[] widestBytes = new long[group.to()];
        long otherBytes = group.group().uncompressedBytes;
        for (int column = 0; column < columnCount; column++) {
            ColumnType type = group.footer().columns.get(column).type();
            if (!ColumnValues.isBinary(type)) {
                continue;
            }
            boolean isPlain = group.group().chunks.get(column).encoding() == Encoding.PLAIN;
            long dictionaryBytes = decoder.plainBytes(group, column, group.dictionaryOf(column));
            for (int page = 0; page < group.to(); page++) {
                PageRun one = group.withPages(page, page + 1);
                long bytes = isPlain ? decoder.plainBytes(one, column, one.dataOf(column)) : 0;
                textBytes[page] += bytes;
                otherBytes -= bytes;
                // Each run of pages loads the dictionary anew.
                widestBytes[page] = Math.max(widestBytes[page], COLUMN_COPIES * bytes + dictionaryBytes);
            }
        }
        for (int page = 0; page < group.to(); page++) {
            int rows = group.pages().rows(page);
            long encodedBytes = textBytes[page]
                    + Math.max(0, otherBytes) * rows / group.group().rows
                    + (long) columnCount * ChunkEncoder.PAGE_HEAP_BYTES;
            pages.add(new Page(
                    pages.size(),
                    group.withPages(page, page + 1),
                    keyColumn < 0 ? ValueRange.Special.UNKNOWN : group.extentOf(keyColumn, page),
                    encodedBytes,
                    encodedBytes + widestBytes[page] + (long) Slice.ROW_BYTES * rows));
        }
    }

    ValueRange times() {
        return groups.stream().map(this::timesOf).reduce(ValueRange.Special.EMPTY, ValueRange::union);
    }

    private ValueRange timesOf(PageRun run) {
        int time = run.footer().indexOf(table.timeFieldId());
        return time < 0
                ? ValueRange.Special.UNKNOWN
                : run.group().chunks.get(time).extent();
    }

    @Override
    public void close() {
        memory.giveBack(footerBytes);
        footerBytes = 0;
        decoder.close();
        files.forEach(FileSource::close);
    }
}
