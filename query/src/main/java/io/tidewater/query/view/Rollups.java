package io.tidewater.query.view;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.query.sql.tree.Expr;
import io.tidewater.query.sql.tree.Operator;
import io.tidewater.query.sql.tree.Relation;
import io.tidewater.query.sql.tree.Select;
import io.tidewater.query.stage.Bounds;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Recognizes the statements of a view that a {@link RadixRollup} can run. Anything not known to be the same stays with DuckDB. */
final class Rollups {
    private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);

    private final ViewLayout layout;
    private final List<Column> inputs;

    private Rollups(ViewLayout layout, List<Column> inputs) {
        this.layout = layout;
        this.inputs = inputs;
    }

    /** @param select gives the layout's stored columns from the inputs, which are the table's or those same columns */
    static @Nullable RadixRollup recognize(Select select, List<Column> inputs, ViewLayout layout) {
        boolean plain = select.where() == null
                && select.from() instanceof Relation.Table
                && inputs.stream().allMatch(Rollups::isLoadable);
        return plain ? new Rollups(layout, inputs).recognize(select) : null;
    }

    private static boolean isLoadable(Column column) {
        return column.fieldId() >= Column.FIRST_USER_FIELD_ID
                && (Lane.isOneWord(column.type()) || column.type().kind() == ColumnType.Kind.DECIMAL);
    }

    private @Nullable RadixRollup recognize(Select select) {
        List<Column> columns = layout.stored().partialColumns();
        List<RadixRollup.Output> outputs = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            Expr value = select.items().get(index).value();
            // Each item is cast to its column's type.
            value = value instanceof Expr.Cast cast ? cast.value() : value;
            Column column = columns.get(index);
            RadixRollup.Output output = index < layout.stored().keyCount() ? key(value, column) : state(value, column);
            if (output == null) {
                return null;
            }
            outputs.add(output);
        }
        ViewLayout.TimeKey key = layout.timeKey();
        return new RadixRollup(inputs, outputs, key == null || !isRounded(key) ? null : time(key));
    }

    /** Buckets that divide a day start at midnight, and so at multiples of their width, whichever function makes them. */
    private static boolean isRounded(ViewLayout.TimeKey key) {
        return key.widthMicros() == 0 || DAY_MICROS % key.widthMicros() == 0;
    }

    private RadixRollup.Time time(ViewLayout.TimeKey key) {
        return new RadixRollup.Time(
                layout.stored().partialColumns().indexOf(key.column()), key.step(), key.windowBits());
    }

    private RadixRollup.@Nullable Output key(Expr value, Column column) {
        ViewLayout.TimeKey time = layout.timeKey();
        boolean isBucket = time != null && time.column().equals(column) && isRounded(time);
        int input = indexOf(isBucket && value instanceof Expr.Call rounding ? rounding.argument(1) : value);
        boolean fits = input >= 0
                && Bounds.areKeptFor(column.type())
                && inputs.get(input).type().equals(column.type());
        return fits ? new RadixRollup.Output(column, Fold.KEY, input) : null;
    }

    private RadixRollup.@Nullable Output state(Expr value, Column column) {
        if (value instanceof Expr.Operation(Operator operator, List<Expr> operands)
                && operator == Operator.COALESCE
                && operands.getLast().equals(Expr.Literal.of(0))
                && operands.getFirst() instanceof Expr.Call sum
                && sum.equals(Expr.Call.of("sum", Expr.Name.of("partial", column.name())))
                && column.type().equals(ColumnType.BIGINT)) {
            return new RadixRollup.Output(column, Fold.SUM_OF_COUNTS, indexOf(sum.argument(0)));
        }
        if (value.equals(Expr.Call.of("count_star"))) {
            return new RadixRollup.Output(column, Fold.COUNT_ROWS, -1);
        }
        if (!(value instanceof Expr.Call call)
                || call.arguments().size() != 1
                || !call.equals(Expr.Call.of(call.name(), call.argument(0)))
                || indexOf(call.argument(0)) < 0) {
            return null;
        }
        int input = indexOf(call.argument(0));
        Fold fold = fold(call.name(), inputs.get(input).type(), column.type());
        return fold == null ? null : new RadixRollup.Output(column, fold, input);
    }

    private static @Nullable Fold fold(String aggregate, ColumnType from, ColumnType to) {
        boolean isExact = switch (from.kind()) {
            case INTEGER, BIGINT, DECIMAL -> to.equals(ColumnType.decimal(38, from.scale()));
            default -> false;
        };
        boolean keepsType = from.equals(to) && Lane.isOneWord(from);
        return switch (aggregate) {
            case "count" -> Fold.COUNT;
            case "sum" ->
                isExact
                        ? Fold.EXACT_SUM
                        : Lane.isFloating(from) && to.equals(ColumnType.DOUBLE) ? Fold.FLOATING_SUM : null;
            case "min" -> keepsType ? Fold.MIN : null;
            case "max" -> keepsType ? Fold.MAX : null;
            default -> null;
        };
    }

    /** Of the input column that the expression names, or -1. */
    private int indexOf(Expr value) {
        return value instanceof Expr.Name name
                ? IntStream.range(0, inputs.size())
                        .filter(index ->
                                inputs.get(index).name().equals(name.path().getLast()))
                        .findFirst()
                        .orElse(-1)
                : -1;
    }
}
