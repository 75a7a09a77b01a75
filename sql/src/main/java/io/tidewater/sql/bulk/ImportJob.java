package io.tidewater.sql.bulk;

import io.tidewater.spi.lake.TableEdits;
import java.util.List;

/**
 * Some row groups that one node turns into a table's files. A second run gives the rows the same positions.
 *
 * @param offset of its first row among all the edit's
 */
record ImportJob(RowTarget target, ImportOptions options, long offset, List<Piece> pieces) {
    /** Neighbouring row groups of one file, whose rows count from 0. */
    record Piece(SourceFile file, int firstGroup, int groupCount, long firstRow, long rows) {}

    record Result(List<TableEdits.AddedFile> files) {}

    long rows() {
        return pieces.stream().mapToLong(Piece::rows).sum();
    }
}
