package io.tidewater.sql.plan;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.scan.engine.Results;
import io.tidewater.sql.plan.Lineage.Field;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a statement that would go wrong if it ran on one increment of a table after another, as under
 * {@code follow}. New rows may be filtered, joined to constants and aggregated. But nothing may be decided by such an aggregate, which
 * is only a subtotal, or by a new row's neighbours, which may be in another increment.
 */
public final class IncrementalCheck {
    private static final String CONDITION = "a condition on an aggregate would test each increment alone";
    private static final String PAIRS = "joining new rows to new rows would miss the pairs from different increments";
    private static final String ABSENCE =
            "a row that has no match among the new rows may have one in another increment";

    private final Map<String, Lineage> relations = new HashMap<>();

    private IncrementalCheck() {}

    /** Fails with INVALID_REQUEST. */
    public static void check(ParsedSelect statement, Map<String, Source> sources) {
        IncrementalCheck increments = new IncrementalCheck();
        sources.forEach((name, source) -> increments.relations.put(name, ofSource(source)));
        increments.ofQuery(statement.query(), Names.NONE);
    }

    /** What the names in an expression can mean: the columns of its own block, or else of those around it. */
    private record Names(Lineage own, @Nullable Names outer) {
        static final Names NONE = new Names(Lineage.NONE, null);

        Names inner(Lineage columns) {
            return new Names(columns, this);
        }

        boolean isSubtotal(Expr.Name name) {
            return own.mayBeSubtotal(name) || (!own.has(name) && outer != null && outer.isSubtotal(name));
        }

        /** Whether it may mean a column of new rows, or such a row. */
        boolean isIncremental(Expr.Name name) {
            return (own.isIncremental() && own.mayHave(name))
                    || (!own.has(name) && outer != null && outer.isIncremental(name));
        }
    }

    private static Lineage ofSource(Source source) {
        return switch (source) {
            case Source.Table _ -> Lineage.of(source.columns(), true);
            // Its changes are whole groups, and no subtotals.
            case Source.View view when view.isSigned() -> Lineage.of(source.columns(), true);
            case Source.View view -> {
                IncrementalCheck inView = new IncrementalCheck();
                inView.relations.put(
                        ViewCompiler.INPUT,
                        Lineage.of(Results.columnsOf(view.plan().tableColumns()), true));
                yield inView.ofQuery(view.plan().written(), Names.NONE)
                        .renamed(source.columns().stream()
                                .map(ResultColumn::name)
                                .toList());
            }
            default -> Lineage.of(source.columns(), false);
        };
    }

    private Lineage ofQuery(Query query, Names outer) {
        for (Query.Cte cte : query.ctes()) {
            Lineage rows = ofQuery(cte.query(), outer);
            refuseIf(cte.recursive() && rows.isIncremental(), "a recursive CTE would see each increment alone");
            relations.put(cte.name(), rows.renamed(cte.columns()));
        }
        return switch (query.body()) {
            case Select select -> new Block(select, outer).result();
            case Query.SetOperation(String operator, List<Query> parts) ->
                parts.stream()
                        .map(part -> ofQuery(part, outer))
                        .reduce((left, right) -> ofSetOperation(operator, left, right))
                        .orElseThrow();
        };
    }

    private static Lineage ofSetOperation(String operator, Lineage left, Lineage right) {
        Lineage result = operator.endsWith("BY NAME") ? left.aboveByName(right) : left.above(right);
        if (!operator.startsWith("UNION")) {
            refuseIf(result.hasSubtotals(), CONDITION);
            refuseIf(left.isIncremental() && right.isIncremental(), PAIRS);
            refuseIf(operator.startsWith("EXCEPT") && right.isIncremental(), ABSENCE);
            refuseIf(
                    operator.endsWith("ALL") && result.isIncremental(), operator + " would count each increment alone");
        }
        return result;
    }

