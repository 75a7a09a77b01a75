package io.tidewater.core.protocol;

import io.tidewater.core.batch.BatchIdentity;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Schema;
import java.util.List;

/**
 * What is remembered of one of a producer's last batches.
 *
 * @param rows 0 if the sequence is free
 * @param schemas all that its table has had, oldest first. It was made under one of them
 */
public record WrittenBatch(int rows, int checksum, List<Schema> schemas) {
    /** Whether it had these very bytes, apart from the stamp of its schema. */
    public boolean matches(ColumnBatch batch) {
        if (batch.rowCount() != rows) {
            return false;
        }
        BatchIdentity written = new BatchIdentity(rows, checksum);
        ColumnBatch copy = batch.unstamped();
        // Earlier releases left some batches without a stamp, and some with the last one and no trailer.
        return BatchIdentity.of(copy).equals(written)
                || BatchIdentity.withStamp(copy, ColumnBatch.LAST_STAMP).equals(written)
                || schemas.stream()
                        .anyMatch(schema ->
                                BatchIdentity.of(copy.stamped(schema.version())).equals(written));
    }
}
