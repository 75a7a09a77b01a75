package io.tidewater.sql.plan;

import io.tidewater.columns.rollup.Rollup;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.Results;
import io.tidewater.sql.plan.Conditions.Condition;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Order;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replaces the tables of one SELECT block with reads, and moves into those whatever work it safely can. */
final class BlockPlanner {
    /**
     * What all blocks of a statement share.
     *
     * @param smallTables the IDs of those that may be broadcast
     * @param pushesWork whether aggregates and limits may run where the rows are
     * @param reads is added to
     * @param inferred by table, conditions that follow from the statement's
     * @param inPlace the tables that DuckDB will read in place, and so filters itself
     */
    record Context(
            Map<String, Source> sources,
            Set<Long> smallTables,
            boolean pushesWork,
            Binder binder,
            List<Read> reads,
            Map<String, List<Expr>> inferred,
            Set<String> inPlace) {
        Context withoutPushing() {
            return new Context(sources, smallTables, false, binder, reads, inferred, inPlace);
        }
    }

    /** More than any table has, and few enough for DuckDB to take as a LIMIT. */
    static final long ALL_ROWS = 1L << 61;

    private final Context context;
    private final Filters filters;
    private final Select select;
    private final Query block;
    private final Scope scope;
    private final ColumnMentions mentions;

    private BlockPlanner(Query written, Select writtenSelect, Context context, Predicate<String> isRead) {
        this.context = context;
        filters = new Filters(writtenSelect, context.sources(), context.inferred());
        select = filters.remainder();
        block = written.withBody(select);
        scope = new Scope(List.of(select.from()), context.sources());
        mentions = new ColumnMentions(block, select, isRead);
    }

    /** Plans all blocks, the innermost first. */
    static Query plan(Query query, Context context) {
        return plan(query, context, false, new ReadColumns(query));
    }

    /** Whether the ORDER BY of a set operation names an expression of one of its sides, which must then keep their form. */
    static boolean ordersByExpression(Query block) {
        Query first = block;
        while (first.body() instanceof Query.SetOperation operation) {
            first = operation.parts().getFirst();
        }
        List<Expr> names = ((Select) first.body())
                .items().stream()
                        .<Expr>map(item -> Expr.Name.of(item.columnName()))
                        .toList();
        return block.body() instanceof Query.SetOperation
                && !block.orderBy().stream()
                        .map(Order::value)
                        .allMatch(key -> key instanceof Expr.Literal
                                || key.equals(ColumnMentions.ORDER_BY_ALL)
                                || names.contains(key));
    }

    private static Query plan(Query block, Context context, boolean keepsForm, ReadColumns read) {
        List<Query> fixedSides =
                block.body() instanceof Query.SetOperation operation && (keepsForm || ordersByExpression(block))
                        ? operation.parts()
                        : List.of();
        return planOwn(
                block.mapQueries(inner -> plan(inner, context, fixedSides.contains(inner), read)),
                keepsForm ? context.withoutPushing() : context,
                read.of(block));
    }

    private static Query planOwn(Query block, Context context, Predicate<String> isRead) {
        return block.body() instanceof Select select
                        && select.from()
                                .nodes(Relation.Table.class)
                                .anyMatch(table -> context.sources().containsKey(table.name()))
                ? new BlockPlanner(block, select, context, isRead).plan()
                : block;
    }

    private Query plan() {
        try {
            if (context.pushesWork()
                    && scope.isComplete()
                    && scope.members().stream().noneMatch(this::isInPlace)
                    && select.sample().isEmpty()) {
                return Aggregation.groups(block, select) ? pushAggregation() : pushLimit();
            }
        } catch (NotPushable _) {
            // Nothing has been recorded, and the general path is right for every shape.
        }
        return block.withBody(select.withFrom(select.from()
                .rewrite(relation -> relation instanceof Relation.Table table ? read(table) : relation)));
    }

