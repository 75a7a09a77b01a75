package io.tidewater.scan.engine.duck;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.sql.ScalarFunction;
import java.lang.foreign.Arena;
import java.util.List;

/** Registers scalar functions whose bodies are in Java. */
final class JavaFunctions {
    private JavaFunctions() {}

    static void register(long connection, ScalarFunction function, Arena arena) {
        register(
                connection,
                function.name(),
                function.arguments(),
                function.result(),
                (_, chunk, output) -> apply(function, chunk, output),
                arena);
    }

    /** The body is given the call's information, a chunk of flat arguments, and the vector for its results. */
    static void register(
            long connection,
            String name,
            List<ColumnType> arguments,
            ColumnType result,
            Duck.Callback body,
            Arena arena) {
        long function = Duck.CREATE_SCALAR_FUNCTION.call(0);
        try {
            Duck.SCALAR_FUNCTION_SET_NAME.callWithText(function, name, 0);
            arguments.forEach(type -> passType(Duck.SCALAR_FUNCTION_ADD_PARAMETER, function, type));
            passType(Duck.SCALAR_FUNCTION_SET_RETURN_TYPE, function, result);
            Duck.SCALAR_FUNCTION_SET_SPECIAL_HANDLING.call(function);
            Duck.SCALAR_FUNCTION_SET_FUNCTION.call(
                    function, Duck.pointerTo(body, Duck.SCALAR_FUNCTION_SET_ERROR, arena));
            if (Duck.failed(Duck.REGISTER_SCALAR_FUNCTION.call(connection, function))) {
                throw new IllegalStateException("DuckDB refused the function " + name);
            }
        } finally {
            Duck.DESTROY_SCALAR_FUNCTION.destroy(function);
        }
    }

    static void passType(Duck setter, long function, ColumnType type) {
        long logicalType = DuckTypes.create(ResultColumn.of("", type));
        setter.call(function, logicalType);
        Duck.DESTROY_LOGICAL_TYPE.destroy(logicalType);
    }

    private static void apply(ScalarFunction function, long chunk, long output) {
        List<ResultColumn> arguments = function.arguments().stream()
                .map(type -> ResultColumn.of("", type))
                .toList();
        BatchBuilder results = new BatchBuilder(List.of(new Column(0, function.name(), function.result(), true)));
        new VectorReader(arguments, GcTrigger::dropped)
                .read(chunk, batch -> function.body().apply(batch, results.column(0)));
        int rows = results.rowCount();
        if (rows != Duck.DATA_CHUNK_GET_SIZE.call(chunk)) {
            throw new IllegalStateException(function.name() + " did not give one value for each row");
        }
        try (Arena arena = Arena.ofConfined()) {
            new VectorWriter(output, arena).copy(results.build().column(0), 0, rows);
        }
    }
}
