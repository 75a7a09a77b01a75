package io.tidewater.sql.plan;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.sql.postgres.Translator;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Expr.Call;
import io.tidewater.sql.tree.Expr.Cast;
import io.tidewater.sql.tree.Expr.Parameter;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import io.tidewater.sql.tree.SqlPrinter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * <em>Confines</em> a query: it may call only the listed functions, and all its calls of the clock get the same
 * reading.
 */
public final class FunctionAllowlist {
    private static final Expr TODAY = Cast.of(Parameter.NOW, "DATE");
    private static final Expr LOCAL_TIMESTAMP = Cast.of(Parameter.NOW, "TIMESTAMP");
    private static final Expr LOCAL_TIME = Cast.of(LOCAL_TIMESTAMP, "TIME");

    /** What SQL writes without parentheses, and so parses as a column. */
    private static final Map<String, Expr> CLOCK_WORDS = Map.of(
            "current_timestamp", Parameter.NOW,
            "current_date", TODAY,
            "current_time", Cast.of(Parameter.NOW, "TIMETZ"),
            "localtimestamp", LOCAL_TIMESTAMP,
            "localtime", LOCAL_TIME);

    private static final Map<String, Expr> CLOCK_FUNCTIONS = Map.of(
            "now", Parameter.NOW,
            "get_current_timestamp", Parameter.NOW,
            "transaction_timestamp", Parameter.NOW,
            "today", TODAY,
            "current_date", TODAY,
            "current_localtimestamp", LOCAL_TIMESTAMP,
            "current_localtime", LOCAL_TIME);

    /** These run the aggregate that their second argument names, so that must be a listed one, spelled out. */
    private static final Set<String> AGGREGATING_BY_NAME =
            Set.of("list_aggregate", "list_aggr", "array_aggregate", "array_aggr");

    private FunctionAllowlist() {}

    /** Whether a bare word of this name reads the clock, so that no column may have it. */
    public static boolean isClockWord(String name) {
        return CLOCK_WORDS.containsKey(Identifiers.fold(name));
    }

    static Query apply(Query query, SqlDialect dialect) {
        query.blocks().forEach(ExpansionLimit::check);
        Query named = withoutSchemas(keepNames(query));
        // The translator adds PostgreSQL's intervals rightly.
        return (dialect == SqlDialect.POSTGRES ? named : MixedIntervals.apply(named)).rewrite(block -> {
            if (block.body() instanceof Select select) {
                select.from().nodes(Relation.TableFunction.class).forEach(FunctionAllowlist::checkTableFunction);
            }
            return block.mapExpressions(
                    expr -> expr.rewrite(node -> isTranslated(node, dialect) ? node : confine(node)));
        });
    }

    /** Whether it calls a function that only PostgreSQL's dialect has. */
    private static boolean isTranslated(Expr node, SqlDialect dialect) {
        return dialect == SqlDialect.POSTGRES
                && node instanceof Call call
                && !Functions.exists(call.name())
                && Translator.knows(call.name());
    }

    /** Tables will go by their aliases alone, so {@code public.readings.wh} becomes {@code readings.wh}. */
    private static Query withoutSchemas(Query query) {
        if (query.allNodes().noneMatch(FunctionAllowlist::mayHaveSchema)) {
            return query;
        }
        List<Relation> relations = query.blocks()
                .flatMap(block ->
                        block.body() instanceof Select select ? select.from().nodes() : Stream.empty())
                .map(relation -> relation instanceof Relation.Table table
                        ? new Relation.Table(table.path(), table.alias().orNamed(table.name()))
                        : relation)
                .toList();
        Predicate<String> isRelation =
                name -> relations.stream().anyMatch(relation -> Identifiers.same(relation.aliasName(), name));
        return query.rewriteExpressions(node -> mayHaveSchema(node)
                        && node instanceof Expr.Name(List<String> path)
                        && !isRelation.test(path.getFirst())
                        && isRelation.test(path.get(1))
                ? new Expr.Name(path.subList(1, path.size()))
                : node);
    }

    private static boolean mayHaveSchema(Expr node) {
        return node instanceof Expr.Name(List<String> path)
                && path.size() > 2
                && (Relation.Table.isSchema(path.getFirst()) || Identifiers.same(path.getFirst(), "system"));
    }

    /** DuckDB names a column after its expression, so one that planning will change is named now. */
    private static Query keepNames(Query query) {
        Query named = query.body() instanceof Select select
                ? query.withBody(select.withItems(
                        select.items().stream().map(FunctionAllowlist::keepName).toList()))
                : query;
        return named.mapQueries(FunctionAllowlist::keepNames);
    }

    private static Item keepName(Item item) {
        Expr value = item.value();
        boolean changes = item.name().isEmpty()
                && value.contains(node -> node instanceof Parameter
                        || node instanceof Expr.Subquery
                        || (node instanceof Call call && !Functions.exists(call.name()))
                        || !confine(node).equals(node));
        return changes && !value.contains(Expr.Star.class::isInstance)
                ? new Item(value, SqlPrinter.display(value))
                : item;
    }

    private static Expr confine(Expr expr) {
        return switch (expr) {
            case Expr.Name(List<String> path)
            when path.size() == 1 -> CLOCK_WORDS.getOrDefault(Identifiers.fold(path.getFirst()), expr);
            case Expr.Window window -> {
                checkFunction(window.call());
                yield window;
            }
            case Call call -> confineCall(call);
            default -> expr;
        };
    }

    private static Expr confineCall(Call call) {
        int arity = call.arguments().size();
        Expr clock = CLOCK_FUNCTIONS.get(call.name());
        if (clock != null && arity == 0) {
            return clock;
        }
        if (call.name().equals("ago") && arity == 1) {
            return Call.of("-", Parameter.NOW, Cast.of(call.argument(0), "INTERVAL"));
        }
        if (call.name().equals("age") && arity == 1) {
            return Call.of("age", Cast.of(TODAY, "TIMESTAMP"), call.argument(0));
        }
        if (AGGREGATING_BY_NAME.contains(call.name()) && arity >= 2 && call.argument(1) instanceof Expr.Literal name) {
            checkFunction(Call.of(name.text().toLowerCase(Locale.ROOT)));
            return call;
        }
        checkFunction(call);
        return call;
    }

    private static void checkFunction(Call call) {
        if (!Functions.names().contains(call.name())) {
            throw SqlErrors.invalid(
                    "The function \"%s\" does not exist or is not allowed%s",
                    call.name(), NameSuggester.suggestion(call.name(), Functions.names()));
        }
    }

    private static void checkTableFunction(Relation.TableFunction function) {
        if (!Functions.TABLE_FUNCTIONS.contains(function.call().name())) {
            throw SqlErrors.invalid(
                    "The table function \"%s\" is not allowed; SQL reads tables, and cannot reach files or settings",
                    function.call().name());
        }
    }
}
