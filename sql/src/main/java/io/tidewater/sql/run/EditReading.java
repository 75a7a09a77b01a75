package io.tidewater.sql.run;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Cut;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.plan.Read;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an edit has read, by which the {@link EditJudge} tells whether it may commit.
 *
 * @param table the definition of its table, for which its new rows are laid out
 * @param sources the tables that its new rows come from or go to, as it knew them before it read
 * @param cut at which it read its own table, without start records. Null if it did not, or if the caller chose an earlier one on purpose
 * @param scans its reads of its own table
 * @param held null unless it has counted its rows before its commit, as a transaction does
 */
record EditReading(
        TableDefinition table,
        List<TableDefinition> sources,
        @Nullable Cut cut,
        List<Scan> scans,
        @Nullable Held held) {
    /**
     * @param filters they pass all rows on which it depends, and may pass many more
     * @param recheck asked only once a row that they pass has changed. Without one, that is a conflict
     */
    record Scan(List<ColumnFilter> filters, @Nullable HeldCondition recheck) {
        static List<Scan> of(List<List<ColumnFilter>> scans, @Nullable HeldCondition recheck) {
            return scans.stream().map(filters -> new Scan(filters, recheck)).toList();
        }

        /** For one of several statements, which may have read rows that the cut of the recheck lacks. */
        Scan notBefore(Cut read) {
            return recheck == null ? this : new Scan(filters, recheck.notBefore(read));
        }
    }

    /**
     * The rows that a transaction changes.
     *
     * @param marked those that go
     * @param markedKeys filters that pass their primary keys
     * @param rivals all that were live and have the key of a new row
     */
    record Held(PositionSet marked, List<ColumnFilter> markedKeys, PositionSet rivals, NewRows rows) {}

    /** For rows that do not depend on the table's own. */
    static EditReading ofOthers(TableDefinition table, List<TableDefinition> sources) {
        return new EditReading(table, sources, null, List.of(), null);
    }

    /** For a statement that reads in its turn, and so need not tell which rows. */
    static EditReading ofAll(TableDefinition table, List<TableDefinition> sources, Cut cut) {
        return new EditReading(table, sources, cut, List.of(new Scan(List.of(), null)), null);
    }

    /** The filters of its reads of this table. Call it before the query starts. A view or a search may depend on any row. */
    static List<List<ColumnFilter>> scansOf(Selects.Planned planned, long tableId) {
        return planned.plan().reads().stream()
                .flatMap(read -> Stream.concat(Stream.of(read), Inputs.broadcastOf(read)))
                .filter(read -> switch (read) {
                    case Read.Scan scan -> scan.table().id() == tableId;
                    case Read.Search search -> search.table().id() == tableId;
                    case Read.View view -> view.view().table().id() == tableId;
                    case Read.Internal _ -> false;
                })
                .map(read -> read instanceof Read.Scan
                        ? planned.inputs().filters(read).filters()
                        : List.<ColumnFilter>of())
                .distinct()
                .toList();
    }
}