    private Query pushAggregation() {
        requirePlainLaterClauses();
        if (select.from() instanceof Relation.Table table && indexed(table) != null) {
            return pushRollupIntoSearch(table);
        }
        if (select.from() instanceof Relation.Table table && scope.source(table) instanceof Source.View view) {
            NotPushable.unless(!view.isSigned());
            Rollup totals = ViewTotals.of(block, select, table, filters.of(table), view.plan());
            return block.withBody(select.withFrom(readView(table, view, totals, Query.Limit.NONE)));
        }
        Relation.Table driver = driver();
        Source.Table source = table(driver);
        List<Condition> conditions = conditions(driver, source);
        NotPushable.unless(!(Conditions.namesKeys(conditions, source.definition())
                && Conditions.hasStartTime(conditions, source.definition())));
        Expr where = Exprs.mapNullable(select.where(), expr -> perRow(expr, scope));
        Aggregation aggregation = new Aggregation(block, select, scope, context.binder());

        List<Read.Scan> broadcast = new ArrayList<>();
        Relation from = select.from().rewrite(relation -> {
            if (!(relation instanceof Relation.Table table)) {
                return relation;
            }
            if (table.equals(driver)) {
                return filtered(Read.Fragment.ROWS, table, filters.of(table));
            }
            broadcast.add(filteredScan(table, table(table), List.of(), Query.Limit.NONE, null));
            return new Relation.Table(List.of(broadcast.getLast().input()), table.alias());
        });
        boolean isAllConditions = broadcast.isEmpty()
                && where == null
                && conditions.size() == filters.of(driver).size();
        Read.Fragment fragment = new Read.Fragment(
                Read.Work.PARTIAL_AGGREGATE,
                context.binder().print(aggregation.partials().fromRows(from, where)),
                Results.columnsOf(aggregation.partials().columns()),
                List.copyOf(broadcast),
                isAllConditions
                        ? Rollups.of(aggregation.partials(), name -> field(source, name))
                                .orElse(null)
                        : null,
                null,
                Query.Limit.NONE);
        List<Column> fields = aggregation.readsRowOrder()
                ? Stream.concat(scanned(driver, source).stream(), ArgExtremes.ROW_ORDER.stream())
                        .distinct()
                        .toList()
                : scanned(driver, source);
        return aggregation.finish(add(new Read.Scan(input(driver), source.definition(), fields, conditions, fragment)));
    }

    /**
     * In QUALIFY a column of an enclosing block comes before an alias. And GROUP BY ALL also groups by the columns that HAVING has
     * outside its aggregates.
     */
    private void requirePlainLaterClauses() {
        Expr qualify = select.qualify();
        NotPushable.unless(qualify == null || scope.resolveAll(qualify).isPresent());
        Expr having = select.having();
        if (having != null && select.groupBy().all()) {
            List<Expr> items = select.items().stream()
                    .flatMap(item -> scope.resolveAll(item.value()).stream())
                    .toList();
            NotPushable.unless(
                    having.rewrite(node -> Functions.is(node, Functions.Kind.AGGREGATE) ? Expr.Literal.NULL : node)
                            .nodes(Expr.Name.class)
                            .flatMap(name -> scope.resolve(name).stream())
                            .allMatch(items::contains));
        }
    }

    /** The nodes that find the hits also sum them up, if they can do so without DuckDB. */
    private Query pushRollupIntoSearch(Relation.Table table) {
        IndexedTable indexed = Objects.requireNonNull(indexed(table));
        NotPushable.unless(select.where() == null && indexed.isAllConditions());
        Aggregation aggregation = new Aggregation(block, select, scope, context.binder());
        Rollup rollup = Rollups.of(aggregation.partials(), name -> field(indexed.source(), name))
                .orElseThrow(NotPushable::new);
        Relation hits = filtered(Read.Fragment.ROWS, table, indexed.rest());
        Read.Fragment fragment = new Read.Fragment(
                Read.Work.PARTIAL_AGGREGATE,
                context.binder().print(aggregation.partials().fromRows(hits, null)),
                Results.columnsOf(aggregation.partials().columns()),
                List.of(),
                rollup,
                null,
                Query.Limit.NONE);
        return aggregation.finish(search(table, indexed, fragment, null));
    }

