package io.tidewater.sql.run;

import io.tidewater.core.schema.Column;
import io.tidewater.scan.split.SpreadRows;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.bulk.ConvertedRows;
import io.tidewater.sql.bulk.Destination;
import io.tidewater.sql.bulk.RowTarget;
import java.util.List;

/** The share of an edit's rows that a split query's parts write on their own nodes. They come before the coordinator's. One thread uses it. */
final class SpreadWrite {
    /** Fewer rows are not worth a file from each node. */
    static final long ONE_FILE_BYTES = 1 << 20;

    private final SpreadRows parts = new SpreadRows();
    private final long roomBytes;
    private List<Column> columns = List.of();

    /** @param roomBytes parts write only once they have more rows than this between them */
    SpreadWrite(long roomBytes) {
        this.roomBytes = roomBytes;
    }

    /** Gives the rows that the parts do not write, which are all of them if the query has no such parts. */
    ConvertedRows start(Selects.Planned planned, List<Column> filled) {
        columns = filled;
        // Each value comes with a flag.
        parts.leaveRoom(roomBytes, filled.size());
        return new ConvertedRows(planned.startWithin(sql -> Inserts.converting(sql, planned, filled), parts), filled);
    }

    /** Waits until that is known. If they do, no row comes before they are {@linkplain #aim aimed}. */
    boolean partsWrite(RunningQuery query) {
        return query.await(parts.isLarge());
    }

    void aim(TableDefinition table, EditTurn turn) {
        if (!columns.isEmpty()) {
            new Destination(new RowTarget(table, turn.version(), turn.rowsAfter()), columns, null).tell(parts);
        }
    }

    /** This and {@link #files} are final once a row or the end has come. */
    long rowCount() {
        return parts.count();
    }

    List<TableEdits.AddedFile> files() {
        return Destination.Report.sumOf(parts).files();
    }
}
