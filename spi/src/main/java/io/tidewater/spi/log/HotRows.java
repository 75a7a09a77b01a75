package io.tidewater.spi.log;

import io.tidewater.core.PositionRanges;
import java.util.List;

/** Replicated rows, whose memory stays valid for any thread until this is closed. Close it soon: it holds up the log. */
public interface HotRows extends AutoCloseable {
    /** Exactly the ranges that the batches hold all rows of. */
    PositionRanges covered();

    /** In order of partition and position. */
    List<HotBatch> batches();

    @Override
    void close();
}
