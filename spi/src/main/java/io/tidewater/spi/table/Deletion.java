package io.tidewater.spi.table;

import io.tidewater.core.Cut;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One DELETE. It marks the rows that were live at its boundary and meet its predicate. Each makes a schema version of its own, with
 * the same columns, so a cut's version also tells which DELETEs came before it.
 *
 * @param boundary by partition, the position of the last row that it saw. All are durable, and none is below an earlier DELETE's
 * @param predicate SQL in DuckDB's dialect that depends on its row alone. Field 3 is named {@code f3}. An operand of its ANDs and
 *     ORs that fails on a row is not true for it
 * @param fieldIds those that the predicate names
 * @param lastTime no marked row has a later value in the time column, in the unit of that column
 */
public record Deletion(
        int schemaVersion, List<Long> boundary, String predicate, List<Integer> fieldIds, long lastTime) {
    /** A cut that lacks some of the rows that it saw could not tell which of them were live. */
    public boolean countsAt(Cut cut) {
        return cut.schemaVersion() >= schemaVersion
                && cut.partitionCount() == boundary.size()
                && IntStream.range(0, boundary.size())
                        .allMatch(partition -> cut.position(partition) >= boundary.get(partition));
    }

    public static String nameOf(int fieldId) {
        return "f" + fieldId;
    }
}
