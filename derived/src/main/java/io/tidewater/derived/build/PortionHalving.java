package io.tidewater.derived.build;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.piece.Piece;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.node.Halving;
import io.tidewater.spi.node.LackOfRoom;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How many rows one stage makes a piece of on this node, once more have not fitted. Running out of memory ends the engine's process, and
 * with it other statements. So later jobs start at the size that was found, and a larger one is tried ever more seldom. Any thread may call.
 */
final class PortionHalving {
    private static final int FIRST_FITS_TO_RELAX = 4;
    private static final int MAX_FITS_TO_RELAX = 64;

    /** Two clocks that are set for the same time do not ring at once. */
    private static final long DEADLINE_SLACK_MILLIS = 1_000;

    /** Makes a piece of some rows. If it fails, it leaves nothing. */
    interface Work {
        void run(BatchStream rows) throws IOException;
    }

    private final long mostRows;

    // Guarded by this.
    private final Halving rows;
    private int fitsToRelax = FIRST_FITS_TO_RELAX;
    private int fits;
    private boolean wasRelaxed;

    PortionHalving(long mostRows) {
        this.mostRows = mostRows;
        this.rows = new Halving(1, mostRows);
    }

    /** Whether less of the work may succeed: it has outgrown memory, spill space or the disk. */
    static boolean doesNotFit(Throwable failure) {
        TidewaterException known = TidewaterException.from(failure);
        return QueryErrors.isDueToSize(known) || LackOfRoom.explains(known);
    }

    /** Whether the work has used all its time, and has not only waited too long for something. */
    static boolean ranOutOfTime(Throwable failure, Deadline deadline) {
        return TidewaterException.from(failure).code() == ErrorCode.TIMEOUT
                && deadline.remainingMillis() < DEADLINE_SLACK_MILLIS;
    }

    synchronized boolean isHalved() {
        return rows.size() < mostRows;
    }

    /** So many rows did not fit. False if there can be no fewer. */
    synchronized boolean halve(long triedRows) {
        // Another job may have halved it for the same reason.
        if (triedRows / 2 < rows.size()) {
            rows.halve(triedRows);
        }
        fitsToRelax = wasRelaxed ? Math.min(MAX_FITS_TO_RELAX, 2 * fitsToRelax) : fitsToRelax;
        wasRelaxed = false;
        fits = 0;
        return triedRows > 1;
    }

    /**
     * Gives the work each of the rows once, as many at a time as fit. It fails if one row does not.
     *
     * @param onMisfit hears why each try has failed
     */
    void run(Piece spooled, List<Column> columns, Work work, Consumer<Throwable> onMisfit) throws IOException {
        for (int from = 0; from < spooled.rowCount(); ) {
            int count = evenShareOf(spooled.rowCount() - from);
            Deadline deadline = PieceMaker.workDeadline();
            try {
                work.run(new Span(spooled, columns, from, from + count));
                from += count;
                noteFit();
            } catch (IOException | RuntimeException e) {
                if (!(doesNotFit(e) || ranOutOfTime(e, deadline)) || !halve(count)) {
                    throw e;
                }
                onMisfit.accept(e);
            }
        }
    }

    private synchronized int evenShareOf(int leftRows) {
        return (int) Math.ceilDiv(leftRows, Math.ceilDiv(leftRows, rows.size()));
    }

    private synchronized void noteFit() {
        if (++fits >= fitsToRelax) {
            fitsToRelax = wasRelaxed ? FIRST_FITS_TO_RELAX : fitsToRelax;
            rows.relax();
            wasRelaxed = true;
            fits = 0;
        }
    }

    /** Some of a piece's rows. */
    private static final class Span implements BatchStream {
        private final Piece piece;
        private final List<Column> columns;
        private final int toRow;
        private int nextRow;
        private int block;

        Span(Piece piece, List<Column> columns, int fromRow, int toRow) {
            this.piece = piece;
            this.columns = columns;
            this.nextRow = fromRow;
            this.toRow = toRow;
        }

        @Override
        public List<ResultColumn> columns() {
            return Results.columnsOf(columns);
        }

        @Override
        public @Nullable ColumnBatch next() {
            if (nextRow == toRow) {
                return null;
            }
            while (endOf(block) <= nextRow) {
                block++;
            }
            int firstRow = piece.blocks().get(block).firstRow();
            int endRow = Math.min(toRow, endOf(block));
            ColumnBatch all = piece.read(block);
            BatchBuilder some = new BatchBuilder(columns);
            for (int index = 0; index < columns.size(); index++) {
                some.column(index).addRows(all.column(index), nextRow - firstRow, endRow - firstRow);
            }
            nextRow = endRow;
            return some.build();
        }

        private int endOf(int number) {
            return piece.blocks().get(number).firstRow()
                    + piece.blocks().get(number).rowCount();
        }

        @Override
        public void close() {}
    }
}
