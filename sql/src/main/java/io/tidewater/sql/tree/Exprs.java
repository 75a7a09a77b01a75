package io.tidewater.sql.tree;

import java.util.List;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Takes expressions apart and puts them together. */
public final class Exprs {
    private Exprs() {}

    /** The conditions that must all hold. A missing condition has none. */
    public static List<Expr> conjuncts(@Nullable Expr condition) {
        if (condition instanceof Expr.Operation(Operator operator, List<Expr> operands) && operator == Operator.AND) {
            return operands.stream()
                    .flatMap(operand -> conjuncts(operand).stream())
                    .toList();
        }
        return condition == null ? List.of() : List.of(condition);
    }

    /** Null if there are no conditions. */
    public static @Nullable Expr allOf(List<Expr> conditions) {
        return switch (conditions.size()) {
            case 0 -> null;
            case 1 -> conditions.getFirst();
            default -> new Expr.Operation(Operator.AND, List.copyOf(conditions));
        };
    }

    public static @Nullable Expr mapNullable(@Nullable Expr expr, UnaryOperator<Expr> change) {
        return expr == null ? null : change.apply(expr);
    }

    /** The index of the select item that a number in GROUP BY or ORDER BY names. */
    public static OptionalInt ordinal(Expr expr, int itemCount) {
        if (expr instanceof Expr.Literal(Expr.Literal.Kind kind, String text)
                && kind == Expr.Literal.Kind.INTEGER
                && text.matches("[1-9]\\d{0,5}")
                && Integer.parseInt(text) <= itemCount) {
            return OptionalInt.of(Integer.parseInt(text) - 1);
        }
        return OptionalInt.empty();
    }

    public static boolean isOperation(Expr expr, Operator operator) {
        return expr instanceof Expr.Operation operation && operation.operator() == operator;
    }

    public static boolean isCall(Expr expr, String name) {
        return expr instanceof Expr.Call call && call.name().equals(name);
    }
}
