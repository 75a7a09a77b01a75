package io.tidewater.scan.engine.wire;

import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import java.util.List;

/**
 * A statement, with which the node opens a connection. The inputs' rows follow when the engine asks for them.
 *
 * @param describes whether only its types are wanted
 * @param readsFiles whether its relations name files, which will not come again
 * @param isLong whether it runs at a low priority
 * @param isForClient whether its reader cannot take its rows a second time
 */
public record EngineRequest(
        boolean describes,
        String sql,
        ColumnBatch parameters,
        List<Relation> relations,
        List<Source> sources,
        List<Ranges> ranges,
        List<Kept> kept,
        boolean readsFiles,
        boolean isLong,
        boolean isForClient) {
    /** The SQL function {@code (slot)} that scans a source. */
    public static final String ROWS_FUNCTION = "tidewater_rows";

    /** The SQL function {@code (handle, _partition, _position)} that tells whether a row lies in a set of ranges. */
    public static final String RANGES_FUNCTION = "tidewater_in_ranges";

    /** The SQL function {@code (handle, file_row_number)} that tells whether a deletion vector keeps a row. */
    public static final String KEPT_FUNCTION = "tidewater_is_kept";

    public static final String POSITION_SET_FUNCTION = "tidewater_in_position_set";

    public EngineRequest withSql(String other) {
        return new EngineRequest(
                describes, other, parameters, relations, sources, ranges, kept, readsFiles, isLong, isForClient);
    }

    /**
     * What a table name stands for.
     *
     * @param plainSlot the source that is the whole relation, whose SELECT therefore need not be parsed, or else -1
     */
    public record Relation(String name, String select, int plainSlot) {}

    /**
     * Rows that the node feeds.
     *
     * @param isAtHand whether they are all in the node's memory, so that asking ahead cannot hold it up
     */
    public record Source(List<ResultColumn> columns, long estimatedRows, boolean isAtHand) {}

    public record Ranges(long handle, PositionRanges positions) {}

    @SuppressWarnings("ArrayRecordComponent")
    public record Kept(long handle, long firstRow, long[] bits) {}
}
