package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a statement's conditions may move into the view that it reads. There they also meet the rows that the view leaves out, so
 * one that can fail would tell of those. Only a comparison of a column with constants cannot, if it needs no cast of the column that can.
 *
 * @param columns those of the view
 */
public record HarmlessReads(List<ResultColumn> columns, List<@Nullable Object> parameters) {
    public boolean include(ParsedSelect statement) {
        Query query = statement.query();
        return query.blocks().count() == 1
                && query.body() instanceof Select select
                && select.from() instanceof Relation.Table table
                && table.alias().columns().isEmpty()
                && select.having() == null
                && select.qualify() == null
                && (select.where() == null || isHarmless(select.where()));
    }

    private boolean isHarmless(Expr condition) {
        if (!(condition instanceof Expr.Operation(Operator operator, List<Expr> operands))) {
            return false;
        }
        return switch (operator) {
            case AND, OR, NOT -> operands.stream().allMatch(this::isHarmless);
            case EQUAL, NOT_EQUAL, LESS, AT_MOST, GREATER, AT_LEAST, IN, NOT_IN, BETWEEN, IS_NULL, IS_NOT_NULL ->
                operands.getFirst() instanceof Expr.Name(List<String> path)
                        && path.size() == 1
                        && columns.stream()
                                .anyMatch(column -> Identifiers.same(column.name(), path.getFirst())
                                        && operands.stream().skip(1).allMatch(value -> suits(value, column.sqlType())));
            default -> false;
        };
    }

    private boolean suits(Expr value, String type) {
        return switch (type) {
            case "TEXT" -> isString(value);
            case "INTEGER", "BIGINT" -> isWhole(value);
            case "BOOLEAN", "REAL", "DOUBLE", "DATE", "TIMESTAMP", "TIMESTAMPTZ" ->
                !value.contains(node -> node instanceof Expr.Name
                        || node instanceof Expr.Star
                        || node instanceof Expr.Positional
                        || Functions.isVolatile(node)
                        || givesNanoseconds(node));
            default -> false;
        };
    }

    /** Their range is too small for some times. */
    private static boolean givesNanoseconds(Expr node) {
        String name = node instanceof Expr.Cast cast ? cast.type() : node instanceof Expr.Call call ? call.name() : "";
        return name.toLowerCase(Locale.ROOT).matches(".*(_ns|strptime).*");
    }

    private boolean isString(Expr value) {
        return (value instanceof Expr.Literal literal && literal.kind() == Expr.Literal.Kind.STRING)
                || valueOf(value) instanceof String;
    }

    private boolean isWhole(Expr value) {
        return switch (value) {
            case Expr.Literal literal -> literal.text().matches("-?\\d{1,18}");
            case Expr.Cast cast ->
                cast.type().matches("(?i)(small|big)?int(eger|[248])?") && valueOf(cast.value()) != null;
            default -> valueOf(value) instanceof Long || valueOf(value) instanceof Integer;
        };
    }

    private @Nullable Object valueOf(Expr value) {
        return value instanceof Expr.Parameter(int number) && number >= 1 && number <= parameters.size()
                ? parameters.get(number - 1)
                : null;
    }
}
