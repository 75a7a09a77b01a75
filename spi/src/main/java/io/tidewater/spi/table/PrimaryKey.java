package io.tidewater.spi.table;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import java.util.List;
import java.util.Optional;

/**
 * Of the rows at a cut that agree in these columns, a read sees only the one with the highest version, partition and position.
 * None of the columns takes nulls.
 *
 * @param versionFieldId {@link TableDefinition#NO_FIELD} only in a table of one partition, where the later row wins
 */
public record PrimaryKey(List<Integer> fieldIds, int versionFieldId) {
    public List<Column> columnsIn(Schema schema) {
        return fieldIds.stream()
                .map(fieldId -> schema.find(fieldId).orElseThrow())
                .toList();
    }

    public Optional<Column> versionIn(Schema schema) {
        return schema.find(versionFieldId);
    }

    /** Whether the column is part of the key, or its version. */
    public boolean uses(int fieldId) {
        return fieldId == versionFieldId || fieldIds.contains(fieldId);
    }
}
