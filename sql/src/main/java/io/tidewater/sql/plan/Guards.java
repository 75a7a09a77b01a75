package io.tidewater.sql.plan;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Operator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The TRYs that keep a stored condition from failing on rows which its statement never met. */
final class Guards {
    private Guards() {}

    /**
     * A WHERE skips an operand of AND or OR on rows that another has decided, in an order that can change. Here one that fails is
     * NULL, so the result is the same in any order.
     */
    static Expr neverFailing(Expr condition) {
        return Operator.TRY.of(Expr.Cast.of(guarded(condition), "BOOLEAN"));
    }

    /** True wherever the condition is, and wherever a part of it fails that could have made it so. */
    static Expr trueIfUndecided(Expr condition) {
        return mayBe(condition, true);
    }

    private static Expr mayBe(Expr node, boolean wanted) {
        if (Exprs.isOperation(node, Operator.NOT)) {
            return mayBe(node.children().getFirst(), !wanted);
        }
        if (isJunction(node)) {
            // TRY passes on the errors of some functions, so those come last, in an order that DuckDB keeps.
            boolean needsAll = Exprs.isOperation(node, Operator.AND) == wanted;
            List<Expr> parts = new ArrayList<>();
            node.children().stream()
                    .sorted(Comparator.comparing(child -> child.contains(Expr.Call.class::isInstance)))
                    .map(child -> mayBe(child, wanted))
                    .forEach(test ->
                            parts.addAll(List.of(needsAll ? Operator.NOT.of(test) : test, Expr.Literal.of(!needsAll))));
            parts.add(Expr.Literal.of(needsAll));
            return new Expr.Operation(Operator.CASE, parts);
        }
        List<Expr> reasons = new ArrayList<>();
        Expr test = Expr.Cast.of(withGuardedLists(node, reasons), "BOOLEAN");
        reasons.add(Operator.COALESCE.of(
                Operator.TRY.of(Operator.NOT_DISTINCT_FROM.of(test, Expr.Literal.of(wanted))), Expr.Literal.of(true)));
        return reasons.size() == 1 ? reasons.getFirst() : new Expr.Operation(Operator.OR, reasons);
    }

    /** @param failures is given a test for each failure that the result hides */
    private static Expr withGuardedLists(Expr given, List<Expr> failures) {
        if (Exprs.isOperation(given, Operator.TRY)) {
            return given;
        }
        Expr node = given.mapChildren(child -> withGuardedLists(child, failures));
        if (node instanceof Expr.Operation(Operator operator, List<Expr> operands)
                && (operator == Operator.IN || operator == Operator.NOT_IN)) {
            List<Expr> list = operands.subList(1, operands.size());
            failureOf(operands.getFirst(), list)
                    .ifPresent(fails -> failures.addAll(List.of(
                            fails, Operator.IS_NULL.of(Operator.TRY.of(Operator.IS_NULL.of(operands.getFirst()))))));
            return withGuardedValue(operator, operands.getFirst(), list);
        }
        return Exprs.isCall(node, "error")
                ? RareFaults.failingIf(Expr.Literal.of(true), "error", Expr.Literal.NULL)
                : node;
    }

    private static Expr guarded(Expr given) {
        // The user's own TRY is NULL if any part of it fails. Operands that look guarded get a second TRY, for
        // asWritten to take away.
        if (Exprs.isOperation(given, Operator.TRY)) {
            return given.rewrite(node -> hasTriedOperands(node) ? node.mapChildren(Operator.TRY::of) : node);
        }
        Expr node = given.mapChildren(Guards::guarded);
        if (isJunction(node)) {
            return node.mapChildren(Operator.TRY::of);
        }
        if (node instanceof Expr.Operation(Operator operator, List<Expr> operands)
                && (operator == Operator.IN || operator == Operator.NOT_IN)) {
            return withGuardedValue(operator, operands.getFirst(), operands.subList(1, operands.size()));
        }
        // TRY does not take it.
        return Exprs.isCall(node, "error") ? Expr.Literal.NULL : node;
    }

