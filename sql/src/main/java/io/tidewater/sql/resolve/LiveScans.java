package io.tidewater.sql.resolve;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.engine.Statement;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One statement's scans, which give no dead row. A request with {@code only} gives the changes since the cut that lacked those rows, and any
 * may ask for {@link Column#SIGN}.
 */
public final class LiveScans implements Scans {
    /** A table that the statement reads, and how many of its deletions count at the cut from which it reads changes, if it does. */
    public record Start(TableDefinition table, int deletions) {}

    private final Scans stored;
    private final Engine engine;
    private final List<Start> starts;

    public LiveScans(Scans stored, Engine engine, List<Start> starts) {
        this.stored = stored;
        this.engine = engine;
        this.starts = starts;
    }

    /** Whether the rows as they were written are all that such a read needs. */
    public boolean isAsStored(
            Cut cut, @Nullable PositionRanges only, List<Column> columns, List<ColumnFilter> filters) {
        Start start = startOf(cut);
        return (!DeadRows.mayBeIn(start.table) || new DeadRows(start, cut, only, filters).areNone())
                && !columns.contains(Column.SIGN);
    }

    /** Whether the filters name values of the column that the table's history is ordered by. */
    public static boolean isLookup(TableDefinition table, List<ColumnFilter> filters) {
        return filters.stream()
                .anyMatch(filter -> filter.fieldId() == table.keyFieldId()
                        && !filter.anyOf().isEmpty());
    }

    @Override
    public Result scan(ScanRequest request, Deadline deadline) {
        return scan(request, null, deadline);
    }

    /** @param candidates null to go by the request alone */
    Result scan(ScanRequest request, ResolvingScan.@Nullable Candidates candidates, Deadline deadline) {
        if (isAsStored(request.cut(), request.only(), request.columns(), request.filters())) {
            return stored.scan(request, deadline);
        }
        Start start = startOf(request.cut());
        TableDefinition table = start.table;
        DeadRows dead = new DeadRows(start, request.cut(), request.only(), request.filters());
        if (table.primaryKey() == null) {
            return stored.scan(rowByRow(request, dead), deadline);
        }
        return new ResolvingScan(
                stored,
                engine,
                dead,
                request,
                candidates == null ? candidatesOf(request, table, dead, deadline) : candidates,
                deadline);
    }

    /** For a table without a primary key: the request's fragment, on this node, of the live ones among these rows. */
    BatchStream over(ResolvingScan.Candidates rows, ScanRequest request, Deadline deadline) {
        ScanRequest live =
                rowByRow(request, new DeadRows(startOf(request.cut()), request.cut(), null, request.filters()));
        Input given = new Input.Reopened(Results.columnsOf(live.columns()), () -> rows.open(live.columns()));
        return engine.run(Fragments.over(given, Objects.requireNonNull(live.fragment())), deadline);
    }

    Start startOf(Cut cut) {
        for (Start start : starts) {
            if (start.table.id() == cut.tableId()) {
                return start;
            }
        }
        throw new IllegalArgumentException("The statement does not read the table of " + cut);
    }

    /** Null if a first pass would tell no more than the filters on the key do. */
    private ResolvingScan.@Nullable Candidates candidatesOf(
            ScanRequest request, TableDefinition table, DeadRows dead, Deadline deadline) {
        List<ColumnFilter> onKey = dead.onKey(request.filters());
        // A DELETE can take any row, however old.
        PositionRanges only = dead.hasNewDeletions() ? null : request.only();
        // A new row that fails a filter can still replace one that meets it.
        List<ColumnFilter> filters = only == null ? onStored(request.filters()) : onKey;

        if (only == null && (isLookup(table, onKey) || filters.size() == onKey.size())) {
            return null;
        }
        return columns ->
                stored.scan(new ScanRequest(request.cut(), only, columns, filters, null, request.isLong()), deadline);
    }

    /** Without a primary key no row depends on another, so the work stays where the rows are. */
    private ScanRequest rowByRow(ScanRequest request, DeadRows dead) {
        Statement rows = dead.select(request.columns());
        ScanRequest.Fragment last = request.fragment();
        ScanRequest.Fragment both = last == null
                ? new ScanRequest.Fragment(DeadRows.STORED, rows, null, true)
                : new ScanRequest.Fragment(
                        DeadRows.STORED,
                        Fragments.after(rows, request.columns(), last),
                        null,
                        last.streams(),
                        null,
                        false,
                        last.enoughRows());
        return new ScanRequest(
                request.cut(),
                rangesOf(request, dead),
                dead.storedColumns(request.columns()),
                onStored(request.filters()),
                both,
                request.isLong());
    }

    /** Given ranges, a worker picks the rows that have named values before DuckDB sees any, which spares them the deletions' tests. */
    private @Nullable PositionRanges rangesOf(ScanRequest request, DeadRows dead) {
        if (request.only() != null && !dead.hasNewDeletions()) {
            return request.only();
        }
        boolean namesValues =
                request.filters().stream().anyMatch(filter -> !filter.anyOf().isEmpty());
        // It does so for a lookup anyway.
        return namesValues && !isLookup(startOf(request.cut()).table, request.filters())
                ? PositionRanges.upTo(request.cut().positions())
                : null;
    }

    static List<ColumnFilter> onStored(List<ColumnFilter> filters) {
        return filters.stream()
                .filter(filter -> filter.fieldId() != Column.SIGN.fieldId())
                .toList();
    }
}
