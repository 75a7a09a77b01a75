package io.tidewater.derived.piece;

import io.tidewater.core.PositionRanges;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRowChunker;
import io.tidewater.spi.log.HotRows;
import java.util.Iterator;
import java.util.List;

/**
 * The first of some pinned rows, with exactly the ranges that they cover. It may end inside a batch.
 *
 * @param sizeBytes once decoded
 */
public record HotStep(List<HotBatch> batches, PositionRanges ranges, long sizeBytes) {
    /** For a row's place in a sort, or its number of words. */
    private static final long EXTRA_ROW_BYTES = 32;

    /** It has at least one row, if there is one. */
    public static HotStep first(HotRows rows, List<Column> columns, long maxBytes) {
        return first(rows, columns, maxBytes, Long.MAX_VALUE);
    }

    public static HotStep first(HotRows rows, List<Column> columns, long maxBytes, long maxRows) {
        long rowBytes = Math.max(EXTRA_ROW_BYTES, Math.ceilDiv(maxBytes, maxRows));
        Iterator<HotRowChunker.Step> steps =
                HotRowChunker.cut(rows.batches(), columns, rowBytes, maxBytes).iterator();
        if (!steps.hasNext()) {
            return new HotStep(List.of(), rows.covered(), 0);
        }
        HotRowChunker.Step step = steps.next();
        if (!steps.hasNext()) {
            return new HotStep(step.batches(), rows.covered(), step.sizeBytes());
        }
        HotBatch last = step.batches().getLast();
        return new HotStep(step.batches(), rows.coveredBefore(last, last.toRow()), step.sizeBytes());
    }
}
