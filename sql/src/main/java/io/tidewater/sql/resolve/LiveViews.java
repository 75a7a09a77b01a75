package io.tidewater.sql.resolve;

import io.tidewater.core.Deadline;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.batch.ReadRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Statement;
import io.tidewater.sql.extension.Views;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Views that count no dead row. Pieces count every row that was written, so a view that has dead ones is computed from its table. */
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
        if (scans.isAsStored(read.cut(), read.only(), columns, read.rowFilters())) {
            return stored.partials(read, deadline);
        }
        ScanRequest.Fragment partials =
                new ScanRequest.Fragment(INPUT, Statement.of(read.plan().partialSql(INPUT)));
        return scans.scan(new ScanRequest(read.cut(), read.only(), columns, read.rowFilters(), partials), deadline);
    }

    @Override
    public @Nullable ReadRequest<?, ?> batchRequest(Views.Read read) {
        return DeadRows.mayBeIn(read.table()) ? null : stored.batchRequest(read);
    }
}
