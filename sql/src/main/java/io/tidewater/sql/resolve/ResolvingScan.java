package io.tidewater.sql.resolve;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.Deadline;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.ScanStatistics;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.engine.ResumedStream;
import io.tidewater.scan.engine.Statement;
import io.tidewater.spi.lake.ColumnFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One scan of a table that has a primary key. A key's rows can lie in any partition and file, so they come to this node, which
 * leaves out the dead ones and only then runs the fragment.
 *
 * <p>If only some rows can be wanted, such as those that are new or that meet a filter, it first reads those <i>candidates</i>,
 * and then fetches just the rows that could share a key with one.
 */
final class ResolvingScan implements Scans.Result {
    /** Opens a stream of these columns that has at least every row that is wanted, whether it is live or dead. */
    interface Candidates {
        BatchStream open(List<Column> columns);
    }

    /** More go to DuckDB, which has threads and can spill. */
    private static final long MAX_BYTES_IN_JAVA = 1 << 20;

    /** A filter that passes more rows is unlikely to save what it costs to read them twice. */
    private static final long MAX_CANDIDATES = 1 << 20;

    private final Scans stored;
    private final Engine engine;
    private final DeadRows dead;
    private final ScanRequest request;
    private final @Nullable Candidates candidates;
    private final Deadline deadline;
    private final Queue<BatchStream> opened = new ConcurrentLinkedQueue<>();
    private volatile Scans.@Nullable Result latest;
    private volatile Runnable onFetching = () -> {};
    private volatile boolean isClosed;
    private @Nullable BatchStream result;

    ResolvingScan(
            Scans stored,
            Engine engine,
            DeadRows dead,
            ScanRequest request,
            @Nullable Candidates candidates,
            Deadline deadline) {
        this.stored = stored;
        this.engine = engine;
        this.dead = dead;
        this.request = request;
        this.candidates = candidates;
        this.deadline = deadline;
    }

    @Override
    public List<ResultColumn> columns() {
        return request.fragment() == null ? Results.columnsOf(request.columns()) : result().columns();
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

    /** The work starts with the first read, so that whoever holds this scan can cancel all of it. */
    private BatchStream result() {
        if (result == null) {
            result = start();
        }
        return result;
    }

    private BatchStream start() {
        List<ColumnFilter> filters = new ArrayList<>(dead.onKey(request.filters()));
        if (candidates == null) {
            return resolve(filters, null);
        }
        KeyBounds bounds = new KeyBounds(dead.key());
        try (BatchStream rows = own(candidates.open(dead.key()))) {
            for (ColumnBatch batch = rows.next(); batch != null; batch = areTooMany(bounds) ? null : rows.next()) {
                bounds.add(batch);
            }
        }
        if (bounds.rowCount() == 0) {
            return finish(List.of());
        }
        if (areTooMany(bounds)) {
            return resolve(filters, null);
        }
        filters.addAll(bounds.filters());
        return resolve(filters, bounds.semiJoin());
    }

    /** However many rows are new, their times spare a read of all history. */
    private boolean areTooMany(KeyBounds candidateKeys) {
        return dead.added() == null && candidateKeys.rowCount() > MAX_CANDIDATES;
    }

    private BatchStream resolve(List<ColumnFilter> filters, ScanRequest.@Nullable Fragment semiJoin) {
        List<Column> columns = dead.storedColumns(request.columns());
        Supplier<BatchStream> open = () -> own(stored.scan(
                new ScanRequest(request.cut(), null, columns, filters, semiJoin, request.isLong()), deadline));
        BatchStream rows = open.get();
        List<ColumnBatch> first = new ArrayList<>();
        for (long bytes = 0;
                !dead.hasDeletions() && bytes <= MAX_BYTES_IN_JAVA;
                bytes += first.getLast().sizeBytes()) {
            ColumnBatch batch = rows.next();
            if (batch == null) {
                rows.close();
                return finish(new Winners(dead, columns, first).select(request.columns()));
            }
            first.add(batch);
        }
        // An engine that is lost reads the rows again from their start.
        Queue<BatchStream> begun = new ConcurrentLinkedQueue<>(List.of(new ResumedStream(first, rows, false)));
        Statement select = dead.select(request.columns());
        Map<String, Input> inputs = new HashMap<>(select.inputs());
        inputs.put(
                DeadRows.STORED,
                new Input.Reopened(
                        Results.columnsOf(columns), () -> Objects.requireNonNullElseGet(begun.poll(), open)));
        Statement live = new Statement(select.sql(), List.of(), inputs);
        ScanRequest.Fragment fragment = request.fragment();
        return run(fragment == null ? live : Fragments.after(live, request.columns(), fragment));
    }

    private BatchStream finish(List<ColumnBatch> live) {
        List<ResultColumn> columns = Results.columnsOf(request.columns());
        ScanRequest.Fragment fragment = request.fragment();
        if (fragment == null) {
            return new AtHand(columns, live.iterator());
        }
        List<ColumnBatch> given = new ArrayList<>();
        RowFilter inJava = new RowFilter(request.columns(), request.filters(), request.columns(), given::add);
        if ((fragment.rollup() != null && inJava.rollUp(fragment.rollup()))
                || (fragment.top() != null && inJava.keepTop(fragment.top()))) {
            live.forEach(inJava::add);
            inJava.flush();
            return new AtHand(
                    Results.columnsOf(
                            fragment.rollup() != null
                                    ? fragment.rollup().resultColumns()
                                    : Objects.requireNonNull(fragment.top()).columns()),
                    given.iterator());
        }
        return run(Fragments.over(new Input.Batches(columns, live), fragment));
    }

    private BatchStream run(Statement statement) {
        return own(engine.run(statement.asLong(request.isLong()), deadline));
    }

    private BatchStream own(BatchStream stream) {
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

    private record AtHand(List<ResultColumn> columns, Iterator<ColumnBatch> batches) implements BatchStream {
        @Override
        public @Nullable ColumnBatch next() {
            return batches.hasNext() ? batches.next() : null;
        }

        @Override
        public void close() {}
    }
}
