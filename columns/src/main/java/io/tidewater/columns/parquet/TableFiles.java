package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.Extent;
import io.tidewater.core.Floors;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.SoftReference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Seals and merges files. A call needs about a thirtieth of the node's memory, however many rows it is given. */
public final class TableFiles implements ParquetFiles {
    private static final Merge ONE_FILE = new Merge(false, Long.MAX_VALUE, Floors.NONE);
    private static final long RECENT_MILLIS = 600_000;
    private static final int MAX_SLICE_ROWS = 1 << 21;

    /**
     * What a larger merge writes will stay. Left to the kernel, gigabytes of it would go to the disk at once, and the log's syncs
     * would wait behind them. Other files are mostly merged and deleted before the kernel has written them.
     */
    private static final long MAX_UNSYNCED_BYTES = 32 << 20;

    private final Supplier<Path> newPath;
    private final Slice.Limit limit;

    /**
     * The last one used comes first. They are most of a busy node's live heap, and a merge's is twice as large as a seal's.
     * If both drew on one pool, all would grow to that size.
     */
    private final Deque<SoftReference<SortingWriter.Workspace>> sealSpaces = new LinkedBlockingDeque<>(2);

    private final Deque<SoftReference<SortingWriter.Workspace>> mergeSpaces = new LinkedBlockingDeque<>(1);

    public TableFiles(Supplier<Path> newPath, long sliceBytes) {
        this.newPath = newPath;
        int rows = Math.clamp(sliceBytes / 64, 1024, MAX_SLICE_ROWS);
        this.limit = new Slice.Limit(rows, 64L * rows);
    }

    @Override
    public Written seal(TableDefinition table, HotRows rows) {
        List<HotBatch> batches = rows.batches();
        BitSet fields = fieldsOf(batches);
        // A backfill gets row groups of its own, which queries of recent time can then skip.
        long sinceMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis() - RECENT_MILLIS);
        List<Column> stored = SortingWriter.columnsOf(table, fields).stream()
                .filter(column -> column.fieldId() >= Column.FIRST_USER_FIELD_ID && fields.get(column.fieldId()))
                .toList();
        List<Slice> slices = new ArrayList<>();
        batches.stream()
                .collect(Collectors.partitioningBy(batch -> startsAfter(batch, table.timeFieldId(), sinceMicros)))
                .values()
                .forEach(some -> slices.addAll(Slice.ofBatches(some, stored, limit)));
        try {
            return write(table, fields, ONE_FILE, slices, sealSpaces).getFirst();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot seal rows of table %s: %s".formatted(table.name(), e), e);
        }
    }

    @Override
    public List<Written> merge(TableDefinition table, List<Path> inputs, Merge how) {
        List<FileSource> files = new ArrayList<>();
        try (PageDecoder decoder = PageDecoder.take()) {
            List<PageRun> groups = new ArrayList<>();
            for (Path input : inputs) {
                files.add(new FileSource(input));
                addGroups(files.getLast(), groups);
            }
            BitSet fields = new BitSet();
            groups.forEach(group -> group.footer().columns.forEach(column -> fields.set(column.fieldId())));
            // Older rows first, so that each key's rows stay close to the order of their times.
            groups.sort((left, right) -> timesOf(left, table).compareLower(timesOf(right, table)));
            int sortFieldId = table.keyColumn().isPresent() ? table.keyFieldId() : table.timeFieldId();
            return write(table, fields, how, Slice.ofPages(groups, sortFieldId, decoder, limit), mergeSpaces);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot merge files of table %s: %s".formatted(table.name(), e), e);
        } finally {
            files.forEach(FileSource::close);
        }
    }

    private static BitSet fieldsOf(List<HotBatch> batches) {
        BitSet fields = new BitSet();
        for (HotBatch rows : batches) {
            ColumnBatch batch = rows.batch();
            for (int index = 0, count = batch.columnCount(); index < count; index++) {
                fields.set(batch.fieldId(index));
            }
        }
        return fields;
    }

    private static boolean startsAfter(HotBatch rows, int timeFieldId, long micros) {
        int index = rows.batch().indexOf(timeFieldId);
        if (index < 0 || rows.rowCount() == 0) {
            return false;
        }
        ColumnVector times = rows.batch().column(index);
        return times.type().widthBytes() == 8 && times.longAt(rows.fromRow()) > micros;
    }

    private static void addGroups(FileSource file, List<PageRun> groups) throws IOException {
        Footer footer = Footer.read(file);
        for (Footer.Group group : footer.groups) {
            Footer.Pages pages = footer.pagesOf(group, file);
            groups.add(new PageRun(file, footer, group, pages, 0, pages.count()));
        }
    }

    private static Extent timesOf(PageRun run, TableDefinition table) {
        int time = run.footer().indexOf(table.timeFieldId());
        return time < 0 ? Extent.Special.UNKNOWN : run.group().chunks.get(time).extent();
    }

    private List<Written> write(
            TableDefinition table,
            BitSet fields,
            Merge how,
            List<Slice> slices,
            Deque<SoftReference<SortingWriter.Workspace>> spaces)
            throws IOException {
        SoftReference<SortingWriter.Workspace> idle = spaces.pollFirst();
        SortingWriter.Workspace kept = idle == null ? null : idle.get();
        SortingWriter.Workspace space = kept == null ? new SortingWriter.Workspace() : kept;
        List<Written> written;
        try (SortingWriter writer = new SortingWriter(table, fields, how, newPath, space)) {
            if (!how.equals(ONE_FILE)
                    && slices.stream().mapToLong(Slice::sizeBytes).sum() > MAX_UNSYNCED_BYTES) {
                writer.syncAsWritten();
            }
            for (Slice slice : slices) {
                writer.add(slice);
            }
            written = writer.finish();
        }
        // After a failure it may hold a part of a column, so it is not kept then.
        spaces.offerFirst(new SoftReference<>(space));
        return written;
    }
}
