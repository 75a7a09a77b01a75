package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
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
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.resolve.ConditionScans;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of some scans that meet a condition as it is stored.
 *
 * @param owner is given each stream, to close it if the work is cancelled
 */
record ConditionMatches(
        Scans scans, Engine engine, Cut cut, boolean isLong, UnaryOperator<BatchStream> owner, Deadline deadline) {
    private static final String INPUT = "candidates";

    ConditionMatches of(Scans others) {
        return new ConditionMatches(others, engine, cut, isLong, owner, deadline);
    }

    /** @param empty makes what the rows are added to */
    FoundRows find(ErasureCondition condition, TableDefinition table, Supplier<FoundRows> empty) {
        return read(
                condition,
                table,
                FoundRows.columnsOf(table),
                namesOf(table),
                rows -> empty.get().addAll(rows));
    }

    /** Like {@link #find}, but it fails if the condition does on a row. */
    FoundRows findInPlace(ErasureCondition condition, TableDefinition table, FoundRows empty) {
        return scan(condition, table, FoundRows.columnsOf(table), namesOf(table), null, empty::addAll);
    }

    /**
     * @param items values or aggregates of the wanted columns, which are computed for each of some disjoint sets of the rows
     * @param reader it may be called again, if the rows fail
     */
    <T> T read(
            ErasureCondition condition,
            TableDefinition table,
            List<Column> wanted,
            String items,
            Function<BatchStream, T> reader) {
        StoredConditions stored = StoredConditions.ofErasures(List.of(condition));
        if (condition.positions() == null) {
            try {
                // Unless it fails, this finds the same rows as a read would, and leaves the work where they are.
                return scan(condition, table, wanted, items, null, reader);
            } catch (TidewaterException e) {
                if (!(QueryErrors.isDueToSql(e) || e.code() == ErrorCode.TOO_LARGE) || stored.areInline()) {
                    throw e;
                }
            }
        }
        return scan(condition, table, wanted, items, stored, reader);
    }

    /** @param asRead null to run the condition's own text */
    private <T> T scan(
            ErasureCondition condition,
            TableDefinition table,
            List<Column> wanted,
            String items,
            @Nullable StoredConditions asRead,
            Function<BatchStream, T> reader) {
        List<Column> columns = ErasureCondition.columnsFor(wanted, List.of(condition), table);
        String sql = "SELECT " + items + " FROM " + INPUT + " WHERE "
                + (asRead == null ? condition.predicate() : asRead.any());
        if (asRead == null) {
            // A scan that has no rows runs no SQL.
            Input stub = new Input.Batches(Results.columnsOf(columns), List.of());
            engine.describe(new EngineStatement(sql, List.of(), Map.of(INPUT, stub)), deadline);
        }
        ScanRequest request = new ScanRequest(
                cut,
                null,
                columns,
                condition.filters(),
                new ScanRequest.Fragment(INPUT, EngineStatement.of(sql), null, true),
                isLong);
        Scans from = asRead == null ? scans : new ConditionScans(scans, engine, asRead);
        try (BatchStream rows = owner.apply(from.scan(request, deadline))) {
            return reader.apply(rows);
        }
    }

    static String namesOf(TableDefinition table) {
        return FoundRows.columnsOf(table).stream()
                .map(column -> Deletion.nameOf(column.fieldId()))
                .collect(Collectors.joining(", "));
    }
}
