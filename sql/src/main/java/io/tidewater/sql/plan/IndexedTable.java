package io.tidewater.sql.plan;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.table.IndexDefinition;
import io.tidewater.spi.table.Stemming;
import io.tidewater.sql.plan.Conditions.Condition;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A table whose rows an index finds, because one of its conditions is {@code matches} of the indexed column.
 *
 * @param query a string or a parameter
 * @param rest the other conditions, and {@code conditions} those of them that can become filters
 */
record IndexedTable(
        Source.Table source, IndexDefinition index, Expr query, List<Expr> rest, List<Condition> conditions) {
    /** Null if no index serves. */
    static @Nullable IndexedTable of(
            Source.Table source, List<Expr> conjuncts, Function<Expr.Name, Optional<Column>> fields) {
        for (Expr conjunct : conjuncts) {
            for (IndexDefinition index : source.definition().indexes()) {
                if (isCall(conjunct, "matches", index, fields)) {
                    List<Expr> rest = new ArrayList<>(conjuncts);
                    rest.remove(conjunct);
                    return new IndexedTable(
                            source, index, conjunct.children().get(1), rest, Conditions.find(rest, fields));
                }
            }
        }
        return null;
    }

    private static boolean isCall(
            Expr expr, String function, IndexDefinition index, Function<Expr.Name, Optional<Column>> fields) {
        return expr instanceof Expr.Call call
                && call.name().equals(function)
                && hasStemming(call, index.stemming())
                && call.argument(0) instanceof Expr.Name name
                && fields.apply(name)
                        .filter(field -> field.fieldId() == index.fieldId())
                        .isPresent()
                && (call.argument(1) instanceof Expr.Parameter
                        || (call.argument(1) instanceof Expr.Literal literal
                                && literal.kind() == Expr.Literal.Kind.STRING));
    }

    private static boolean hasStemming(Expr.Call call, Stemming stemming) {
        return call.arguments().size() == 2
                ? stemming == Stemming.NONE
                : call.arguments().size() == 3
                        && call.argument(2) instanceof Expr.Literal literal
                        && literal.text().equalsIgnoreCase(stemming.label());
    }

    boolean isAllConditions() {
        return conditions.size() == rest.size();
    }

    /** The column by which a node can rank hits for this key: the text for its best scores, or a whole number or time. */
    Column rankedColumn(Order key, Function<Expr.Name, Optional<Column>> fields) {
        if (key.descending()
                && isCall(key.value(), "score", index, fields)
                && key.value().children().get(1).equals(query)) {
            return fields.apply((Expr.Name) key.value().children().getFirst()).orElseThrow();
        }
        return Optional.of(key.value())
                .flatMap(value -> value instanceof Expr.Name name ? fields.apply(name) : Optional.empty())
                .filter(column -> ColumnValues.isIntegral(column.type()) && !key.nullsFirst())
                .orElseThrow(NotPushable::new);
    }
}
