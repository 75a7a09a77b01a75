package io.tidewater.sql.plan;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.Engine;
import io.tidewater.spi.table.Deletion;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import io.tidewater.sql.tree.SqlPrinter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The condition of a DELETE or an ERASE, as one that depends on its row alone: parameters, the clock and subqueries have become constants. */
public final class DeletePlan {
    /** It is kept with the table's definition, and every read of the table runs it. */
    private static final int MAX_PREDICATE_CHARS = 256 << 10;

    /** Runs SELECTs at the statement's cuts. */
    public interface Subqueries {
        /** It also fails if the SELECT does not bind alone. */
        void requireOneColumn(ParsedSelect select);

        /** @param seesDeleted whether the rows that DELETEs have hidden in the statement's table count as live */
        void run(ParsedSelect select, boolean seesDeleted, Consumer<ColumnBatch> reader);
    }

    private final ParsedSelect statement;
    private final Arguments arguments;
    private final Map<String, Source> sources;
    private final Relation.Table table;
    private final Source.Table source;
    private final SubqueryConstants constants;
    private final Expr written;
    private final Expr condition;
    private boolean hasSeenDeleted;

    /** @param statement the query of the rows to delete, in DuckDB's dialect, which is known to bind */
    public DeletePlan(
            ParsedSelect statement,
            boolean erases,
            Map<String, Source> sources,
            Arguments arguments,
            Subqueries subqueries,
            Engine engine,
            Deadline deadline) {
        Query query = statement.query().withCtes(List.of());
        if (!(query.body() instanceof Select select
                && select.from() instanceof Relation.Table from
                && from.alias().equals(Relation.Alias.of(from.alias().name()))
                && query.equals(allOf(from, select.where())))) {
            throw SqlErrors.invalid(
                    "This statement takes one table and a WHERE. For other tables, write WHERE column IN (SELECT ...)");
        }
        BoundTypes types = new BoundTypes(engine, sources, deadline);
        this.statement = statement;
        this.arguments = arguments;
        this.sources = sources;
        this.table = from;
        Source own = Objects.requireNonNull(sources.get(from.name()));
        this.source = (Source.Table) own.showing(own.hidden());
        this.constants = new SubqueryConstants(statement, arguments, types, subqueries);
        this.written = Objects.requireNonNullElse(select.where(), Expr.Literal.of(true));
        Expr closed = (erases && !source.definition().deletions().isEmpty() ? seeingDeleted(written) : written)
                .rewrite(node -> switch (node) {
                    case Expr.Parameter parameter -> arguments.literal(parameter);
                    case Expr.Subquery subquery -> constants.replace(subquery);
                    default -> node;
                });
        this.condition = new Scope(List.of(from), Map.of(from.name(), source))
                .resolveAll(closed)
                .filter(Functions::isPerRow)
                .orElseThrow(() -> SqlErrors.invalid(
                        "The condition must name its columns, and cannot have random functions or lambdas"));
        requireRoomFor(predicate().length());
        if (types.dependsOnDay(allOf(table, condition))) {
            throw SqlErrors.invalid("The condition %s", BoundTypes.DEPENDS_ON_DAY);
        }
    }

    static void requireRoomFor(long chars) {
        if (chars > MAX_PREDICATE_CHARS) {
            throw new TidewaterException(
                    ErrorCode.TOO_LARGE,
                    String.format(
                            Locale.ROOT,
                            "With the values of its subqueries, the condition can have at most %,d characters",
                            MAX_PREDICATE_CHARS));
        }
    }

