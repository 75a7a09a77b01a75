package io.tidewater.sql.run;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.sql.RowSpool;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Each piece is a row of a spool, so it counts toward {@code query.spill_bytes}. */
final class FileRowSpool implements RowSpool {
    private static final List<ResultColumn> COLUMNS = List.of(ResultColumn.of("piece", ColumnType.BLOB));

    private final Engine.Spool spool;
    private @Nullable BatchStream pieces;

    FileRowSpool(Engine engine) {
        spool = engine.newSpool(COLUMNS);
    }

    @Override
    public boolean add(byte[] bytes, int offset, int length) {
        BatchBuilder piece = new BatchBuilder(Results.carriersOf(COLUMNS));
        piece.column(0).addBytes(MemorySegment.ofArray(bytes).asSlice(offset, length));
        try {
            return spool.add(piece.build());
        } catch (TidewaterException _) {
            // On a full disk the row is sent from memory.
            return false;
        }
    }

    @Override
    public byte @Nullable [] next() throws IOException {
        try {
            if (pieces == null) {
                pieces = spool.read();
            }
            ColumnBatch piece = pieces.next();
            return piece == null ? null : piece.column(0).sliceAt(0).toArray(ValueLayout.JAVA_BYTE);
        } catch (TidewaterException e) {
            // A part of the row may have been sent, so the connection must break.
            throw new IOException(e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        try (Engine.Spool _ = spool;
                BatchStream _ = pieces) {
            pieces = null;
        } catch (TidewaterException _) {
            // The file stays until the node starts again, and is no reason to fail its reader.
        }
    }
}
