package io.tidewater.server.postgres.session;

import io.netty.buffer.ByteBuf;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.batch.TextParser;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.server.format.TextValues;
import io.tidewater.server.postgres.types.PostgresType;
import io.tidewater.server.postgres.wire.MessageWriter;
import io.tidewater.server.postgres.wire.PostgresException;
import io.tidewater.spi.sql.RowSpool;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A result that is read row by row, and can be left and taken up again. */
final class RowCursor {
    private static final Pattern MADE_NAME = Pattern.compile("[(\\[ ]\\$\\d");

    private final List<ResultColumn> columns;
    private final Supplier<@Nullable ColumnBatch> batches;
    private final Runnable letGo;
    private final Supplier<@Nullable RowSpool> rowSpools;
    private final CompletableFuture<Void> cancel;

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
        this.shown = columns;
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
     * column's type. A value that does not fit exactly fails.
     */
    void showAs(List<ResultColumn> promised) {
        if (!promised.equals(columns) && !namesOf(promised).equals(namesOf(columns))) {
            throw PostgresException.resultTypeChanged();
        }
        shown = promised;
    }

    /** A name that was made from an expression with a parameter varies with an array's length, so it does not count. */
    private static List<String> namesOf(List<ResultColumn> columns) {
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
        if (shown.get(index).equals(columns.get(index))
                || PostgresType.of(shown.get(index)) == PostgresType.of(columns.get(index))) {
            return actual;
        }
        // A parameter of more digits than a DECIMAL has is a DOUBLE, which a numeric can hold.
        if (PostgresType.of(shown.get(index)) == PostgresType.NUMERIC
                && actual.type().equals(ColumnType.DOUBLE)) {
            return actual;
        }
        // PostgreSQL's numeric has no fixed scale, so a whole number keeps its own.
        boolean wholeAsNumeric = PostgresType.of(shown.get(index)) == PostgresType.NUMERIC
                && actual.type().fitsIn(ColumnType.BIGINT);
        BatchBuilder converted =
                builderOf(List.of(wholeAsNumeric ? ResultColumn.of("", ColumnType.decimal(38, 0)) : shown.get(index)));
        try {
            for (int each = 0; each < actual.rowCount(); each++) {
                if (actual.isNull(each)) {
                    converted.column(0).addNull();
                } else {
                    char[] text = TextValues.format(actual, each).toCharArray();
                    TextParser.parseInto(converted.column(0), text, 0, text.length);
                }
            }
        } catch (IllegalArgumentException _) {
            throw PostgresException.resultTypeChanged();
        }
        ColumnVector result = converted.build().column(0);
        for (int each = 0; each < actual.rowCount(); each++) {
            if (!actual.isNull(each) && !isKept(actual.valueAt(each), result.valueAt(each))) {
                throw PostgresException.resultTypeChanged();
            }
        }
        return result;
    }

    /** Text is read as any type that it spells, so a conversion that succeeds may yet have rounded or decoded the value. */
    private static boolean isKept(@Nullable Object actual, @Nullable Object shown) {
        if (actual instanceof byte[] || shown instanceof byte[]) {
            return false;
        }
        if (shown instanceof String || !(actual instanceof Number || shown instanceof Number)) {
            return true;
        }
        if (!(shown instanceof Float || shown instanceof Double)) {
            return (actual instanceof Number && shown instanceof Number)
                    ? new BigDecimal(actual.toString()).compareTo(new BigDecimal(shown.toString())) == 0
                    : String.valueOf(actual).equals(String.valueOf(shown));
        }
        double number = ((Number) shown).doubleValue();
        return switch (actual) {
            case Float _ -> true;
            case Double precise -> Double.compare(precise, number) == 0;
            // No double is 0.1, so the one that prints so stands for it.
            case BigDecimal decimal
            when decimal.stripTrailingZeros().scale() > 0 -> decimal.compareTo(BigDecimal.valueOf(number)) == 0;
            case Number whole -> new BigDecimal(whole.toString()).compareTo(new BigDecimal(number)) == 0;
            case null, default -> false;
        };
    }

    private static BatchBuilder builderOf(List<ResultColumn> columns) {
        List<Column> fields = new ArrayList<>();
        columns.forEach(column -> fields.add(new Column(0, column.name(), column.carrier(), true)));
        return new BatchBuilder(fields);
    }
}
