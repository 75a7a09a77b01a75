package io.tidewater.derived.read;

import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.derived.build.Derivation;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.piece.HotStep;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.derived.piece.PieceSelection;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;

/**
 * What a piece would hold of the hot rows that a stage has not reached, as far as one read wants it.
 *
 * @param lastFieldId of the table, as for a piece
 */
record HotTail(PositionRanges ranges, List<ColumnBatch> blocks, int lastFieldId) {
    private static final HotTail NONE = new HotTail(PositionRanges.EMPTY, List.of(), 0);

    /** It takes only what is cheap. A partition with a backlog is left to a scan, and so is a row that fails. */
    static HotTail of(
            PositionRanges wanted,
            Derivation stage,
            PieceSelection selection,
            StageDependencies parts,
            Deadline deadline) {
        PositionRanges few = atMost(wanted, stage.kind().limits().tailRows());
        if (few.isEmpty()) {
            return NONE;
        }
        parts.node()
                .metrics()
                .counter(
                        "piece_read_tails_total",
                        "Reads of views and search indexes that went through rows without a piece")
                .increment();
        TableDefinition table = stage.table();
        try (HotRows rows = parts.hotTier().pin(table.id(), few)) {
            long maxBytes = 2 * PieceKind.unreservedBytes(parts.node().memory());
            HotStep step = HotStep.first(rows, stage.kind().inputColumns(table), maxBytes);
            if (step.sizeBytes() > maxBytes) {
                return NONE;
            }
            List<ColumnBatch> blocks = step.batches().isEmpty()
                    ? List.of()
                    : stage.kind().select(step.batches(), selection, table, deadline);
            return new HotTail(step.ranges(), blocks, table.schema().lastFieldId());
        } catch (TidewaterException _) {
            return NONE;
        }
    }

    /** Those of the ranges that fit. One that spans a change of leader never does. */
    static PositionRanges atMost(PositionRanges ranges, long maxRows) {
        PositionRanges.Builder taken = new PositionRanges.Builder();
        long leftRows = maxRows;
        for (int range = 0; range < ranges.size(); range++) {
            long rows = ranges.through(range) - ranges.after(range);
            if (rows <= leftRows) {
                taken.add(ranges.partition(range), ranges.after(range), ranges.through(range));
                leftRows -= rows;
            }
        }
        return taken.build();
    }
}