    /** The one table that is scanned in parts. Every other is small enough to be sent to each part. */
    private Relation.Table driver() {
        if (scope.members().size() == 1) {
            return scope.members().getFirst();
        }
        List<Relation.Table> large = scope.members().stream()
                .filter(member -> !context.smallTables()
                        .contains(table(member).definition().id()))
                .toList();
        NotPushable.unless(
                large.size() == 1 && Filters.independent(select.from()).contains(large.getFirst()));
        select.from().nodes(Relation.Join.class).forEach(join -> {
            // Which of several equally near rows an ASOF join takes could differ from part to part.
            NotPushable.unless(
                    join.match() != Relation.Join.Match.ASOF && join.match() != Relation.Join.Match.POSITIONAL);
            Exprs.mapNullable(
                    join.on(), on -> perRow(on, new Scope(List.of(join.left(), join.right()), context.sources())));
        });
        return large.getFirst();
    }

    /** Each part keeps its own first rows, and the unchanged block then picks the first of all. */
    private Query pushLimit() {
        Query.Limit limit = block.limit();
        Expr count = limit.count();
        if (count == null || limit.percent() || !(select.from() instanceof Relation.Table table)) {
            throw new NotPushable();
        }
        NotPushable.unless(select.where() == null && select.qualify() == null);
        NotPushable.unless(block.expressions().stream()
                .flatMap(Expr::nodes)
                .noneMatch(node -> node instanceof Expr.Window
                        || node instanceof Expr.Subquery
                        || Functions.is(node, Functions.Kind.EXPANDING)));
        List<Order> keys = new Aliases(scope, select.items()).sortKeys(block.orderBy());
        NotPushable.unless(
                keys.stream().allMatch(key -> Functions.isPerRow(key.value()) && !Conditions.isConstant(key.value())));
        NotPushable.unless(keys.isEmpty() || select.items().stream().allMatch(this::keepsNamesAndPlaces));
        Expr wanted = rowsWanted(limit);
        if (scope.source(table) instanceof Source.View view) {
            NotPushable.unless(keys.isEmpty()
                    && !view.isSigned()
                    && view.plan().showsEachGroupOnce()
                    && view.plan().hasExactKeys()
                    && conditions(table, view).size() == filters.of(table).size());
            return block.withBody(select.withFrom(readView(table, view, null, limit)));
        }
        IndexedTable indexed = indexed(table);
        if (indexed != null) {
            NotPushable.unless(!keys.isEmpty() && indexed.isAllConditions());
            Column by = indexed.rankedColumn(keys.getFirst(), name -> field(indexed.source(), name));
            Read.Ranking ranking =
                    new Read.Ranking(count, limit.offset(), by, keys.getFirst().descending(), false, keys.size() > 1);
            return block.withBody(
                    select.withFrom(filtered(search(table, indexed, null, ranking), table, indexed.rest())));
        }
        Source.Table source = table(table);
        List<Condition> conditions = conditions(table, source);
        boolean isLookup = Conditions.namesKeys(conditions, source.definition())
                && conditions.size() == filters.of(table).size();
        Read.Ranking ranking = isLookup && !keys.isEmpty() ? rankingOf(keys, limit, count, source) : null;
        Read.Scan scan = filteredScan(table, source, keys, new Query.Limit(wanted, null, false), ranking);
        return block.withBody(select.withFrom(new Relation.Table(List.of(add(scan)), table.alias())));
    }

