package io.tidewater.server.postgres.session;

import io.netty.buffer.ByteBuf;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.server.postgres.types.PostgresType;
import io.tidewater.server.postgres.types.RowEncoder;
import io.tidewater.server.postgres.types.ShownColumns;
import io.tidewater.server.postgres.wire.MessageWriter;
import io.tidewater.server.postgres.wire.PostgresException;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.spi.sql.RowSpool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A result that is read row by row, and can be left and taken up again. */
final class RowCursor {
    private static final Pattern MADE_NAME = Pattern.compile("[(\\[ ]\\$\\d");

    private final List<ResultColumn> columns;
    private final Supplier<@Nullable ColumnBatch> batches;
    private final Runnable letGo;
    private final Supplier<@Nullable RowSpool> rowSpools;
    private final CompletableFuture<Void> cancel;

    /** The columns with the types that they have in PostgreSQL. */
    private final List<ResultColumn> own;

    private List<ResultColumn> shown;
    private ColumnVector[] vectors = {};
    private int rowCount;
    private int row;
    private boolean isLarge;
    private boolean ended;

    /** Completing {@code cancel} must stop the source of the batches. */
    RowCursor(
            List<ResultColumn> columns,
            Supplier<@Nullable ColumnBatch> batches,
            Runnable letGo,
            Supplier<@Nullable RowSpool> rowSpools,
            CompletableFuture<Void> cancel) {
        this.columns = columns;
        own = ShownColumns.of(columns);
        shown = own;
        this.batches = batches;
        this.letGo = letGo;
        this.rowSpools = rowSpools;
        this.cancel = cancel;
    }

    /** Rows that are all text and already known. */
    static RowCursor of(List<ResultColumn> columns, List<List<String>> values) {
        BatchBuilder builder = builderOf(columns);
        values.forEach(row -> builder.addRow(row.toArray()));
        return new RowCursor(
                columns,
                new ArrayDeque<>(List.of(builder.build()))::poll,
                () -> {},
                () -> null,
                new CompletableFuture<>());
    }

    static List<ResultColumn> textColumns(String... names) {
        ResultColumn[] columns = new ResultColumn[names.length];
        Arrays.setAll(columns, index -> ResultColumn.of(names[index], ColumnType.TEXT));
        return List.of(columns);
    }

    List<ResultColumn> columns() {
        return shown;
    }

    CompletableFuture<Void> cancel() {
        return cancel;
    }

    /**
     * Gives values the types that the client was promised. They can differ, since a parameter's value may decide a
     * column's type. Only a null, and a whole number that the promised type of number holds, can then be sent.
     */
    void showAs(List<ResultColumn> promised) {

        shown = promised;
    }

    /** A name that was made from an expression with a parameter varies with an array's length, so it does not count. */
    static List<String> namesOf(List<ResultColumn> columns) {
        return columns.stream()
                .map(column -> MADE_NAME.matcher(column.name()).find() ? "" : column.name())
                .toList();
    }

    /** Moves to the next row, if there is one. */
    boolean advance() {
        row++;
        while (row >= rowCount && !ended) {
            ColumnBatch batch = batches.get();
            ended = batch == null;
            if (batch != null) {
                vectors = new ColumnVector[columns.size()];
                Arrays.setAll(vectors, index -> convert(batch.column(index), index));
                rowCount = batch.rowCount();
                isLarge = RowSpool.isWantedFor(batch);
                row = 0;
            }
        }
        return !ended;
    }

    /** Sends a message that {@code body} makes of the present row, which cannot be read afterwards. */
    void send(MessageWriter out, char type, Consumer<ByteBuf> body) {
        try (RowSpool rowSpool = isLarge ? rowSpools.get() : null) {
            if (rowSpool == null) {
                out.send(type, body);
            } else {
                out.sendThrough(rowSpool, type, body, this::pause);
            }
        }
    }

    /** The client may not come back for long. A large row has a batch to itself, and other reads wait for its room. */
    void pause() {
        if (row == rowCount - 1 && !ended) {
            vectors = new ColumnVector[0];
            letGo.run();
        }
    }

    ColumnVector[] vectors() {
        return vectors;
    }

    int row() {
        return row;
    }

    void close() {
        cancel.complete(null);
    }

    private ColumnVector convert(ColumnVector actual, int index) {
        PostgresType type = PostgresType.of(shown.get(index));
        // A parameter of more digits than a DECIMAL has is a DOUBLE, which a numeric can hold.
        if (RowEncoder.oidOf(shown.get(index)) == RowEncoder.oidOf(columns.get(index))
                || (type == PostgresType.NUMERIC && actual.type().equals(ColumnType.DOUBLE))) {
            return actual;
        }
        boolean isOwn = type == PostgresType.of(own.get(index));
        if (!isOwn
                && (type == PostgresType.TEXT || type == PostgresType.FLOAT8)
                && !IntStream.range(0, actual.rowCount()).allMatch(actual::isNull)) {
            throw PostgresException.resultTypeChanged();
        }
        try {
            return ShownColumns.convert(actual, shown.get(index));
        } catch (ArithmeticException _) {
            throw isOwn
                    ? SqlState.OUT_OF_RANGE.error(type.displayName() + " out of range")
                    : PostgresException.resultTypeChanged();
        }
    }

    private static BatchBuilder builderOf(List<ResultColumn> columns) {
        List<Column> fields = new ArrayList<>();
        columns.forEach(column -> fields.add(new Column(0, column.name(), column.carrier(), true)));
        return new BatchBuilder(fields);
    }
}
