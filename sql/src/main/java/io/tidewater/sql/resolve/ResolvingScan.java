package io.tidewater.sql.resolve;

import io.tidewater.columns.filter.KeyFilter;
import io.tidewater.core.Deadline;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.ConditionTester;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.engine.ResumedStream;
import io.tidewater.scan.engine.StoredConditions;
import io.tidewater.scan.task.DayRows;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.Days;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One scan of a table that has a primary key, with no help from stored lists. A key's rows can lie in any partition and file, so they
 * come to this node, which leaves out the dead ones and only then runs the fragment.
 *
 * <p>If only some rows can be wanted, such as those that are new or that meet a filter, it first reads those <i>candidates</i>,
 * and then fetches just the rows that could share a key with one.
 */
final class ResolvingScan {
    /** Opens a stream of these columns that has rows which are wanted, whether they are live or dead. */
    interface Candidates {
        BatchStream open(List<Column> columns);
    }

    /** More go to DuckDB, which has threads and can spill. */
    private static final long MAX_BYTES_IN_JAVA = 1 << 20;
    /** A filter that passes more rows is unlikely to save what it costs to read them twice. */
    private static final long MAX_CANDIDATES = 1 << 20;

    /** The rows of so many keys fit in the engine's memory, however many days they have. */
    private static final long FEW_CANDIDATES = 1 << 16;

    private final LazyScan owner;
    private final Scans stored;
    private final ResolveTools tools;
    private final DeadRows dead;
    private final ScanRequest request;
    private final Deadline deadline;

    ResolvingScan(
            LazyScan owner, Scans stored, ResolveTools tools, DeadRows dead, ScanRequest request, Deadline deadline) {
        this.owner = owner;
        this.stored = owner.owning(stored);
        this.tools = tools;
        this.dead = dead;
        this.request = request;
        this.deadline = deadline;
    }

    /** @param candidates together they have a row of every key that is wanted. With none, any key may be */
    BatchStream start(List<Candidates> candidates) {
        List<ColumnFilter> filters = new ArrayList<>(dead.onKey(request.filters()));
        if (candidates.isEmpty()) {
            return resolveMany(filters, request.keys());
        }
        KeyBounds bounds = new KeyBounds(dead.key());
        for (Candidates some : candidates) {
            try (BatchStream rows = owner.own(some.open(dead.key()))) {
                for (ColumnBatch batch = rows.next(); batch != null; batch = areTooMany(bounds) ? null : rows.next()) {
                    bounds.add(batch);
                }
            }
        }
        if (bounds.rowCount() == 0) {
            return finish(List.of());
        }
        if (areTooMany(bounds)) {
            return resolveMany(filters, null);
        }
        filters.addAll(bounds.filters());
        return bounds.rowCount() > FEW_CANDIDATES
                ? resolveMany(filters, bounds.keyFilter())
                : resolve(filters, bounds.keyFilter());
    }

    /** However many rows are new, their times spare a read of all history. */
    private boolean areTooMany(KeyBounds candidateKeys) {
        return dead.added() == null && candidateKeys.rowCount() > MAX_CANDIDATES;
    }

    private BatchStream resolveMany(List<ColumnFilter> filters, @Nullable KeyFilter keys) {
        TableDefinition table = dead.table();
        Column time = dead.key().stream()
                .filter(column -> column.fieldId() == table.timeFieldId() && !column.nullable())
                .findAny()
                .orElse(null);
        List<Days> runs = time == null
                        || LiveScans.isLookup(table, request.filters())
                        || tools.catalog().isStoreDown()
                ? List.of()
                : DayByDay.runsOf(table.id(), time, filters, tools.catalog(), deadline);
        if (time == null || runs.isEmpty()) {
            return resolve(filters, keys);
        }
        List<Column> columns = dead.storedColumns(request.columns());
        int timeIndex = columns.stream().map(Column::fieldId).toList().indexOf(time.fieldId());
        return new DayByDay(runs, days -> {
            List<ColumnFilter> narrowed = Stream.concat(filters.stream(), days.filtersOn(time).stream())
                    .toList();
            // A scan may give rows that fail its filters, and another run has those.
            return resolve(() -> new DayRows(scan(narrowed, keys), columns, time, timeIndex, days));
        });
    }

    private BatchStream scan(List<ColumnFilter> filters, @Nullable KeyFilter keys) {
        List<Column> columns = dead.storedColumns(request.columns());
        return stored.scan(
                new ScanRequest(request.cut(), null, columns, filters, null, request.isLong()).with(keys), deadline);
    }

    private BatchStream resolve(List<ColumnFilter> filters, @Nullable KeyFilter keys) {
        return resolve(() -> scan(filters, keys));
    }

    private BatchStream resolve(Supplier<BatchStream> open) {
        List<Column> columns = dead.storedColumns(request.columns());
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
        Supplier<BatchStream> all = () -> Objects.requireNonNullElseGet(begun.poll(), open);
        // A condition may fail on any number of rows that had been replaced, so those are not tested.
        Supplier<BatchStream> ranked =
                () -> run(over(new Input.Reopened(Results.columnsOf(columns), all), dead.selectWithBeatenBy(columns)));
        StoredConditions conditions =
                tools.conditionsOf(dead.deletions(), deadline).onThisNode();
        EngineStatement live = over(
                new ConditionTester(conditions, columns, tools.engine(), request.isLong(), deadline)
                        .tested(conditions.haveTextApart() ? ranked : all),
                dead.select(request.columns(), conditions));
        ScanRequest.Fragment fragment = request.fragment();
        return run(fragment == null ? live : Fragments.after(live, request.columns(), fragment));
    }

    private static EngineStatement over(Input rows, EngineStatement select) {
        return Fragments.over(rows, new ScanRequest.Fragment(DeadRows.STORED, select));
    }

    private BatchStream finish(List<ColumnBatch> live) {
        return Objects.requireNonNullElseGet(
                Fragments.inJava(request, live),
                () -> run(Fragments.over(
                        new Input.Batches(Results.columnsOf(request.columns()), live),
                        Objects.requireNonNull(request.fragment()))));
    }

    private BatchStream run(EngineStatement statement) {
        return owner.own(tools.engine().run(statement.asLong(request.isLong()), deadline));
    }
}
