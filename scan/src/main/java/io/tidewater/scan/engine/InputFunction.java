package io.tidewater.scan.engine;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.log.HotBatch;
import java.lang.foreign.Arena;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How DuckDB reads a statement's inputs. A replacement scan turns an unknown table name into the input's SELECT, in which
 * a table function stands for each {@link RowSource}.
 */
final class InputFunction {
    static final String NAME = "tidewater_rows";

    /** DuckDB binds on the thread that called it, and tells a replacement scan nothing about the connection. */
    static final ScopedValue<Session> BINDING = ScopedValue.newInstance();

    static final Handles<Session> SESSIONS = new Handles<>();
    private static final Handles<Cursor> CURSORS = new Handles<>();
    private static final int SLOT_BITS = 20;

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
        Bindings bindings = BINDING.get().bindings();
        String select = bindings.selectFor(name);
        if (select == null) {
            return;
        }
        Integer slot = bindings.plainSlotFor(name);
        try (Arena arena = Arena.ofConfined()) {
            long value = Parameters.toDuck(
                    Parameters.toRow(List.of(slot == null ? select : slot)).column(0), arena);
            Duck.REPLACEMENT_SCAN_SET_FUNCTION_NAME.callWithText(info, slot == null ? "query" : NAME, 0);
            Duck.REPLACEMENT_SCAN_ADD_PARAMETER.call(info, value);
            Duck.DESTROY_VALUE.destroy(value);
        }
    }

    private static void bind(long info) {
        long parameter = Duck.BIND_GET_PARAMETER.call(info, 0);
        int slot = (int) Duck.GET_INT32.call(parameter);
        Duck.DESTROY_VALUE.destroy(parameter);
        Session session = BINDING.get();
        RowSource source = session.bindings().source(slot);
        List<ResultColumn> columns = source.columns();
        for (int index = 0; index < columns.size(); index++) {
            long type = DuckTypes.create(columns.get(index));
            Duck.BIND_ADD_RESULT_COLUMN.callWithText(info, session.bindings().columnName(slot, index), type);
            Duck.DESTROY_LOGICAL_TYPE.destroy(type);
        }
        Duck.BIND_SET_CARDINALITY.call(info, Math.max(1, source.estimatedRows()), 0);
        Duck.BIND_SET_BIND_DATA.call(info, session.handle() << SLOT_BITS | slot, 0);
    }

    private static void open(long info, long releaseCursor) {
        long bound = Duck.INIT_GET_BIND_DATA.call(info);
        Bindings bindings = SESSIONS.get(bound >>> SLOT_BITS).bindings();
        long[] projection = new long[(int) Duck.INIT_GET_COLUMN_COUNT.call(info)];
        for (int index = 0; index < projection.length; index++) {
            projection[index] = Duck.INIT_GET_COLUMN_INDEX.call(info, index);
        }
        RowSource source = bindings.source((int) (bound & ((1 << SLOT_BITS) - 1)));
        Duck.INIT_SET_INIT_DATA.call(info, CURSORS.hold(new Cursor(bindings, source, projection)), releaseCursor);
    }

    /** One scan, which packs pieces of any size into full vectors. DuckDB calls it from one thread at a time. */
    private static final class Cursor {
        private final Bindings bindings;
        private final RowSource source;
        private final long[] projection;
        private RowSource.@Nullable Pieces pieces;
        private @Nullable HotBatch piece;
        private int nextRow;
        private boolean ended;

        Cursor(Bindings bindings, RowSource source, long[] projection) {
            this.bindings = bindings;
            this.source = source;
            this.projection = projection;
        }

        void fill(long chunk) {
            bindings.whileValid(() -> {
                try (Arena arena = Arena.ofConfined()) {
                    Duck.DATA_CHUNK_SET_SIZE.call(chunk, copyRows(writers(chunk, arena)));
                }
            });
        }

        /** Null where DuckDB asks for a virtual column, as it does to count rows. */
        private @Nullable VectorWriter[] writers(long chunk, Arena arena) {
            @Nullable VectorWriter[] writers = new VectorWriter[projection.length];
            for (int index = 0; index < writers.length; index++) {
                if (projection[index] >= 0
                        && projection[index] < source.columns().size()) {
                    ColumnType type =
                            source.columns().get((int) projection[index]).carrier();
                    writers[index] = new VectorWriter(Duck.DATA_CHUNK_GET_VECTOR.call(chunk, index), type, arena);
                }
            }
            return writers;
        }

        private int copyRows(@Nullable VectorWriter[] writers) {
            if (pieces == null) {
                pieces = source.open().get();
            }
            int rows = 0;
            while (rows < Duck.VECTOR_ROWS && !ended) {
                if (piece == null || nextRow == piece.toRow()) {
                    piece = pieces.next();
                    ended = piece == null;
                    nextRow = piece == null ? 0 : piece.fromRow();
                    continue;
                }
                int count = Math.min(Duck.VECTOR_ROWS - rows, piece.toRow() - nextRow);
                for (int index = 0; index < writers.length; index++) {
                    VectorWriter writer = writers[index];
                    if (writer != null) {
                        source.copy((int) projection[index], piece, nextRow, count, writer, rows);
                    }
                }
                nextRow += count;
                rows += count;
            }
            return rows;
        }
    }
}
