package io.tidewater.sql.postgres;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Order;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** A client gets the very digits that {@link Numerics} computed, however many, since no DECIMAL need hold a result. */
final class ShownNumerics {
    private ShownNumerics() {}

    /** {@code values} are those of the translated query's items. {@code targets} are the types that store them, or none for a result. */
    static Query of(Query query, List<Term> values, Terms terms, List<String> targets) {
        if (!(query.body() instanceof Select select)
                || select.distinctOn() != null
                || select.groupBy().all()) {
            return query;
        }
        boolean isStored = !targets.isEmpty();
        Numerics numerics = new Numerics(terms);
        List<Item> items = new ArrayList<>(select.items());
        List<Order> keys = new ArrayList<>(query.orderBy());
        boolean hasStars = items.stream().anyMatch(item -> SelectTranslator.hasStar(item.value()));
        if (keys.stream()
                .anyMatch(key ->
                        SelectTranslator.hasStar(key.value()) || (hasStars && key.value() instanceof Expr.Literal))) {
            return query;
        }
        for (int index = 0; index < values.size(); index++) {
            int place = index;
            Term value = values.get(index);
            String label = items.get(index).name();
            Predicate<Expr> isLabel = expr -> expr instanceof Expr.Name(List<String> path)
                    && path.size() == 1
                    && Identifiers.same(label, path.getFirst());
            Predicate<Order> isKey = key -> isLabel.test(key.value())
                    || Exprs.ordinal(key.value(), items.size()).orElse(-1) == place;
            boolean showsScale = !isStored || TypeKind.of(targets.get(index)) == TypeKind.TEXT;
            if ((value.digits() == null && (!showsScale || value.scale().isEmpty()))
                    || value.traits().isVolatile()
                    || isUsed(select, index, isLabel)
                    || keys.stream()
                            .anyMatch(key -> !isKey.test(key) && key.value().contains(isLabel))) {
                continue;
            }
            items.set(
                    index,
                    new Item(
                            Expr.Cast.of(
                                    (isStored ? numerics.digits(value) : numerics.shown(value)).expr(),
                                    ResultColumn.NUMERIC_TEXT),
                            label));
            keys.replaceAll(key -> isKey.test(key)
                    ? new Order(
                            (value.digits() == null ? value : numerics.sortKey(value)).expr(),
                            key.descending(),
                            key.nullsFirst())
                    : key);
        }
        return new Query(query.ctes(), select.withItems(items), keys, query.limit());
    }

    static boolean isText(Item item) {
        return item.value() instanceof Expr.Cast cast && cast.type().equals(ResultColumn.NUMERIC_TEXT);
    }

    /** DuckDB lets the rest of a block name an item, which must then stay a number. */
    private static boolean isUsed(Select select, int item, Predicate<Expr> isLabel) {
        List<Item> others = new ArrayList<>(select.items());
        others.remove(item);
        Select rest = select.withItems(others).withFrom(new Relation.None());
        return !rest.equals(rest.mapExpressions(expr -> expr.contains(isLabel) ? Expr.Literal.NULL : expr));
    }
}
