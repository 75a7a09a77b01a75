package io.tidewater.derived.piece;

import io.tidewater.columns.rollup.Rollup;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.sql.extension.Searches;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which rows and columns of pieces are wanted.
 *
 * @param filters on the columns of pieces. Rows that fail one may be left out, or may not
 * @param rowFilters what those imply for the table's own rows
 * @param search for an index, what is sought
 * @param totals for a view, how its rows may be merged. The columns are then the ones that it reads
 */
public record PieceSelection(
        List<Column> columns,
        List<ColumnFilter> filters,
        List<ColumnFilter> rowFilters,
        PieceExpiry expiry,
        @Nullable Sought search,
        @Nullable Rollup totals) {
    public PieceSelection(
            List<Column> columns,
            List<ColumnFilter> filters,
            List<ColumnFilter> rowFilters,
            PieceExpiry expiry,
            @Nullable Sought search) {
        this(columns, filters, rowFilters, expiry, search, null);
    }

    /**
     * The rows that match a search. With a rollup or a ranking, the filters are the query's whole condition, and the
     * columns include theirs.
     *
     * @param rollup if given, its partial rows are sent in place of the hits
     * @param ranking if given, hits that cannot be among the first may be left out
     */
    public record Sought(String query, @Nullable Rollup rollup, Searches.@Nullable Ranking ranking) {}
}
