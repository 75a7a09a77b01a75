package io.tidewater.reads.statement;

import io.tidewater.core.schema.Column;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.PrimaryKey;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.direct.Frame;
import io.tidewater.sql.resolve.Winners;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * How a lookup leaves out dead rows. A mirror has every row that was written. The primary key includes the table's key and time, so the
 * rows that it finds come with all their rivals. It follows the logs and knows nothing of edits, so it answers only for times that none of them reaches.
 *
 * @param key where the mirror has the columns of the primary key, if there is one, and likewise {@code rank}
 * @param undeletedFrom no DELETE has hidden, and no edit added, a row of this time or later
 */
record LiveRows(List<Integer> key, List<Integer> rank, long undeletedFrom) {
    /** @param columns those of the mirror. It adds the ones that it needs */
    static LiveRows of(TableDefinition table, List<Column> columns) {
        long undeletedFrom =
                after(table.deletions().stream().mapToLong(Deletion::lastTime).max());
        PrimaryKey key = table.primaryKey();
        return key == null
                ? new LiveRows(List.of(), List.of(), undeletedFrom)
                : new LiveRows(
                        placesOf(key.columnsIn(table.schema()), columns),
                        placesOf(
                                Stream.concat(
                                                key.versionIn(table.schema()).stream(),
                                                Stream.of(Column.PARTITION, Column.POSITION))
                                        .toList(),
                                columns),
                        undeletedFrom);
    }

    /**
     * The same, for a cut that has these edits too.
     *
     * @param inMirror gives a time of the table as the mirror's
     */
    LiveRows with(EditLog edits, LongUnaryOperator inMirror) {
        return edits.count() == 0
                ? this
                : new LiveRows(key, rank, Math.max(undeletedFrom, inMirror.applyAsLong(after(edits.lastTime()))));
    }

    private static long after(OptionalLong lastTime) {
        return lastTime.isEmpty() ? Subject.ALWAYS : Math.min(lastTime.getAsLong(), Long.MAX_VALUE - 1) + 1;
    }

    /** False if a DELETE may have hidden rows of any time. */
    boolean areKnown() {
        return undeletedFrom < Long.MAX_VALUE;
    }

    Frame among(Frame found) {
        return key.isEmpty() ? found : Winners.among(found, key, rank);
    }

    private static List<Integer> placesOf(List<Column> needed, List<Column> columns) {
        List<Integer> places = new ArrayList<>();
        for (Column column : needed) {
            int place = columns.stream().map(Column::fieldId).toList().indexOf(column.fieldId());
            places.add(place < 0 ? columns.size() : place);
            if (place < 0) {
                columns.add(column);
            }
        }
        return places;
    }
}
