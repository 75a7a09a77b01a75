package io.tidewater.scan.engine;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.spi.node.SpareMemory;
import java.lang.foreign.ValueLayout;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A stream's rows in the order of the bytes in their last column. Unlike DuckDB's sort, it takes only a few MiB of memory however
 * wide they are. It reads them all when it is first asked for one.
 */
final class DiskSort implements BatchStream {
    private static final int MAX_RUN_BYTES = 4 << 20;
    private static final int MIN_RUN_BYTES = 512 << 10;
    private static final int BATCH_BYTES = 128 << 10;
    private static final long ROW_BYTES = 64;

    @SuppressWarnings("ArrayRecordComponent") // Rows are only ordered.
    private record Row(List<ColumnVector> vectors, int index, byte[] key) implements Comparable<Row> {
        @Override
        public int compareTo(Row other) {
            return Arrays.compareUnsigned(key, other.key);
        }
    }

    private final FileSpool.Budget budget;
    private final SpareMemory.Loan memory;
    private final BatchStream unsorted;
    private final long wanted;
    private final Deque<FileSpool> runs = new ArrayDeque<>();
    private long runBytes = MAX_RUN_BYTES;
    private long largestBatchBytes = BATCH_BYTES;
    private List<BatchStream> merging = List.of();
    private @Nullable Supplier<@Nullable Row> sorted;
    private volatile boolean closed;

    /** @param wanted how many of the first rows it must give */
    DiskSort(FileSpool.Budget budget, BatchStream unsorted, long wanted) {
        this.budget = budget;
        this.memory = budget.heap().newLoan();
        this.unsorted = unsorted;
        this.wanted = wanted;
    }

    @Override
    public List<ResultColumn> columns() {
        return unsorted.columns();
    }

    @Override
    public synchronized @Nullable ColumnBatch next() {
        if (sorted == null) {
            // A row's key is a copy, and can be as large as the row.
            while (!memory.tryResize(2 * runBytes) && runBytes > MIN_RUN_BYTES) {
                runBytes /= 2;
            }
            writeRuns();
            while (runs.size() > fanIn()) {
                int count = fanIn();
                write(merge(count));
                IntStream.range(0, count).forEach(_ -> runs.removeFirst().close());
            }
            sorted = merge(runs.size());
        }
        return batchOf(sorted);
    }

    @Override
    public void close() {
        closed = true;
        unsorted.close();
        synchronized (this) {
            memory.close();
            merging.forEach(BatchStream::close);
            runs.forEach(FileSpool::close);
        }
    }

    private int fanIn() {
        return (int) Math.max(2, runBytes / largestBatchBytes);
    }

    private void writeRuns() {
        PriorityQueue<Row> rows = new PriorityQueue<>();
        long bytes = 0;
        for (ColumnBatch batch = unsorted.next(); batch != null; batch = unsorted.next()) {
            rows.addAll(rowsOf(batch));
            bytes += batch.sizeBytes() + ROW_BYTES * batch.rowCount();
            if (bytes >= runBytes) {
                write(rows::poll);
                rows.clear();
                bytes = 0;
            }
        }
        write(rows::poll);
    }

    private void write(Supplier<@Nullable Row> rows) {
        FileSpool run = new FileSpool(budget, columns(), 0);
        runs.addLast(run);
        for (ColumnBatch batch; run.rowCount() < wanted && (batch = batchOf(rows)) != null; ) {
            largestBatchBytes = Math.max(largestBatchBytes, batch.sizeBytes());
            if (!run.add(batch)) {
                long ownBytes = runs.stream().mapToLong(FileSpool::diskBytes).sum();
                throw QueryErrors.noSpillSpace(ownBytes + batch.sizeBytes() > budget.maxDiskBytes());
            }
        }
    }

    /** The rows of this many of the first runs. */
    private Supplier<@Nullable Row> merge(int count) {
        merging.forEach(BatchStream::close);
        merging = runs.stream().limit(count).map(FileSpool::read).toList();
        record Head(Deque<Row> rows, BatchStream rest) {}
        PriorityQueue<Head> heads =
                new PriorityQueue<>(Comparator.comparing(head -> head.rows().getFirst()));
        Consumer<Head> offer = head -> {
            ColumnBatch batch = head.rows().isEmpty() ? head.rest().next() : null;
            if (batch != null) {
                head.rows().addAll(rowsOf(batch));
            }
            if (!head.rows().isEmpty()) {
                heads.add(head);
            }
        };
        merging.forEach(run -> offer.accept(new Head(new ArrayDeque<>(), run)));
        return () -> {
            Head least = heads.poll();
            if (least == null) {
                return null;
            }
            Row row = least.rows().removeFirst();
            offer.accept(least);
            return row;
        };
    }

    private @Nullable ColumnBatch batchOf(Supplier<@Nullable Row> rows) {
        if (closed) {
            throw QueryErrors.cancelled();
        }
        BatchBuilder batch = new BatchBuilder(Results.carriersOf(columns()));
        long limit = batch.sizeBytes() + BATCH_BYTES;
        for (Row row; batch.sizeBytes() < limit && (row = rows.get()) != null; ) {
            for (int column = 0; column < batch.columnCount(); column++) {
                batch.column(column).addRows(row.vectors().get(column), row.index(), row.index() + 1);
            }
        }
        return batch.rowCount() == 0 ? null : batch.build();
    }

    private static List<Row> rowsOf(ColumnBatch batch) {
        List<ColumnVector> vectors =
                IntStream.range(0, batch.columnCount()).mapToObj(batch::column).toList();
        return IntStream.range(0, batch.rowCount())
                .mapToObj(row ->
                        new Row(vectors, row, vectors.getLast().sliceAt(row).toArray(ValueLayout.JAVA_BYTE)))
                .toList();
    }
}
