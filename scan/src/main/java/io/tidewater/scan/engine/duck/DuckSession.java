package io.tidewater.scan.engine.duck;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.stream.Collectors.joining;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.engine.CarrierTypes;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.ParameterRow;
import io.tidewater.scan.engine.Results;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A connection to DuckDB with its prepared statements. One thread at a time holds it; any may interrupt it. */
final class DuckSession implements AutoCloseable {
    private static final int MAX_PREPARED = 32;
    private static final int MAX_KEPT_SQL_CHARS = 16_384;

    private final long connection;
    private final long handle;
    private final ExtraThreads extraThreads;
    private final SequencedMap<Object, DuckStatement> kept = new LinkedHashMap<>();
    private volatile @Nullable Relations relations;

    DuckSession(long database, ExtraThreads extraThreads) {
        this.extraThreads = extraThreads;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment out = arena.allocate(JAVA_LONG);
            if (Duck.failed(Duck.CONNECT.call(database, out.address()))) {
                throw new IllegalStateException("Cannot connect to DuckDB");
            }
            connection = out.get(JAVA_LONG, 0);
        }
        handle = InputFunction.SESSIONS.hold(this);
    }

    long connection() {
        return connection;
    }

    long handle() {
        return handle;
    }

    Relations relations() {
        return Objects.requireNonNull(relations, "No statement is running");
    }

    /** Does work during which names resolve to these inputs. */
    void with(Relations inputs, Runnable work) {
        relations = inputs;
        try {
            ScopedValue.where(InputFunction.BINDING, this).run(work);
        } finally {
            relations = null;
        }
    }

    List<ColumnBatch> command(String sql) {
        try (DuckStatement prepared = new DuckStatement(connection, sql, extraThreads)) {
            List<ColumnBatch> rows = new ArrayList<>();
            prepared.execute(ParameterRow.toRow(List.of()), null, _ -> {}, rows::add);
            return rows;
        }
    }

    /** Runs a statement to its end. {@code onBound} hears that its text is valid, before the work begins. */
    void run(
            String sql,
            ColumnBatch parameters,
            Runnable onBound,
            Consumer<List<ResultColumn>> onColumns,
            Consumer<ColumnBatch> onBatch) {
        use(sql, prepared -> {
            onBound.run();
            if (!prepared.hasPlainResult() || !prepared.execute(parameters, null, onColumns, onBatch)) {
                runWithCasts(sql, parameters, onColumns, onBatch);
            }
        });
    }

    Engine.Description describe(String sql, List<? extends @Nullable Object> given) {
        try (DuckStatement prepared = new DuckStatement(connection, sql, extraThreads)) {
            List<ResultColumn> types = prepared.parameterTypes();
            List<@Nullable Object> values = new ArrayList<>(given);
            values.addAll(Collections.nCopies(Math.max(0, types.size() - values.size()), null));
            return new Engine.Description(types, columnsOf(sql, ParameterRow.toRow(values)));
        }
    }

    void interrupt() {
        Duck.INTERRUPT.call(connection);
    }

    @Override
    public void close() {
        kept.values().forEach(DuckStatement::close);
        Duck.DISCONNECT.destroy(connection);
        InputFunction.SESSIONS.release(handle);
    }

    /** Lets DuckDB itself turn the types that batches lack into their carriers. A projection keeps the rows' order. */
    private void runWithCasts(
            String sql, ColumnBatch parameters, Consumer<List<ResultColumn>> onColumns, Consumer<ColumnBatch> onBatch) {
        List<ResultColumn> columns = columnsOf(sql, parameters);
        String casts = IntStream.range(0, columns.size())
                .mapToObj(index -> CarrierTypes.toCarrier("#" + (index + 1), columns.get(index)))
                .collect(joining(", "));
        use("SELECT %s FROM (%s\n)".formatted(casts, sql.replaceFirst("(?<![;\\s])[;\\s]++$", "")), prepared -> {
            if (!prepared.execute(parameters, columns, onColumns, onBatch)) {
                throw new TidewaterException(ErrorCode.INVALID_SQL, "The result has a type that cannot be returned");
            }
        });
    }

    private List<ResultColumn> columnsOf(String sql, ColumnBatch parameters) {
        List<ColumnBatch> description = new ArrayList<>();
        use("DESCRIBE " + sql, prepared -> prepared.execute(parameters, null, _ -> {}, description::add));
        return Results.rowsOf(description).stream()
                .map(row -> DuckTypes.named(String.valueOf(row.get(0)), String.valueOf(row.get(1))))
                .toList();
    }

    /** Keeps the statement for the next use if all went well. That saves parsing it and binding it twice. */
    private void use(String sql, Consumer<DuckStatement> work) {
        Object key = sql.length() > MAX_KEPT_SQL_CHARS ? null : relations().keyOf(sql);
        DuckStatement prepared = kept.remove(key);
        if (prepared == null) {
            prepared = new DuckStatement(connection, sql, extraThreads);
        }
        try {
            work.accept(prepared);
            if (key != null) {
                kept.put(key, prepared);
                prepared = kept.size() > MAX_PREPARED ? kept.pollFirstEntry().getValue() : null;
            }
        } finally {
            if (prepared != null) {
                prepared.close();
            }
        }
    }
}
