package io.tidewater.server.format;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.spi.sql.RowSpool;
import io.tidewater.spi.sql.SqlResult;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** Where a result is written. A large row goes to a {@link RowSpool}, and is let go before its client is waited for. */
final class ResultOutput extends OutputStream {
    interface BatchWriter {
        /** It must keep nothing of the batch. */
        void write(ColumnBatch batch) throws IOException;
    }

    private final SqlResult result;
    private final OutputStream client;
    private @Nullable RowSpool rowSpool;
    private OutputStream target;

    ResultOutput(SqlResult result, OutputStream client) {
        this.result = result;
        this.client = client;
        this.target = client;
    }

    /** Reads the result to its end, with a writer that writes to this stream. */
    void writeBatches(BatchWriter writer) throws IOException {
        try {
            while (writeNext(writer)) {
                if (rowSpool != null) {
                    result.letGo();
                    sendRowSpool();
                }
            }
        } finally {
            target = client;
            if (rowSpool != null) {
                rowSpool.close();
            }
        }
    }

    @Override
    public void write(int value) throws IOException {
        target.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        target.write(bytes, offset, length);
    }

    @Override
    public void flush() throws IOException {
        target.flush();
    }

    /** No frame refers to the batch afterwards. */
    private boolean writeNext(BatchWriter writer) throws IOException {
        ColumnBatch batch = result.next();
        if (batch == null) {
            return false;
        }
        rowSpool = RowSpool.isWantedFor(batch) ? result.newRowSpool() : null;
        if (rowSpool == null) {
            writer.write(batch);
        } else {
            target = new BufferedOutputStream(new Diversion(), RowSpool.PIECE_BYTES);
            writer.write(batch);
            target.flush();
            target = client;
        }
        return true;
    }

    private void sendRowSpool() throws IOException {
        try (RowSpool full = rowSpool) {
            rowSpool = null;
            for (byte[] piece; full != null && (piece = full.next()) != null; ) {
                client.write(piece);
            }
        }
    }

    /** Once the outbox has no more room, the rest of the row goes straight to the client. */
    private final class Diversion extends OutputStream {
        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            for (int done = 0; done < length; done += RowSpool.PIECE_BYTES) {
                int count = Math.min(RowSpool.PIECE_BYTES, length - done);
                if (rowSpool == null || !rowSpool.add(bytes, offset + done, count)) {
                    sendRowSpool();
                    client.write(bytes, offset + done, count);
                }
            }
        }
    }
}
