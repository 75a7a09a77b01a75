package io.tidewater.spi.sql;

import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.QueryPage;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A running statement. One thread reads it; any may close it, which cancels it. */
public interface SqlResult extends AutoCloseable {
    QueryPage.Head head();

    /** The cut that it has read at, for this node's own use. Its head lacks that if the caller may not know it. */
    default Token readAt() {
        return head().cut();
    }

    /** What kind of statement it is, as PostgreSQL would tag it: SELECT, INSERT, CREATE TABLE and so on. */
    String command();

    /** Whether it is the one row of a DELETE, an ERASE or another edit: a count, and a token. */
    default boolean isOfEdit() {
        return Set.of("DELETE", "ERASE", "INSERT", "UPDATE", "CREATE TABLE AS", "COPY")
                        .contains(command())
                && !head().columns().isEmpty();
    }

    /** What an edit has done. */
    record Change(long rows, Token token) {}

    /** For a result that {@link #isOfEdit}. */
    default Change readChange() {
        ColumnBatch row = Objects.requireNonNull(next());
        return new Change(row.column(0).longAt(0), Token.parse(row.column(1).textAt(0)));
    }

    /** For a COPY, whose one row begins with that count. */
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
