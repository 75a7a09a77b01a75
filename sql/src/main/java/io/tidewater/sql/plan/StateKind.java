package io.tidewater.sql.plan;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.sql.tree.Expr;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What one state of a view's partial rows is, as far as taking rows out of it goes.
 *
 * @param countIndex for a sum, the index among the states of the count of its values, or -1 if there is none
 */
public record StateKind(Aggregate aggregate, int countIndex) {
    public enum Aggregate {
        /** The count of all of a group's rows. */
        ROWS,
        COUNT,
        /** Of whole numbers or decimals. One NaN or 1e300 would spoil a sum of doubles for good. */
        EXACT_SUM,
        /** This and the next are of values that Java orders as SQL does. */
        MIN,
        MAX,
        OTHER
    }

    public boolean subtracts() {
        return aggregate == Aggregate.ROWS || aggregate == Aggregate.COUNT || aggregate == Aggregate.EXACT_SUM;
    }

    static List<StateKind> allOf(Partials partials) {
        List<Column> columns = partials.columns();
        List<Expr> states = partials.overRows().subList(partials.keyCount(), columns.size());
        return IntStream.range(0, states.size())
                .mapToObj(index -> of(
                        states.get(index),
                        columns.get(partials.keyCount() + index).type(),
                        states))
                .toList();
    }

    private static StateKind of(Expr state, ColumnType type, List<Expr> states) {
        if (!(state instanceof Expr.Call call) || call.distinct()) {
            return new StateKind(Aggregate.OTHER, -1);
        }
        boolean isOrdered =
                !List.of(ColumnType.TEXT, ColumnType.BLOB, ColumnType.UUID).contains(type);
        Aggregate aggregate = switch (call.name()) {
            case "count_star" -> call.filter() == null ? Aggregate.ROWS : Aggregate.COUNT;
            case "count" -> Aggregate.COUNT;
            case "sum", "count_if", "countif" ->
                type.kind() == ColumnType.Kind.DECIMAL ? Aggregate.EXACT_SUM : Aggregate.OTHER;
            case "min" -> isOrdered ? Aggregate.MIN : Aggregate.OTHER;
            case "max" -> isOrdered ? Aggregate.MAX : Aggregate.OTHER;
            default -> Aggregate.OTHER;
        };
        return new StateKind(
                aggregate,
                call.name().equals("sum")
                        ? states.indexOf(Expr.Call.of("count", call.argument(0)).withFilter(call.filter()))
                        : -1);
    }
}
