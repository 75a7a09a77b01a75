package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Operator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * Keeps the right side of an AND or OR from failing on rows that its left side has decided, as in {@code x > 0 AND ln(x) > 1}. DuckDB
 * skips those rows only where a condition chooses rows. Where it is a value, all its operands are computed.
 *
 * @param isGroupKey whether a translated expression is a key that has been computed by the time the condition is
 */
record LazyConditions(Terms terms, Predicate<Expr> isGroupKey) {
    private static final Set<String> NEVER_FAIL = Set.of("""
            ~~ !~~ ~~* !~~* like_escape not_like_escape ilike_escape not_ilike_escape regexp_matches regexp_full_match
            length lower upper replace trim left right starts_with sign date_part date_trunc isfinite json_valid
            """.strip().split("\\s+", -1));

    /** Text becomes a time through a call. */
    private static final Pattern SAFE_CAST = Pattern.compile("(?i)text|varchar|date|timestamp.*");

    /** DuckDB compares a shorter list's items one by one. */
    private static final int MIN_JOINED_ITEMS = 5;

    /** Each operand is named twice, so that junctions within junctions must end somewhere. */
    private static final int MAX_REPEATED_NODES = 20_000;

    /** Whether computing it for a row may fail. An aggregate's, a window's or a subquery's value is there before. */
    static boolean mayFail(Expr expr) {
        if (Functions.isAggregate(expr) || expr instanceof Expr.Window) {
            return false;
        }
        boolean isRisky = expr instanceof Expr.Call call
                ? !NEVER_FAIL.contains(call.name())
                : expr instanceof Expr.Cast cast
                        && !cast.orNull()
                        && !SAFE_CAST.matcher(cast.type()).matches();
        return (isRisky && expr.contains(node -> node instanceof Expr.Name || !Functions.isPerRowItself(node)))
                || expr.children().stream().anyMatch(LazyConditions::mayFail);
    }

    /** @param choosesRows whether it is the condition of a WHERE or the like, or is joined to one by ANDs and ORs */
    Term junction(Operator operator, List<Term> given, boolean choosesRows) {
        List<Term> operands = new ArrayList<>();
        List<Term> deciders = new ArrayList<>();
        int needed = 0;
        List<Term> apart =
                given.stream().map(operand -> keptApart(operand, operator)).toList();
        for (Term operand : choosesRows && operator == Operator.AND ? guardsFirst(apart) : apart) {
            boolean isGuarded = !deciders.isEmpty() && terms.checksValues() && mayFail(operand.expr());
            needed = isGuarded ? deciders.size() : needed;
            operands.add(
                    isGuarded
                            ? withLazyKeys(
                                    operand,
                                    deciders.stream()
                                            .filter(decider -> !choosesRows || Functions.isPerRow(decider.expr()))
                                            .toList())
                            : operand);
            if (mayDecide(operand)) {
                Term last = operands.getLast();
                deciders.add(operator == Operator.AND ? terms.operation(Operator.NOT, List.of(last)) : last);
            }
        }
        Term plain = terms.operation(operator, operands);
        boolean expands = plain.expr().contains(node -> Functions.is(node, Functions.Kind.EXPANDING));
        return (choosesRows || needed == 0 || expands
                        ? plain
                        : unless(deciders.subList(0, needed), Expr.Literal.of(operator == Operator.OR), plain))
                .withKind(TypeKind.BOOL);
    }

    /** DuckDB merges an AND with an AND around it, and would then not find a key of GROUP BY. */
    private Term keptApart(Term operand, Operator around) {
        return Exprs.isOperation(operand.expr(), around) && isGroupKey.test(operand.expr())
                ? terms.cast(operand, "BOOLEAN")
                : operand;
    }

    /** PostgreSQL tests a WHERE's cheapest conditions first, so there a guard may stand last. */
    private List<Term> guardsFirst(List<Term> conditions) {
        return terms.checksValues()
                ? conditions.stream()
                        .sorted(Comparator.comparing(condition -> mayFail(condition.expr())))
                        .toList()
                : conditions;
    }

    private static boolean mayDecide(Term condition) {
        return !condition.traits().isVolatile()
                && condition.traits().nodes() <= MAX_REPEATED_NODES
                && !condition.expr().contains(node -> Functions.is(node, Functions.Kind.EXPANDING));
    }

    /** DuckDB makes a join of an IN with a subquery or a long list, and computes its key for every row, even within a CASE. */
    private Term withLazyKeys(Term test, List<Term> deciders) {
        if (deciders.isEmpty()) {
            return test;
        }
        List<Term> keys = new ArrayList<>();
        Expr changed = withLazyKeys(test.expr(), deciders, keys);
        return keys.isEmpty() ? test : terms.over(changed, keys).withType("BOOLEAN");
    }

    private Expr withLazyKeys(Expr node, List<Term> deciders, List<Term> keys) {
        if (isThereBefore(node)) {
            return node;
        }
        boolean isJoined = node instanceof Expr.Subquery subquery
                ? subquery.value() != null
                : (Exprs.isOperation(node, Operator.IN) || Exprs.isOperation(node, Operator.NOT_IN))
                        && node.children().size() > MIN_JOINED_ITEMS;
        if (!isJoined) {
            boolean isOneNot = Exprs.isOperation(node, Operator.NOT)
                    && !Exprs.isOperation(node.children().getFirst(), Operator.NOT);
            return terms.copiesOperands() && !isOneNot
                    ? node
                    : node.mapChildren(child -> withLazyKeys(child, deciders, keys));
        }
        UnaryOperator<Expr> lazy = value -> {
            if (!mayFail(value)) {
                return value;
            }
            keys.add(unless(deciders, Expr.Literal.NULL, terms.over(value, List.of())));
            return keys.getLast().expr();
        };
        // Only a row that is written out is compared field by field. In any other, NULL equals NULL.
        Expr key = node.children().getFirst();
        Iterator<Expr> first = List.of(Exprs.isCall(key, "row") ? key.mapChildren(lazy) : lazy.apply(key))
                .iterator();
        return node.mapChildren(child -> first.hasNext() ? first.next() : child);
    }

    /** Such a value must also keep its spelling, by which DuckDB finds it. */
    private boolean isThereBefore(Expr node) {
        return Functions.isAggregate(node) || node instanceof Expr.Window || isGroupKey.test(node);
    }

    private Term unless(List<Term> deciders, Expr.Literal decided, Term otherwise) {
        List<Term> parts = new ArrayList<>();
        deciders.forEach(decider -> parts.addAll(List.of(decider, terms.literal(decided))));
        parts.add(otherwise);
        return terms.operation(Operator.CASE, parts);
    }
}
