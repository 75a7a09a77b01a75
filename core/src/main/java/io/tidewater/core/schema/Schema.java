package io.tidewater.core.schema;

import java.util.List;
import java.util.Optional;

/**
 * One version of a table's own columns, without {@code _partition} and {@code _position}.
 *
 * @param version counts from 1
 * @param lastFieldId the highest field ID ever given out, dropped columns included
 */
public record Schema(int version, List<Column> columns, int lastFieldId) {
    /** Names are compared without regard to case, as in SQL. The column that a SELECT would read comes first. */
    public Optional<Column> find(String name) {
        return columns.stream()
                .filter(column -> column.name().equalsIgnoreCase(name))
                .reduce((first, later) -> Identifiers.same(later.name(), name) ? later : first);
    }

    /** Stands for the columns' field IDs and names, and is never 0. It is the same in every release. */
    public int fingerprint() {
        return fingerprintOf(columns);
    }

    public static int fingerprintOf(List<Column> columns) {
        int hash = 1;
        for (Column column : columns) {
            hash = (hash * 0x9E3779B1 + column.fieldId()) * 0x9E3779B1
                    + column.name().hashCode();
        }
        return hash == 0 ? 1 : hash;
    }

    public Optional<Column> find(int fieldId) {
        for (Column column : columns) {
            if (column.fieldId() == fieldId) {
                return Optional.of(column);
            }
        }
        return Optional.empty();
    }
}
