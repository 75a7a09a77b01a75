package io.tidewater.derived.piece;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Input;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that differs between one view or index and another. Many threads call it at once, and calls may block. */
public interface PieceKind {
    /**
     * Sizes that suit a kind's cost for each row.
     *
     * @param liveStepBytes of hot rows in one piece, as the log holds them
     * @param backfillStepRows in one piece that is made from history
     * @param fullBytes the size that merges of saved pieces aim at
     * @param tailRows of hot rows that a node goes through for one read
     * @param longChain beyond this many unsaved pieces, even large ones are merged
     */
    record Limits(long liveStepBytes, long backfillStepRows, long fullBytes, long tailRows, int longChain) {}

    /**
     * One of a table's views or indexes.
     *
     * @param id of its definition
     * @param storageId names its pieces. When it changes they are all made again
     */
    record Binding(long id, long storageId, String stageName, PieceKind kind) {}

    /** A piece made under too old a schema would lose the values of a new column for good. */
    static void requireKnownField(int fieldId, TableDefinition table) {
        if (fieldId > table.schema().lastFieldId()) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "This node has not yet heard of a new column");
        }
    }

    /** A piece made under too narrow a type would keep a cut value for good. The wanted columns need not have them all. */
    static void requireKnownTypes(ColumnBatch rows, List<Column> wanted) {
        for (Column column : wanted) {
            int index = rows.indexOf(column.fieldId());
            if (index >= 0 && !rows.column(index).type().fitsIn(column.type())) {
                throw new TidewaterException(ErrorCode.UNAVAILABLE, "This node has not yet heard of a wider column");
            }
        }
    }

    /**
     * What one thread may hold of a piece in the making without a reservation. It may wait for the store meanwhile, and a
     * reservation would then hold up seals.
     */
    static long unreservedBytes(MemoryPool memory) {
        return memory.stepBytes() / 8;
    }

    Limits limits();

    /** The most rows that a step should take now, when so many wait for it. */
    default long liveStepRows(long waitingRows) {
        return Long.MAX_VALUE;
    }

    /** What {@link #build} reads of the table. */
    List<Column> inputColumns(TableDefinition table);

    /** The columns of a new piece. With {@link Column#POSITION} among them, a cut can use part of a piece. */
    List<Column> pieceColumns(TableDefinition table);

    /** The column of a piece by which its rows expire, if there is one. */
    @Nullable
    Column timeColumn(TableDefinition table);

    /** The column of a piece whose day is that of the table's rows behind each value, if there is one. */
    default @Nullable Column dayColumn(TableDefinition table) {
        return timeColumn(table);
    }

    /** Writes a piece of some rows that were taken from pieces, in their order. For a view, they are of one piece. */
    default void copy(BatchStream rows, TableDefinition table, PieceWriter out, Deadline deadline) throws IOException {
        build(new Input.Stream(rows), table, out, deadline);
    }

    void build(Input rows, TableDefinition table, PieceWriter out, Deadline deadline) throws IOException;

    /**
     * Writes the rows of a piece again, if another order suits the reads of past days better. Otherwise it writes nothing, and returns false.
     *
     * @param today since 1970
     */
    default boolean reorderPast(Piece piece, int today, PieceWriter out, Deadline deadline) {
        return false;
    }

    /**
     * For pieces that record no positions: their rows less those of a piece of some of the same table rows, which is read at once.
     * It or the stream fails with TOO_LARGE if what is left cannot be told.
     */
    default BatchStream subtract(BatchStream all, BatchStream gone) {
        throw new UnsupportedOperationException();
    }

    /** Writes what {@link #build} would make of all the pieces' rows. It may leave out those that have expired. */
    void merge(List<Piece> pieces, PieceExpiry expiry, PieceWriter out, Deadline deadline) throws IOException;

    /** Whether its pieces may name ranges on which it fails as {@linkplain Piece#uncomputed uncomputed}. Otherwise it stops at them. */
    default boolean passesFailingRows() {
        return false;
    }

    /** Does what the first read of a saved piece would otherwise have to wait for. */
    default void prepare(Piece piece) {}

    PieceFinder finder(PieceSelection selection);

    /** What a finder would find in a piece of these rows, as blocks that outlive them. It may give more of a view's groups. */
    List<ColumnBatch> select(List<HotBatch> rows, PieceSelection selection, TableDefinition table, Deadline deadline);
}
