package io.tidewater.spi.log;

import java.util.List;

/**
 * The next replicated records of some partitions, ready to be sealed. There may be no rows at all.
 *
 * @param deltas one for each partition that has any record
 */
public record Unsealed(List<PartitionState> deltas, HotRows rows) implements AutoCloseable {
    @Override
    public void close() {
        rows.close();
    }
}