    /**
     * Gives one row about the rows that meet the condition as it was written: their count, the sum of the hashes of their partitions
     * and positions, and their last time or NULL. Only what could differ in a second run has become a constant.
     */
    public ParsedSelect survey() {
        Expr lastTime = source.fields().stream()
                .filter(field -> field.fieldId() == source.definition().timeFieldId())
                .<Expr>map(time -> Expr.Call.of("max", nameOf(time)))
                .findFirst()
                .orElse(Expr.Literal.NULL);
        Expr hash = Expr.Call.of("hash", nameOf(Column.PARTITION), nameOf(Column.POSITION));
        List<Item> items = Stream.of(Expr.Call.of("count_star"), Expr.Call.of("sum", hash), lastTime)
                .map(Item::of)
                .toList();
        Expr repeatable =
                written.rewrite(node -> node instanceof Expr.Subquery subquery && constants.mayVary(subquery.query())
                        ? constants.replace(subquery)
                        : node);
        return statement.with(constants
                .withViews(Query.of(Select.of(items, table, repeatable)))
                .rewriteExpressions(
                        node -> node.equals(Expr.Parameter.NOW) ? arguments.literal(Expr.Parameter.NOW) : node));
    }

    /** The query of the rows that meet the {@link #predicate}, for the filters that it implies. */
    public ParsedSelect closed() {
        return statement.with(allOf(table, condition));
    }

    /** Whether a subquery has seen rows that a SELECT does not. */
    public boolean hasSeenDeleted() {
        return hasSeenDeleted;
    }

    /** As a {@link Deletion} has it. Each column keeps the type that it has now, even if it is widened. */
    public String predicate() {
        return SqlPrinter.print(neverFailing(condition.rewrite(node -> node instanceof Expr.Name name
                ? Expr.Cast.of(
                        Expr.Name.of(Deletion.nameOf(fieldOf(name).fieldId())),
                        fieldOf(name).type().toString())
                : node)));
    }

    public List<Integer> fieldIds() {
        return condition
                .nodes(Expr.Name.class)
                .map(name -> fieldOf(name).fieldId())
                .distinct()
                .toList();
    }

    private Column fieldOf(Expr.Name name) {
        return source.fields().stream()
                .filter(field -> field.name().equals(name.path().getLast()))
                .findFirst()
                .orElseThrow();
    }

    private Expr nameOf(Column column) {
        return Expr.Name.of(table.alias().name(), column.name());
    }

    private static Query allOf(Relation.Table from, @Nullable Expr where) {
        return Query.of(Select.of(List.of(Item.of(Expr.Star.ALL)), from, where));
    }

    /** An ERASE takes deleted rows too, so a subquery that picks the rows to erase from the table itself must see those. */
    private Expr seeingDeleted(Expr node) {
        if (isJunction(node)) {
            return node.mapChildren(this::seeingDeleted);
        }
        if (node instanceof Expr.Subquery in && in.value() != null && in.comparison() == Operator.EQUAL) {
            return pickedBy(in.value(), in.query()).orElse(node);
        }
        for (int side = 0; side < 2 && Exprs.isOperation(node, Operator.EQUAL); side++) {
            if (node.children().get(side) instanceof Expr.Subquery one && one.form() == Expr.Subquery.Form.SCALAR) {
                return pickedBy(node.children().get(1 - side), one.query()).orElse(node);
            }
        }
        return node;
    }

    /** Empty unless more rows of the table can only give the query more values. */
    private Optional<Expr> pickedBy(Expr value, Query query) {
        Query whole = constants.withViews(query);
        boolean readsTable = SubqueryConstants.tablesOf(whole)
                .anyMatch(name -> sources.get(name) instanceof Source.Table read
                        && read.definition().id() == source.definition().id());
        if (!readsTable || constants.mayVary(query) || !whole.blocks().allMatch(DeletePlan::onlyGrows)) {
            return Optional.empty();
        }
        hasSeenDeleted = true;
        return Optional.of(constants.inWithDeleted(value, query));
    }

    /** Whether the block has one of the forms that lose no row when its tables and the queries inside it gain some. */
    private static boolean onlyGrows(Query block) {
        return switch (block.body()) {
            case Query.SetOperation set ->
                set.operator().startsWith("UNION") || set.operator().startsWith("INTERSECT");
            case Select select ->
                select.from().nodes().allMatch(DeletePlan::keepsRows)
                        && (select.where() == null || staysTrue(select.where()))
                        && block.withBody(select.withWhere(null)).expressions().stream()
                                .allMatch(DeletePlan::ignoresOtherRows);
        };
    }

