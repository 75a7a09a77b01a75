package io.tidewater.spi.log;

import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import java.util.List;

/** Replicated rows, whose memory stays valid for any thread until this is closed. Close it soon: it holds up the log. */
public interface HotRows extends AutoCloseable {
    /** Exactly the ranges that the batches hold all rows of. */
    PositionRanges covered();

    /** In order of partition and position. */
    List<HotBatch> batches();

    /** What is covered before a row of one of the batches. */
    default PositionRanges coveredBefore(HotBatch batch, int row) {
        PositionRanges own = PositionRanges.of(batch.partition(), Position.NONE, batch.firstPosition() + row - 1);
        return covered()
                .onlyPartitions(partition -> partition < batch.partition())
                .plus(covered().intersect(own));
    }

    @Override
    void close();
}
