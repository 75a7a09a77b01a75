package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Order;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes each ORDER BY that it can away from DuckDB, whose sort keeps thousands of rows of each run in memory, however wide they
 * are. The block gives its rows with their sort keys, and in its place stands an input that has them in order.
 */
final class OwnSorts {
    private final Binder binder;
    private final Arguments arguments;
    private final List<SecondPlan.Sort> sorts = new ArrayList<>();

    /** The name of each table or CTE that the statement reads, once for each place. */
    private List<String> allReads = List.of();

    OwnSorts(Binder binder, Arguments arguments) {
        this.binder = binder;
        this.arguments = arguments;
    }

    Query apply(Query statement) {
        allReads = readsOf(statement);
        // A collation would not survive the way out of the engine.
        return statement.allNodes().anyMatch(Expr.Collate.class::isInstance)
                ? statement
                : statement.rewriteWithCtes(List.of(), this::takeIfAble);
    }

    List<SecondPlan.Sort> taken() {
        return List.copyOf(sorts);
    }

    private Query takeIfAble(Query block, List<Query.Cte> outerCtes) {
        try {
            return block.orderBy().isEmpty() ? block : take(block, ctesFor(block, outerCtes));
        } catch (NotPushable _) {
            return block;
        }
    }

    /** Those that the block reads. The sort's statement computes them for itself, so any that others read too must come out the same each time. */
    private List<Query.Cte> ctesFor(Query block, List<Query.Cte> visible) {
        List<String> reads = new ArrayList<>(readsOf(block));
        List<Query.Cte> needed = new ArrayList<>();
        for (Query.Cte cte : visible.reversed()) {
            if (reads.contains(cte.name())) {
                needed.addFirst(cte);
                reads.addAll(readsOf(cte.query()));
            }
        }
        Set<String> varying = new HashSet<>();
        for (Query.Cte cte : needed) {
            NotPushable.unless(!cte.recursive());
            if (cte.query().blocks().anyMatch(this::mayVary)
                    || readsOf(cte.query()).stream().anyMatch(varying::contains)) {
                NotPushable.unless(
                        Collections.frequency(reads, cte.name()) == Collections.frequency(allReads, cte.name()));
                varying.add(cte.name());
            }
        }
        return needed;
    }

    private static List<String> readsOf(Query query) {
        return query.blocks()
                .flatMap(block -> block.body() instanceof Select select
                        ? select.from().nodes(Relation.Table.class)
                        : Stream.empty())
                .map(Relation.Table::name)
                .toList();
    }

    private Query take(Query block, List<Query.Cte> outerCtes) {
        NotPushable.unless(!(block.body() instanceof Select select
                && select.distinctOn() != null
                && !select.distinctOn().isEmpty()));
        Query unsorted = Query.of(block.body())
                .withCtes(
                        Stream.concat(outerCtes.stream(), block.ctes().stream()).toList());
        List<String> names =
                columnsOf(unsorted).stream().map(ResultColumn::name).toList();
        List<Item> added = new ArrayList<>();
        List<Expr> key = new ArrayList<>();
        for (Order order : block.orderBy()) {
            String way = (order.descending() ? "DESC" : "ASC") + (order.nullsFirst() ? " NULLS FIRST" : " NULLS LAST");
            for (int place : placesOf(order.value(), names, added)) {
                key.addAll(List.of(new Expr.Positional(place + 1), Expr.Literal.of(way)));
            }
        }
        Query widened = added.isEmpty() ? unsorted : withItems(unsorted, added);
        List<ResultColumn> types = columnsOf(widened);
        // DuckDB orders these by other values than they store.
        NotPushable.unless(key.stream()
                .noneMatch(part -> part instanceof Expr.Positional(int index)
                        && types.get(index - 1).sqlType().matches(".*(INTERVAL|TIME WITH TIME ZONE|TIMETZ).*")));

        List<Item> items = new ArrayList<>(firstColumns(
                IntStream.range(0, names.size()).mapToObj(index -> "c" + index).toList()));
        // Without a part of varying length, a short key would be a number.
        key.addAll(List.of(Expr.Cast.of(Expr.Literal.of(""), "TEXT"), Expr.Literal.of("ASC NULLS LAST")));
        items.add(new Item(Expr.Call.of("create_sort_key", key.toArray(Expr[]::new)), "key"));
        Query keyed = Query.of(Select.of(items, new Relation.Derived(widened, Relation.Alias.of("unsorted")), null));
        String input = "sorted_" + sorts.size();
        sorts.add(new SecondPlan.Sort(input, binder.print(keyed), columnsOf(keyed), wanted(block.limit())));
        binder.declare(input, sorts.getLast().columns());
        return new Query(
                List.of(),
                Select.of(firstColumns(names), Relation.Table.of(input, input), null),
                List.of(),
                block.limit());
    }

