package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.core.schema.StoredTypes;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a condition that converts text, as {@code text = 10} and {@code id = 'x'} do, from failing on rows that a join or a subquery
 * leaves out. In its place stays a form that passes the rows on which it fails, and that may move anywhere. It then runs itself, last.
 */
final class LateConversions {
    private static final Expr ONE = Expr.Literal.of(1);
    private static final Select SELECT_ONE = Select.of(List.of(Item.of(ONE)), new Relation.None(), null);

    /** True. DuckDB makes a join of it above the block's FROM, and can move no condition that depends on it below that. */
    private static final Expr ANCHOR =
            new Expr.Subquery(Expr.Subquery.Form.ANY, Query.of(SELECT_ONE), ONE, Operator.EQUAL);

    private final Query statement;
    private final Map<String, Source> sources;
    private final KeyFlow flow;
    private final Binder binder;

    private LateConversions(Query statement, Map<String, Source> sources, Binder binder) {
        this.statement = statement;
        this.sources = sources;
        this.flow = new KeyFlow(statement, sources);
        this.binder = binder;
    }

    static Query apply(Query statement, Map<String, Source> sources, Binder binder) {
        return new LateConversions(statement, sources, binder).delay(statement);
    }

    /**
     * Delays all conditions of WHERE and ON that may fail, whatever that costs. Only an equality of several columns stays, and only
     * if the block has no plain one, since a join without a key compares all pairs.
     */
    static Query applyToAll(Query statement) {
        return statement.rewrite(block -> {
            if (!(block.body() instanceof Select select)) {
                return block;
            }
            List<Relation.Join> joins = select.from().nodes(Relation.Join.class).toList();
            List<Expr> conditions = Stream.concat(
                            Stream.of(select.where()), joins.stream().map(Relation.Join::on))
                    .flatMap(condition -> Exprs.conjuncts(condition).stream())
                    .toList();
            boolean hasKey = conditions.stream().anyMatch(LateConversions::isPlainKey)
                    || joins.stream().anyMatch(join -> !join.using().isEmpty());
            // DuckDB would move a condition in among those of the HAVING, and run the cheapest first.
            // Even a plain one may fail there, since its column can be a formula.
            boolean isOverHaving = select.from() instanceof Relation.Derived derived
                    && derived.query()
                            .blocks()
                            .anyMatch(inner -> inner.body() instanceof Select own && own.having() != null);
            if (!hasKey
                    && joins.isEmpty()
                    && !isOverHaving
                    && conditions.stream().allMatch(Functions::isPerRow)) {
                return block;
            }
            Relation from = select.from()
                    .rewrite(relation ->
                            relation instanceof Relation.Join join && join.match() == Relation.Join.Match.REGULAR
                                    ? join.withOn(delayInJoin(join.on()))
                                    : relation);
            List<Expr> guards =
                    Stream.concat(Stream.of(ANCHOR), plainKeys(select.where())).toList();
            return block.withBody(select.withFrom(from)
                    .withWhere(delay(
                            select.where(),
                            guards,
                            condition -> isOverHaving ? Functions.isPerRow(condition) : mayFail(condition, hasKey))));
        });
    }

    /** An outer join computes each of its conditions by itself, so all that stay are guards. */
    private static @Nullable Expr delayInJoin(@Nullable Expr on) {
        boolean hasKey = plainKeys(on).findAny().isPresent();
        Predicate<Expr> isLate = condition -> mayFail(condition, hasKey);
        List<Expr> guards = Exprs.conjuncts(on).stream()
                .filter(condition -> !isLate.test(condition) && !condition.contains(Functions::isVolatile))
                .toList();
        return delay(
                on,
                guards.isEmpty() && Exprs.conjuncts(on).size() > 1 ? List.of(Expr.Literal.of(true)) : guards,
                isLate);
    }

    /** The condition, except that it passes the rows on which it would fail. */
    static Expr passingFailures(Expr condition) {
        Expr passes = Operator.NOT_DISTINCT_FROM.of(Expr.Cast.of(condition, "BOOLEAN"), Expr.Literal.of(true));
        return Operator.COALESCE.of(Operator.TRY.of(passes), Expr.Literal.of(true));
    }

    private static Stream<Expr> plainKeys(@Nullable Expr condition) {
        return Exprs.conjuncts(condition).stream().filter(LateConversions::isPlainKey);
    }

    private static boolean isPlainKey(Expr condition) {
        return Exprs.isOperation(condition, Operator.EQUAL)
                && condition.children().stream().allMatch(Expr.Name.class::isInstance);
    }

    private static boolean mayFail(Expr condition, boolean hasKey) {
        return Functions.isPerRow(condition)
                && !Comparisons.isSimple(condition)
                && !condition.contains(node -> Exprs.isOperation(node, Operator.TRY))
                && (hasKey
                        || !Exprs.isOperation(condition, Operator.EQUAL)
                        || condition.nodes(Expr.Name.class).distinct().count() < 2);
    }

