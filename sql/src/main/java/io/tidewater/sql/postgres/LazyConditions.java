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
import java.util.regex.Pattern;

/**
 * Keeps the right side of an AND or OR from failing on rows that its left side has decided, as in {@code x > 0 AND ln(x) > 1}. DuckDB
 * skips those rows only where a condition chooses rows. Where it is a value, all its operands are computed.
 */
record LazyConditions(Terms terms) {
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
        for (Term operand : choosesRows && operator == Operator.AND ? guardsFirst(given) : given) {
            boolean isGuarded = !deciders.isEmpty() && terms.checksValues() && mayFail(operand.expr());
            needed = isGuarded ? deciders.size() : needed;
            operands.add(
                    isGuarded
                            ? withLazyKey(
                                    operand,
                                    deciders.stream()
                                            .filter(decider -> !choosesRows || Functions.isPerRow(decider.expr()))
                                            .toList())
                            : operand);
            if (!operand.traits().isVolatile()
                    && operand.traits().nodes() <= MAX_REPEATED_NODES
                    && !operand.expr().contains(node -> Functions.is(node, Functions.Kind.EXPANDING))) {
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

    /** PostgreSQL tests a WHERE's cheapest conditions first, so there a guard may stand last. */
    private List<Term> guardsFirst(List<Term> conditions) {
        return terms.checksValues()
                ? conditions.stream()
                        .sorted(Comparator.comparing(condition -> mayFail(condition.expr())))
                        .toList()
                : conditions;
    }

    /** DuckDB makes a join of an IN with a subquery or a long list, and computes its key for every row, even within a CASE. */
    private Term withLazyKey(Term test, List<Term> deciders) {
        Expr expr = test.expr();
        boolean isNegated = Exprs.isOperation(expr, Operator.NOT);
        Expr among = isNegated ? expr.children().getFirst() : expr;
        boolean isJoined = among instanceof Expr.Subquery subquery
                ? subquery.value() != null
                : (Exprs.isOperation(among, Operator.IN) || Exprs.isOperation(among, Operator.NOT_IN))
                        && among.children().size() > MIN_JOINED_ITEMS;
        if (!isJoined || deciders.isEmpty() || !mayFail(among.children().getFirst())) {
            return test;
        }
        Term key =
                unless(deciders, Expr.Literal.NULL, terms.over(among.children().getFirst(), List.of()));
        Iterator<Expr> first = List.of(key.expr()).iterator();
        Expr changed = among.mapChildren(child -> first.hasNext() ? first.next() : child);
        return terms.over(isNegated ? Operator.NOT.of(changed) : changed, List.of(key))
                .withType("BOOLEAN");
    }

    private Term unless(List<Term> deciders, Expr.Literal decided, Term otherwise) {
        List<Term> parts = new ArrayList<>();
        deciders.forEach(decider -> parts.addAll(List.of(decider, terms.literal(decided))));
        parts.add(otherwise);
        return terms.operation(Operator.CASE, parts);
    }
}
