package io.tidewater.spi.sql;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.QueryPage;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A running statement. One thread reads it; any may close it, which cancels it. */
public interface SqlResult extends AutoCloseable {
    QueryPage.Head head();

    /** What kind of statement it is, as PostgreSQL would tag it: SELECT, INSERT, CREATE TABLE and so on. */
    String command();

    /** Whether it is the one row of a DELETE, an ERASE or another edit: a count, and the token that is also its cut. */
    default boolean isOfEdit() {
        return Set.of("DELETE", "ERASE", "INSERT", "UPDATE", "CREATE TABLE AS", "COPY")
                        .contains(command())
                && !head().columns().isEmpty();
    }

    /** For a DELETE, whose one row has that count and then its token. */
    default long readChangedRows() {
        return Objects.requireNonNull(next()).column(0).longAt(0);
    }

    /** Blocks for the next rows. Null means that the result is whole; a failure may come at any point. */
    @Nullable
    ColumnBatch next();

    /** Says that the reader has dropped the last rows. Large ones otherwise keep other reads waiting until it asks for more. */
    default void letGo() {}

    /** An empty one for the caller to close, or null if this result's rows keep nobody waiting. */
    default @Nullable RowSpool newRowSpool() {
        return null;
    }

    @Override
    void close();
}
