package io.tidewater.sql.plan;

import io.tidewater.columns.rollup.Rollup;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.table.IndexDefinition;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.plan.Conditions.Condition;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Query;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One input of the coordinator's statement. */
public sealed interface Read {
    /** The name by which the statement reads it. */
    String input();

    List<ResultColumn> columns();

    /** By which its rows are pruned. */
    List<Condition> conditions();

    /** Whether Java alone can give its rows, if its conditions all turn into exact filters. */
    default boolean needsNoEngine() {
        return switch (this) {
            case Scan scan -> scan.fragment == null || scan.fragment.needsNoEngine();
            case Search search -> search.fragment == null || search.fragment.needsNoEngine();
            case View _ -> true;
            case Internal _ -> false;
        };
    }

    /** A scan of a table. Without a fragment, it gives the fields of all rows that the conditions do not rule out. */
    record Scan(
            String input,
            TableDefinition table,
            List<Column> fields,
            List<Condition> conditions,
            @Nullable Fragment fragment)
            implements Read {
        @Override
        public List<ResultColumn> columns() {
            return fragment == null ? Results.columnsOf(fields) : fragment.columns();
        }

        /** Whether its result grows with the table, as one of partial aggregates or of the first rows need not. */
        public boolean givesRows() {
            return fragment == null || fragment.work() == Work.FILTER;
        }

        /** Whether it asks for given keys, a span of time or any few rows, rather than for all of history. */
        public boolean isNarrow() {
            return wantsFewRows() || Conditions.hasStartTime(conditions, table);
        }

        /** Whether it gives the rows that have given values in some column, from a start time on. Those are usually few. */
        public boolean picksRecentRows() {
            return fragment == null && namesRecentValues();
        }

        /** The same, whatever it makes of those rows. */
        public boolean namesRecentValues() {
            return Conditions.hasStartTime(conditions, table)
                    && conditions.stream().anyMatch(condition -> condition.kind() == Conditions.Kind.ONE_OF);
        }

        /** Whether it asks for given keys or any few rows, and so passes over most of the files that it meets. */
        public boolean wantsFewRows() {
            return Conditions.namesKeys(conditions, table) || (fragment != null && fragment.work() == Work.LIMIT);
        }
    }

    /** What a fragment does once it has filtered its rows. */
    enum Work {
        FILTER,
        LIMIT,
        TOP_N,
        PARTIAL_AGGREGATE
    }

    /**
     * What a scan runs where the rows are.
     *
     * @param broadcast small tables that it joins with
     * @param rollup the same as the SQL, if the scan's conditions all turn into exact filters
     * @param ranking likewise, for the first rows of some keys
     * @param limit if it has a count, any of the SQL's rows will do that are enough for it
     */
    record Fragment(
            Work work,
            String sql,
            List<ResultColumn> columns,
            List<Scan> broadcast,
            @Nullable Rollup rollup,
            @Nullable Ranking ranking,
            Query.Limit limit) {
        /** The name by which its SQL reads the scanned rows. */
        public static final String ROWS = "scanned";

        public boolean needsNoEngine() {
            return rollup != null || ranking != null;
        }
    }

    /** The rows that an index finds, or a fragment's partial aggregates of them. {@code query} is a string or a parameter. */
    record Search(
            String input,
            TableDefinition table,
            IndexDefinition index,
            Expr query,
            List<Column> fields,
            List<Condition> conditions,
            @Nullable Fragment fragment,
            @Nullable Ranking ranking)
            implements Read {
        @Override
        public List<ResultColumn> columns() {
            return fragment == null ? Results.columnsOf(fields) : fragment.columns();
        }
    }

    /** A LIMIT, OFFSET and first sort key, which for a search's indexed text is its score. */
    record Ranking(
            Expr count,
            @Nullable Expr offset,
            Column by,
            boolean descending,
            boolean nullsFirst,
            boolean hasMoreKeys) {}

    /**
     * A view's partial rows.
     *
     * @param conditions on its keys
     * @param totals see {@link ViewTotals}
     * @param limit if it has a count, any groups will do that are enough for it
     */
    record View(
            String input,
            Source.View view,
            List<Condition> conditions,
            @Nullable Rollup totals,
            Query.Limit limit) implements Read {
        @Override
        public List<ResultColumn> columns() {
            return Results.columnsOf(
                    view.comparesCuts()
                            ? ViewDifference.inputColumns(view.plan())
                            : view.plan().partialColumns());
        }
    }

    record Internal(String input, Source.Internal table) implements Read {
        @Override
        public List<Condition> conditions() {
            return List.of();
        }

        @Override
        public List<ResultColumn> columns() {
            return table.columns();
        }
    }
}
