package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.engine.StoredConditions;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.sql.plan.DeletePlan;
import io.tidewater.sql.resolve.ConditionScans;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/**
 * Sums up the rows that meet the very text which a DELETE or an ERASE is about to store.
 *
 * @param filters those that the text's own comparisons of columns with constants imply
 */
record ConditionMatches(Scans scans, Engine engine, Cut cut, List<ColumnFilter> filters, RunningQuery query) {
    private static final String INPUT = "candidates";

    ErasureCondition conditionOf(DeletePlan plan, Cut boundary) {
        return ErasureCondition.upTo(
                LongStream.of(boundary.positions()).boxed().toList(), plan.predicate(), plan.fieldIds(), filters);
    }

    /**
     * @param items keys and aggregates of the columns, which are computed for each of some disjoint sets of the rows
     * @param reader it may be called again, if the rows fail
     */
    <T> T read(ErasureCondition condition, List<Column> columns, String items, Function<BatchStream, T> reader) {
        UnaryOperator<String> select =
                where -> "SELECT " + items + " FROM " + INPUT + " WHERE " + where + " GROUP BY ALL";
        BiFunction<Scans, String, T> scan = (from, where) -> {
            ScanRequest.Fragment fragment = new ScanRequest.Fragment(INPUT, EngineStatement.of(select.apply(where)));
            ScanRequest request = new ScanRequest(cut, null, columns, filters, fragment, query.isLong());
            try (BatchStream rows = query.hold(from.scan(request, query.deadline()), BatchStream::close)) {
                return reader.apply(rows);
            }
        };
        // A scan that has no rows runs no SQL.
        engine.describe(
                new EngineStatement(
                        select.apply(condition.predicate()),
                        List.of(),
                        Map.of(INPUT, new Input.Batches(Results.columnsOf(columns), List.of()))),
                query.deadline());
        StoredConditions stored = StoredConditions.ofErasures(List.of(condition));
        try {
            // Unless it fails, this finds the same rows as a read would, and leaves the work where they are.
            return scan.apply(scans, condition.predicate());
        } catch (TidewaterException e) {
            if (!QueryErrors.isDueToSql(e) || stored.areInline()) {
                throw e;
            }
            return scan.apply(new ConditionScans(scans, engine, stored), stored.any());
        }
    }
}
