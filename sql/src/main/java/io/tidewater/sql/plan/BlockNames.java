package io.tidewater.sql.plan;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.plan.RelationFields.Field;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the names of one SELECT block surely mean.
 *
 * @param outer the enclosing block, if a name that this one lacks is sure to be looked for there next
 */
record BlockNames(
        Query block,
        Select select,
        RelationFields from,
        @Nullable BlockNames outer) {
    /** In WHERE, where a column of an enclosing block may be meant. */
    Optional<Field> inCondition(Expr expr) {
        return from.find(expr)
                .or(() -> outer != null
                                && expr instanceof Expr.Name(List<String> path)
                                && !from.mayKnow(path.getFirst())
                                && !isAlias(path.getFirst())
                        ? outer.inCondition(expr)
                        : Optional.empty());
    }

    boolean isAlias(String word) {
        return select.items().stream().anyMatch(item -> Identifiers.same(item.name(), word) || renames(item));
    }

    /** Whether it is a star that can give a name another meaning. */
    static boolean renames(Item item) {
        return item.value()
                .nodes(Expr.Star.class)
                .anyMatch(star -> star.columns()
                        || !star.replace().isEmpty()
                        || !star.rename().isEmpty());
    }

    RelationFields outputs() {
        List<Field> shown = new ArrayList<>();
        for (Item item : select.items()) {
            if (item.value() instanceof Expr.Star star
                    && item.name().isEmpty()
                    && from.shownBy(star).isPresent()) {
                shown.addAll(from.shownBy(star).orElseThrow());
            } else if (hasUnknownNames(item)) {
                return RelationFields.UNKNOWN;
            } else {
                shown.add(from.find(item.value()).orElse(Field.computed("")).as("", item.columnName()));
            }
        }
        return RelationFields.ofItems(shown);
    }

    /** For each step that brings rows together, the columns in which those rows agree. */
    List<Set<ColumnOrigin>> keySets() {
        List<Set<ColumnOrigin>> sets = new ArrayList<>();
        if (Aggregation.aggregates(block, select)) {
            Select.GroupBy groupBy = select.groupBy();
            sets.add(
                    groupBy.all()
                            ? originsOf(outputs().all().stream())
                            : groupBy.isPlain()
                                    ? originsOf(groupBy.keys().stream().flatMap(this::keyOrItem))
                                    : Set.of());
        }
        block.expressions().stream()
                .flatMap(expr -> expr.nodes(Expr.Window.class))
                .forEach(window ->
                        sets.add(originsOf(window.partitionBy().stream().flatMap(this::key))));
        List<Expr> distinctOn = select.distinctOn();
        if (distinctOn != null) {
            sets.add(originsOf(
                    distinctOn.isEmpty()
                            ? outputs().all().stream()
                            : distinctOn.stream().flatMap(this::keyOrItem)));
        }
        return sets;
    }

    private Stream<Field> keyOrItem(Expr expr) {
        OptionalInt place = Exprs.ordinal(expr, select.items().size());
        return place.isEmpty() || select.items().stream().anyMatch(BlockNames::mayBeSeveralColumns)
                ? key(expr)
                : from.find(select.items().get(place.getAsInt()).value()).stream();
    }

    /** Clauses differ in whether a column or an item of its name comes first, so both must be the same. */
    Stream<Field> key(Expr expr) {
        Optional<Field> column = from.find(expr);
        boolean isInDoubt = expr instanceof Expr.Name(List<String> path)
                && path.size() == 1
                && column.isPresent()
                && select.items().stream().anyMatch(item -> mayHide(item, column.get()));
        return isInDoubt ? Stream.empty() : column.stream();
    }

    /** Whether the item could give the column's name to another value. */
    private boolean mayHide(Item item, Field column) {
        if (renames(item) || item.value() instanceof Expr.Positional) {
            return true;
        }
        if (item.value() instanceof Expr.Star star) {
            return from.shownBy(star)
                    .map(shown -> shown.stream()
                            .anyMatch(field -> field.name().equals(column.name()) && !field.showsSameAs(column)))
                    .orElse(true);
        }
        return Identifiers.same(item.columnName(), column.name())
                && !from.find(item.value()).equals(Optional.of(column));
    }

    /** Whether it gives names that its text does not show, which could be those of later items. {@code #2} has its column's. */
    static boolean hasUnknownNames(Item item) {
        return mayBeSeveralColumns(item) || item.value() instanceof Expr.Positional;
    }

    static boolean mayBeSeveralColumns(Item item) {
        return item.value().contains(node -> node instanceof Expr.Star || Functions.is(node, Functions.Kind.EXPANDING));
    }

    private static Set<ColumnOrigin> originsOf(Stream<Field> fields) {
        return fields.flatMap(field -> Stream.ofNullable(field.origin())).collect(Collectors.toSet());
    }
}
