package io.tidewater.lake.seal;

import io.tidewater.core.PositionRanges;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.node.Halving;
import java.util.ArrayList;
import java.util.List;

/**
 * Cuts the rows of a seal that did not fit into parts, which can end within a batch. Each part leaves the disk before the next is
 * written, and all are committed together. It does no I/O.
 */
final class SealParts {
    /** One commit lists them all, and the log frees nothing before that. */
    static final int MAX_PARTS = 1_024;

    /** The seal's pin holds its memory. */
    private record Part(PositionRanges covered, List<HotBatch> batches) implements HotRows {
        @Override
        public void close() {}
    }

    private final List<HotBatch> batches;
    private final long rowCount;
    private final Halving partRows;
    private long doneRows;

    /** The first part is all of them. */
    SealParts(List<HotBatch> batches) {
        this.batches = batches;
        rowCount = batches.stream().mapToLong(HotBatch::rowCount).sum();
        partRows = new Halving(Math.max(1, Math.ceilDiv(rowCount, MAX_PARTS)), rowCount);
    }

    boolean isDone() {
        return doneRows == rowCount;
    }

    /** The same rows until it hears how they fared. */
    HotRows next() {
        List<HotBatch> taken = new ArrayList<>();
        PositionRanges.Builder covered = new PositionRanges.Builder();
        long before = 0;
        for (HotBatch rows : batches) {
            int from = rows.fromRow() + Math.clamp(doneRows - before, 0, rows.rowCount());
            int to = rows.fromRow() + Math.clamp(doneRows + nextRows() - before, 0, rows.rowCount());
            if (from < to) {
                taken.add(rows.withRows(from, to));
                covered.add(rows.partition(), rows.firstPosition() + from - 1, rows.firstPosition() + to - 1);
            }
            before += rows.rowCount();
        }
        return new Part(covered.build(), taken);
    }

    void stored() {
        doneRows += nextRows();
    }

    /** The part did not fit. Returns whether a smaller one can be tried. */
    boolean halve() {
        return partRows.halve(nextRows());
    }

    private long nextRows() {
        return Math.min(partRows.size(), rowCount - doneRows);
    }
}
