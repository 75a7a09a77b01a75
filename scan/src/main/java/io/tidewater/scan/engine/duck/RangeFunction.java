package io.tidewater.scan.engine.duck;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.RangeLookup;
import io.tidewater.scan.engine.wire.EngineRequest;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The SQL function {@code (handle, _partition, _position)} that tells whether a row lies in a set of ranges. Spelling out
 * thousands of ranges in SQL would take longer to parse than most scans take to run.
 */
final class RangeFunction {
    private static final Map<Long, RangeLookup> RANGES = new ConcurrentHashMap<>();

    private RangeFunction() {}

    static void hold(EngineRequest.Ranges ranges) {
        RANGES.put(ranges.handle(), new RangeLookup(ranges.positions()));
    }

    static void release(EngineRequest.Ranges ranges) {
        RANGES.remove(ranges.handle());
    }

    static void register(long connection, Arena arena) {
        JavaFunctions.register(
                connection,
                EngineRequest.RANGES_FUNCTION,
                List.of(ColumnType.BIGINT, ColumnType.INTEGER, ColumnType.BIGINT),
                ColumnType.BOOLEAN,
                (_, chunk, output) -> apply(chunk, output),
                arena);
    }

    private static void apply(long chunk, long output) {
        if (Duck.DATA_CHUNK_GET_SIZE.call(chunk) > 0) {
            RangeLookup ranges = Objects.requireNonNull(RANGES.get(Duck.MEMORY.get(ColumnBatch.LONG, data(chunk, 0))));
            test(ranges::contains, chunk, output);
        }
    }

    /** The chunk's second and third columns are the partition and the position. */
    static void test(RowFilter.Positions wanted, long chunk, long output) {
        long rows = Duck.DATA_CHUNK_GET_SIZE.call(chunk);
        long partitions = data(chunk, 1);
        long positions = data(chunk, 2);
        long results = Duck.VECTOR_GET_DATA.call(output);
        for (long row = 0; row < rows; row++) {
            boolean inside = wanted.contains(
                    Duck.MEMORY.get(ColumnBatch.INT, partitions + 4 * row),
                    Duck.MEMORY.get(ColumnBatch.LONG, positions + 8 * row));
            Duck.MEMORY.set(ValueLayout.JAVA_BOOLEAN, results + row, inside);
        }
    }

    static long data(long chunk, int column) {
        return Duck.VECTOR_GET_DATA.call(Duck.DATA_CHUNK_GET_VECTOR.call(chunk, column));
    }
}
