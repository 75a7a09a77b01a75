package io.tidewater.scan.engine.duck;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.wire.EngineRequest;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** See {@link EngineRequest#KEPT_FUNCTION}. */
final class KeptFunction {
    private static final Map<Long, EngineRequest.Kept> VECTORS = new ConcurrentHashMap<>();

    private KeptFunction() {}

    static void hold(EngineRequest.Kept kept) {
        VECTORS.put(kept.handle(), kept);
    }

    static void release(EngineRequest.Kept kept) {
        VECTORS.remove(kept.handle());
    }

    static void register(long connection, Arena arena) {
        JavaFunctions.register(
                connection,
                EngineRequest.KEPT_FUNCTION,
                List.of(ColumnType.BIGINT, ColumnType.BIGINT),
                ColumnType.BOOLEAN,
                (_, chunk, output) -> apply(chunk, output),
                arena);
    }

    private static void apply(long chunk, long output) {
        long rows = Duck.DATA_CHUNK_GET_SIZE.call(chunk);
        if (rows == 0) {
            return;
        }
        EngineRequest.Kept kept =
                Objects.requireNonNull(VECTORS.get(Duck.MEMORY.get(ColumnBatch.LONG, RangeFunction.data(chunk, 0))));
        long[] bits = kept.bits();
        long numbers = RangeFunction.data(chunk, 1);
        long results = Duck.VECTOR_GET_DATA.call(output);
        for (long row = 0; row < rows; row++) {
            long bit = Duck.MEMORY.get(ColumnBatch.LONG, numbers + 8 * row) - kept.firstRow();
            long word = bit >>> 6 < bits.length ? bits[(int) (bit >>> 6)] : 0;
            Duck.MEMORY.set(ValueLayout.JAVA_BYTE, results + row, (byte) (word >>> bit & 1));
        }
    }
}