    /**
     * DuckDB turns a list of constants into a join, and computes its key for every row, outside any TRY. The key includes the cast
     * to the list's type, so the value is made NULL wherever comparing it with that type would fail.
     */
    private static Expr withGuardedValue(Operator operator, Expr value, List<Expr> list) {
        Expr key = failureOf(value, list)
                .<Expr>map(fails -> Operator.CASE.of(fails, Expr.Literal.NULL, Operator.TRY.of(value)))
                .orElse(value);
        return new Expr.Operation(
                operator, Stream.concat(Stream.of(key), list.stream()).toList());
    }

    /** Empty unless the list may become a join. */
    private static Optional<Expr> failureOf(Expr value, List<Expr> list) {
        if (!namesColumn(value) || list.stream().anyMatch(Guards::namesColumn)) {
            return Optional.empty();
        }
        Map<Object, Expr> byType = new LinkedHashMap<>();
        list.forEach(constant -> byType.putIfAbsent(typeKeyOf(constant), constant));
        Expr ofListType = new Expr.Operation(Operator.COALESCE, List.copyOf(byType.values()));
        return Optional.of(
                Operator.IS_NULL.of(Operator.TRY.of(Operator.DISTINCT_FROM.of(Operator.TRY.of(value), ofListType))));
    }

    /** Constants with equal keys have the same type. */
    private static Object typeKeyOf(Expr constant) {
        return switch (constant) {
            case Expr.Cast cast -> cast.type();
            case Expr.Literal literal when literal.kind() == Expr.Literal.Kind.STRING -> literal.kind();
            default -> constant;
        };
    }

    private static boolean namesColumn(Expr expr) {
        return expr.contains(Expr.Name.class::isInstance);
    }

    /** Undoes the guards that the 0.5.0 preview put inside a user's own TRY with an AND or OR, where they changed its meaning. */
    static Expr asWritten(Expr stored) {
        return stored.mapChildren(Guards::mended);
    }

    private static Expr mended(Expr node) {
        if (Exprs.isOperation(node, Operator.TRY)) {
            return node.contains(Guards::hasTriedOperands) ? node.rewrite(Guards::unguarded) : node;
        }
        if (hasTriedOperands(node)) {
            return node.mapChildren(Guards::asWritten);
        }
        return guardedValue(node)
                .map(value -> withGuardedValue(
                        ((Expr.Operation) node).operator(),
                        mended(value),
                        node.children().subList(1, node.children().size())))
                .orElseGet(() -> node.mapChildren(Guards::mended));
    }

    private static Expr unguarded(Expr node) {
        if (hasTriedOperands(node)) {
            return node.mapChildren(tried -> tried.children().getFirst());
        }
        return guardedValue(node)
                .<Expr>map(value -> new Expr.Operation(
                        ((Expr.Operation) node).operator(),
                        Stream.concat(Stream.of(value), node.children().stream().skip(1))
                                .toList()))
                .orElse(node);
    }

    /** What {@link #withGuardedValue} was given, if it has made this node. */
    private static Optional<Expr> guardedValue(Expr node) {
        if (node instanceof Expr.Operation(Operator operator, List<Expr> operands)
                && (operator == Operator.IN || operator == Operator.NOT_IN)
                && Exprs.isOperation(operands.getFirst(), Operator.CASE)) {
            return operands.getFirst().children().getLast().children().stream()
                    .findFirst()
                    .filter(value -> withGuardedValue(operator, value, operands.subList(1, operands.size()))
                            .equals(node));
        }
        return Optional.empty();
    }

    private static boolean hasTriedOperands(Expr node) {
        return isJunction(node) && node.children().stream().allMatch(child -> Exprs.isOperation(child, Operator.TRY));
    }

    private static boolean isJunction(Expr node) {
        return Exprs.isOperation(node, Operator.AND) || Exprs.isOperation(node, Operator.OR);
    }
}
