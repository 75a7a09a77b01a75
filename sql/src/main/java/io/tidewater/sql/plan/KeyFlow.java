package io.tidewater.sql.plan;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.plan.RelationFields.Field;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows tables' columns through a statement's joins, subqueries, groups and windows. That tells which other tables a condition on one
 * column holds for, and by which columns a block can be split. It does no I/O, and finds nothing where it is in doubt.
 */
final class KeyFlow {
    /** Their values do not depend on the order of rows, and their states are small. */
    private static final Set<String> PLAIN_AGGREGATES = Set.of(
            "count_star",
            "count",
            "count_if",
            "sum",
            "avg",
            "min",
            "max",
            "bool_and",
            "bool_or",
            "stddev",
            "stddev_samp",
            "stddev_pop",
            "variance",
            "var_samp",
            "var_pop");

    /**
     * A relation or a block's result.
     *
     * @param divisors if that table's rows are divided by their values in such a column, each part gives its own share of these rows
     */
    record Rows(RelationFields fields, Set<ColumnOrigin> divisors, KeyFlowFacts facts) {
        /** After a step that brings together the rows that agree in these columns. */
        Rows keeping(Set<ColumnOrigin> keys) {
            Set<ColumnOrigin> left = new LinkedHashSet<>(divisors);
            left.retainAll(keys);
            return new Rows(fields.filterableOnly(keys::contains), left, facts);
        }

        /** After a step in which any row can depend on any other. */
        Rows entangled() {
            facts.forbidSplitting();
            return keeping(Set.of());
        }
    }

    /**
     * @param filtered the rows of its FROM that meet its WHERE
     * @param result before its ORDER BY and LIMIT
     */
    record Block(int number, BlockNames names, Rows filtered, Rows result) {}

    /** A comparison of one column with constants, which every row of this table that counts has met. It may name another table's column. */
    record Inferred(ColumnOrigin target, Relation.Table table, Column compared, Expr condition) {}

    private final Map<String, Source> sources;
    private final Map<String, Long> mentions;
    private final Map<String, Rows> ctes = new HashMap<>();
    private final Map<String, Relation.Table> tables = new HashMap<>();
    private final IdentityHashMap<Query, Block> blocks = new IdentityHashMap<>();
    private final List<Map.Entry<ColumnOrigin, Expr>> comparisons = new ArrayList<>();
    private final Rows result;

    KeyFlow(Query statement, Map<String, Source> sources) {
        this.sources = sources;
        mentions = tableNames(statement).collect(Collectors.groupingBy(name -> name, Collectors.counting()));
        result = query(statement, null, false);
    }

    /** Each time that FROM has a table or a CTE, at any depth. */
    static Stream<String> tableNames(Query query) {
        return query.blocks()
                .flatMap(block -> block.body() instanceof Select select
                        ? select.from().nodes(Relation.Table.class)
                        : Stream.empty())
                .map(Relation.Table::name);
    }

    /** Of the whole statement. */
    KeyFlowFacts facts() {
        return result.facts();
    }

    /** The statement's columns. */
    RelationFields outputs() {
        return result.fields();
    }

    /** Null unless this very object is one of the statement's SELECT blocks. */
    @Nullable
    Block block(Query query) {
        return blocks.get(query);
    }

    int columnCount() {
        return blocks.values().stream()
                .mapToInt(block -> block.filtered().fields().all().size())
                .sum();
    }

    List<Inferred> inferred() {
        return comparisons.stream()
                .flatMap(found -> facts().withFollowers(found.getKey()).stream()
                        .map(target -> new Inferred(
                                target,
                                Objects.requireNonNull(tables.get(target.source())),
                                found.getKey().column(),
                                found.getValue())))
                .toList();
    }

    private Rows query(Query block, @Nullable BlockNames outer, boolean isInExpression) {
        for (Query.Cte cte : block.ctes()) {
            Rows rows = query(cte.query(), null, isInExpression);
            ctes.put(
                    cte.name(),
                    cte.recursive()
                            ? rows.entangled()
                            : cte.columns().isEmpty()
                                    ? rows
                                    : new Rows(RelationFields.UNKNOWN, rows.divisors(), rows.facts()));
        }
        KeyFlowFacts found = new KeyFlowFacts();
        Rows rows = switch (block.body()) {
            case Select select -> select(block, select, outer, isInExpression);
            case Query.SetOperation operation -> {
                operation
                        .parts()
                        .forEach(part ->
                                found.add(query(part, outer, isInExpression).facts()));
                block.expressions().forEach(expr -> addSubqueries(expr, null, found));
                yield new Rows(RelationFields.UNKNOWN, Set.of(), new KeyFlowFacts());
            }
        };
        found.add(rows.facts());
        rows = new Rows(rows.fields(), rows.divisors(), found);
        found.sorts |= !block.orderBy().isEmpty();
        // A reader may count on a subquery's order. If that serves DISTINCT ON, one that joins or groups is taken not
        // to.
        boolean isSorted = !block.orderBy().isEmpty()
                && !(block.body() instanceof Select select
                        && select.distinctOn() != null
                        && !select.distinctOn().isEmpty());
        return !block.limit().equals(Query.Limit.NONE)
                ? rows.entangled()
                : isSorted ? new Rows(rows.fields(), Set.of(), found) : rows;
    }

