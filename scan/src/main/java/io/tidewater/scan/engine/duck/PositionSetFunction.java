package io.tidewater.scan.engine.duck;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.wire.EngineRequest;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.List;

/** The SQL function {@code (bytes, _partition, _position)} that tells whether a constant {@link PositionSet} has a row. */
final class PositionSetFunction {
    private PositionSetFunction() {}

    static void register(long connection, Arena arena) {
        JavaFunctions.register(
                connection,
                EngineRequest.POSITION_SET_FUNCTION,
                List.of(ColumnType.BLOB, ColumnType.INTEGER, ColumnType.BIGINT),
                ColumnType.BOOLEAN,
                (_, chunk, output) -> apply(chunk, output),
                arena);
    }

    private static void apply(long chunk, long output) {
        if (Duck.DATA_CHUNK_GET_SIZE.call(chunk) > 0) {
            ByteBuffer bytes =
                    VectorReader.bytesOf(RangeFunction.data(chunk, 0)).asByteBuffer();
            RangeFunction.test(new PositionSet(bytes, () -> {}).newTest(), chunk, output);
        }
    }
}
