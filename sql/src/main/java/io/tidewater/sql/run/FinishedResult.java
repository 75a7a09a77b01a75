package io.tidewater.sql.run;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.spi.sql.SqlResult;
import org.jspecify.annotations.Nullable;

/** The report of a statement that has taken effect and ended, whether or not anyone reads it. */
record FinishedResult(String command, QueryPage.Head head, BatchStream rows) implements SqlResult {
    @Override
    public @Nullable ColumnBatch next() {
        return rows.next();
    }

    @Override
    public void close() {
        rows.close();
    }
}
