package io.tidewater.sql.plan;

import io.tidewater.core.schema.ColumnType;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Operator;
import java.util.List;
import java.util.Optional;

/** Says which conditions may be tried on rows that the query as written keeps from them. */
final class Comparisons {
    /** Two numbers of so many digits, wherever their points are, have a common DECIMAL. */
    private static final int SAFE_DIGITS = 19;

    private Comparisons() {}

    /** Whether it is one operation on columns and constants. */
    static boolean isSimple(Expr condition) {
        return condition instanceof Expr.Operation
                && condition.children().stream()
                        .allMatch(operand -> operand instanceof Expr.Name || Conditions.isConstant(operand));
    }

    /** Whether it is simple, and DuckDB gives no column a cast that some values fail, as it does for {@code text = 10}. */
    static boolean cannotFail(Expr condition, Scope scope) {
        if (!(condition instanceof Expr.Operation(Operator operator, List<Expr> operands)) || !isSimple(condition)) {
            return false;
        }
        if (operator == Operator.IS_NULL || operator == Operator.IS_NOT_NULL) {
            return true;
        }
        List<Optional<ColumnType>> types =
                condition.nodes(Expr.Name.class).map(scope::typeOf).distinct().toList();
        if (types.size() != 1 || types.getFirst().isEmpty()) {
            return types.isEmpty();
        }
        ColumnType type = types.getFirst().orElseThrow();
        boolean compares =
                operator.isComparison() || operator == Operator.DISTINCT_FROM || operator == Operator.NOT_DISTINCT_FROM;
        return (compares || type.equals(ColumnType.BOOLEAN))
                && operands.stream().allMatch(operand -> operand instanceof Expr.Name || suits(operand, type));
    }

    /** A plan serves any values of its parameters, so one may be a number. */
    private static boolean suits(Expr constant, ColumnType type) {
        if (constant instanceof Expr.Literal literal && literal.kind() == Expr.Literal.Kind.STRING) {
            return true;
        }
        return !type.equals(ColumnType.TEXT)
                && (type.kind() != ColumnType.Kind.DECIMAL || type.precision() <= SAFE_DIGITS)
                && constant.nodes(Expr.Literal.class)
                        .noneMatch(literal -> literal.kind() == Expr.Literal.Kind.NUMERIC
                                && literal.text().length() > SAFE_DIGITS);
    }
}
