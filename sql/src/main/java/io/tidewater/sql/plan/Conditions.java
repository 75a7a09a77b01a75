package io.tidewater.sql.plan;

import io.tidewater.core.schema.Column;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Finds, among the conditions on one table, those by which files and batches can be skipped. */
public final class Conditions {
    private static final Set<String> TRUNCATING = Set.of("date_trunc", "datetrunc", "time_bucket");

    /** One whole condition, as it was written. The values name no column, but may hold parameters. */
    public record Condition(Column column, Kind kind, List<Expr> values) {}

    public enum Kind {
        AT_LEAST,
        ABOVE,
        AT_MOST,
        BELOW,
        BETWEEN,
        ONE_OF
    }

    private final Function<Expr.Name, Optional<Column>> columns;
    private final List<Condition> found = new ArrayList<>();

    private Conditions(Function<Expr.Name, Optional<Column>> columns) {
        this.columns = columns;
    }

    static List<Condition> find(List<Expr> conjuncts, Function<Expr.Name, Optional<Column>> columns) {
        Conditions conditions = new Conditions(columns);
        conjuncts.forEach(conditions::inspect);
        return List.copyOf(conditions.found);
    }

    static boolean namesKeys(List<Condition> conditions, TableDefinition table) {
        return conditions.stream()
                .anyMatch(found -> found.column().fieldId() == table.keyFieldId() && found.kind() == Kind.ONE_OF);
    }

    static boolean hasStartTime(List<Condition> conditions, TableDefinition table) {
        return conditions.stream()
                .anyMatch(found -> found.column().fieldId() == table.timeFieldId()
                        && found.kind() != Kind.AT_MOST
                        && found.kind() != Kind.BELOW);
    }

    /** The column, if the expression rounds one down in time. */
    static Optional<Expr.Name> truncated(Expr expr) {
        return expr instanceof Expr.Call call
                        && TRUNCATING.contains(call.name())
                        && call.arguments().size() == 2
                        && isConstant(call.argument(0))
                        && call.argument(1) instanceof Expr.Name name
                ? Optional.of(name)
                : Optional.empty();
    }

    static boolean isConstant(Expr expr) {
        return Functions.isPerRow(expr)
                && !expr.contains(node -> node instanceof Expr.Name || node instanceof Expr.Collate);
    }

    private void inspect(Expr conjunct) {
        if (!(conjunct instanceof Expr.Operation(Operator operator, List<Expr> operands))) {
            return;
        }
        switch (operator) {
            case EQUAL -> compare(operands, Kind.ONE_OF, Kind.ONE_OF);
            case GREATER -> compare(operands, Kind.ABOVE, Kind.BELOW);
            case LESS -> compare(operands, Kind.BELOW, Kind.ABOVE);
            case AT_LEAST -> compare(operands, Kind.AT_LEAST, Kind.AT_MOST);
            case AT_MOST -> compare(operands, Kind.AT_MOST, Kind.AT_LEAST);
            case IN -> add(operands.getFirst(), Kind.ONE_OF, operands.subList(1, operands.size()));
            case BETWEEN -> add(operands.getFirst(), Kind.BETWEEN, operands.subList(1, 3));
            case OR -> alternatives(operands);
            default -> {}
        }
    }

    private void compare(List<Expr> sides, Kind leftToRight, Kind rightToLeft) {
        add(sides.getFirst(), leftToRight, List.of(sides.getLast()));
        add(sides.getLast(), rightToLeft, List.of(sides.getFirst()));
    }

    /** {@code key = 1 OR key = 2} is a list. */
    private void alternatives(List<Expr> operands) {
        if (operands.stream().allMatch(operand -> Exprs.isOperation(operand, Operator.EQUAL))) {
            List<List<Expr>> sides = operands.stream().map(Expr::children).toList();
            Expr subject = sides.getFirst().getFirst();
            if (sides.stream().allMatch(pair -> pair.getFirst().equals(subject))) {
                add(subject, Kind.ONE_OF, sides.stream().map(List::getLast).toList());
            }
        }
    }

    private void add(Expr subject, Kind kind, List<Expr> values) {
        if (subject instanceof Expr.Name name && values.stream().allMatch(Conditions::isConstant)) {
            columns.apply(name)
                    .filter(column -> switch (column.type().kind()) {
                        case INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
                        case TEXT, UUID -> kind == Kind.ONE_OF;
                        case BOOLEAN, REAL, DOUBLE, DECIMAL, BLOB -> false;
                    })
                    .ifPresent(column -> found.add(new Condition(column, kind, List.copyOf(values))));
        }
    }
}