    private Rows select(Query block, Select select, @Nullable BlockNames outer, boolean isInExpression) {
        Rows whole = relation(select.from(), isInExpression);
        Rows from = select.sample().isEmpty() ? whole : whole.entangled();
        BlockNames names = new BlockNames(block, select, from.fields(), outer);
        for (Expr condition : Exprs.conjuncts(select.where())) {
            addSubqueries(condition, names, from.facts());
            addComparison(condition, from.fields()::find);
            linkInWhere(condition, names, from.facts());
        }

        KeyFlowFacts found = new KeyFlowFacts();
        found.add(from.facts());
        select.items().forEach(item -> addSubqueries(item.value(), names, found));
        block.withBody(select.withItems(List.of()).withWhere(null).withFrom(new Relation.None()))
                .expressions()
                .forEach(expr -> addSubqueries(expr, null, found));
        Rows result = new Rows(names.outputs(), from.divisors(), found);
        for (Set<ColumnOrigin> keys : names.keySets()) {
            result = result.keeping(keys);
            found.groups = true;
        }
        List<Expr> nodes = block.expressions().stream().flatMap(Expr::nodes).toList();
        boolean holdsRows = (select.distinctOn() != null && !select.distinctOn().isEmpty())
                || nodes.stream()
                        .anyMatch(node -> node instanceof Expr.Window
                                || (node instanceof Expr.Call call
                                        && Functions.isAggregate(call)
                                        && !PLAIN_AGGREGATES.contains(call.name())));
        if (holdsRows) {
            found.holdsRows = true;
            found.choices.add(result.divisors());
        }
        if (nodes.stream()
                .anyMatch(node ->
                        Functions.isVolatile(node) || (isInExpression && mayAggregateOuterRows(node, from.fields())))) {
            found.forbidSplitting();
            from.facts().forbidSplitting();
        }
        blocks.put(block, new Block(blocks.size(), names, from, result));
        return result;
    }

    /** In {@code SELECT (SELECT max(t.x)) FROM t}, it is the outer block that aggregates. */
    private static boolean mayAggregateOuterRows(Expr node, RelationFields own) {
        return Functions.isAggregate(node)
                && node.contains(inner -> inner instanceof Expr.Name || inner instanceof Expr.Subquery)
                && node.nodes().noneMatch(name -> own.find(name).isPresent());
    }

    private void addSubqueries(Expr expr, @Nullable BlockNames names, KeyFlowFacts found) {
        expr.nodes(Expr.Subquery.class)
                .forEach(subquery ->
                        found.add(query(subquery.query(), names, true).facts()));
    }

    private void addComparison(Expr condition, Function<Expr, Optional<Field>> fields) {
        condition
                .nodes(Expr.Name.class)
                .findFirst()
                .flatMap(fields)
                .filter(Field::isFilterable)
                .map(Field::origin)
                .filter(origin -> !Conditions.find(List.of(condition), _ -> Optional.of(origin.column()))
                        .isEmpty())
                .ifPresent(origin -> comparisons.add(Map.entry(origin, condition)));
    }

    private void linkInWhere(Expr condition, BlockNames names, KeyFlowFacts found) {
        forBothSides(
                condition,
                (one, other) -> found.link(names.inCondition(one), names.from().find(other)));
        if (!(condition instanceof Expr.Subquery subquery)) {
            return;
        }
        Block inner = blocks.get(subquery.query());
        if (inner == null) {
            return;
        }
        List<Field> shown = inner.result().fields().all();
        Expr value = subquery.value();
        if (value != null && subquery.comparison() == Operator.EQUAL && shown.size() == 1) {
            found.link(Optional.of(shown.getFirst()), names.from().find(value));
            if (subquery.query().limit().equals(Query.Limit.NONE)) {
                found.link(names.inCondition(value), Optional.of(shown.getFirst()));
            }
        }
        Select select = inner.names().select();
        if (subquery.form() == Expr.Subquery.Form.EXISTS && !Aggregation.mayAggregate(subquery.query(), select)) {
            Exprs.conjuncts(select.where())
                    .forEach(equality -> forBothSides(
                            equality,
                            (one, other) -> found.link(
                                    inner.names().from().find(one),
                                    inner.names()
                                            .inCondition(other)
                                            .filter(names.from().all()::contains))));
        }
    }

    private static void forBothSides(Expr condition, BiConsumer<Expr, Expr> action) {
        if (condition instanceof Expr.Operation(Operator operator, List<Expr> sides) && operator == Operator.EQUAL) {
            action.accept(sides.getFirst(), sides.getLast());
            action.accept(sides.getLast(), sides.getFirst());
        }
    }

