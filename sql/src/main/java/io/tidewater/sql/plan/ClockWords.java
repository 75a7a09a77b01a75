package io.tidewater.sql.plan;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A bare {@code localtime} or {@code current_date} reads the clock, so it is refused where a column has that name too. */
record ClockWords(Set<String> used) {
    static ClockWords in(Query written) {
        ClockWords words = new ClockWords(written.allNodes()
                .map(ClockWords::wordOf)
                .filter(Confinement::isClockWord)
                .collect(Collectors.toSet()));
        if (!words.used.isEmpty()) {
            words.refuse(written.blocks().flatMap(ClockWords::namesGiven));
        }
        return words;
    }

    void refuse(Stream<String> columnNames) {
        columnNames
                .filter(name -> used.contains(name.toLowerCase(Locale.ROOT)))
                .findFirst()
                .ifPresent(name -> {
                    throw SqlErrors.invalid(
                            "\"%1$s\" could mean the column or the clock; rename the column, or write it as table.\"%1$s\"",
                            name);
                });
    }

    private static Stream<String> namesGiven(Query block) {
        Stream<String> ofCtes = block.ctes().stream().flatMap(cte -> cte.columns().stream());
        if (!(block.body() instanceof Select select)) {
            return ofCtes;
        }
        Stream<Item> ofStars = select.items().stream()
                .flatMap(item -> item.value().nodes(Expr.Star.class))
                .flatMap(star -> star.rename().stream());
        // In "current_date AS current_date" both meanings are the same.
        Stream<String> ofItems = Stream.concat(select.items().stream(), ofStars)
                .filter(item -> !item.name().equalsIgnoreCase(wordOf(item.value())))
                .map(Item::name);
        Stream<String> ofAliases = select.from().nodes().flatMap(ClockWords::namesGiven);
        return Stream.of(ofCtes, ofItems, ofAliases).flatMap(names -> names);
    }

    private static Stream<String> namesGiven(Relation relation) {
        return switch (relation) {
            case Relation.Table table -> table.alias().columns().stream();
            case Relation.Derived derived -> derived.alias().columns().stream();
            case Relation.Values values -> values.alias().columns().stream();
            case Relation.TableFunction function -> function.alias().columns().stream();
            case Relation.Pivot pivot ->
                Stream.concat(
                        pivot.alias().columns().stream(),
                        pivot.axes().stream()
                                .flatMap(axis -> axis.entries().stream())
                                .map(entry -> entry.name().isEmpty() && entry.value() instanceof Expr.Literal literal
                                        ? literal.text()
                                        : entry.name()));
            case Relation.Join _, Relation.None _ -> Stream.empty();
        };
    }

    private static String wordOf(Expr expr) {
        return expr instanceof Expr.Name name && name.path().size() == 1
                ? name.path().getFirst().toLowerCase(Locale.ROOT)
                : "";
    }
}
