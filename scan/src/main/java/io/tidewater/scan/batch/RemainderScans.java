package io.tidewater.scan.batch;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.task.ReplicaSelector;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.task.Threads;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Runs ordinary scans for the ranges that a batch could not read: rows that have left the hot tier, or that no piece of a view covers.
 * A scan serves one read and costs about ten batched ones, so only a few run at once. Any thread may call.
 */
final class RemainderScans implements AutoCloseable {
    /** A larger remainder is no short read. It needs a query's admission, and must be possible to cancel. */
    private static final long MAX_SCANNED_ROWS = 1 << 20;

    private static final long MAX_RESULT_BYTES = 2 << 20;

    private final Threads threads = Threads.virtual("batch-remainder");
    private final Semaphore places;
    private final LongAdder started;

    RemainderScans(NodeContext node) {
        places = new Semaphore(Math.max(4, node.cores()));
        started = node.metrics()
                .counter("trip_remainder_scans_total", "Batched reads whose last ranges were read by a scan");
    }

    /** Null if too many are running. The result fails if the read should be run by itself. */
    @Nullable
    CompletableFuture<List<ColumnBatch>> tryStart(
            ReadRequest<?, ?> request, Cut cut, PositionRanges ranges, Deadline deadline) {
        if (ReplicaSelector.rowsAtLeast(ranges) > MAX_SCANNED_ROWS) {
            return CompletableFuture.failedFuture(tooLarge());
        }
        if (!places.tryAcquire()) {
            return null;
        }
        started.increment();
        return threads.supply(() -> collect(request.remainder().open(cut, ranges, deadline)))
                .whenComplete((_, _) -> places.release());
    }

    private static List<ColumnBatch> collect(@Nullable BatchStream stream) {
        List<ColumnBatch> batches = new ArrayList<>();
        try (stream) {
            long bytes = 0;
            for (ColumnBatch batch; stream != null && (batch = stream.next()) != null; ) {
                batches.add(batch);
                bytes += batch.sizeBytes();
                if (bytes > MAX_RESULT_BYTES) {
                    throw tooLarge();
                }
            }
        }
        return batches;
    }

    private static TidewaterException tooLarge() {
        return new TidewaterException(ErrorCode.TOO_LARGE, "The read is too large for a batch");
    }

    @Override
    public void close() {
        threads.close();
    }
}