    private Query delay(Query written) {
        Query block = written.mapQueries(this::delay);
        KeyFlow.Block known = flow.block(written);
        if (known == null || !(block.body() instanceof Select select) || !leavesRowsOutLater(select)) {
            return block;
        }
        return block.withBody(select.withWhere(delay(
                select.where(),
                List.of(ANCHOR),
                condition -> shouldDelay(condition, known, written.equals(statement)))));
    }

    /** The chosen conditions run only on rows that meet the guards. */
    private static @Nullable Expr delay(@Nullable Expr all, List<Expr> guards, Predicate<Expr> isChosen) {
        List<Expr> conditions = new ArrayList<>();
        List<Expr> late = new ArrayList<>();
        for (Expr condition : Exprs.conjuncts(all)) {
            if (isChosen.test(condition)) {
                // DuckDB counts error() as volatile, and so refuses it within TRY.
                if (!condition.contains(node -> Exprs.isCall(node, "error"))) {
                    conditions.add(passingFailures(condition));
                }
                late.add(condition);
            } else {
                conditions.add(condition);
            }
        }
        Expr guard = Exprs.allOf(guards);
        Expr last = Exprs.allOf(late);
        if (guard == null || last == null) {
            return all;
        }
        // Only after WHEN does an AND skip the rows that it has decided.
        Expr inTurn = late.size() == 1 ? last : Operator.CASE.of(last, Expr.Literal.of(true), Expr.Literal.NULL);
        conditions.add(Operator.CASE.of(guard, inTurn, Expr.Literal.NULL));
        return Exprs.allOf(conditions);
    }

    /**
     * Only a condition on one column of the block's own FROM is delayed, since any other may be the key of a join. DuckDB's TRY holds
     * no subquery, for which a select item's alias may stand.
     */
    private boolean shouldDelay(Expr condition, KeyFlow.Block block, boolean isOutermost) {
        List<Expr.Name> names = condition.nodes(Expr.Name.class).distinct().toList();
        if (names.size() != 1 || !Functions.isPerRow(condition)) {
            return false;
        }
        Expr.Name name = names.getFirst();
        Optional<RelationFields.Field> field = block.filtered().fields().find(name);
        boolean mayBeAlias = block.names().select().items().stream()
                .anyMatch(item -> Identifiers.same(item.name(), name.path().getFirst()));
        Optional<ColumnType> type = field.map(RelationFields.Field::origin)
                .map(origin -> origin.column().type())
                .or(() -> isOutermost && !mayBeAlias ? typeOfNamesake(name) : Optional.empty());
        return type.filter(column -> condition.contains(node -> mayFailToConvert(node, column)))
                .isPresent();
    }

    /** For a column that is in doubt, as one beside a VALUES is. */
    private Optional<ColumnType> typeOfNamesake(Expr expr) {
        List<String> types = sources.values().stream()
                .flatMap(source -> source.columns().stream())
                .filter(column ->
                        expr instanceof Expr.Name(List<String> path) && Identifiers.same(path.getLast(), column.name()))
                .map(ResultColumn::sqlType)
                .distinct()
                .toList();
        return types.size() == 1 ? StoredTypes.named(types.getFirst()) : Optional.empty();
    }

    private boolean leavesRowsOutLater(Select select) {
        return !(select.from() instanceof Relation.Table table && sources.containsKey(table.name()))
                || !Exprs.conjuncts(select.where()).stream().allMatch(Functions::isPerRow);
    }

    private boolean mayFailToConvert(Expr node, ColumnType column) {
        if (node.children().stream().noneMatch(Expr.Name.class::isInstance)) {
            return false;
        }
        if (Exprs.isCall(node, "strptime") || Exprs.isCall(node, "pg_whole")) {
            return true;
        }
        if (node instanceof Expr.Cast cast) {
            return column.equals(ColumnType.TEXT)
                    && !cast.orNull()
                    && !StoredTypes.named(cast.type()).equals(Optional.of(ColumnType.TEXT));
        }
        return node instanceof Expr.Operation operation
                && operation.operator().isComparison()
                && operation.operands().stream()
                        .anyMatch(operand -> operand instanceof Expr.Literal literal && !suits(literal, column));
    }

    private boolean suits(Expr.Literal literal, ColumnType column) {
        boolean isString = literal.kind() == Expr.Literal.Kind.STRING;
        if (column.equals(ColumnType.TEXT)) {
            return isString || literal.equals(Expr.Literal.NULL);
        }
        if (!isString || Constants.asFilterValue(literal.text(), column).isPresent()) {
            return true;
        }
        // DuckDB works out a table function's arguments as it binds.
        Expr tried = Expr.Cast.of(Operator.IS_NULL.of(Expr.Cast.of(literal, column.toString())), "INTEGER");
        Relation rows = new Relation.TableFunction(Expr.Call.of("range", tried), false, Relation.Alias.of(""));
        return binder.columnsAlone(Query.of(SELECT_ONE.withFrom(rows))).isPresent();
    }
}
