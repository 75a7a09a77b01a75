package io.tidewater.sql.plan;

import io.tidewater.columns.rollup.Rollup;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Order;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Recognizes a block that only adds up a view's sums and counts, or takes the extremes of its extremes. Its answer is the same
 * if groups that differ only in keys which it never mentions are merged first, on the nodes.
 */
final class ViewTotals {
    private static final Map<String, Set<Rollup.Function>> SAME_MERGE = Map.of(
            "sum", Set.of(Rollup.Function.SUM, Rollup.Function.SUM_OF_COUNTS),
            "min", Set.of(Rollup.Function.MIN),
            "max", Set.of(Rollup.Function.MAX));

    private final ViewPlan view;
    private final String alias;
    private final List<Item> items;
    private final Set<Rollup.Key> keys = new LinkedHashSet<>();
    private final Set<Rollup.Measure> measures = new LinkedHashSet<>();

    private ViewTotals(ViewPlan view, String alias, List<Item> items) {
        this.view = view;
        this.alias = alias;
        this.items = items;
    }

    /**
     * The keys and the merges of the partial columns that the block needs.
     *
     * @param filters those that have been taken out of the block
     * @throws NotPushable if it needs each of the view's groups
     */
    static Rollup of(Query block, Select select, Relation.Table table, List<Expr> filters, ViewPlan view) {
        NotPushable.unless(view.showsEachGroupOnce() && table.alias().columns().isEmpty());
        ViewTotals totals = new ViewTotals(view, table.alias().name(), select.items());
        List<Expr> later =
                new ArrayList<>(block.orderBy().stream().map(Order::value).toList());
        Stream.ofNullable(select.having()).forEach(later::add);
        List<Expr> earlier = new ArrayList<>(block.expressions());
        later.forEach(earlier::remove);
        earlier.addAll(filters);
        earlier.forEach(expr -> totals.add(expr, false));
        later.forEach(expr -> totals.add(expr, true));
        NotPushable.unless(
                totals.keys.size() < view.groupKeyCount() && totals.keys.size() + totals.measures.size() > 0);
        return new Rollup(List.copyOf(totals.keys), List.copyOf(totals.measures));
    }

    /** @param isAfterGrouping whether a name that is no key can only be an alias */
    private void add(Expr expr, boolean isAfterGrouping) {
        if (Functions.is(expr, Functions.Kind.AGGREGATE)) {
            addAggregate((Expr.Call) expr);
        } else if (expr instanceof Expr.Name name) {
            Optional<String> column = columnOf(name);
            Optional<Column> key = column.flatMap(view::keyShownAs);
            key.ifPresent(found -> keys.add(new Rollup.Key(found, 1)));
            NotPushable.unless(key.isPresent() || (isAlias(name) && (isAfterGrouping || column.isEmpty())));
        } else {
            NotPushable.unless(Functions.isPerRow(expr.mapChildren(_ -> Expr.Literal.NULL)));
            expr.children().forEach(child -> add(child, isAfterGrouping));
        }
    }

    private void addAggregate(Expr.Call call) {
        if (call.arguments().size() != 1
                || !(call.argument(0) instanceof Expr.Name name)
                || !call.equals(Expr.Call.of(call.name(), name))) {
            throw new NotPushable();
        }
        Optional<Column> key = columnOf(name).flatMap(view::keyShownAs);
        if (key.isPresent() && List.of("min", "max").contains(call.name())) {
            keys.add(new Rollup.Key(key.get(), 1));
            return;
        }
        measures.add(columnOf(name)
                .flatMap(view::mergeShownAs)
                .filter(merge -> SAME_MERGE.getOrDefault(call.name(), Set.of()).contains(merge.function()))
                .orElseThrow(NotPushable::new));
    }

    private Optional<String> columnOf(Expr.Name name) {
        List<String> path = name.path();
        NotPushable.unless(path.size() == 1 || (path.size() == 2 && Identifiers.same(path.getFirst(), alias)));
        return view.columns().stream()
                .map(ResultColumn::name)
                .filter(column -> Identifiers.same(column, path.getLast()))
                .findFirst();
    }

    /** The view's own name would stand for its whole row. */
    private boolean isAlias(Expr.Name name) {
        String word = name.path().getFirst();
        return name.path().size() == 1
                && !Identifiers.same(word, alias)
                && items.stream().anyMatch(item -> Identifiers.same(item.name(), word));
    }
}
