package io.tidewater.sql.plan;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Relation.Join;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.List;

/** Gives other forms to the joins that DuckDB gets wrong. See journal/duckdb-wrong-answers.md. */
final class FaultyJoins {
    private static final List<Item> ONE = List.of(Item.of(Expr.Literal.of(1)));

    private int nameCount;

    private FaultyJoins() {}

    static Query apply(Query statement) {
        FaultyJoins joins = new FaultyJoins();
        return statement.rewrite(block -> block.body() instanceof Select select
                ? block.withBody(select.withFrom(select.from()
                        .rewrite(from -> from instanceof Join join ? joins.shield(joins.mendOverlap(join)) : from)))
                : block);
    }

    /**
     * A SEMI or ANTI join of two inequalities loses rows and NULLs if it also has a condition that compares no left value with a right
     * one. ANTI is right as long as it sees no third comparison. EXISTS is always right, but much slower for large sides.
     */
    private Join mendOverlap(Join join) {
        Expr on = join.on();
        if (on == null
                || join.match() != Join.Match.REGULAR
                || (join.type() != Join.Type.SEMI && join.type() != Join.Type.ANTI)
                || on.nodes().mapToInt(FaultyJoins::inequalitiesIn).sum() < 2) {
            return join;
        }
        List<Expr> conditions = Exprs.conjuncts(on);
        List<Expr> comparisons =
                conditions.stream().filter(each -> comparesSides(each, join)).toList();
        if (comparisons.stream().anyMatch(each -> Exprs.isOperation(each, Operator.EQUAL))
                || conditions.stream().allMatch(each -> comparisons.contains(each) || isOf(each, join.right()))) {
            return join;
        }
        List<Expr> kept = new ArrayList<>();
        int inequalities = 0;
        for (Expr comparison : comparisons) {
            if (inequalitiesIn(comparison) > 0 && inequalities + inequalitiesIn(comparison) <= 2) {
                inequalities += inequalitiesIn(comparison);
                kept.add(comparison);
            }
        }
        Expr rest = Exprs.allOf(
                conditions.stream().filter(each -> !kept.contains(each)).toList());
        if (join.type() == Join.Type.ANTI && inequalities == 2 && rest != null) {
            kept.add(Operator.COALESCE.of(Expr.Cast.of(rest, "BOOLEAN"), Expr.Literal.of(false)));
            return join.withOn(Exprs.allOf(kept));
        }
        Expr exists =
                new Expr.Subquery(Expr.Subquery.Form.EXISTS, Query.of(Select.of(ONE, join.right(), on)), null, null);
        return keeping(join.left(), join.type() == Join.Type.SEMI ? exists : Operator.NOT.of(exists));
    }

    /**
     * A subquery in the ON of any but an inner join becomes one more column, and a later join without an equality then takes the wrong
     * ones. A join that keeps every row drops that column first.
     */
    private Join shield(Join join) {
        Expr on = join.on();
        return on != null && join.type() != Join.Type.INNER && on.contains(Expr.Subquery.class::isInstance)
                ? keeping(join, Expr.Literal.of(true))
                : join;
    }

    /** The rows that meet the condition, with the same names of relations and columns. */
    private Join keeping(Relation rows, Expr condition) {
        String name = "~one" + ++nameCount;
        Query oneRow = Query.of(Select.of(List.of(new Item(Expr.Literal.of(1), name)), new Relation.None(), null));
        Relation right = new Relation.Derived(oneRow, Relation.Alias.of(name));
        return new Join(rows, right, Join.Type.SEMI, Join.Match.REGULAR, condition, List.of());
    }

    private static int inequalitiesIn(Expr node) {
        if (!(node instanceof Expr.Operation operation)) {
            return 0;
        }
        return switch (operation.operator()) {
            case LESS, AT_MOST, GREATER, AT_LEAST -> 1;
            case BETWEEN -> 2;
            default -> 0;
        };
    }

    private static boolean comparesSides(Expr condition, Join join) {
        boolean isComparison = inequalitiesIn(condition) > 0
                || Exprs.isOperation(condition, Operator.EQUAL)
                || Exprs.isOperation(condition, Operator.NOT_EQUAL);
        return isComparison
                && (compares(condition.children(), join.left(), join.right())
                        || compares(condition.children(), join.right(), join.left()));
    }

    private static boolean compares(List<Expr> operands, Relation first, Relation others) {
        return isOf(operands.getFirst(), first) && operands.stream().skip(1).allMatch(operand -> isOf(operand, others));
    }

    /** Whether it is, beyond doubt, a value of this side's row. */
    private static boolean isOf(Expr value, Relation side) {
        return Functions.isPerRow(value)
                && value.contains(Expr.Name.class::isInstance)
                && value.nodes(Expr.Name.class)
                        .allMatch(name -> name.path().size() == 2
                                && Scope.visible(side).stream()
                                        .anyMatch(leaf -> Identifiers.same(
                                                leaf.aliasName(), name.path().getFirst())));
    }
}
