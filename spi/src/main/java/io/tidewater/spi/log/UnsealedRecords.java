package io.tidewater.spi.log;

import java.util.List;

/**
 * The next replicated records of some partitions, ready to be sealed. There may be no rows at all.
 *
 * @param deltas one for each partition that has any record
 * @param isCutShort whether the limit may have left records behind
 */
public record UnsealedRecords(List<PartitionState> deltas, HotRows rows, boolean isCutShort) implements AutoCloseable {
    public UnsealedRecords(List<PartitionState> deltas, HotRows rows) {
        this(deltas, rows, false);
    }

    @Override
    public void close() {
        rows.close();
    }
}
