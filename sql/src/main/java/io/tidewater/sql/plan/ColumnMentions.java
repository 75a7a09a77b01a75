package io.tidewater.sql.plan;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Order;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Which columns of its tables a block may use. It goes by spelling alone, through all of the block's subqueries, so it
 * can only err by keeping a column too many.
 */
final class ColumnMentions {
    /** How the parser writes ORDER BY ALL, which means the select list and not the tables. */
    static final Expr ORDER_BY_ALL = new Expr.Star("", List.of(), List.of(), List.of(), true, null);

    private final Set<String> words = new HashSet<>();
    private final Set<String> wholeRelations = new HashSet<>();
    private final Set<String> bareNames = new HashSet<>();
    private final Predicate<String> isReadAbove;
    private boolean everything;

    ColumnMentions(Query block, Select select) {
        this(block, select, _ -> true);
    }

    /** @param isReadAbove whether the block's readers may use a column of this name in its result */
    ColumnMentions(Query block, Select select, Predicate<String> isReadAbove) {
        block.allNodes().forEach(node -> {
            if (node instanceof Expr.Name(List<String> path)) {
                path.forEach(part -> words.add(Identifiers.fold(part)));
                bareNames.add(path.size() == 1 ? Identifiers.fold(path.getFirst()) : "");
            } else if (node instanceof Expr.Star star) {
                wholeRelations.add(Identifiers.fold(star.relation()));
            }
        });
        List<Order> keys = block.orderBy().stream()
                .filter(key -> !key.value().equals(ORDER_BY_ALL))
                .toList();
        List<Item> items = select.items().stream()
                .filter(item -> !(isPlainStar(item) && onlyPassesOn(block, select)))
                .toList();
        this.isReadAbove = items.size() < select.items().size() ? isReadAbove : _ -> false;
        everything = new Query(List.of(), select.withItems(items), keys, block.limit())
                .expressions().stream()
                        .flatMap(Expr::nodes)
                        .anyMatch(node -> node instanceof Expr.Positional
                                || (node instanceof Expr.Star star
                                        && star.relation().isEmpty()));
        select.from().nodes().forEach(relation -> {
            everything |= relation instanceof Relation.Pivot;
            if (relation instanceof Relation.Join join) {
                everything |= join.match() == Relation.Join.Match.NATURAL;
                join.using().forEach(column -> words.add(Identifiers.fold(column)));
            }
        });
    }

    boolean spells(String column) {
        return words.contains(Identifiers.fold(column));
    }

    boolean mayUse(Relation.Alias relation, String column) {
        String alias = Identifiers.fold(relation.name());
        return everything
                || spells(column)
                || isReadAbove.test(column)
                || !relation.columns().isEmpty()
                // A relation's bare name is its whole row, as a struct.
                || (!alias.isEmpty() && (wholeRelations.contains(alias) || bareNames.contains(alias)));
    }

    /** For a subquery or a CTE in FROM. DuckDB makes up names for its repeated columns, and for itself if it has none. */
    Predicate<String> readsOf(Relation.Alias relation) {
        boolean mayUseMadeUpName = words.stream().anyMatch(word -> word.matches("(?s).*[_:]\\d+|unnamed_subquery.*"));
        return column -> mayUseMadeUpName || mayUse(relation, column);
    }

    private static boolean isPlainStar(Item item) {
        return item.value() instanceof Expr.Star star
                && star.relation().isEmpty()
                && item.name().isEmpty()
                && !BlockNames.renames(item)
                // It must keep a column.
                && star.exclude().isEmpty();
    }

    /** Whether the block itself is the same with fewer columns in its result. */
    private static boolean onlyPassesOn(Query block, Select select) {
        List<Expr> distinctOn = select.distinctOn();
        return !Aggregation.aggregates(block, select)
                && (distinctOn == null || !distinctOn.isEmpty())
                && Stream.concat(
                                block.orderBy().stream().map(Order::value),
                                Stream.ofNullable(distinctOn).flatMap(List::stream))
                        .allMatch(key -> key instanceof Expr.Name);
    }
}
