package io.tidewater.scan.engine.duck;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.ParameterRow;
import io.tidewater.scan.engine.wire.EngineRequest;
import java.lang.foreign.Arena;
import java.util.List;

/**
 * How DuckDB reads a statement's inputs. A replacement scan turns an unknown table name into the input's SELECT, in which
 * a table function stands for each source.
 */
final class InputFunction {
    private static final String NAME = EngineRequest.ROWS_FUNCTION;

    /** DuckDB binds on the thread that called it, and tells a replacement scan nothing about the connection. */
    static final ScopedValue<DuckSession> BINDING = ScopedValue.newInstance();

    static final Handles<DuckSession> SESSIONS = new Handles<>();
    private static final Handles<InputScan> CURSORS = new Handles<>();
    private static final int SLOT_BITS = 20;
    private static final long ROWS_PER_THREAD = 100_000;

    private InputFunction() {}

    static void register(long database, long connection, Arena arena) {
        long releaseCursor = Duck.pointerTo((cursor, _, _) -> CURSORS.release(cursor), arena);
        long function = Duck.CREATE_TABLE_FUNCTION.call(0);
        Duck.TABLE_FUNCTION_SET_NAME.callWithText(function, NAME, 0);
        JavaFunctions.passType(Duck.TABLE_FUNCTION_ADD_PARAMETER, function, ColumnType.INTEGER);
        Duck.TABLE_FUNCTION_SUPPORTS_PROJECTION_PUSHDOWN.call(function, 1);
        Duck.TABLE_FUNCTION_SET_BIND.call(
                function, Duck.pointerTo((info, _, _) -> bind(info), Duck.BIND_SET_ERROR, arena));
        Duck.TABLE_FUNCTION_SET_INIT.call(
                function, Duck.pointerTo((info, _, _) -> open(info, releaseCursor), Duck.INIT_SET_ERROR, arena));
        Duck.TABLE_FUNCTION_SET_FUNCTION.call(
                function,
                Duck.pointerTo(
                        (info, chunk, _) -> CURSORS.get(Duck.FUNCTION_GET_INIT_DATA.call(info))
                                .fill(chunk),
                        Duck.FUNCTION_SET_ERROR,
                        arena));
        boolean refused = Duck.failed(Duck.REGISTER_TABLE_FUNCTION.call(connection, function));
        Duck.DESTROY_TABLE_FUNCTION.destroy(function);
        if (refused) {
            throw new IllegalStateException("DuckDB refused the function " + NAME);
        }
        Duck.ADD_REPLACEMENT_SCAN.call(
                database,
                Duck.pointerTo(
                        (info, name, _) -> replace(info, Duck.text(name)), Duck.REPLACEMENT_SCAN_SET_ERROR, arena));
    }

    private static void replace(long info, String name) {
        EngineRequest.Relation relation = BINDING.get().relations().named(name);
        if (relation == null) {
            return;
        }
        boolean isPlain = relation.plainSlot() >= 0;
        try (Arena arena = Arena.ofConfined()) {
            long value = DuckValues.create(
                    ParameterRow.toRow(List.of(isPlain ? relation.plainSlot() : relation.select()))
                            .column(0),
                    arena);
            Duck.REPLACEMENT_SCAN_SET_FUNCTION_NAME.callWithText(info, isPlain ? NAME : "query", 0);
            Duck.REPLACEMENT_SCAN_ADD_PARAMETER.call(info, value);
            Duck.DESTROY_VALUE.destroy(value);
        }
    }

    private static void bind(long info) {
        long parameter = Duck.BIND_GET_PARAMETER.call(info, 0);
        int slot = (int) Duck.GET_INT32.call(parameter);
        Duck.DESTROY_VALUE.destroy(parameter);
        DuckSession session = BINDING.get();
        EngineRequest.Source source = session.relations().source(slot);
        List<String> names = session.relations().columnNames(slot);
        List<ResultColumn> columns = source.columns();
        for (int index = 0; index < columns.size(); index++) {
            long type = DuckTypes.create(columns.get(index));
            Duck.BIND_ADD_RESULT_COLUMN.callWithText(info, names.get(index), type);
            Duck.DESTROY_LOGICAL_TYPE.destroy(type);
        }
        Duck.BIND_SET_CARDINALITY.call(info, Math.max(1, source.estimatedRows()), 0);
        Duck.BIND_SET_BIND_DATA.call(info, session.handle() << SLOT_BITS | slot, 0);
    }

    private static void open(long info, long releaseCursor) {
        long bound = Duck.INIT_GET_BIND_DATA.call(info);
        Relations relations = SESSIONS.get(bound >>> SLOT_BITS).relations();
        long[] projection = new long[(int) Duck.INIT_GET_COLUMN_COUNT.call(info)];
        for (int index = 0; index < projection.length; index++) {
            projection[index] = Duck.INIT_GET_COLUMN_INDEX.call(info, index);
        }
        int slot = (int) (bound & ((1 << SLOT_BITS) - 1));
        Duck.INIT_SET_INIT_DATA.call(info, CURSORS.hold(new InputScan(relations, slot, projection)), releaseCursor);
        if (relations.request().isLong()) {
            Duck.INIT_SET_MAX_THREADS.call(info, 1 + relations.source(slot).estimatedRows() / ROWS_PER_THREAD);
        }
    }
}
