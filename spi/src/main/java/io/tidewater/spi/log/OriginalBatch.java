package io.tidewater.spi.log;

import io.tidewater.core.batch.BatchIdentity;

/**
 * What a log remembers of the replicated batch under one sequence, against which a retry is compared.
 *
 * @param position of its last row
 * @param rows 0 if the sequence is free
 */
public record OriginalBatch(long position, int rows, int checksum) {
    public static final OriginalBatch NONE = new OriginalBatch(0, 0, 0);

    public BatchIdentity identity() {
        return new BatchIdentity(rows, checksum);
    }
}
