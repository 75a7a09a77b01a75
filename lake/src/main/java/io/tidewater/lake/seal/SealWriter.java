package io.tidewater.lake.seal;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.commit.Uploader;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import io.tidewater.spi.task.Trouble;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns taken records into an uploaded file. It serves all tables on a node. */
public final class SealWriter implements AutoCloseable {
    private static final long RETRY_MILLIS = 500;

    /** Someone is likely to be waiting for a file as small as this. */
    private static final long URGENT_BYTES = 4 << 20;

    private final ParquetFiles parquet;
    private final Uploader uploader;
    private final UploadTurns turns = new UploadTurns(Threads::nowMillis);
    private final Threads encoders;
    private final LongAdder files;
    private final LongAdder rows;
    private final LongAdder bytes;

    public SealWriter(NodeContext node, ParquetFiles parquet, Uploader uploader) {
        this.parquet = parquet;
        this.uploader = uploader;
        this.encoders = Threads.platform("lake-seal", Math.clamp(node.cores() / 2, 2, 4));
        this.files = node.metrics().counter("lake_sealed_files_total", "Files sealed and uploaded");
        this.rows = node.metrics().counter("lake_sealed_rows_total", "Rows in those files");
        this.bytes = node.metrics().counter("lake_sealed_bytes_total", "Bytes in those files");
    }

    /**
     * Blocks until the rows are in the store, however long an outage lasts, or until they are no longer wanted. It
     * closes them as soon as they are in a local file. Returns null if there are none.
     *
     * @param trouble hears of each failed upload that is tried again
     */
    @Nullable
    DataFile write(TableDefinition table, HotRows hot, LongSupplier basis, BooleanSupplier wanted, Trouble trouble) {
        long rowCount = hot.batches().stream().mapToLong(HotBatch::rowCount).sum();
        if (rowCount == 0) {
            hot.close();
            return null;
        }
        ParquetFiles.Written written =
                Deadline.afterMillis(Integer.MAX_VALUE).await(encoders.supply(() -> encode(table, hot)));
        try {
            if (written.rowCount() != rowCount) {
                throw new IllegalStateException(
                        "A seal of %d rows made a file of %d".formatted(rowCount, written.rowCount()));
            }
            DataFile file = upload(table.id(), written, basis, wanted, trouble);
            files.increment();
            rows.add(rowCount);
            bytes.add(file.sizeBytes());
            return file;
        } finally {
            Uploader.discard(written);
        }
    }

    /** Whether the store takes this node's seals too slowly. */
    public boolean isBehind() {
        return turns.isNarrow();
    }

    private ParquetFiles.Written encode(TableDefinition table, HotRows hot) {
        try (hot) {
            return parquet.seal(table, hot);
        }
    }

    private DataFile upload(
            long tableId, ParquetFiles.Written written, LongSupplier basis, BooleanSupplier wanted, Trouble trouble) {
        ObjectStore.Priority priority =
                written.sizeBytes() <= URGENT_BYTES ? ObjectStore.Priority.URGENT : ObjectStore.Priority.BACKLOG;
        Supplier<DataFile> upload = () -> uploader.upload(tableId, basis.getAsLong(), 0, written, priority);
        while (true) {
            try {
                return priority == ObjectStore.Priority.URGENT ? upload.get() : turns.run(written.sizeBytes(), upload);
            } catch (TidewaterException e) {
                if (!e.code().isTransient() || !wanted.getAsBoolean()) {
                    throw e;
                }
                trouble.failed(e);
                Threads.backOff(RETRY_MILLIS);
            }
        }
    }

    @Override
    public void close() {
        encoders.close();
    }
}
