package io.tidewater.sql.run;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.QueryErrors;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A stream that another can replace if it fails before its first row. */
final class SecondTry implements BatchStream {
    private final Function<TidewaterException, Optional<BatchStream>> replacement;
    private volatile BatchStream rows = BatchStream.of(List.of(), List.of());
    private volatile boolean closed;
    private boolean hasGivenRows;
    private @Nullable TidewaterException firstFailure;

    SecondTry(Supplier<BatchStream> first, Function<TidewaterException, Optional<BatchStream>> replacement) {
        this.replacement = replacement;
        try {
            rows = first.get();
        } catch (TidewaterException e) {
            replace(e);
        }
    }

    @Override
    public List<ResultColumn> columns() {
        try {
            return rows.columns();
        } catch (TidewaterException e) {
            replace(e);
            return columns();
        }
    }

    @Override
    public @Nullable ColumnBatch next() {
        try {
            ColumnBatch batch = rows.next();
            hasGivenRows = true;
            return batch;
        } catch (TidewaterException e) {
            replace(e);
            return next();
        }
    }

    @Override
    public void letGo() {
        rows.letGo();
    }

    @Override
    public void close() {
        closed = true;
        rows.close();
    }

    private void replace(TidewaterException failure) {
        if (firstFailure != null) {
            // DuckDB's fault with a rewritten statement would mean nothing to its writer.
            throw QueryErrors.isDueToSql(failure) && !QueryErrors.isDueToValue(failure) ? firstFailure : failure;
        }
        if (hasGivenRows || closed) {
            throw failure;
        }
        firstFailure = failure;
        BatchStream failed = rows;
        try {
            rows = replacement.apply(failure).orElseThrow(() -> failure);
        } catch (TidewaterException e) {
            replace(e);
        }
        failed.close();
        if (closed) {
            rows.close();
        }
    }
}