    private Rows relation(Relation relation, boolean isInExpression) {
        Rows rows = switch (relation) {
            case Relation.None _ -> new Rows(RelationFields.NONE, Set.of(), new KeyFlowFacts());
            case Relation.Table table -> named(table(table), table.alias());
            case Relation.Derived(Query query, Relation.Alias alias) ->
                named(query(query, null, isInExpression), alias);
            case Relation.Join join ->
                join(join, relation(join.left(), isInExpression), relation(join.right(), isInExpression));
            case Relation.Pivot pivot ->
                unknown(pivot, relation(pivot.source(), isInExpression).facts()).entangled();
            case Relation.Values values -> named(unknown(values, new KeyFlowFacts()), values.alias());
            case Relation.TableFunction function -> named(unknown(function, new KeyFlowFacts()), function.alias());
        };
        relation.mapExpressions(expr -> {
            addSubqueries(expr, null, rows.facts());
            return expr;
        });
        return rows;
    }

    private static Rows unknown(Relation relation, KeyFlowFacts found) {
        return new Rows(RelationFields.UNKNOWN.as(Relation.Alias.of(relation.aliasName())), Set.of(), found);
    }

    private static Rows named(Rows rows, Relation.Alias alias) {
        Rows named = new Rows(rows.fields().as(alias), rows.divisors(), rows.facts());
        return alias.sample().isEmpty() ? named : named.entangled();
    }

    private Rows table(Relation.Table table) {
        String name = table.name();
        KeyFlowFacts found = new KeyFlowFacts();
        Source source = sources.get(name);
        if (source == null) {
            Rows cte = ctes.getOrDefault(name, unknown(table, new KeyFlowFacts()));
            found.add(cte.facts());
            Rows rows = new Rows(cte.fields(), cte.divisors(), found);
            return mentions.getOrDefault(name, 0L) == 1 ? rows : rows.keeping(Set.of());
        }
        found.sources.add(name);
        if (!(source instanceof Source.Table stored)) {
            found.forbidSplitting();
            return new Rows(
                    RelationFields.ofItems(source.columns().stream()
                            .map(column -> Field.computed(column.name()))
                            .toList()),
                    Set.of(),
                    found);
        }
        tables.put(name, table);
        List<ColumnOrigin> origins = stored.fields().stream()
                .map(column -> new ColumnOrigin(name, column))
                .toList();
        return new Rows(
                RelationFields.ofItems(origins.stream()
                        .map(origin ->
                                new Field("", Identifiers.fold(origin.column().name()), origin, true, false))
                        .toList()),
                origins.stream()
                        .filter(origin -> origin.comparesExactlyWith(origin))
                        .collect(Collectors.toCollection(LinkedHashSet::new)),
                found);
    }

    private Rows join(Relation.Join join, Rows left, Rows right) {
        KeyFlowFacts found = left.facts();
        found.add(right.facts());
        Relation.Join.Type type = join.type();
        boolean isAsOf = join.match() == Relation.Join.Match.ASOF;
        // Whether a row of that side counts for nothing unless it has a partner.
        boolean dropsLeft =
                type == Relation.Join.Type.INNER || type == Relation.Join.Type.RIGHT || type == Relation.Join.Type.SEMI;
        boolean dropsRight = type != Relation.Join.Type.RIGHT && type != Relation.Join.Type.FULL;
        BiConsumer<Optional<Field>, Optional<Field>> equate = (ofLeft, ofRight) -> {
            if (dropsRight) {
                found.link(ofLeft, ofRight);
            }
            if (dropsLeft) {
                found.link(ofRight, ofLeft);
            }
        };
        // The last column of an ASOF join's USING is its inequality.
        join.using().stream()
                .limit(Math.max(0, join.using().size() - (isAsOf ? 1 : 0)))
                .map(Expr.Name::of)
                .forEach(name ->
                        equate.accept(left.fields().find(name), right.fields().find(name)));
        Function<Expr, Optional<Field>> onLeft = name -> left.fields().findBeside(right.fields(), name);
        Function<Expr, Optional<Field>> onRight = name -> right.fields().findBeside(left.fields(), name);
        for (Expr condition : Exprs.conjuncts(join.on())) {
            forBothSides(condition, (one, other) -> equate.accept(onLeft.apply(one), onRight.apply(other)));
            if (dropsLeft && !isAsOf) {
                addComparison(condition, onLeft);
            }
            if (dropsRight && !isAsOf) {
                addComparison(condition, onRight);
            }
        }
        if (isAsOf) {
            found.holdsRows = true;
            found.choices.add(right.divisors());
        }
        Set<ColumnOrigin> divisors = new LinkedHashSet<>(dropsRight ? left.divisors() : Set.of());
        if (dropsLeft && type != Relation.Join.Type.SEMI && !isAsOf) {
            divisors.addAll(right.divisors());
        }
        Rows rows = new Rows(
                left.fields().joined((isAsOf ? right.keeping(Set.of()) : right).fields(), join), divisors, found);
        return join.match() == Relation.Join.Match.POSITIONAL ? rows.entangled() : rows;
    }
}