    private static void refuseIf(boolean isWrong, String reason) {
        if (isWrong) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    "'follow' reads only new rows, and %s. Run this on all rows, with the increment's cut as 'at', or leave that part to the client"
                            .formatted(reason));
        }
    }

    /** One SELECT, without its ORDER BY, which decides nothing but the order. */
    private final class Block {
        private final Select select;
        private final Names outer;
        private final List<Field> items = new ArrayList<>();
        /** Of FROM. */
        private Lineage from = Lineage.NONE;

        private boolean hasIncrementalSubquery;

        Block(Select select, Names outer) {
            this.select = select;
            this.outer = outer;
        }

        Lineage result() {
            from = ofRelation(select.from(), outer);
            List<Expr> conditions = new ArrayList<>();
            for (Expr condition : Exprs.conjuncts(select.where())) {
                if (!isSemiJoin(condition)) {
                    conditions.add(condition);
                }
            }
            boolean isOrdered = true;
            for (Item item : select.items()) {
                isOrdered &= add(item);
            }
            conditions.forEach(condition -> refuseIf(isSubtotal(condition, columnsFirst()), CONDITION));
            for (Expr key : groupKeys()) {
                refuseIf(isSubtotal(key, columnsFirst()), "grouping by an aggregate would take each increment alone");
            }
            Names aliasesToo = outer.inner(from.beside(aliases()));
            Stream.concat(Stream.ofNullable(select.having()), Stream.ofNullable(select.qualify()))
                    .forEach(condition -> refuseIf(isSubtotal(condition, aliasesToo), CONDITION));
            return new Lineage(List.copyOf(items), isOrdered, from.isIncremental() || hasIncrementalSubquery);
        }

        private Lineage aliases() {
            return new Lineage(
                    items.stream().filter(item -> !item.name().isEmpty()).toList(), false, false);
        }

        private Names columnsFirst() {
            return outer.inner(aliases()).inner(from);
        }

        /** Whether the condition picks the rows of whole tables that have a match among new rows, which makes them an increment. */
        private boolean isSemiJoin(Expr condition) {
            if (from.isIncremental()
                    || !(condition instanceof Expr.Subquery subquery)
                    || subquery.form() == Expr.Subquery.Form.SCALAR) {
                return false;
            }
            Lineage matches = ofQuery(subquery.query(), columnsFirst());
            refuseIf(subquery.form() == Expr.Subquery.Form.ANY && matches.hasSubtotals(), CONDITION);
            subquery.children().forEach(value -> refuseIf(isSubtotal(value, columnsFirst()), CONDITION));
            from = new Lineage(from.fields(), from.isOrdered(), matches.isIncremental());
            return true;
        }

        /** Returns whether the item's columns are known, in order. */
        private boolean add(Item item) {
            // DISTINCT ON picks one row of each group, as arg_max does.
            List<Expr> distinctOn = select.distinctOn();
            boolean isPicked = from.isIncremental()
                    && distinctOn != null
                    && !distinctOn.isEmpty()
                    && !distinctOn.contains(item.value());
            if (item.value() instanceof Expr.Star star
                    && star.equals(new Expr.Star(star.relation(), List.of(), List.of(), List.of(), false, null))
                    && !isPicked) {
                Lineage shown = from.shownBy(star);
                items.addAll(shown.fields());
                return shown.isOrdered();
            }
            boolean isSubtotal = isSubtotal(item.value(), columnsFirst()) || isPicked;
            boolean isOneColumn = !item.value().contains(Expr.Star.class::isInstance);
            items.add(new Field("", isOneColumn ? Identifiers.fold(item.columnName()) : "", isSubtotal));
            return isOneColumn && !item.value().contains(node -> Functions.is(node, Functions.Kind.EXPANDING));
        }

        private List<Expr> groupKeys() {
            List<Expr> values = select.items().stream().map(Item::value).toList();
            if (select.groupBy().all()) {
                return values.stream()
                        .filter(Predicate.not(Functions::hasAggregate))
                        .toList();
            }
            return select.groupBy().keys().stream()
                    .map(key -> {
                        OptionalInt ordinal = Exprs.ordinal(key, values.size());
                        return ordinal.isPresent() ? values.get(ordinal.getAsInt()) : key;
                    })
                    .toList();
        }

        /** Whether the value depends on several new rows. It also checks all that is inside. */
        private boolean isSubtotal(Expr expr, Names names) {
            // An aggregate's arguments see no aliases.
            boolean isAggregate = Functions.is(expr, Functions.Kind.AGGREGATE);
            boolean hasSubtotal = false;
            for (Expr child : expr.children()) {
                hasSubtotal |= isSubtotal(child, isAggregate ? columnsFirst() : names);
            }
            refuseIf(hasSubtotal && isComparison(expr), CONDITION);
            return switch (expr) {
                case Expr.Name name -> names.isSubtotal(name);
                case Expr.Star _, Expr.Positional _ -> hasSubtotal || from.hasSubtotals();
                case Expr.Window _ -> {
                    refuseIf(from.isIncremental(), "a window function would see each increment alone");
                    yield hasSubtotal;
                }
                case Expr.Subquery subquery -> {
                    Lineage rows = ofQuery(subquery.query(), names);
                    refuseIf(rows.isIncremental() && from.isIncremental(), PAIRS);
                    refuseIf(rows.isIncremental() && subquery.form() != Expr.Subquery.Form.SCALAR, ABSENCE);
                    hasIncrementalSubquery |= rows.isIncremental();
                    yield hasSubtotal || rows.isIncremental() || rows.hasSubtotals();
                }
                default -> hasSubtotal || (isAggregate && takesNewRows(expr));
            };
        }

        /** An aggregate of an enclosing block's columns takes that block's rows. */
        private boolean takesNewRows(Expr aggregate) {
            return from.isIncremental()
                    || Query.of(Select.of(List.of(Item.of(aggregate)), new Relation.None(), null))
                            .allNodes()
                            .anyMatch(node -> node instanceof Expr.Name name
                                    && columnsFirst().isIncremental(name));
        }

        private static boolean isComparison(Expr expr) {
            return (expr instanceof Expr.Operation operation
                            && (operation.operator().isComparison()
                                    || operation.operator() == Operator.DISTINCT_FROM
                                    || operation.operator() == Operator.NOT_DISTINCT_FROM))
                    || expr instanceof Expr.Subquery;
        }

        /** @param names those of the enclosing blocks, and of the relations to the left */
        private Lineage ofRelation(Relation relation, Names names) {
            return switch (relation) {
                case Relation.None _ -> Lineage.NONE;
                // A recursive CTE is not yet known to itself.
                case Relation.Table table ->
                    relations.getOrDefault(table.name(), Lineage.NONE).as(table.alias());
                case Relation.Derived derived -> ofQuery(derived.query(), names).as(derived.alias());
                case Relation.Values values ->
                    made(values.rows().stream().flatMap(List::stream).toList(), names)
                            .withColumns(values.rows().getFirst().size())
                            .as(values.alias());
                case Relation.TableFunction function ->
                    made(List.of(function.call()), names).as(function.alias());
                case Relation.Pivot pivot -> {
                    Lineage source = ofRelation(pivot.source(), names);
                    boolean isSubtotal = source.hasSubtotals()
                            || (source.isIncremental() && !pivot.aggregates().isEmpty());
                    yield Lineage.unknown(isSubtotal, source.isIncremental()).as(pivot.alias());
                }
                case Relation.Join join -> ofJoin(join, names);
            };
        }

        /** The rows that VALUES or a table function makes of these. */
        private Lineage made(List<Expr> values, Names names) {
            Block block = new Block(select, names);
            boolean hasSubtotal = false;
            for (Expr value : values) {
                hasSubtotal |= block.isSubtotal(value, names);
            }
            return Lineage.unknown(hasSubtotal, block.hasIncrementalSubquery);
        }

        private Lineage ofJoin(Relation.Join join, Names names) {
            Lineage left = ofRelation(join.left(), names);
            Lineage right = ofRelation(join.right(), names.inner(left));
            Lineage both = left.beside(right);
            refuseIf(
                    left.isIncremental() && right.isIncremental() && !(left.isAllSubtotals() && right.isAllSubtotals()),
                    PAIRS);
            refuseIf(
                    switch (join.type()) {
                        case INNER, SEMI -> false;
                        case LEFT, ANTI -> right.isIncremental();
                        case RIGHT -> left.isIncremental();
                        case FULL -> both.isIncremental();
                    },
                    ABSENCE);
            refuseIf(
                    (join.match() == Relation.Join.Match.ASOF && right.isIncremental())
                            || (join.match() == Relation.Join.Match.POSITIONAL && both.isIncremental()),
                    "%s JOIN would choose its match from each increment alone".formatted(join.match()));
            Stream<Expr> merged = join.match() == Relation.Join.Match.NATURAL
                    ? left.fields().stream()
                            .map(field -> Expr.Name.of(field.name()))
                            .filter(right::has)
                            .map(Expr.class::cast)
                    : join.using().stream().map(Expr.Name::of);
            Stream.concat(merged, Stream.ofNullable(join.on()))
                    .forEach(condition -> refuseIf(isSubtotal(condition, names.inner(both)), CONDITION));
            return both;
        }
    }
}