    /** How many first rows each part must give for a limit that has a count. */
    static Expr rowsWanted(Query.Limit limit) {
        Expr count = Objects.requireNonNull(limit.count());
        Expr wanted = limit.offset() == null
                ? count
                : Expr.Cast.of(
                        Expr.Call.of(
                                "least",
                                Expr.Call.of(
                                        "+", Expr.Cast.of(count, "HUGEINT"), Expr.Cast.of(limit.offset(), "HUGEINT")),
                                Expr.Literal.of(ALL_ROWS)),
                        "BIGINT");
        NotPushable.unless(Conditions.isConstant(wanted));
        return wanted;
    }

    private boolean isInPlace(Relation.Table table) {
        return context.inPlace().contains(table.name());
    }

    /** Null unless nodes can find the first rows without DuckDB. */
    private static Read.@Nullable Ranking rankingOf(
            List<Order> keys, Query.Limit limit, Expr count, Source.Table source) {
        Order first = keys.getFirst();
        return first.value() instanceof Expr.Name name
                ? field(source, name)
                        .filter(column -> ColumnValues.isIntegral(column.type()))
                        .map(by -> new Read.Ranking(
                                count, limit.offset(), by, first.descending(), first.nullsFirst(), keys.size() > 1))
                        .orElse(null)
                : null;
    }

    /** A star shifts the items' numbers, and one with REPLACE, RENAME or COLUMNS can give a name another meaning. */
    private boolean keepsNamesAndPlaces(Item item) {
        return !item.value().contains(Expr.Star.class::isInstance)
                || (item.value() instanceof Expr.Star star
                        && item.name().isEmpty()
                        && !star.columns()
                        && star.replace().isEmpty()
                        && star.rename().isEmpty()
                        && block.orderBy().stream().noneMatch(key -> key.value() instanceof Expr.Literal));
    }

    private Relation read(Relation.Table table) {
        List<Expr> own = filters.of(table);
        return switch (context.sources().get(table.name())) {
            case null -> table;
            case Source.Internal internal -> filtered(add(new Read.Internal(input(table), internal)), table, own);
            case Source.View view -> readView(table, view, null, Query.Limit.NONE);
            case Source.Table source -> readTable(table, source);
        };
    }

    private Relation readView(Relation.Table table, Source.View view, @Nullable Rollup totals, Query.Limit limit) {
        Query rows = ViewDifference.rowsOf(
                view, add(new Read.View(input(table), view, conditions(table, view), totals, limit)));
        return filtered(new Relation.Derived(rows, table.alias()), table, filters.of(table));
    }

    private List<Condition> conditions(Relation.Table table, Source.View view) {
        return Conditions.find(
                filters.of(table), name -> view.plan().keyShownAs(name.path().getLast()));
    }

    private Relation readTable(Relation.Table table, Source.Table source) {
        IndexedTable indexed = indexed(table);
        if (indexed != null) {
            return filtered(search(table, indexed, null, null), table, indexed.rest());
        }
        List<Expr> own = filters.of(table);
        List<Condition> conditions = conditions(table, source);
        if (own.isEmpty() || isInPlace(table) || Conditions.namesKeys(conditions, source.definition())) {
            // The scan finds a key's rows without DuckDB, so the filter runs once, here, rather than on every node.
            Read scan = new Read.Scan(input(table), source.definition(), scanned(table, source), conditions, null);
            return filtered(add(scan), table, own);
        }
        return new Relation.Table(
                List.of(add(filteredScan(table, source, List.of(), Query.Limit.NONE, null))), table.alias());
    }

