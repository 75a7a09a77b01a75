package io.tidewater.sql.tree;

import io.tidewater.core.schema.Identifiers;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Prints a tree as SQL. Names and strings are quoted, and every operation is in parentheses. */
public final class SqlPrinter {
    /** The longest SQL that is handed to the engine. Rewriting can repeat parts of a statement, so this bounds it. */
    private static final int MAX_CHARS = 16 << 20;

    private static final Pattern SYMBOL = Pattern.compile("(?!.*(--|/\\*))[-+*/%&|^~!@<>=]+");
    private static final Pattern PLAIN_NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_]*");
    private static final Set<String> PREFIX_SYMBOLS = Set.of("-", "+", "~", "@");
    private static final Expr OPEN_BOUND = Expr.Call.of("list_value");

    private final StringBuilder out = new StringBuilder();
    private final boolean forDisplay;

    private SqlPrinter(boolean forDisplay) {
        this.forDisplay = forDisplay;
    }

    public static String print(Query query) {
        return new SqlPrinter(false).query(query).out.toString();
    }

    public static String print(Expr expr) {
        return new SqlPrinter(false).expr(expr).out.toString();
    }

    /** For people, not for the engine: plain names are left unquoted even if they are keywords. */
    public static String display(Expr expr) {
        return new SqlPrinter(true).expr(expr).out.toString();
    }

    private SqlPrinter query(Query query) {
        if (!query.ctes().isEmpty()) {
            text(query.ctes().stream().anyMatch(Query.Cte::recursive) ? "WITH RECURSIVE " : "WITH ");
            list(query.ctes(), this::cte).text(" ");
        }
        switch (query.body()) {
            case Select select -> select(select);
            case Query.SetOperation(String operator, List<Query> parts) ->
                separated(parts, " " + operator + " ", this::nested);
        }
        orderBy(query.orderBy());
        Query.Limit limit = query.limit();
        if (limit.count() != null) {
            text(" LIMIT (").expr(limit.count()).text(limit.percent() ? ")%" : ")");
        }
        return clause(" OFFSET ", limit.offset());
    }

    private SqlPrinter nested(Query query) {
        return text("(").query(query).text(")");
    }

    private void cte(Query.Cte cte) {
        name(cte.name()).columnList(cte.columns()).text(" AS " + cte.materialization());
        nested(cte.query());
    }

    private void select(Select select) {
        text("SELECT ");
        List<Expr> distinctOn = select.distinctOn();
        if (distinctOn != null) {
            text("DISTINCT ");
            if (!distinctOn.isEmpty()) {
                text("ON ").tuple(distinctOn).text(" ");
            }
        }
        list(select.items(), this::item);
        if (!(select.from() instanceof Relation.None)) {
            text(" FROM ").relation(select.from());
        }
        clause(" WHERE ", select.where());
        groupBy(select.groupBy());
        clause(" HAVING ", select.having()).clause(" QUALIFY ", select.qualify());
        text(select.sample().isEmpty() ? "" : " USING SAMPLE " + select.sample());
    }

    private void groupBy(Select.GroupBy groupBy) {
        if (groupBy.all()) {
            text(" GROUP BY ALL");
        } else if (groupBy.isPlain() && !groupBy.keys().isEmpty()) {
            text(" GROUP BY ").list(groupBy.keys(), this::expr);
        } else if (groupBy.isPresent()) {
            text(" GROUP BY GROUPING SETS (")
                    .list(
                            groupBy.sets(),
                            set -> tuple(set.stream().map(groupBy.keys()::get).toList()))
                    .text(")");
        }
    }

    private SqlPrinter orderBy(List<Order> keys) {
        return text(keys.isEmpty() ? "" : " ORDER BY ")
                .list(
                        keys,
                        key -> expr(key.value())
                                .text(key.descending() ? " DESC" : "")
                                .text(key.nullsFirst() ? " NULLS FIRST" : ""));
    }

    private SqlPrinter relation(Relation relation) {
        return switch (relation) {
            case Relation.None _ -> this;
            case Relation.Table table ->
                separated(table.path(), ".", this::name).alias(table.alias());
            case Relation.Derived derived -> nested(derived.query()).alias(derived.alias());
            case Relation.Values values ->
                text("(VALUES ").list(values.rows(), this::tuple).text(")").alias(values.alias());
            case Relation.TableFunction function ->
                call(function.call(), "")
                        .text(function.withOrdinality() ? " WITH ORDINALITY" : "")
                        .alias(function.alias());
            case Relation.Join join -> join(join);
            case Relation.Pivot pivot -> pivot(pivot);
        };
    }

    private SqlPrinter join(Relation.Join join) {
        String words = switch (join.match()) {
            case REGULAR -> join.type().name();
            case CROSS, POSITIONAL -> join.match().name();
            case NATURAL, ASOF -> join.match() + " " + join.type();
        };
        text("(").relation(join.left()).text(" " + words + " JOIN ");
        // After a join without a condition, a pivot would take the whole join.
        boolean isPivot = join.right() instanceof Relation.Pivot;
        text(isPivot ? "(" : "").relation(join.right()).text(isPivot ? ")" : "");
        clause(" ON ", join.on()).text(join.using().isEmpty() ? "" : " USING ");
        return columnList(join.using()).text(")");
    }

    private SqlPrinter pivot(Relation.Pivot pivot) {
        relation(pivot.source());
        if (pivot.valueNames().isEmpty()) {
            text(" PIVOT (").list(pivot.aggregates(), this::item);
        } else {
            text(pivot.includeNulls() ? " UNPIVOT INCLUDE NULLS (" : " UNPIVOT (")
                    .columnList(pivot.valueNames());
        }
        text(" FOR ")
                .separated(
                        pivot.axes(),
                        " ",
                        axis -> tuple(axis.keys())
                                .text(" IN (")
                                .list(axis.entries(), this::item)
                                .text(")"));
        text(pivot.groups().isEmpty() ? "" : " GROUP BY ").list(pivot.groups(), this::name);
        return text(")").alias(pivot.alias());
    }

    private SqlPrinter alias(Relation.Alias alias) {
        if (!alias.name().isEmpty()) {
            text(" AS ").name(alias.name()).columnList(alias.columns());
        }
        return text(alias.sample().isEmpty() ? "" : " TABLESAMPLE " + alias.sample());
    }

    private SqlPrinter expr(Expr expr) {
        return switch (expr) {
            case Expr.Name name -> separated(name.path(), ".", this::name);
            case Expr.Positional positional -> text("#" + positional.index());
            case Expr.Literal literal -> literal(literal);
            case Expr.Parameter parameter ->
                text(parameter.equals(Expr.Parameter.NOW) ? "now()" : "$" + parameter.number());
            case Expr.Cast cast ->
                text(cast.orNull() ? "TRY_CAST(" : "CAST(").expr(cast.value()).text(" AS " + cast.type() + ")");
            case Expr.Collate collate ->
                text("(")
                        .expr(collate.value())
                        .text(" COLLATE ")
                        .name(collate.collation())
                        .text(")");
            case Expr.Let(Expr value, Expr body) ->
                expr(Expr.Call.of(
                        "list_extract",
                        Expr.Call.of(
                                "list_transform",
                                Expr.Call.of("list_value", value),
                                Operator.LAMBDA.of(Expr.Let.VALUE, body)),
                        Expr.Literal.of(1)));
            case Expr.Operation operation -> operation(operation.operator(), operation.operands());
            case Expr.Call call -> isOperator(call) ? operator(call) : call(call, "");
            case Expr.Window window -> window(window);
            case Expr.Subquery subquery -> subquery(subquery);
            case Expr.Star star -> star(star);
        };
    }

    private SqlPrinter literal(Expr.Literal literal) {
        String quoted = "'" + literal.text().replace("'", "''") + "'";
        return text(
                switch (literal.kind()) {
                    case NULL_LITERAL, BOOLEAN, INTEGER, NUMERIC -> literal.text();
                    // The engine takes its SQL as a C string, which would end at a zero.
                    case STRING ->
                        quoted.indexOf(0) < 0 ? quoted : "concat(" + quoted.replace("\0", "', chr(0), '") + ")";
                    case HEX -> "X" + quoted;
                    case BIT -> "B" + quoted;
                });
    }

    private SqlPrinter operation(Operator operator, List<Expr> operands) {
        String symbol = operator.symbol();
        if (operands.isEmpty()) {
            return text(operator == Operator.ARRAY ? "(ARRAY[])" : symbol + "()");
        }
        Expr first = operands.getFirst();
        List<Expr> rest = operands.subList(1, operands.size());
        return switch (operator) {
            case NOT -> text("(NOT ").expr(first).text(")");
            case IS_NULL, IS_NOT_NULL -> text("(").expr(first).text(" " + symbol + ")");
            case IN, NOT_IN ->
                text("(").expr(first).text(" " + symbol + " ").tuple(rest).text(")");
            case BETWEEN ->
                text("(")
                        .expr(first)
                        .text(" BETWEEN ")
                        .separated(rest, " AND ", this::expr)
                        .text(")");
            case CASE -> caseOf(operands);
            case COALESCE, TRY, GROUPING, UNPACK -> text(symbol).tuple(operands);
            case ARRAY -> text("(ARRAY[").list(operands, this::expr).text("])");
            case ELEMENT -> subject(first).text("[").expr(operands.getLast()).text("]");
            case SLICE -> slice(first, rest);
            case FIELD -> tuple(List.of(first)).text(".").name(((Expr.Literal) operands.getLast()).text());
            case LAMBDA ->
                text("lambda ")
                        .list(first instanceof Expr.Call row ? row.children() : List.of(first), this::expr)
                        .text(": ")
                        .expr(operands.getLast());
            default ->
                text("(").separated(operands, " " + symbol + " ", this::expr).text(")");
        };
    }

    private SqlPrinter subject(Expr subject) {
        return subject instanceof Expr.Name || subject instanceof Expr.Call ? expr(subject) : tuple(List.of(subject));
    }

    private SqlPrinter slice(Expr subject, List<Expr> bounds) {
        subject(subject).text("[");
        for (int index = 0; index < bounds.size(); index++) {
            text(index == 0 ? "" : ":");
            if (!bounds.get(index).equals(OPEN_BOUND)) {
                expr(bounds.get(index));
            } else if (index == 1 && bounds.size() == 3) {
                text("-");
            }
        }
        return text("]");
    }

    private SqlPrinter caseOf(List<Expr> operands) {
        text("CASE");
        for (int index = 0; index + 1 < operands.size(); index += 2) {
            clause(" WHEN ", operands.get(index)).clause(" THEN ", operands.get(index + 1));
        }
        return clause(" ELSE ", operands.getLast()).text(" END");
    }

    private static boolean isOperator(Expr.Call call) {
        int arity = call.arguments().size();
        return (arity == 2 && SYMBOL.matcher(call.name()).matches())
                || (arity == 1 && PREFIX_SYMBOLS.contains(call.name()));
    }

    private SqlPrinter operator(Expr.Call call) {
        return call.arguments().size() == 1
                ? text("(" + call.name() + "(").expr(call.argument(0)).text("))")
                : text("(")
                        .expr(call.argument(0))
                        .text(" " + call.name() + " ")
                        .expr(call.argument(1))
                        .text(")");
    }

    private SqlPrinter call(Expr.Call call, String nulls) {
        name(call.name()).text(call.distinct() ? "(DISTINCT " : "(");
        list(call.arguments(), argument -> {
            if (!argument.name().isEmpty()) {
                name(argument.name()).text(" := ");
            }
            expr(argument.value());
        });
        orderBy(call.orderBy()).text(nulls.isEmpty() ? ")" : " " + nulls + ")");
        return call.filter() == null
                ? this
                : clause(" FILTER (WHERE ", call.filter()).text(")");
    }

    private SqlPrinter window(Expr.Window window) {
        call(window.call(), window.nulls()).text(" OVER (");
        text(window.partitionBy().isEmpty() ? "" : "PARTITION BY ").list(window.partitionBy(), this::expr);
        orderBy(window.orderBy());
        Expr.Frame frame = window.frame();
        if (!frame.equals(Expr.Frame.DEFAULT)) {
            text(" " + frame.unit() + " BETWEEN")
                    .separated(
                            List.of(frame.start(), frame.end()),
                            " AND",
                            bound -> clause(" ", bound.distance()).text(" " + bound.words()))
                    .text(" EXCLUDE " + frame.exclusion());
        }
        return text(")");
    }

    private SqlPrinter subquery(Expr.Subquery subquery) {
        if (subquery.value() != null && subquery.comparison() != null) {
            return text("(")
                    .expr(subquery.value())
                    .text(" " + subquery.comparison().symbol() + " ANY")
                    .nested(subquery.query())
                    .text(")");
        }
        return text(subquery.form() == Expr.Subquery.Form.EXISTS ? "EXISTS" : "")
                .nested(subquery.query());
    }

    private SqlPrinter star(Expr.Star star) {
        if (star.pattern() != null) {
            return text("COLUMNS(").expr(star.pattern()).text(")");
        }
        text(star.columns() ? "COLUMNS(" : "");
        if (!star.relation().isEmpty()) {
            name(star.relation()).text(".");
        }
        text("*");
        optionalList(" EXCLUDE ", star.exclude(), this::expr);
        optionalList(" REPLACE ", star.replace(), this::item);
        optionalList(" RENAME ", star.rename(), this::item);
        return text(star.columns() ? ")" : "");
    }

    private void item(Item item) {
        expr(item.value());
        if (!item.name().isEmpty()) {
            text(" AS ").name(item.name());
        }
    }

    private SqlPrinter clause(String words, @Nullable Expr value) {
        return value == null ? this : text(words).expr(value);
    }

    private SqlPrinter tuple(List<Expr> values) {
        return text("(").list(values, this::expr).text(")");
    }

    private SqlPrinter columnList(List<String> names) {
        return optionalList("", names, this::name);
    }

    private <T> SqlPrinter optionalList(String words, List<T> values, Consumer<T> printer) {
        return values.isEmpty() ? this : text(words + "(").list(values, printer).text(")");
    }

    private <T> SqlPrinter list(List<T> values, Consumer<T> printer) {
        return separated(values, ", ", printer);
    }

    private <T> SqlPrinter separated(List<T> values, String separator, Consumer<T> printer) {
        for (int index = 0; index < values.size(); index++) {
            text(index == 0 ? "" : separator);
            printer.accept(values.get(index));
        }
        return this;
    }

    private SqlPrinter name(String name) {
        return text(forDisplay && PLAIN_NAME.matcher(name).matches() ? name : Identifiers.quote(name));
    }

    private SqlPrinter text(String text) {
        if (out.append(text).length() > MAX_CHARS) {
            throw SqlErrors.invalid(
                    "The statement is too large: with its parameters it passes %s MiB", MAX_CHARS >> 20);
        }
        return this;
    }
}
