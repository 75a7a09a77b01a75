package io.tidewater.sql.plan;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Results;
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
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The condition of a DELETE or an ERASE, as one that depends on its row alone: parameters, the clock and subqueries have become constants. */
public final class DeletePlan {
    /** It is kept with the table's definition, and every read of the table runs it. */
    private static final int MAX_PREDICATE_CHARS = 256 << 10;

    /** Runs a SELECT at the DELETE's cuts. */
    public interface Subqueries {
        Input.Batches run(ParsedSelect select);
    }

    private final ParsedSelect statement;
    private final Relation.Table table;
    private final Source.Table source;
    private final Expr condition;

    /** @param statement the query of the rows to delete, in DuckDB's dialect, which is known to bind */
    public DeletePlan(ParsedSelect statement, Map<String, Source> sources, Arguments arguments, Subqueries subqueries) {
        Query query = statement
                .query()
                .rewriteExpressions(
                        node -> node instanceof Expr.Parameter parameter ? arguments.literal(parameter) : node);
        if (!(query.body() instanceof Select select
                && select.from() instanceof Relation.Table from
                && from.alias().equals(Relation.Alias.of(from.alias().name()))
                && query.equals(Query.of(Select.of(List.of(Item.of(Expr.Star.ALL)), from, select.where()))))) {
            throw SqlErrors.invalid(
                    "This statement takes one table and a WHERE. For other tables, write WHERE column IN (SELECT ...)");
        }
        this.statement = statement;
        this.table = from;
        Source own = Objects.requireNonNull(sources.get(from.name()));
        this.source = (Source.Table) own.showing(own.hidden());
        Expr closed = Objects.requireNonNullElse(select.where(), Expr.Literal.of(true))
                .rewrite(node -> node instanceof Expr.Subquery subquery ? evaluate(subquery, subqueries) : node);
        this.condition = new Scope(List.of(from), Map.of(from.name(), source))
                .resolveAll(closed)
                .filter(Functions::isPerRow)
                .orElseThrow(() -> SqlErrors.invalid(
                        "The condition must name its columns, and cannot have random functions or lambdas"));
        if (predicate().length() > MAX_PREDICATE_CHARS) {
            throw tooLarge();
        }
    }

    public static TidewaterException tooLarge() {
        return new TidewaterException(
                ErrorCode.TOO_LARGE,
                "With the values of its subqueries, the condition can have at most %,d characters"
                        .formatted(MAX_PREDICATE_CHARS));
    }

    /** Gives one row: how many rows meet the condition, how many of those meet the {@link #predicate}, and their last time or NULL. */
    public ParsedSelect survey() {
        Expr.Call count = Expr.Call.of("count_star");
        Expr lastTime = source.fields().stream()
                .filter(field -> field.fieldId() == source.definition().timeFieldId())
                .<Expr>map(
                        time -> Expr.Call.of("max", Expr.Name.of(table.alias().name(), time.name())))
                .findFirst()
                .orElse(Expr.Literal.NULL);
        List<Item> items = Stream.of(count, count.withFilter(neverFailing(condition)), lastTime)
                .map(Item::of)
                .toList();
        return statement.with(Query.of(Select.of(items, table, condition)));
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

    /**
     * A WHERE skips an operand of AND or OR on rows that another has decided, in an order that can change. Here one that fails is
     * NULL, so the result is the same in any order.
     */
    private static Expr neverFailing(Expr condition) {
        return Operator.TRY.of(Expr.Cast.of(
                condition.rewrite(node -> {
                    if (Exprs.isOperation(node, Operator.AND) || Exprs.isOperation(node, Operator.OR)) {
                        return node.mapChildren(Operator.TRY::of);
                    }
                    if (node instanceof Expr.Operation(Operator operator, List<Expr> operands)
                            && (operator == Operator.IN || operator == Operator.NOT_IN)) {
                        return withGuardedValue(operator, operands.getFirst(), operands.subList(1, operands.size()));
                    }
                    // TRY does not take it.
                    return Exprs.isCall(node, "error") ? Expr.Literal.NULL : node;
                }),
                "BOOLEAN"));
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

    private Expr evaluate(Expr.Subquery subquery, Subqueries subqueries) {
        Expr value = subquery.value();
        Operator comparison = subquery.comparison();
        if (value == null || comparison == null) {
            return constantsOf(Query.of(Select.of(List.of(Item.of(subquery)), new Relation.None(), null)), subqueries)
                    .getFirst();
        }
        List<Expr> constants = constantsOf(subquery.query(), subqueries);
        if (constants.size() <= 1) {
            return constants.isEmpty() ? Expr.Literal.of(false) : comparison.of(value, constants.getFirst());
        }
        return comparison == Operator.EQUAL
                ? new Expr.Operation(
                        Operator.IN,
                        Stream.concat(Stream.of(value), constants.stream()).toList())
                : new Expr.Operation(
                        Operator.OR,
                        constants.stream()
                                .<Expr>map(constant -> comparison.of(value, constant))
                                .toList());
    }

    /** One for each distinct row. */
    private List<Expr> constantsOf(Query query, Subqueries subqueries) {
        Input.Batches rows = subqueries.run(statement.with(query));
        if (rows.columns().size() > 1) {
            throw SqlErrors.invalid("A subquery must give one column");
        }
        String type = rows.columns().getFirst().sqlType();
        return Results.rowsOf(rows.batches()).stream()
                .map(row -> new Arguments(row, 1, Instant.EPOCH).literal(new Expr.Parameter(1)))
                .map(value -> value.equals(Expr.Literal.NULL) ? value : Expr.Cast.of(value, type))
                .distinct()
                .toList();
    }
}
