package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.Engine;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Looks for the rows of an ERASE in files that are said to have none any more. */
public record RewriteCheck(Engine engine, QueryReaders readers) {
    /**
     * It blocks. Of the filters by which the rewrite skipped files it trusts only those that name keys, since without them the ERASE of one
     * key would read the whole table. The statement found its rows through those too.
     */
    public long countRowsLeft(TableDefinition table, Erasure erasure, Deadline deadline) {
        PositionRanges footprint = erasure.footprint().rows();
        if (footprint.isEmpty()) {
            return 0;
        }
        ColumnFilter within = new ColumnFilter(
                Column.POSITION.fieldId(),
                IntStream.range(0, footprint.size())
                        .mapToLong(footprint::after)
                        .min()
                        .orElseThrow(),
                IntStream.range(0, footprint.size())
                        .mapToLong(footprint::through)
                        .max()
                        .orElseThrow(),
                List.of());
        ErasureCondition stored = readers.catalog().conditionOf(erasure, deadline);
        Stream<ColumnFilter> keys = stored.filters().stream()
                .filter(filter -> filter.fieldId() == table.keyFieldId() && filter.namesValues());
        ErasureCondition condition =
                stored.withFilters(Stream.concat(keys, Stream.of(within)).toList());
        Cut cut = ConditionConverter.cutAt(
                table, condition.boundary(), table.schema().version());
        return new ConditionMatches(
                        readers.scans().withExpiredRows(), engine, cut, true, UnaryOperator.identity(), deadline)
                .find(condition, table, () -> new FoundRows(table, Floors.NONE, 0, _ -> {}))
                .count();
    }
}
