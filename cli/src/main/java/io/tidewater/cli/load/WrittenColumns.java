package io.tidewater.cli.load;

import io.tidewater.core.batch.BatchIdentity;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.WrittenBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How a file's rows went into their table.
 *
 * @param schema the table's at that time
 * @param filled the field IDs that took the file's values. The schema's other columns were null
 */
record WrittenColumns(Schema schema, Set<Integer> filled) {
    static WrittenColumns of(Conversion conversion) {
        return new WrittenColumns(conversion.schema(), fieldsOf(conversion));
    }

    /** A batch's checksum covers the version of its schema, unless an early release wrote it. */
    static Optional<WrittenColumns> find(WrittenBatch written, Conversion maker, ColumnBatch remade) {
        BatchIdentity identity = new BatchIdentity(written.rows(), written.checksum());
        ColumnBatch copy = remade.unstamped();
        return written.schemas().stream()
                .filter(schema -> identity.equals(BatchIdentity.of(copy.stamped(schema.version()))))
                .findFirst()
                .map(schema -> new WrittenColumns(schema, fieldsOf(maker)));
    }

    private static Set<Integer> fieldsOf(Conversion conversion) {
        return conversion.readings().stream()
                .flatMap(reading -> conversion.schema().find(reading.name()).stream())
                .map(Column::fieldId)
                .collect(Collectors.toSet());
    }
}
