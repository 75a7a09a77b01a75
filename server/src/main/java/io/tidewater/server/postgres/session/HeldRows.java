package io.tidewater.server.postgres.session;

import io.tidewater.core.Level;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.server.postgres.wire.MemoryReservation;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.spi.sql.SqlService.Copied;
import io.tidewater.spi.table.TableDefinition;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The rows that a transaction has written. They become one batch when it commits. */
final class HeldRows implements HeldWrite {

    /** Rows up to this size need no share, so that a full budget stops no ordinary INSERT. */
    private static final long FREE_BYTES = 32 << 10;

    private final TableDefinition table;
    private final MemoryReservation memory;

    /** Most transactions have one batch, so the first is copied into {@link #rows} only when a second comes. */
    private @Nullable ColumnBatch only;

    /** A column stays empty until a batch has it, so that omitted ones take no room. Each batch has at least one. */
    private BatchBuilder rows;

    /** The most that {@link #rows} has held, which it still has room for. */
    private long peakBytes;

    private Copied copied = Copied.NOTHING;

    /** The rows that were held before the first copy. */
    private int countBeforeCopies;

    HeldRows(TableDefinition table, MemoryReservation memory) {
        this.table = table;
        this.rows = new BatchBuilder(table.schema().columns());
        this.memory = memory;
    }

    @Override
    public TableDefinition table() {
        return table;
    }

    @Override
    public int count() {
        return only == null ? rows.rowCount() : only.rowCount();
    }

    /** After a failure the block must go back to a savepoint, which drops any rows that were added. */
    void add(TableDefinition target, ColumnBatch batch) {
        if (target.id() != table.id()) {
            throw SqlState.NOT_SUPPORTED.error(
                    "A transaction can write to one table, and this one has written to %s; %s"
                            .formatted(table.name(), ADVICE));
        }
        // A DELETE raises the schema's version too, so only the columns tell.
        if (!target.schema().columns().equals(table.schema().columns())) {
            throw SqlState.SERIALIZATION_FAILURE.error(
                    "%s was altered after this transaction's first write; start again".formatted(table.name()));
        }
        BatchCheck.verify(batch, table.schemas());
        if (count() == 0) {
            requireRoom(batch.sizeBytes());
            memory.resize(Math.max(0, batch.sizeBytes() - FREE_BYTES));
            only = batch;
            return;
        }
        if (only != null) {
            append(only);
            only = null;
        }
        append(batch);
    }

    /** @param count of the last rows, which rest on that */
    void noteCopies(Copied more, int count) {
        countBeforeCopies = copied.sources().isEmpty() ? count() - count : countBeforeCopies;
        copied = copied.andThen(more);
    }

    private void append(ColumnBatch batch) {
        int count = rows.rowCount();
        long paddedBytes = rows.sizeBytes();
        for (int index = 0; index < rows.columnCount(); index++) {
            ColumnBuilder column = rows.column(index);
            int width = column.column().type().widthBytes();
            paddedBytes += (long) (width == 0 ? Integer.BYTES : width) * nullsFor(index, batch, count);
        }
        requireRoom(paddedBytes);
        long bytes = Math.max(peakBytes, Math.min(paddedBytes + batch.sizeBytes(), ColumnBatch.MAX_WRITE_BYTES));
        memory.resizeForColumns(Math.max(0, bytes - FREE_BYTES));
        peakBytes = bytes;
        for (int index = 0; index < rows.columnCount(); index++) {
            ColumnBuilder column = rows.column(index);
            int nulls = nullsFor(index, batch, count);
            if (nulls > 0) {
                column.addNulls(nulls);
            }
            int source = batch.indexOf(column.column().fieldId());
            if (source >= 0) {
                column.addRows(batch.column(source), 0, batch.rowCount());
            }
        }
        requireRoom(rows.sizeBytes());
    }

    /** Those before a column's first values, or in place of a batch's. */
    private int nullsFor(int index, ColumnBatch batch, int heldRows) {
        ColumnBuilder column = rows.column(index);
        if (batch.indexOf(column.column().fieldId()) >= 0) {
            return heldRows - column.rowCount();
        }
        return column.rowCount() == 0 ? 0 : batch.rowCount();
    }

    private static void requireRoom(long sizeBytes) {
        if (sizeBytes > ColumnBatch.MAX_WRITE_BYTES) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "A transaction's rows are one write of at most %s MiB; commit more often, or send smaller batches"
                            .formatted(ColumnBatch.MAX_WRITE_BYTES >> 20));
        }
    }

    @Override
    public void commit(Backend backend, Level level, CompletableFuture<Void> cancel) {
        if (copied.sources().isEmpty()) {
            backend.commit(table, build(), level, cancel);
        } else {
            backend.commitCopies(table, build(), copied, level, cancel);
        }
    }

    @Override
    public void keepFirst(int count) {
        copied = count <= countBeforeCopies ? Copied.NOTHING : copied;
        if (only != null) {
            return;
        }
        rows.truncate(count);
        if (2 * rows.sizeBytes() < peakBytes) {
            ColumnBatch kept = build();
            rows = new BatchBuilder(table.schema().columns());
            peakBytes = 0;
            append(kept);
        }
    }

    ColumnBatch build() {
        return only == null ? rows.buildForWrite() : only;
    }

    @Override
    public void close() {
        memory.close();
    }
}
