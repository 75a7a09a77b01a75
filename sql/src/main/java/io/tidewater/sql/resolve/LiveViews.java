package io.tidewater.sql.resolve;

import io.tidewater.core.Deadline;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.batch.ReadRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.task.ExactFilters;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.extension.Views;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Views that count no dead row. Pieces count every row that was written, so the dead ones are subtracted, or else the view is computed from its table. */
public final class LiveViews implements Views {
    private static final String INPUT = "live_rows";

    private final Views stored;
    private final LiveScans scans;

    public LiveViews(Views stored, LiveScans scans) {
        this.stored = stored;
        this.scans = scans;
    }

    @Override
    public BatchStream partials(Views.Read read, Deadline deadline) {
        List<Column> columns = read.plan().tableColumns();
        // Pieces from before level 7 may lack a row that a later DELETE took, if the view fails on it.
        TableDefinition table = scans.startOf(read.cut()).table();
        boolean mayLackRows = read.only() == null
                && !read.view().isCurrent()
                && table.deletionsAt(read.cut()).size() < table.deletions().size();
        if (!mayLackRows && scans.livenessOf(read.cut(), read.only()).isAsStored(columns, read.rowFilters())) {
            return stored.partials(read, deadline);
        }
        ScanRequest.Fragment partials =
                new ScanRequest.Fragment(INPUT, EngineStatement.of(read.plan().partialSql(INPUT)));
        Function<List<ColumnFilter>, BatchStream> live = more -> {
            List<ColumnFilter> filters =
                    Stream.concat(read.rowFilters().stream(), more.stream()).toList();
            ScanRequest request = new ScanRequest(read.cut(), read.only(), columns, filters, partials);
            // The scan passes over the DELETEs that its filters rule out, and the view's SQL may fail on their rows.
            return scans.scan(
                    ExactFilters.apply(request, ExactFilters.on(table.timeFieldId(), filters), null, true), deadline);
        };
        if (read.only() != null || columns.contains(Column.SIGN)) {
            return live.apply(List.of());
        }
        // Totals would merge groups, which must stay apart until each has been judged.
        Views.Read groups = new Views.Read(
                read.table(), read.view(), read.plan(), read.cut(), null, read.keyFilters(), read.rowFilters());
        return new LazyScan(
                Results.columnsOf(read.plan().partialColumns()),
                owner -> owner.own(Objects.requireNonNullElseGet(
                        scans.subtract(
                                read,
                                () -> owner.own(stored.partials(groups, deadline)),
                                live.andThen(owner::own),
                                owner,
                                deadline),
                        () -> live.apply(List.of()))));
    }

    @Override
    public @Nullable ReadRequest<?, ?> batchRequest(Views.Read read) {
        return read.table().isAppendOnly() ? stored.batchRequest(read) : null;
    }
}
