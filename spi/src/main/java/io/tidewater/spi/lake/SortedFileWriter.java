package io.tidewater.spi.lake;

import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ParquetFiles.Written;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Writes any number of rows as table files, each of which is ordered by itself. It holds a buffer of rows on the heap, and about twice
 * the target size on the disk. The files' ranges of keys overlap until the lake sorts their days. One thread uses it, and calls block.
 */
public final class SortedFileWriter implements AutoCloseable {
    /** Rows that compress very well would otherwise fill a merge with footers before they reach any size. */
    private static final int MAX_RUNS = 128;

    private static final long MAX_CELLS = 1L << 31;

    private record Buffer(PositionRanges covered, List<HotBatch> batches) implements HotRows {
        @Override
        public void close() {}
    }

    private final ParquetFiles parquet;
    private final TableDefinition table;
    private final long targetFileBytes;
    private final long bufferBytes;
    private final Consumer<Written> sink;
    private final List<HotBatch> buffered = new ArrayList<>();
    /** One for each buffer since the last merge. */
    private final Deque<Written> runs = new ArrayDeque<>();

    private final Deque<Written> finished = new ArrayDeque<>();
    private long bufferedBytes;

    /**
     * @param bufferBytes the caller reserves this much heap. It must not hold a reservation for background work, which the writer waits for
     * @param sink gets each file as soon as it is ready, and owns it once it returns. Files are split by day where that leaves them large
     */
    public SortedFileWriter(
            ParquetFiles parquet,
            TableDefinition table,
            long targetFileBytes,
            long bufferBytes,
            Consumer<Written> sink) {
        this.parquet = parquet;
        this.table = table;
        this.targetFileBytes = targetFileBytes;
        this.bufferBytes = bufferBytes;
        this.sink = sink;
    }

    /** The batch's memory must stay as it is, since the writer keeps it. */
    public void add(HotBatch rows) {
        if (rows.rowCount() == 0) {
            return;
        }
        buffered.add(rows);
        bufferedBytes += rows.batch().sizeBytes();
        if (bufferedBytes >= bufferBytes) {
            spill();
            if (runs.size() == MAX_RUNS
                    || runBytes() >= targetFileBytes
                    || runRows() * table.fieldCount() >= MAX_CELLS) {
                merge();
            }
        }
    }

    /** Hands over the last files. */
    public void finish() {
        spill();
        merge();
    }

    private void spill() {
        if (!buffered.isEmpty()) {
            runs.add(parquet.seal(table, new Buffer(PositionRanges.EMPTY, List.copyOf(buffered))));
        }
        buffered.clear();
        bufferedBytes = 0;
    }

    private void merge() {
        if (runs.size() == 1 && runBytes() <= targetFileBytes) {
            finished.add(runs.remove());
        } else if (!runs.isEmpty()) {
            finished.addAll(parquet.merge(
                    table,
                    runs.stream().map(Written::path).toList(),
                    new ParquetFiles.Merge(splitsByDay(), targetFileBytes, Floors.NONE)));
            delete(runs);
        }
        while (!finished.isEmpty()) {
            sink.accept(finished.element());
            finished.remove();
        }
    }

    private boolean splitsByDay() {
        Column time = table.timeColumn().orElse(null);
        if (time == null) {
            return false;
        }
        double first = Double.MAX_VALUE;
        double last = -Double.MAX_VALUE;
        for (Written run : runs) {
            for (ColumnBounds bounds : run.bounds()) {
                if (bounds.fieldId() == time.fieldId() && bounds.lower() != null) {
                    first = Math.min(first, (double) ColumnBounds.number(bounds.lower(), 0));
                    last = Math.max(last, (double) ColumnBounds.number(bounds.upper(), 0));
                }
            }
        }
        double days = (last - first) / (time.type().kind() == ColumnType.Kind.DATE ? 1 : TimeUnit.DAYS.toMicros(1));
        return runBytes() >= targetFileBytes / 4 || runRows() >= Math.max(1, days) * ParquetFiles.MIN_ROWS_PER_DAY;
    }

    private long runBytes() {
        return runs.stream().mapToLong(Written::sizeBytes).sum();
    }

    private long runRows() {
        return runs.stream().mapToLong(Written::rowCount).sum();
    }

    /** Deletes the files that the sink has not taken. */
    @Override
    public void close() {
        delete(runs);
        delete(finished);
    }

    private static void delete(Deque<Written> files) {
        try {
            while (!files.isEmpty()) {
                Files.deleteIfExists(files.remove().path());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
