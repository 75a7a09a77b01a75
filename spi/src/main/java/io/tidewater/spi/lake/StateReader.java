package io.tidewater.spi.lake;

import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import java.util.List;

/** Hears a table's durable state, which may be too large for memory. Each call says whether to go on. */
public interface StateReader {
    /** Comes first, with each partition's durable end. */
    boolean onEnds(List<LogMark> ends);

    /** The next piece. A partition's pieces follow each other from the start of its log to its durable end. */
    boolean onDeltas(List<PartitionState> deltas);
}
