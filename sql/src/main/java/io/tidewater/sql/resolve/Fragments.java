package io.tidewater.sql.resolve;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Results;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gives a scan's fragment other rows than the stored ones. */
final class Fragments {
    private Fragments() {}

    /** The fragment's statement on the result of {@code rows}, which has these columns in order, and no parameters. */
    static EngineStatement after(EngineStatement rows, List<Column> columns, ScanRequest.Fragment fragment) {
        EngineStatement last = fragment.statement();
        Map<String, Input> inputs = new HashMap<>(last.inputs());
        inputs.putAll(rows.inputs());
        return new EngineStatement(
                "WITH %s(%s) AS NOT MATERIALIZED (%s) FROM (%s)"
                        .formatted(Identifiers.quote(fragment.inputName()), namesOf(columns), rows.sql(), last.sql()),
                last.parameters(),
                inputs);
    }

    static EngineStatement over(Input rows, ScanRequest.Fragment fragment) {
        Map<String, Input> inputs = new HashMap<>(fragment.statement().inputs());
        inputs.put(fragment.inputName(), rows);
        return new EngineStatement(
                fragment.statement().sql(), fragment.statement().parameters(), inputs);
    }

    /** The request's result on these rows, which have its columns. Null if that takes DuckDB. */
    static @Nullable BatchStream inJava(ScanRequest request, List<ColumnBatch> live) {
        List<ResultColumn> columns = Results.columnsOf(request.columns());
        ScanRequest.Fragment fragment = request.fragment();
        if (fragment == null) {
            return BatchStream.of(columns, live);
        }
        List<ColumnBatch> given = new ArrayList<>();
        RowFilter inJava = new RowFilter(request.columns(), request.filters(), request.columns(), given::add);
        if ((fragment.rollup() != null && inJava.rollUp(fragment.rollup()))
                || (fragment.top() != null && inJava.keepTop(fragment.top()))) {
            live.forEach(inJava::add);
            inJava.flush();
            return BatchStream.of(
                    Results.columnsOf(
                            fragment.rollup() != null
                                    ? fragment.rollup().resultColumns()
                                    : Objects.requireNonNull(fragment.top()).columns()),
                    given);
        }
        return null;
    }

    static String namesOf(List<Column> columns) {
        return columns.stream().map(column -> Identifiers.quote(column.name())).collect(Collectors.joining(", "));
    }
}
