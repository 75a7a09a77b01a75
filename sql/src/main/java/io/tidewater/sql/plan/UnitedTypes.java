package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Gives a parameter that is a whole item in one side of a set operation the type of the other sides' column, as PostgreSQL does. It is
 * for describing a statement, since DuckDB infers no type there.
 */
final class UnitedTypes {
    private static final String MARK = "united item ";

    private final Binder binder;
    private final UnaryOperator<Query> withOuterCtes;

    private UnitedTypes(Binder binder, UnaryOperator<Query> withOuterCtes) {
        this.binder = binder;
        this.withOuterCtes = withOuterCtes;
    }

    static Query apply(Query query, Binder binder) {
        return new UnitedTypes(binder, UnaryOperator.identity()).typed(query);
    }

    private Query typed(Query query) {
        UnitedTypes inner = query.ctes().isEmpty()
                ? this
                : new UnitedTypes(
                        binder, part -> withOuterCtes.apply(allOf(part).withCtes(query.ctes())));
        Query changed = query.mapQueries(inner::typed);
        return changed.body() instanceof Query.SetOperation(String operator, List<Query> parts)
                        && !operator.endsWith("BY NAME")
                ? changed.withBody(new Query.SetOperation(operator, inner.typed(parts)))
                : changed;
    }

    private List<Query> typed(List<Query> parts) {
        if (parts.stream().flatMap(part -> itemsOf(part).stream()).noneMatch(UnitedTypes::isParameter)) {
            return parts;
        }
        List<List<Integer>> open = parts.stream().map(this::openColumns).toList();
        Map<List<Integer>, Optional<List<ResultColumn>>> bySides = new HashMap<>();
        List<Query> typed = new ArrayList<>();
        for (Query part : parts) {
            List<Item> items = new ArrayList<>(itemsOf(part));
            for (int index = 0; index < items.size(); index++) {
                Item item = items.get(index);
                int column = open.get(typed.size()).get(index);
                if (column >= 0 && isParameter(item)) {
                    List<Integer> others = IntStream.range(0, parts.size())
                            .filter(side -> !open.get(side).contains(column))
                            .boxed()
                            .toList();
                    items.set(
                            index,
                            bySides.computeIfAbsent(
                                            others,
                                            _ -> columnsOf(others.stream()
                                                    .map(parts::get)
                                                    .toList()))
                                    .filter(columns -> column < columns.size())
                                    .map(columns -> columns.get(column).sqlType())
                                    .map(type -> new Item(Expr.Cast.of(item.value(), type), item.name()))
                                    .orElse(item));
                }
            }
            typed.add(part.body() instanceof Select select ? part.withBody(select.withItems(items)) : part);
        }
        return typed;
    }

    /** By item, the index of its column if it has no type of its own, and otherwise -1. */
    private List<Integer> openColumns(Query part) {
        List<Item> items = itemsOf(part);
        List<Item> marked = IntStream.range(0, items.size())
                .mapToObj(index ->
                        isOpen(items.get(index)) ? new Item(Expr.Literal.NULL, MARK + index) : items.get(index))
                .toList();
        boolean hasStars = items.stream().anyMatch(item -> item.value().contains(Expr.Star.class::isInstance));
        if (hasStars && part.body() instanceof Select select && !marked.equals(items)) {
            List<String> names = columnsOf(
                            List.of(Query.of(select.withItems(marked)).withCtes(part.ctes())))
                    .stream()
                    .flatMap(List::stream)
                    .map(ResultColumn::name)
                    .toList();
            return IntStream.range(0, items.size())
                    .mapToObj(index -> names.indexOf(MARK + index))
                    .toList();
        }
        return IntStream.range(0, items.size())
                .mapToObj(index -> isOpen(items.get(index)) ? index : -1)
                .toList();
    }

    private Optional<List<ResultColumn>> columnsOf(List<Query> sides) {
        return sides.isEmpty()
                ? Optional.empty()
                : binder.columnsAlone(withOuterCtes.apply(
                        sides.size() == 1 ? sides.getFirst() : Query.of(new Query.SetOperation("UNION ALL", sides))));
    }

    private static Query allOf(Query query) {
        return Query.of(Select.of(
                List.of(Item.of(Expr.Star.ALL)), new Relation.Derived(query, Relation.Alias.of("united")), null));
    }

    private static List<Item> itemsOf(Query part) {
        return part.body() instanceof Select select ? select.items() : List.of();
    }

    private static boolean isOpen(Item item) {
        return isParameter(item) || item.value().equals(Expr.Literal.NULL);
    }

    private static boolean isParameter(Item item) {
        return Variants.useOf(item.value()) >= 0;
    }
}
