package io.tidewater.scan.engine.duck;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.SqlText;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A prepared statement. Only the thread that holds its session uses it. */
final class DuckStatement implements AutoCloseable {
    private static final int MAX_PARAMETERS = 65_535;
    private static final Pattern PARAMETER_NAME = Pattern.compile("p?([1-9]\\d{0,4})");

    /** {@code duckdb_pending_state}. */
    private static final int READY = 0;

    private static final int FAILED = 2;
    private static final int WAITING = 3;
    private static final long MIN_WAIT_NANOS = 50_000;
    private static final long MAX_WAIT_NANOS = 2_000_000;

    private final long handle;
    private final ExtraThreads extraThreads;

    DuckStatement(long connection, String sql, ExtraThreads extraThreads) {
        this.extraThreads = extraThreads;
        if (sql.indexOf('\0') >= 0) {
            throw new TidewaterException(ErrorCode.INVALID_SQL, "SQL text cannot hold a NUL character");
        }
        long prepared = prepare(connection, sql);
        if (skipsNumbers(prepared)) {
            // The C API cannot bind $3 unless $1 and $2 are used too, but it can bind $p3.
            Duck.DESTROY_PREPARE.destroy(prepared);
            prepared = prepare(connection, SqlText.withNamedParameters(sql));
        }
        handle = prepared;
    }

