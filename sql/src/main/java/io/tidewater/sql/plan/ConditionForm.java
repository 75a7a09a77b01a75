package io.tidewater.sql.plan;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Operator;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Whether a condition is <i>plain</i>, and what its constants can tell about a person. A plain one can neither fail nor
 * change: it has only columns or their dates against constants, null tests, AND, OR and NOT.
 */
public enum ConditionForm {
    /** Its only constants are truth values, and those for the table's time column. */
    TIMES,

    /** It also has numbers or other times, which may be IDs. */
    NUMBERS,

    /** It also has text, bytes or UUIDs. */
    TEXT,

    /** It is not plain. */
    OTHER;

    /** What constants are made with, such as {@code now() - INTERVAL 30 DAY}. */
    private static final Set<String> CALLS = Set.of(
            "+", "-", "trunc", "to_years", "to_months", "to_weeks", "to_days", "to_hours", "to_minutes", "to_seconds");

    static ConditionForm of(Expr condition, Function<Expr.Name, Column> columns, int timeFieldId) {
        return testsOf(condition)
                .map(test -> ofTest(test, columns, timeFieldId))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    private static Stream<Expr> testsOf(Expr node) {
        return Stream.of(Operator.AND, Operator.OR, Operator.NOT)
                        .anyMatch(operator -> Exprs.isOperation(node, operator))
                ? node.children().stream().flatMap(ConditionForm::testsOf)
                : Stream.of(node);
    }

    private static ConditionForm ofTest(Expr test, Function<Expr.Name, Column> columns, int timeFieldId) {
        List<Column> named = test.nodes(Expr.Name.class).map(columns).toList();
        if (named.size() != 1) {
            return test.equals(Expr.Literal.of(true)) ? TIMES : OTHER;
        }
        Column column = named.getFirst();
        List<Expr> constants = (compares(test) ? test.children() : List.of(test))
                .stream().filter(operand -> !isColumnOrDate(operand, column)).toList();
        if (constants.isEmpty()) {
            return compares(test) || column.type().equals(ColumnType.BOOLEAN) ? TIMES : OTHER;
        }
        return switch (column.type().kind()) {
            // Against any other type, it is the column that would be converted.
            case TEXT, BLOB, UUID ->
                constants.stream().allMatch(constant -> isTextFor(column, constant)) ? TEXT : OTHER;
            case BOOLEAN, INTEGER, BIGINT, REAL, DOUBLE, DECIMAL, DATE, TIMESTAMP, TIMESTAMPTZ -> {
                if (!constants.stream().allMatch(ConditionForm::isConstant)) {
                    yield OTHER;
                }
                yield column.fieldId() == timeFieldId || column.type().equals(ColumnType.BOOLEAN) ? TIMES : NUMBERS;
            }
        };
    }

    private static boolean compares(Expr test) {
        return test instanceof Expr.Operation(Operator operator, List<Expr> _)
                && (operator.isComparison() || operator == Operator.IS_NULL || operator == Operator.IS_NOT_NULL);
    }

    private static boolean isColumnOrDate(Expr operand, Column column) {
        return operand instanceof Expr.Name
                || (operand instanceof Expr.Cast(Expr.Name _, String type, boolean _)
                        && type.equals("DATE")
                        && Set.of(ColumnType.DATE, ColumnType.TIMESTAMP, ColumnType.TIMESTAMPTZ)
                                .contains(column.type()));
    }

    private static boolean isTextFor(Column column, Expr constant) {
        return constant instanceof Expr.Cast cast
                ? cast.type().replace("VARCHAR", "TEXT").equals(column.type().toString())
                        && isTextFor(column, cast.value())
                : constant instanceof Expr.Literal literal && literal.kind() == Expr.Literal.Kind.STRING;
    }

    private static boolean isConstant(Expr operand) {
        return operand.nodes().allMatch(node -> switch (node) {
            // The rules of a named zone can change.
            case Expr.Literal literal -> !literal.text().contains("/");
            case Expr.Cast _ -> true;
            case Expr.Call call -> CALLS.contains(call.name());
            default -> false;
        });
    }
}
