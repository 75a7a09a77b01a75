package io.tidewater.sql.plan;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Order;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Which columns of its tables a block may use. It goes by spelling alone, through all of the block's subqueries, so it
 * can only err by keeping a column too many.
 */
final class Mentions {
    /** How the parser writes ORDER BY ALL, which means the select list and not the tables. */
    static final Expr ORDER_BY_ALL = new Expr.Star("", List.of(), List.of(), List.of(), true, null);

    private final Set<String> words = new HashSet<>();
    private final Set<String> wholeRelations = new HashSet<>();
    private final Set<String> bareNames = new HashSet<>();
    private boolean everything;

    Mentions(Query block, Select select) {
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
        everything = new Query(List.of(), select, keys, block.limit())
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

    boolean mayUse(Relation.Table table, String column) {
        String alias = Identifiers.fold(table.alias().name());
        return everything
                || spells(column)
                || !table.alias().columns().isEmpty()
                || wholeRelations.contains(alias)
                // A relation's bare name is its whole row, as a struct.
                || bareNames.contains(alias);
    }
}
