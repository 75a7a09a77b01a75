package io.tidewater.core.protocol;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Schema;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What is remembered of one of a producer's last batches.
 *
 * @param rows 0 if the sequence is free
 * @param schemas all that its table has had, oldest first. It was made under one of them
 */
public record WrittenBatch(int rows, int checksum, List<Schema> schemas) {
    /** Whether it had these very bytes, apart from the stamp of its schema. */
    public boolean matches(ColumnBatch batch) {
        ColumnBatch copy = ColumnBatch.of(batch.bytes().toArray(ValueLayout.JAVA_BYTE));
        IntStream stamps = schemas.stream().mapToInt(schema -> ColumnBatch.stampOf(schema.version()));
        return batch.rowCount() == rows
                && IntStream.concat(IntStream.of(ColumnBatch.NO_STAMP), stamps)
                        .distinct()
                        .anyMatch(stamp -> {
                            copy.stamp(stamp);
                            return copy.checksum() == checksum;
                        });
    }
}
