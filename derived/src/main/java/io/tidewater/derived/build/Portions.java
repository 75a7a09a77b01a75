package io.tidewater.derived.build;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.spi.task.BulkPacer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Cuts a stream into portions of bounded size, one after another, and rests between batches while the machine is busy. */
final class Portions {
    private static final long WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final BatchStream source;
    private final long maxBytes;
    private final BulkPacer pacer;
    private @Nullable ColumnBatch ahead;
    private long portionRows;
    private long workingSince = System.nanoTime();

    /** It does not close the source. */
    Portions(BatchStream source, long maxBytes, BulkPacer pacer) {
        this.source = source;
        this.maxBytes = maxBytes;
        this.pacer = pacer;
        this.ahead = source.next();
    }

    /** Null at the end. The last portion must have been read to its end. */
    @Nullable
    BatchStream next() {
        portionRows = 0;
        return ahead == null ? null : new Portion();
    }

    /** How many rows the last portion has given. */
    long portionRows() {
        return portionRows;
    }

    private final class Portion implements BatchStream {
        private long bytes;

        @Override
        public List<ResultColumn> columns() {
            return source.columns();
        }

        @Override
        public @Nullable ColumnBatch next() {
            ColumnBatch batch = ahead;
            if (batch == null || bytes >= maxBytes) {
                return null;
            }
            long workedNanos = System.nanoTime() - workingSince;
            if (workedNanos > WORK_NANOS) {
                pacer.leaveRoom(workedNanos);
                workingSince = System.nanoTime();
            }
            bytes += batch.sizeBytes();
            portionRows += batch.rowCount();
            ahead = source.next();
            return batch;
        }

        @Override
        public void close() {}
    }
}
