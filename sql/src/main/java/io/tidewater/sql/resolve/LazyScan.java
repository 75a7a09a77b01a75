package io.tidewater.sql.resolve;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.ScanStatistics;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.QueryErrors;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A scan whose work starts with the first read, so that whoever holds it can cancel all that it opens. */
final class LazyScan implements Scans.Result {
    private final @Nullable List<ResultColumn> columns;
    private final Function<LazyScan, BatchStream> start;
    private final Queue<BatchStream> opened = new ConcurrentLinkedQueue<>();
    private volatile Scans.@Nullable Result latest;
    private volatile Runnable onFetching = () -> {};
    private volatile boolean isClosed;
    private @Nullable BatchStream result;

    /** @param columns null if only the work can tell */
    LazyScan(@Nullable List<ResultColumn> columns, Function<LazyScan, BatchStream> start) {
        this.columns = columns;
        this.start = start;
    }

    @Override
    public List<ResultColumn> columns() {
        return columns != null ? columns : result().columns();
    }

    @Override
    public @Nullable ColumnBatch next() {
        return result().next();
    }

    @Override
    public void letGo() {
        if (result != null) {
            result.letGo();
        }
    }

    @Override
    public ScanStatistics statistics() {
        Scans.Result scan = latest;
        return scan == null ? ScanStatistics.NONE : scan.statistics();
    }

    @Override
    public void whenFetching(Runnable action) {
        onFetching = action;
    }

    @Override
    public void close() {
        isClosed = true;
        opened.forEach(BatchStream::close);
    }

    /** Lets the query give up its place, as it does when it waits for a file. */
    void willWait() {
        onFetching.run();
    }

    boolean isClosed() {
        return isClosed;
    }

    /** The same scans, which are closed with this one. */
    Scans owning(Scans scans) {
        return (request, deadline) -> own(scans.scan(request, deadline));
    }

    <T extends BatchStream> T own(T stream) {
        opened.add(stream);
        if (isClosed) {
            stream.close();
            throw QueryErrors.cancelled();
        }
        if (stream instanceof Scans.Result scan) {
            scan.whenFetching(onFetching);
            latest = scan;
        }
        return stream;
    }

    private BatchStream result() {
        if (result == null) {
            result = start.apply(this);
        }
        return result;
    }
}
