package io.tidewater.sql.run;

import io.tidewater.core.schema.Column;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.plan.Read;
import io.tidewater.sql.plan.StateKind;
import io.tidewater.sql.plan.ViewPlan;
import io.tidewater.sql.resolve.LiveScans;
import io.tidewater.sql.resolve.Liveness;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * What dead rows mean for one read of a plan.
 *
 * @param columns those that it needs of the table, and likewise {@code filters} are on the table's rows
 */
record LiveRead(Read read, TableDefinition table, List<Column> columns, List<ColumnFilter> filters, Liveness liveness) {
    /**
     * Empty if it reads no table.
     *
     * @param given the filters on what it gives
     */
    static Optional<LiveRead> of(Read read, List<ColumnFilter> given, Function<TableDefinition, Liveness> liveness) {
        return switch (read) {
            case Read.Scan scan ->
                Optional.of(new LiveRead(read, scan.table(), scan.fields(), given, liveness.apply(scan.table())));
            case Read.Search search ->
                Optional.of(new LiveRead(read, search.table(), search.fields(), given, liveness.apply(search.table())));
            case Read.View view -> {
                TableDefinition table = view.view().table();
                ViewPlan plan = view.view().plan();
                yield Optional.of(new LiveRead(
                        read, table, plan.tableColumns(), Pruning.rowFilters(plan, given), liveness.apply(table)));
            }
            case Read.Internal _ -> Optional.empty();
        };
    }

    /** Whether it takes its rows as they were written, without looking for dead ones. */
    boolean isAsStored() {
        return liveness.isAsStored(columns, filters);
    }

    /** A few keys' rows are resolved sooner than the stage can be asked. */
    boolean usesLists() {
        return liveness instanceof Liveness.Listed
                && !(read instanceof Read.Scan && table.primaryKey() != null && LiveScans.isLookup(table, filters));
    }

    /** Whether it must find dead rows by itself among all that meet its filters, or cannot subtract them from a view's pieces. */
    boolean resolvesAllItsRows() {
        boolean resolves = switch (liveness) {
            case Liveness.AppendOnly _ -> false;
            case Liveness.Listed _ ->
                read instanceof Read.View view
                        && !view.view().plan().states().stream().allMatch(StateKind::subtracts);
            case Liveness.Unlisted unlisted -> unlisted.added() == null && !(read instanceof Read.Search);
        };
        return resolves && !LiveScans.isLookup(table, filters);
    }
}
