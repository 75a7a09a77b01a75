package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The aggregates whose value depends on an order of their rows. */
record OrderedAggregates(Terms terms) {
    /** Empty if DuckDB's own is the same. The operands are the call's children. */
    Optional<Term> translate(Expr.Call call, List<Term> operands) {
        boolean isWithinGroup = call.arguments().size() == 1 && call.orderBy().size() == 1;
        return Optional.ofNullable(
                switch (call.name()) {
                    case "quantile_cont" ->
                        isWithinGroup && terms.require(operands.get(1)).isNumber()
                                ? interpolated(call, operands)
                                : null;
                    case "quantile_disc" ->
                        isWithinGroup ? ofKeysKind(percentile(call, operands), operands.get(1)) : null;
                    case "mode" ->
                        operands.isEmpty()
                                ? null
                                : ofKeysKind(over(call, operands.getFirst(), operands), operands.getFirst());
                    case "string_agg", "array_agg" ->
                        call.arguments().isEmpty() ? null : ofKeysKind(gathered(call, operands), operands.getFirst());
                    default -> null;
                });
    }

    /** For one of the key's values, or an array of them. */
    private Term ofKeysKind(Term chosen, Term key) {
        Term settled = terms.settled(key);
        if (!settled.equals(key) && chosen.kind() == TypeKind.ARRAY) {
            return terms.cast(chosen, settled.sqlType() + "[]");
        }
        return chosen.withKind(() -> chosen.kind().isNumber() ? key.kind() : chosen.kind());
    }

    /** DuckDB would interpolate in the values' own type. */
    private Term interpolated(Expr.Call call, List<Term> operands) {
        List<Order> keys = Order.map(call.orderBy(), key -> Expr.Cast.of(key, "DOUBLE"));
        List<Term> typed = new ArrayList<>(operands);
        typed.set(0, terms.withStandIn(terms.describedAs(operands.getFirst(), "DOUBLE")));
        List<Item> fraction = List.of(Item.of(typed.getFirst().expr()));
        return terms.over(new Expr.Call(call.name(), fraction, call.distinct(), keys, call.filter()), typed);
    }

    /** PostgreSQL rounds up a product of floats, so 0.55 of 100 rows is the 56th. */
    private Term percentile(Expr.Call call, List<Term> operands) {
        Term value = operands.get(1);
        List<Order> keys =
                List.of(new Order(value.expr(), call.orderBy().getFirst().descending(), false));
        Term sorted = over(
                new Expr.Call("list", List.of(Item.of(value.expr())), false, keys, call.filter()), value, operands);
        Term count = terms.over(Expr.Call.of("count", value.expr()).withFilter(call.filter()), operands);
        String element = "$2[CASE WHEN $1 = 0 THEN 1 ELSE CAST(ceil(CAST($1 AS DOUBLE) * $3) AS BIGINT) END]";
        return terms.fill(
                terms.require(operands.getFirst()) == TypeKind.ARRAY
                        ? "CASE WHEN $3 > 0 THEN list_transform($1, lambda fraction: %s) END"
                                .formatted(element.replace("$1", "fraction"))
                        : element,
                terms.describedAs(operands.getFirst(), "DOUBLE"),
                sorted,
                count);
    }

    /** The operands of an aggregate or a window function, in which a null separator is none. */
    List<Term> withSeparator(Expr.Call call, List<Term> given) {
        List<Term> operands = new ArrayList<>(given);
        if (call.name().equals("string_agg")
                && !given.isEmpty()
                && given.getFirst().kind() == TypeKind.BYTEA) {
            terms.refuse("string_agg of bytea", "encode the values as hex");
        }
        if (call.name().equals("string_agg")
                && call.arguments().size() == 2
                && given.get(1).string() == null) {
            operands.set(1, terms.fill("coalesce($1, '')", given.get(1)));
        }
        return operands;
    }

    /** DISTINCT sorts the values. That is done afterwards, since DuckDB cannot tell that every kind of key is the argument. */
    private Term gathered(Expr.Call call, List<Term> operands) {
        Term value = operands.getFirst();
        Order key = call.orderBy().stream().findFirst().orElse(new Order(value.expr(), false, false));
        if (!call.distinct() || !key.value().equals(value.expr())) {
            return over(call, value, operands);
        }
        boolean isText = call.name().equals("string_agg");
        List<Item> listed = isText ? call.arguments().subList(0, 1) : call.arguments();
        Term sorted = terms.fill(
                "list_sort($1, $2, $3)",
                over(new Expr.Call("array_agg", listed, true, List.of(), call.filter()), value, operands),
                terms.string(key.descending() ? "DESC" : "ASC"),
                terms.string(key.nullsFirst() ? "NULLS FIRST" : "NULLS LAST"));
        return isText
                ? terms.fill(
                        "list_aggregate($1, 'string_agg', $2)",
                        sorted,
                        call.arguments().size() > 1 ? operands.get(1) : terms.string(","))
                : sorted;
    }

    private Term over(Expr.Call call, Term value, List<Term> operands) {
        return terms.over(call, operands).mixedIf(() -> value.hasMixedScales() || value.isPadded());
    }
}