    private static long prepare(long connection, String sql) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment out = arena.allocate(JAVA_LONG);
            long state = Duck.PREPARE.call(connection, arena.allocateFrom(sql).address(), out.address());
            long prepared = out.get(JAVA_LONG, 0);
            if (Duck.failed(state)) {
                String message = Duck.text(Duck.PREPARE_ERROR.call(prepared));
                Duck.DESTROY_PREPARE.destroy(prepared);
                throw DuckErrors.of(message);
            }
            return prepared;
        }
    }

    private static boolean skipsNumbers(long prepared) {
        return LongStream.rangeClosed(1, Duck.NPARAMS.call(prepared))
                .anyMatch(index ->
                        Duck.takeText(Duck.PARAMETER_NAME.call(prepared, index)).isEmpty());
    }

    /** Whether the result's types are known without the parameters' values, and need no conversion in SQL. */
    boolean hasPlainResult() {
        for (long index = 0, count = Duck.PREPARED_STATEMENT_COLUMN_COUNT.call(handle); index < count; index++) {
            if (DuckTypes.take("", Duck.PREPARED_STATEMENT_COLUMN_LOGICAL_TYPE.call(handle, index)) == null) {
                return false;
            }
        }
        return true;
    }

    List<ResultColumn> parameterTypes() {
        List<ResultColumn> types = new ArrayList<>();
        for (long index = 1, count = Duck.NPARAMS.call(handle); index <= count; index++) {
            int number = numberOf(index);
            while (types.size() < number) {
                types.add(
                        new ResultColumn("$" + (types.size() + 1), ResultColumn.UNKNOWN_TYPE, ColumnType.TEXT, false));
            }
            ResultColumn type = DuckTypes.takeParameter("$" + number, Duck.PARAM_LOGICAL_TYPE.call(handle, index));
            types.set(number - 1, Objects.requireNonNullElse(type, types.get(number - 1)));
        }
        return types;
    }

    /**
     * Runs the statement to its end.
     *
     * @param declared the columns, if the statement casts them to their carriers
     * @return false, before any row, if the result has a type that cannot be copied
     */
    boolean execute(
            ColumnBatch parameters,
            @Nullable List<ResultColumn> declared,
            Consumer<List<ResultColumn>> onColumns,
            Consumer<ColumnBatch> onBatch) {
        try (Arena arena = Arena.ofConfined();
                ExtraThreads.Claim help = extraThreads.new Claim()) {
            bind(parameters, arena);
            MemorySegment result = arena.allocate(Duck.RESULT);
            try {
                start(result.address(), help, arena);
                List<ResultColumn> columns = columnsOf(result.address(), declared);
                if (columns == null) {
                    return false;
                }
                onColumns.accept(columns);
                fetch(result, new VectorReader(columns, GcTrigger::dropped), batch -> {
                    help.consider();
                    onBatch.accept(batch);
                });
                return true;
            } finally {
                Duck.DESTROY_RESULT.call(result.address());
            }
        }
    }

    @Override
    public void close() {
        Duck.DESTROY_PREPARE.destroy(handle);
    }

    /** Works until the first rows are ready. DuckDB's own loop for this would spin while other threads have the tasks. */
    private void start(long result, ExtraThreads.Claim help, Arena arena) {
        MemorySegment out = arena.allocate(JAVA_LONG);
        int state = Duck.failed(Duck.PENDING_PREPARED_STREAMING.call(handle, out.address())) ? FAILED : WAITING;
        long pending = out.get(JAVA_LONG, 0);
        try {
            for (long waitNanos = 0; state != READY && state != FAILED; ) {
                LockSupport.parkNanos(waitNanos);
                state = (int) Duck.PENDING_EXECUTE_TASK.call(pending);
                waitNanos = state == WAITING ? Math.clamp(2 * waitNanos, MIN_WAIT_NANOS, MAX_WAIT_NANOS) : 0;
                help.consider();
            }
            if (state == FAILED) {
                throw DuckErrors.of(Duck.text(Duck.PENDING_ERROR.call(pending)));
            }
            if (Duck.failed(Duck.EXECUTE_PENDING.call(pending, result))) {
                throw DuckErrors.of(Duck.text(Duck.RESULT_ERROR.call(result)));
            }
        } finally {
            Duck.DESTROY_PENDING.call(out.address());
        }
    }

    private void bind(ColumnBatch parameters, Arena arena) {
        for (long index = 1, count = Duck.NPARAMS.call(handle); index <= count; index++) {
            int number = numberOf(index);
            if (number > parameters.columnCount()) {
                throw new TidewaterException(
                        ErrorCode.INVALID_SQL, "No value was given for parameter $%s".formatted(number));
            }
            long value = DuckValues.create(parameters.column(number - 1), arena);
            boolean refused = value == 0 || Duck.failed(Duck.BIND_VALUE.call(handle, index, value));
            Duck.DESTROY_VALUE.destroy(value);
            if (refused) {
                throw new TidewaterException(ErrorCode.INVALID_SQL, "Cannot bind parameter $%s".formatted(number));
            }
        }
    }

    private int numberOf(long index) {
        String name = Duck.takeText(Duck.PARAMETER_NAME.call(handle, index));
        Matcher numbered = PARAMETER_NAME.matcher(name);
        if (!numbered.matches() || Integer.parseInt(numbered.group(1)) > MAX_PARAMETERS) {
            throw new TidewaterException(
                    ErrorCode.INVALID_SQL, "Parameters are $1 to $%s, and not $%s".formatted(MAX_PARAMETERS, name));
        }
        return Integer.parseInt(numbered.group(1));
    }

    static @Nullable List<ResultColumn> columnsOf(long result, @Nullable List<ResultColumn> declared) {
        List<ResultColumn> columns = new ArrayList<>();
        for (int index = 0, count = (int) Duck.COLUMN_COUNT.call(result); index < count; index++) {
            ResultColumn column = DuckTypes.take(
                    Duck.text(Duck.COLUMN_NAME.call(result, index)), Duck.COLUMN_LOGICAL_TYPE.call(result, index));
            if (column == null) {
                return null;
            }
            columns.add(column);
        }
        // Vectors are read by these types, so a mismatch would read the wrong memory.
        return declared == null ? columns : carriers(declared).equals(carriers(columns)) ? declared : null;
    }

    private static List<ColumnType> carriers(List<ResultColumn> columns) {
        return columns.stream().map(ResultColumn::carrier).toList();
    }

    private static void fetch(MemorySegment result, VectorReader reader, Consumer<ColumnBatch> onBatch) {
        for (long chunk = Duck.FETCH_CHUNK.callWithResult(result);
                chunk != 0;
                chunk = Duck.FETCH_CHUNK.callWithResult(result)) {
            try {
                reader.read(chunk, onBatch);
            } finally {
                Duck.DESTROY_DATA_CHUNK.destroy(chunk);
            }
        }
        requireEnded(result);
    }

    /** A failure in mid-stream looks like the end, apart from this. */
    static void requireEnded(MemorySegment result) {
        long error = Duck.RESULT_ERROR.call(result.address());
        if (error != 0) {
            throw DuckErrors.of(Duck.text(error));
        }
    }
}
