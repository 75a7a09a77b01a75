package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.Extent;
import io.tidewater.columns.vector.Values;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/** As many rows as are sorted in memory at once. They are loaded one column at a time. */
record Slice(int rowCount, long sizeBytes, Supplier<Loader> open) {
    interface Loader {
        /**
         * Adds the field's value in each row, in the same order for every field. It adds a part at a time, and then
         * runs {@code afterPart}.
         */
        void load(int fieldId, Values into, Runnable afterPart) throws IOException;
    }

    /** The most that a slice may hold, unless one batch or page is larger. */
    record Limit(int rows, long bytes) {}

    private record Page(int order, PageRun run, Extent key) {
        long sizeBytes() {
            return run.group().uncompressedBytes * run.rowCount() / run.group().rows;
        }
    }

    /** @param columns those that the batches have */
    static List<Slice> ofBatches(List<HotBatch> batches, List<Column> columns, Limit limit) {
        return split(batches, HotBatch::rowCount, Slice::sizeOf, limit).stream()
                .map(part -> new Slice(part.rows(), part.bytes(), () -> {
                    List<HotBatch> joined = TinyBatches.join(part.items(), columns);
                    return (fieldId, into, afterPart) -> {
                        for (HotBatch rows : joined) {
                            into.add(fieldId, rows);
                            afterPart.run();
                        }
                    };
                }))
                .toList();
    }

    /**
     * Takes pages in order of their least key, so that each slice holds nearly all rows of a range of keys. Every page is
     * in exactly one slice, whatever the order.
     *
     * @param groups whole row groups; rows with equal keys keep this order within a slice
     */
    static List<Slice> ofPages(List<PageRun> groups, int keyFieldId, PageDecoder decoder, Limit limit) {
        List<Page> pages = new ArrayList<>();
        for (PageRun group : groups) {
            int key = group.footer().indexOf(keyFieldId);
            for (int page = group.from(); page < group.to(); page++) {
                Extent extent = key < 0 ? Extent.Special.UNKNOWN : group.extentOf(key, page);
                pages.add(new Page(pages.size(), group.withPages(page, page + 1), extent));
            }
        }
        pages.sort((left, right) -> left.key().compareLower(right.key()));
        List<Slice> slices = new ArrayList<>();
        for (Part<Page> part : split(pages, page -> page.run().rowCount(), Page::sizeBytes, limit)) {
            List<PageRun> runs = PageRun.joined(part.items().stream()
                    .sorted(Comparator.comparingInt(Page::order))
                    .map(Page::run)
                    .toList());
            slices.add(new Slice(part.rows(), part.bytes(), () -> (fieldId, into, afterPart) -> {
                for (PageRun run : runs) {
                    decoder.read(run, fieldId, into, afterPart);
                }
            }));
        }
        return slices;
    }

    private static long sizeOf(HotBatch rows) {
        return (long) rows.batch().sizeBytes()
                * rows.rowCount()
                / Math.max(1, rows.batch().rowCount());
    }

    private record Part<T>(List<T> items, int rows, long bytes) {}

    /** Into parts of about equal size, so that the last is not a scrap. */
    private static <T> List<Part<T>> split(
            List<T> items, ToIntFunction<T> rowsOf, ToLongFunction<T> bytesOf, Limit limit) {
        long totalRows = items.stream().mapToLong(rowsOf::applyAsInt).sum();
        long wantedRows = Math.ceilDiv(totalRows, Math.max(1, Math.ceilDiv(totalRows, limit.rows())));
        List<Part<T>> parts = new ArrayList<>();
        int rows = 0;
        long bytes = 0;
        for (int start = 0, end = 1; end <= items.size(); end++) {
            rows += rowsOf.applyAsInt(items.get(end - 1));
            bytes += bytesOf.applyAsLong(items.get(end - 1));
            if (rows >= wantedRows || bytes >= limit.bytes() || end == items.size()) {
                parts.add(new Part<>(items.subList(start, end), rows, bytes));
                start = end;
                rows = 0;
                bytes = 0;
            }
        }
        return parts;
    }
}
