package io.tidewater.server.postgres.copy;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import io.tidewater.server.format.RowAssembler;
import io.tidewater.server.postgres.wire.SqlState;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;

/** Collects the rows of one COPY into one batch, from bytes that may be cut anywhere. Each subclass reads one kind of format. */
public abstract sealed class CopyRows permits CopyDecoder, BinaryCopyDecoder {
    final RowAssembler rows;
    final List<ColumnBuilder> columns;

    private final LongConsumer memory;
    private long columnBytes;

    CopyRows(Schema schema, List<String> names, LongConsumer memory) {
        this.memory = memory;
        List<Column> named = names.isEmpty()
                ? schema.columns()
                : new RowAssembler(schema)
                        .columns(names).stream().map(ColumnBuilder::column).toList();
        // The table's other columns would count toward the size of the write.
        List<Column> filled =
                schema.columns().stream().filter(Set.copyOf(named)::contains).toList();
        rows = new RowAssembler(new Schema(schema.version(), filled, schema.lastFieldId()), bytes -> {
            columnBytes = bytes;
            tellMemory(bufferBytes());
        });
        columns = rows.columns(named.stream().map(Column::name).toList());
    }

    /** No names means all the columns. Before it grows, {@code memory} is told what it will take in all, and may throw. */
    public static CopyRows of(Schema schema, List<String> names, CopyFormat format, LongConsumer memory) {
        return format.binary()
                ? new BinaryCopyDecoder(schema, names, memory)
                : new CopyDecoder(schema, names, format, memory);
    }

    public int columnCount() {
        return columns.size();
    }

    public void add(ByteBuffer data) {
        try {
            read(data);
            rows.requireRoom(0);
        } catch (TidewaterException e) {
            throw e.code() == ErrorCode.TOO_LARGE ? tooLarge() : e;
        }
    }

    /** The batch, unless there were no rows. */
    public Optional<ColumnBatch> finish() {
        endData();
        return rows.rowCount() == 0 ? Optional.empty() : Optional.of(rows.finish());
    }

    abstract void read(ByteBuffer data);

    /** Fails if the data ends within a row, and lets go of the buffers. */
    abstract void endData();

    /** The heap that it takes besides the columns. */
    abstract long bufferBytes();

    void tellMemory(long bufferBytes) {
        memory.accept(columnBytes + bufferBytes);
    }

    RuntimeException malformed(String cause) {
        return SqlState.BAD_COPY_FORMAT.error(
                String.valueOf(rows.invalidRow(cause).getMessage()));
    }

    RuntimeException tooLarge() {
        return SqlState.LIMIT_EXCEEDED.error(String.format(
                Locale.ROOT,
                "A COPY is one atomic write of at most %s MiB, which these rows pass at row %,d; send them in parts, or use 'tidewater load'",
                ColumnBatch.MAX_WRITE_BYTES >> 20,
                rows.rowCount() + 1));
    }
}
