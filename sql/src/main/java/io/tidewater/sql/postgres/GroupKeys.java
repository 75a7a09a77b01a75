package io.tidewater.sql.postgres;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The keys of one block's GROUP BY, in all the ways that it names them. DuckDB finds a key in the later clauses by its spelling, and computes
 * whatever it does not find from the group's other keys. With grouping sets, that gives another value.
 */
final class GroupKeys {
    static final GroupKeys NONE = new GroupKeys(Select.of(List.of(), new Relation.None(), null));

    private final Select select;
    private final List<Expr> keys;

    GroupKeys(Select select) {
        this.select = select;
        List<Expr> named = new ArrayList<>(select.groupBy().keys());
        List<Item> items = select.items();
        for (Expr key : select.groupBy().keys()) {
            Exprs.ordinal(key, items.size())
                    .ifPresent(place -> named.add(items.get(place).value()));
            items.stream()
                    .filter(item -> key instanceof Expr.Name(List<String> path)
                            && Identifiers.same(item.name(), path.getLast()))
                    .forEach(item -> named.add(item.value()));
        }
        if (select.groupBy().all()) {
            items.forEach(item -> named.add(item.value()));
        }
        keys = named.stream().map(GroupKeys::unqualified).toList();
    }

    boolean has(Expr expr) {
        return !keys.isEmpty() && keys.contains(unqualified(expr));
    }

    /** Whether any key is computed from the column. */
    boolean read(Expr.Name column) {
        Expr bare = unqualified(column);
        return keys.stream().anyMatch(key -> key.contains(bare::equals));
    }

    /** The parser makes one list of {@code a AND (b AND c)}. PostgreSQL does so only from the left, and may find a key in the rest. */
    void requireVisibleIn(Query query, Terms terms) {
        if (!select.groupBy().isPlain()
                && query.withBody(select.withWhere(null).withFrom(new Relation.None())).expressions().stream()
                        .anyMatch(expr -> mayHideKey(unqualified(expr)))) {
            terms.refuse("A key of grouping sets within a longer AND or OR", "compute the key in a subquery");
        }
    }

    private boolean mayHideKey(Expr node) {
        if (Functions.isAggregate(node) || keys.contains(node)) {
            return false;
        }
        List<Expr> children = node.children();
        return (node instanceof Expr.Operation(Operator operator, List<Expr> _)
                        && (operator == Operator.AND || operator == Operator.OR)
                        && keys.stream()
                                .anyMatch(key -> Exprs.isOperation(key, operator)
                                        && Collections.lastIndexOfSubList(children, key.children()) > 0))
                || children.stream().anyMatch(this::mayHideKey);
    }

    private static Expr unqualified(Expr expr) {
        return expr.rewrite(node ->
                node instanceof Expr.Name(List<String> path) ? Expr.Name.of(Identifiers.fold(path.getLast())) : node);
    }
}
