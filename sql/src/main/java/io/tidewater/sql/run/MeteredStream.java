package io.tidewater.sql.run;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.ScanStatistics;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.split.SplitResult;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A read's rows under the columns that the plan gave it, counted for EXPLAIN ANALYZE. */
final class MeteredStream implements BatchStream {
    private final List<ResultColumn> columns;
    private final BatchStream source;
    private final AtomicLong rows = new AtomicLong();
    private final AtomicLong bytes = new AtomicLong();

    private final long startNanos;
    private volatile long micros;

    MeteredStream(List<ResultColumn> columns, BatchStream source, long startNanos) {
        this.startNanos = startNanos;
        this.columns = columns;
        this.source = source;
    }

    long rows() {
        return rows.get();
    }

    /** From its start until it last gave something. */
    long micros() {
        return micros;
    }

    long bytes() {
        return bytes.get();
    }

    Optional<ScanStatistics> statistics() {
        return source instanceof Scans.Result scan ? Optional.of(scan.statistics()) : Optional.empty();
    }

    Optional<String> partsSummary() {
        return source instanceof SplitResult parts ? Optional.of(parts.summary()) : Optional.empty();
    }

    @Override
    public List<ResultColumn> columns() {
        return columns;
    }

    @Override
    public @Nullable ColumnBatch next() {
        ColumnBatch batch = source.next();
        micros = (System.nanoTime() - startNanos) / 1_000;
        if (batch != null) {
            rows.addAndGet(batch.rowCount());
            bytes.addAndGet(batch.sizeBytes());
        }
        return batch;
    }

    @Override
    public void letGo() {
        source.letGo();
    }

    @Override
    public void close() {
        source.close();
    }
}
