package io.tidewater.sql.bulk;

import io.tidewater.columns.parquet.ForeignFile;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.jobs.Jobs;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.task.BulkPacer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Runs the jobs of imports on this node. It has a thread more than it has writers, so that one job fetches while others compute. */
final class ImportWorker implements Jobs.Work<ImportJob, ImportJob.Result> {
    /** A writer's buffer, the ranges being fetched, and the batches on their way. */
    private static final long JOB_BYTES = EditStore.RowFiles.BUFFER_BYTES + (8 << 20);

    private static final long MEMORY_WAIT_MILLIS = 30_000;

    private final BulkServices services;
    private final MemoryPool pool;
    private final BulkPacer pacer;
    private final int writerCount;
    private final Semaphore writers;
    private final LongAdder importedRows;

    ImportWorker(BulkServices services) {
        this.services = services;
        NodeContext node = services.node();
        pool = node.memory();
        pacer = node.background().pacer();
        // Streams keep half of the cores, and half of the memory for requests.
        writerCount = Math.max(1, (int) Math.min(node.cores() / 2, pool.stepBytes() / JOB_BYTES));
        writers = new Semaphore(writerCount, true);
        importedRows = node.metrics().counter("import_rows_total", "Rows that this node has read from files for COPY");
    }

    int width() {
        return writerCount + 1;
    }

    @Override
    public ImportJob.Result run(ImportJob job, Runnable check) {
        List<Path> copies =
                job.pieces().stream().map(_ -> services.cache().scratchFile()).toList();
        try {
            // Small files wait mostly for their requests' round trips.
            List<RowGroupReader> readers = IntStream.range(0, copies.size())
                    .boxed()
                    .gather(Gatherers.mapConcurrent(
                            Math.ceilDiv(copies.size(), 16), index -> fetch(job, index, copies.get(index), check)))
                    .toList();
            writers.acquireUninterruptibly();
            try (MemoryPool.Reservation _ =
                    pool.forRequest(JOB_BYTES, Deadline.afterMillis(MEMORY_WAIT_MILLIS), check)) {
                return write(job, readers, check);
            } finally {
                writers.release();
            }
        } finally {
            copies.forEach(BulkServices::delete);
        }
    }

    private RowGroupReader fetch(ImportJob job, int index, Path copy, Runnable check) {
        ImportJob.Piece piece = job.pieces().get(index);
        try {
            ForeignFile.Fields fields = piece.file()
                    .open(services.external(), check)
                    .copyGroups(piece.firstGroup(), piece.groupCount(), copy);
            return new RowGroupReader(services.engine(), job, piece, copy, fields);
        } catch (IOException e) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "Cannot keep a copy of %s: %s".formatted(piece.file().address(), e),
                    e);
        }
    }

    private ImportJob.Result write(ImportJob job, List<RowGroupReader> readers, Runnable check) {
        try (EditStore.RowFiles files = job.target().open(services.catalog())) {
            AtomicLong offset = new AtomicLong(job.offset());
            AtomicLong restedNanos = new AtomicLong(System.nanoTime());
            for (RowGroupReader reader : readers) {
                reader.read(batch -> {
                    check.run();
                    files.add(batch, offset.getAndAdd(batch.rowCount()));
                    importedRows.add(batch.rowCount());
                    pacer.giveWay(System.nanoTime() - restedNanos.get());
                    restedNanos.set(System.nanoTime());
                });
            }
            return new ImportJob.Result(files.finish());
        }
    }
}
