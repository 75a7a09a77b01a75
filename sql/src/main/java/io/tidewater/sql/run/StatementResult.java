package io.tidewater.sql.run;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.spi.sql.RowSpool;
import io.tidewater.spi.sql.SqlResult;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A statement's rows. Reaching their end, failing and closing all end the statement. */
final class StatementResult implements SqlResult {
    private final String command;
    private final QueryPage.Head head;
    private final Token readAt;
    private final BatchStream rows;
    private final RunningQuery query;
    private final Supplier<@Nullable RowSpool> rowSpools;

    StatementResult(
            String command,
            QueryPage.Head head,
            Token readAt,
            BatchStream rows,
            RunningQuery query,
            Supplier<@Nullable RowSpool> rowSpools) {
        this.command = command;
        this.head = head;
        this.readAt = readAt;
        this.rows = rows;
        this.query = query;
        this.rowSpools = rowSpools;
        query.noteResultReady();
    }

    @Override
    public QueryPage.Head head() {
        return head;
    }

    @Override
    public Token readAt() {
        return readAt;
    }

    @Override
    public String command() {
        return command;
    }

    @Override
    public @Nullable ColumnBatch next() {
        if (query.state() == RunningQuery.State.FINISHED) {
            return null;
        }
        query.noteRowsAskedFor();
        try {
            ColumnBatch batch = rows.next();
            query.access().requireUnrevoked();
            if (batch == null) {
                query.end(null);
            } else {
                query.addRows(batch.rowCount());
            }
            return batch;
        } catch (RuntimeException e) {
            query.end(ErrorPositions.relocate(TidewaterException.from(e), query.sql()));
            throw query.reasonOr(TidewaterException.from(e));
        }
    }

    @Override
    public void letGo() {
        rows.letGo();
    }

    @Override
    public @Nullable RowSpool newRowSpool() {
        return rowSpools.get();
    }

    @Override
    public void close() {
        if (query.state() != RunningQuery.State.FINISHED) {
            query.end(RunningQuery.cancelled());
        }
    }
}
