package io.tidewater.sql.bulk;

import io.tidewater.core.Deadline;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.wire.Records;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.split.PartSink;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.node.MemoryPool;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;

/** Writes a part's rows to their {@link Destination}. */
public final class PartWriter implements PartSink {
    private static final long MEMORY_WAIT_MILLIS = 30_000;

    private final BulkServices services;
    private final LongAdder writtenRows;

    public PartWriter(BulkServices services) {
        this.services = services;
        writtenRows = services.node()
                .metrics()
                .counter(
                        "query_part_written_rows_total",
                        "Rows that this node's parts of split queries have stored or exported");
    }

    @Override
    public byte[] write(
            byte[] destination, BatchStream rows, IntFunction<List<Range>> numbers, Runnable check, Deadline deadline) {
        Destination to = Records.fromBytes(destination, Destination.class);
        ExportFiles export = to.export();
        if (export != null) {
            long count = export.write(rows, () -> numbers.apply(1).getFirst().first(), () -> false, services, deadline);
            writtenRows.add(count);
            return Records.toBytes(new Destination.Report(count, List.of()));
        }
        RowTarget target = Objects.requireNonNull(to.target());
        ConvertedRows converted = new ConvertedRows(rows, to.columns());
        long count = 0;
        try (MemoryPool.Reservation _ = services.node()
                        .memory()
                        .forRequest(EditStore.RowFiles.BUFFER_BYTES, deadline.atMostMillis(MEMORY_WAIT_MILLIS), check);
                EditStore.RowFiles files = target.open(services.catalog())) {
            for (ColumnBatch batch = converted.next(); batch != null; batch = converted.next()) {
                BatchCheck.verify(batch, target.table().schemas());
                int from = 0;
                for (Range range : numbers.apply(batch.rowCount())) {
                    files.add(
                            range.count() == batch.rowCount() ? batch : slice(batch, from, range.count()),
                            range.first());
                    from += range.count();
                }
                count += batch.rowCount();
                writtenRows.add(batch.rowCount());
            }
            return Records.toBytes(new Destination.Report(count, files.finish()));
        }
    }

    private static ColumnBatch slice(ColumnBatch batch, int from, int count) {
        BatchBuilder rows = new BatchBuilder(batch.builtFor().stream()
                .filter(column -> batch.indexOf(column.fieldId()) >= 0)
                .toList());
        for (int index = 0; index < rows.columnCount(); index++) {
            rows.column(index).addRows(batch.column(index), from, from + count);
        }
        return rows.buildForWrite();
    }
}