    /** Whether the block's own clauses may give other rows the next time. A sort that is taken already may hide any. */
    private boolean mayVary(Query block) {
        return !block.limit().equals(Query.Limit.NONE)
                || block.expressions().stream().anyMatch(expr -> expr.contains(Functions::isVolatile))
                || (block.body() instanceof Select select
                        && (!select.sample().isEmpty() || select.from().nodes().anyMatch(this::isSampledOrSorted)));
    }

    private boolean isSampledOrSorted(Relation relation) {
        return switch (relation) {
            case Relation.Table table ->
                !table.alias().sample().isEmpty()
                        || sorts.stream().anyMatch(sort -> sort.input().equals(table.name()));
            case Relation.Derived derived -> !derived.alias().sample().isEmpty();
            case Relation.Values values -> !values.alias().sample().isEmpty();
            case Relation.TableFunction function -> !function.alias().sample().isEmpty();
            case Relation.Pivot pivot -> !pivot.alias().sample().isEmpty();
            case Relation.Join _, Relation.None _ -> false;
        };
    }

    /** Which columns of the block a key stands for. One that the block does not show is added. */
    private static int[] placesOf(Expr key, List<String> names, List<Item> added) {
        IntStream all = IntStream.range(0, names.size());
        if (key.equals(ColumnMentions.ORDER_BY_ALL)) {
            return all.toArray();
        }
        int[] places = (key instanceof Expr.Name(List<String> path) && path.size() == 1
                        ? all.filter(index -> Identifiers.same(names.get(index), path.getFirst()))
                        : Exprs.ordinal(key, names.size()).stream())
                .toArray();
        NotPushable.unless(places.length <= 1
                && !key.contains(node -> node instanceof Expr.Star || node instanceof Expr.Positional));
        if (places.length == 1) {
            return places;
        }
        added.add(new Item(key, "sort key " + added.size()));
        return new int[] {names.size() + added.size() - 1};
    }

    /** DuckDB does the same with a key that is no item. */
    private static Query withItems(Query block, List<Item> added) {
        if (!(block.body() instanceof Select select)
                || select.distinctOn() != null
                || select.groupBy().all()) {
            throw new NotPushable();
        }
        return block.withBody(select.withItems(
                Stream.concat(select.items().stream(), added.stream()).toList()));
    }

    private static List<Item> firstColumns(List<String> names) {
        return IntStream.range(0, names.size())
                .mapToObj(index -> new Item(new Expr.Positional(index + 1), names.get(index)))
                .toList();
    }

    private long wanted(Query.Limit limit) {
        List<String> terms = Stream.of(limit.count(), Objects.requireNonNullElse(limit.offset(), Expr.Literal.of(0)))
                .map(term -> term instanceof Expr.Parameter parameter ? arguments.literal(parameter) : term)
                .map(term -> term instanceof Expr.Literal literal ? literal.text() : "")
                .toList();
        return !limit.percent() && terms.stream().allMatch(term -> term.matches("\\d{1,18}"))
                ? terms.stream().mapToLong(Long::parseLong).sum()
                : Long.MAX_VALUE;
    }

    private List<ResultColumn> columnsOf(Query query) {
        return binder.columnsAlone(query).orElseThrow(NotPushable::new);
    }
}
