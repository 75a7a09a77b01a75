package io.tidewater.sql.bulk;

import io.tidewater.core.schema.Identifiers;
import java.util.List;

/**
 * How a file's columns become a table's.
 *
 * @param columns if there are any, each file must have them, and its others are left out
 * @param skipped the files' columns that are left out
 * @param cutsNanoseconds whether times are cut to the microsecond, in place of being refused
 */
public record ImportOptions(List<String> columns, List<String> skipped, boolean cutsNanoseconds) {
    boolean reads(String column) {
        return skipped.stream().noneMatch(name -> Identifiers.same(name, column))
                && (columns.isEmpty() || lists(column));
    }

    boolean lists(String column) {
        return columns.stream().anyMatch(name -> Identifiers.same(name, column));
    }
}
