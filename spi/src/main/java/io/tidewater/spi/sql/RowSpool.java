package io.tidewater.spi.sql;

import io.tidewater.core.batch.ColumnBatch;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Spools a large row to the spill folder, already encoded for its client, so that a slow client holds no memory. One
 * thread uses it.
 */
public interface RowSpool extends AutoCloseable {
    int PIECE_BYTES = 64 << 10;

    /** Smaller rows come in batches that keep no other read waiting. */
    int LARGE_ROW_BYTES = 512 << 10;

    static boolean isWantedFor(ColumnBatch batch) {
        return batch.rowCount() == 1 && batch.sizeBytes() > LARGE_ROW_BYTES;
    }

    /** Takes about a piece. Returns false, having added nothing, if there is no room. Nothing may be added after that. */
    boolean add(byte[] bytes, int offset, int length);

    /** The pieces in order, and then null. Nothing may be added once this has been called. */
    byte @Nullable [] next() throws IOException;

    @Override
    void close();
}
