package io.tidewater.sql.plan;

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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Leaves one spelling of each key of a GROUP BY, which may name it by its place, its alias and its expression. DuckDB takes a second
 * spelling for another key, so that a grouping set shows NULL for it, or its alias reads as 42.
 */
final class RepeatedKeys {
    private final Select select;
    private final List<Query.Cte> ctes;
    private final Binder binder;

    /** By each spelling of a key, the one that is left. */
    private final Map<Expr, Expr> kept = new HashMap<>();

    private RepeatedKeys(Select select, List<Query.Cte> ctes, Binder binder) {
        this.select = select;
        this.ctes = ctes;
        this.binder = binder;
    }

    static Query apply(Query statement, Binder binder) {
        return statement.rewriteWithCtes(List.of(), (block, outer) -> {
            if (!(block.body() instanceof Select select)) {
                return block;
            }
            List<Query.Cte> ctes =
                    Stream.concat(outer.stream(), block.ctes().stream()).toList();
            RepeatedKeys keys = new RepeatedKeys(select, ctes, binder);
            Query merged = block.withBody(keys.merged());
            return keys.kept.isEmpty()
                    ? merged
                    : FaultyExpressions.rewriteKeepingNames(
                            merged,
                            node -> Exprs.isOperation(node, Operator.GROUPING)
                                    ? node.mapChildren(key -> keys.kept.getOrDefault(key, key))
                                    : node);
        });
    }

    private Select merged() {
        Select.GroupBy groupBy = select.groupBy();
        if (groupBy.keys().isEmpty() && groupBy.sets().size() > 1) {
            // Without an aggregate, several empty sets give one row.
            Expr counted = Operator.AT_LEAST.of(Expr.Call.of("count_star"), Expr.Literal.of(0));
            Expr having = select.having();
            return select.withHaving(having == null ? counted : Operator.AND.of(having, counted));
        }
        // Only a key that seems to be repeated is worth a binding.
        if (groupBy.keys().size() < 2 || areDistinct(meanings(false))) {
            return select;
        }
        List<Expr> meanings = meanings(true);
        List<Expr> distinct = meanings.stream().distinct().toList();
        // The alias is kept if there is one, since GROUPING() may name it.
        List<Expr> keys = distinct.stream()
                .map(meaning -> IntStream.range(0, meanings.size())
                        .filter(index -> meanings.get(index).equals(meaning))
                        .mapToObj(groupBy.keys()::get)
                        .min(Comparator.comparing(key -> aliased(key).isEmpty()))
                        .orElseThrow())
                .toList();
        for (int index = 0; index < meanings.size(); index++) {
            Expr key = keys.get(distinct.indexOf(meanings.get(index)));
            if (!(key instanceof Expr.Literal)) {
                kept.put(groupBy.keys().get(index), key);
            }
        }
        List<List<Integer>> sets = groupBy.sets().stream()
                .map(set -> set.stream()
                        .map(meanings::get)
                        .map(distinct::indexOf)
                        .distinct()
                        .toList())
                .toList();
        return select.withGroupBy(new Select.GroupBy(keys, sets, false));
    }

    private static boolean areDistinct(List<Expr> meanings) {
        return meanings.stream().distinct().count() == meanings.size();
    }

    /** @param isSure false takes a name for an alias even if FROM has such a column, which comes first */
    private List<Expr> meanings(boolean isSure) {
        List<Item> items = select.items();
        boolean hasStar = items.stream().anyMatch(item -> item.value().contains(Expr.Star.class::isInstance));
        List<Expr> unqualified = new ArrayList<>();
        List<Expr> meanings = new ArrayList<>();
        for (Expr key : select.groupBy().keys()) {
            OptionalInt place = Exprs.ordinal(key, hasStar ? 0 : items.size());
            Expr meaning = place.isPresent()
                    ? items.get(place.getAsInt()).value()
                    : aliased(key).filter(_ -> !isSure || isNoColumn(key)).orElse(key);
            // A constant may be a place, and each call of a random function is a key of its own.
            boolean isOpen = meaning instanceof Expr.Literal || meaning.contains(Functions::isVolatile);
            meanings.add((isOpen ? key : meaning).rewrite(node -> folded(node, this::isRelation)));
            meanings.getLast()
                    .nodes(Expr.Name.class)
                    .filter(name -> name.path().size() == 1)
                    .forEach(unqualified::add);
        }
        return meanings.stream()
                .map(meaning -> meaning.rewrite(
                        node -> bare(node).filter(unqualified::contains).orElse(node)))
                .toList();
    }

    private Optional<Expr> aliased(Expr key) {
        List<Item> named = select.items().stream()
                .filter(item -> key instanceof Expr.Name(List<String> path)
                        && path.size() == 1
                        && Identifiers.same(item.name(), path.getFirst()))
                .toList();
        return named.size() == 1 ? Optional.of(named.getFirst().value()) : Optional.empty();
    }

    private boolean isNoColumn(Expr name) {
        return !binds(name) && binds(Expr.Literal.NULL);
    }

    private boolean binds(Expr value) {
        Query probe = Query.of(Select.of(List.of(Item.of(value)), select.from(), null));
        return binder.columnsAlone(probe.withCtes(ctes)).isPresent();
    }

    /** A relation's column without that relation's name, unless a join merges columns, which then differ from each side's. */
    private Optional<Expr> bare(Expr node) {
        return node instanceof Expr.Name(List<String> path)
                        && path.size() == 2
                        && isRelation(path.getFirst())
                        && select.from()
                                .nodes(Relation.Join.class)
                                .allMatch(join -> join.using().isEmpty() && join.match() != Relation.Join.Match.NATURAL)
                ? Optional.of(Expr.Name.of(path.getLast()))
                : Optional.empty();
    }

    /** A column's name in lower case. What follows it may be a key of JSON, whose case counts. */
    static Expr folded(Expr node, Predicate<String> isRelation) {
        if (!(node instanceof Expr.Name(List<String> path))) {
            return node;
        }
        int columnEnd = path.size() > 1 && isRelation.test(path.getFirst()) ? 2 : 1;
        return new Expr.Name(Stream.concat(
                        path.stream().limit(columnEnd).map(Identifiers::fold),
                        path.stream().skip(columnEnd))
                .toList());
    }

    private boolean isRelation(String name) {
        return Scope.visible(select.from()).stream().anyMatch(relation -> Identifiers.same(relation.aliasName(), name));
    }
}
