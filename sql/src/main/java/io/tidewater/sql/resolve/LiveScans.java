package io.tidewater.sql.resolve;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.Statement;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One statement's scans, which give no dead row. A request with {@code only} gives the changes that those rows have made, and any
 * may ask for {@link Column#SIGN}.
 */
public final class LiveScans implements Scans {
    private final Scans stored;
    private final Engine engine;
    private final List<TableDefinition> tables;

    /** @param tables all that the statement reads */
    public LiveScans(Scans stored, Engine engine, List<TableDefinition> tables) {
        this.stored = stored;
        this.engine = engine;
        this.tables = tables;
    }

    /** Whether these columns of the rows as they were written are all that a read needs. */
    static boolean isAsStored(TableDefinition table, List<Column> columns) {
        return !DeadRows.mayBeIn(table) && !columns.contains(Column.SIGN);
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
        TableDefinition table = tableOf(request.cut());
        if (isAsStored(table, request.columns())) {
            return stored.scan(request, deadline);
        }
        if (table.primaryKey() == null) {
            return stored.scan(rowByRow(request), deadline);
        }
        DeadRows dead = new DeadRows(table, request.cut(), request.only());
        return new ResolvingScan(
                stored,
                engine,
                dead,
                request,
                candidates == null ? candidatesOf(request, table, dead, deadline) : candidates,
                deadline);
    }

    private TableDefinition tableOf(Cut cut) {
        for (TableDefinition table : tables) {
            if (table.id() == cut.tableId()) {
                return table;
            }
        }
        throw new IllegalArgumentException("The statement does not read the table of " + cut);
    }

    /** Null if a first pass would tell no more than the filters on the key do. */
    private ResolvingScan.@Nullable Candidates candidatesOf(
            ScanRequest request, TableDefinition table, DeadRows dead, Deadline deadline) {
        List<ColumnFilter> onKey = dead.onKey(request.filters());
        // A new row that fails a filter can still replace one that meets it.
        List<ColumnFilter> filters = request.only() == null ? onStored(request.filters()) : onKey;

        if (request.only() == null && (isLookup(table, onKey) || filters.size() == onKey.size())) {
            return null;
        }
        return columns -> stored.scan(
                new ScanRequest(request.cut(), request.only(), columns, filters, null, request.isLong()), deadline);
    }

    /** Without a primary key no row depends on another, so the work stays where the rows are. */
    private static ScanRequest rowByRow(ScanRequest request) {
        List<Column> columns = Stream.concat(request.columns().stream(), Stream.of(Column.PARTITION))
                .filter(column -> !column.equals(Column.SIGN))
                .map(DeadRows::plainlyNamed)
                .distinct()
                .toList();
        Statement rows =
                Statement.of("SELECT %s FROM %s".formatted(DeadRows.items(request.columns(), "1"), DeadRows.STORED));
        ScanRequest.Fragment last = request.fragment();
        ScanRequest.Fragment both = last == null
                ? new ScanRequest.Fragment(DeadRows.STORED, rows, null, true)
                : new ScanRequest.Fragment(
                        DeadRows.STORED, Fragments.after(rows, request.columns(), last), null, last.streams());
        return new ScanRequest(
                request.cut(), request.only(), columns, onStored(request.filters()), both, request.isLong());
    }

    static List<ColumnFilter> onStored(List<ColumnFilter> filters) {
        return filters.stream()
                .filter(filter -> filter.fieldId() != Column.SIGN.fieldId())
                .toList();
    }
}