    private Read.Scan filteredScan(
            Relation.Table table,
            Source.Table source,
            List<Order> keys,
            Query.Limit limit,
            Read.@Nullable Ranking ranking) {
        List<Column> sent = fields(table, source, List.of());
        String alias = table.alias().name();
        Select rows = Select.of(
                sent.stream()
                        .map(field -> Item.of(Expr.Name.of(alias, field.name())))
                        .toList(),
                Relation.Table.of(Read.Fragment.ROWS, alias),
                Exprs.allOf(filters.of(table)));
        Read.Work work = limit.count() == null ? Read.Work.FILTER : keys.isEmpty() ? Read.Work.LIMIT : Read.Work.TOP_N;
        Read.Fragment fragment = new Read.Fragment(
                work,
                context.binder().print(new Query(List.of(), rows, keys, limit)),
                Results.columnsOf(sent),
                List.of(),
                null,
                ranking,
                work == Read.Work.LIMIT ? block.limit() : Query.Limit.NONE);
        List<Column> fields = new ArrayList<>(sent);
        scanned(table, source).stream().filter(field -> !sent.contains(field)).forEach(fields::add);
        return new Read.Scan(input(table), source.definition(), fields, conditions(table, source), fragment);
    }

    /** A table whose rows a fragment can work on. Those that an index finds do not go through a scan. */
    private Source.Table table(Relation.Table member) {
        if (scope.source(member) instanceof Source.Table source && indexed(member) == null) {
            return source;
        }
        throw new NotPushable();
    }

    private @Nullable IndexedTable indexed(Relation.Table table) {
        return context.sources().get(table.name()) instanceof Source.Table source
                ? IndexedTable.of(source, filters.of(table), name -> field(source, name))
                : null;
    }

    private String search(
            Relation.Table table,
            IndexedTable indexed,
            Read.@Nullable Fragment fragment,
            Read.@Nullable Ranking ranking) {
        return add(new Read.Search(
                input(table),
                indexed.source().definition(),
                indexed.index(),
                indexed.query(),
                fields(table, indexed.source(), indexed.rest()),
                indexed.conditions(),
                fragment,
                ranking));
    }

    private List<Condition> conditions(Relation.Table table, Source.Table source) {
        return Conditions.find(filters.of(table), name -> field(source, name));
    }

    private static Optional<Column> field(Source.Table source, Expr.Name name) {
        return source.fields().stream()
                .filter(field -> field.name().equals(name.path().getLast()))
                .findFirst();
    }

    private List<Column> scanned(Relation.Table table, Source.Table source) {
        return fields(table, source, filters.of(table));
    }

    /** What the block may use and the conditions do use. A batch needs a column even to carry a count of rows. */
    private List<Column> fields(Relation.Table table, Source.Table source, List<Expr> conditions) {
        Predicate<Column> isTested = field -> conditions.stream()
                .flatMap(condition -> condition.nodes(Expr.Name.class))
                .anyMatch(name -> name.path().getLast().equals(field.name()));
        List<Column> fields = source.fields().stream()
                .filter(isTested.or(field -> mentions.mayUse(table.alias(), field.name())))
                .toList();
        return fields.isEmpty() ? List.of(Column.PARTITION) : fields;
    }

    private static Expr perRow(Expr condition, Scope scope) {
        return scope.resolveAll(condition).filter(Functions::isPerRow).orElseThrow(NotPushable::new);
    }

    private static Relation filtered(String input, Relation.Table table, List<Expr> conditions) {
        return filtered(new Relation.Table(List.of(input), table.alias()), table, conditions);
    }

    private static Relation filtered(Relation rows, Relation.Table table, List<Expr> conditions) {
        return conditions.isEmpty()
                ? rows
                : new Relation.Derived(
                        Query.of(Select.of(List.of(Item.of(Expr.Star.ALL)), rows, Exprs.allOf(conditions))),
                        table.alias());
    }

    private static String input(Relation.Table table) {
        return input(table.name());
    }

    static String input(String source) {
        return source.replace("source", "input");
    }

    private String add(Read read) {
        // A subquery that stands in several places has the same reads in each.
        if (!context.reads().contains(read)) {
            context.reads().add(read);
        }
        context.binder().declare(read.input(), read.columns());
        return read.input();
    }
}
