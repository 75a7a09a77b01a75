package io.tidewater.sql.resolve;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Gives a scan's fragment other rows than the stored ones. */
final class Fragments {
    private Fragments() {}

    /** The fragment's statement on the result of {@code rows}, which has these columns in order, and no parameters. */
    static Statement after(Statement rows, List<Column> columns, ScanRequest.Fragment fragment) {
        Statement last = fragment.statement();
        Map<String, Input> inputs = new HashMap<>(last.inputs());
        inputs.putAll(rows.inputs());
        return new Statement(
                "WITH %s(%s) AS NOT MATERIALIZED (%s) FROM (%s)"
                        .formatted(Identifiers.quote(fragment.inputName()), namesOf(columns), rows.sql(), last.sql()),
                last.parameters(),
                inputs);
    }

    static Statement over(Input rows, ScanRequest.Fragment fragment) {
        Map<String, Input> inputs = new HashMap<>(fragment.statement().inputs());
        inputs.put(fragment.inputName(), rows);
        return new Statement(fragment.statement().sql(), fragment.statement().parameters(), inputs);
    }

    static String namesOf(List<Column> columns) {
        return columns.stream().map(column -> Identifiers.quote(column.name())).collect(Collectors.joining(", "));
    }
}