    private static boolean keepsRows(Relation relation) {
        return switch (relation) {
            case Relation.Table _, Relation.Derived _, Relation.Values _, Relation.TableFunction _, Relation.None _ ->
                true;
            case Relation.Join join ->
                switch (join.match()) {
                    case REGULAR, CROSS, NATURAL ->
                        join.type() == Relation.Join.Type.INNER || join.type() == Relation.Join.Type.SEMI;
                    default -> false;
                };
            default -> false;
        };
    }

    private static boolean staysTrue(Expr filter) {
        if (isJunction(filter)) {
            return filter.children().stream().allMatch(DeletePlan::staysTrue);
        }
        return (filter instanceof Expr.Subquery subquery && subquery.form() != Expr.Subquery.Form.SCALAR)
                ? filter.children().stream().allMatch(DeletePlan::ignoresOtherRows)
                : ignoresOtherRows(filter);
    }

    private static boolean ignoresOtherRows(Expr expr) {
        return !expr.contains(node -> node instanceof Expr.Subquery || Functions.isAggregate(node));
    }

    private static boolean isJunction(Expr node) {
        return Exprs.isOperation(node, Operator.AND) || Exprs.isOperation(node, Operator.OR);
    }

    /**
     * A WHERE skips an operand of AND or OR on rows that another has decided, in an order that can change. Here one that fails is
     * NULL, so the result is the same in any order.
     */
    private static Expr neverFailing(Expr condition) {
        return Operator.TRY.of(Expr.Cast.of(guarded(condition), "BOOLEAN"));
    }

    private static Expr guarded(Expr given) {
        // The user's own TRY is NULL if any part of it fails.
        if (Exprs.isOperation(given, Operator.TRY)) {
            return given;
        }
        Expr node = given.mapChildren(DeletePlan::guarded);
        if (isJunction(node)) {
            return node.mapChildren(Operator.TRY::of);
        }
        if (node instanceof Expr.Operation(Operator operator, List<Expr> operands)
                && (operator == Operator.IN || operator == Operator.NOT_IN)) {
            return withGuardedValue(operator, operands.getFirst(), operands.subList(1, operands.size()));
        }
        // TRY does not take it.
        return Exprs.isCall(node, "error") ? Expr.Literal.NULL : node;
    }

    /**
     * DuckDB turns a list of constants into a join, and computes its key for every row, outside any TRY. The key includes the cast
     * to the list's type, so the value is made NULL wherever comparing it with that type would fail.
     */
    private static Expr withGuardedValue(Operator operator, Expr value, List<Expr> list) {
        Expr key = value;
        if (namesColumn(value) && list.stream().noneMatch(DeletePlan::namesColumn)) {
            Map<Object, Expr> byType = new LinkedHashMap<>();
            list.forEach(constant -> byType.putIfAbsent(typeKeyOf(constant), constant));
            Expr ofListType = new Expr.Operation(Operator.COALESCE, List.copyOf(byType.values()));
            Expr tried = Operator.TRY.of(value);
            Expr fails = Operator.IS_NULL.of(Operator.TRY.of(Operator.DISTINCT_FROM.of(tried, ofListType)));
            key = Operator.CASE.of(fails, Expr.Literal.NULL, tried);
        }
        return new Expr.Operation(
                operator, Stream.concat(Stream.of(key), list.stream()).toList());
    }

    /** Constants with equal keys have the same type. */
    private static Object typeKeyOf(Expr constant) {
        return switch (constant) {
            case Expr.Cast cast -> cast.type();
            case Expr.Literal literal when literal.kind() == Expr.Literal.Kind.STRING -> literal.kind();
            default -> constant;
        };
    }

    private static boolean namesColumn(Expr expr) {
        return expr.contains(Expr.Name.class::isInstance);
    }
}
