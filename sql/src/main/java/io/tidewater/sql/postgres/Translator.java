package io.tidewater.sql.postgres;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.cache.Memo;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Parser;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import io.tidewater.sql.tree.SqlPrinter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Turns a confined query in PostgreSQL's dialect into one that means the same to DuckDB. Any thread may call, and calls block. */
public final class Translator {
    /** Names the pieces of materialized views in this dialect. Raise it in any release that changes what a rule computes. */
    private static final long EDITION = 3;

    private static final Pattern EXTREME = Pattern.compile("(?i)\\b(least|greatest)\\b");
    private static final Pattern INTERVAL = Pattern.compile("(?i)-|interval|\\b(age\\b|subtract|to_)");

    private static final int CACHED = 4_096;
    private static final int MAX_CACHED_CHARS = 1 << 10;
    private static final Pattern KEY = Pattern.compile("pg_key\\((\\$\\d)\\)");

    /** What a query's names stand for. */
    public interface Catalog {
        /** Empty for a CTE. */
        Optional<Table> table(String name);

        /** The dialect of the plain view whose definition this very object is. */
        default Optional<SqlDialect> dialectOfView(Query block) {
            return Optional.empty();
        }

        /** Whether the table or materialized view has a hidden {@code _sign}. */
        default boolean isSigned(String name) {
            return false;
        }

        /** Whether only the query's types are wanted, before its parameters have values. */
        boolean isDescribed();

        /** False for a materialized view's definition, whose columns other queries read. */
        boolean isShown();

        /** Whether the query defines a materialized view that exists already. */
        boolean isStored();

        /** Whether long operands are copied, as the pieces of a materialized view from before feature level 8 expect. */
        boolean copiesOperands();

        /** The translation calls only functions that all nodes of this level have. */
        int featureLevel();

        /** Throws DuckDB's error, if it has one for the translated query. */
        void requireValid(Query query);
    }

    /** What a table or a materialized view is to the translation. */
    public sealed interface Table {}

    /** The sets name the columns that are never null, and those of JSON that are {@code jsonb}. */
    public record Stored(List<ResultColumn> columns, Set<String> notNull, Set<String> jsonb) implements Table {
        public Stored(List<ResultColumn> columns, Set<String> notNull) {
            this(columns, notNull, Set.of());
        }
    }

    /** A materialized view in PostgreSQL's dialect, whose columns have their types there. */
    public record Defined(Query query, Catalog catalog) implements Table {}

    /**
     * A query in DuckDB's dialect.
     *
     * @param types see {@link ResultColumn#postgresType}. There are none unless the query is shown in PostgreSQL's dialect
     * @param parameterTypes by their numbers, if the query is only described
     */
    public record Translation(Query query, List<String> types, Map<Integer, String> parameterTypes) {}

    private final Engine engine;
    private final Parser parser;
    private final Memo<String, Expr> templates = new Memo<>(CACHED);
    private final Memo<String, List<ResultColumn>> bindings = new Memo<>(CACHED);

    public Translator(Engine engine) {
        this.engine = engine;
        this.parser = new Parser(engine);
    }

    /** 0 for a view in DuckDB's dialect, unless {@link Intervals#corrected} may change its pieces. It does not block. */
    public static long editionOf(String view) {
        return SqlDialect.of(view) == SqlDialect.POSTGRES
                        || (EXTREME.matcher(view).find()
                                && INTERVAL.matcher(view).find())
                ? EDITION
                : 0;
    }

    /** Whether this call or window is rewritten in DuckDB's dialect too, if it is of intervals. */
    public static boolean mayCorrect(Expr expr) {
        return Intervals.mayBeWrong(expr);
    }

    /** A translated query for its second plan, in which a sum of floats fails only if it overflows. */
    public static Query withExactChecks(Query translated) {
        return translated.rewriteExpressions(FloatAggregates::exact);
    }

    /** Whether this dialect has a rule for the function, be it one that DuckDB lacks. */
    public static boolean knows(String function) {
        return Overloads.has(function)
                || JsonbRules.knows(function)
                || RespelledCalls.knows(function)
                || function.equals(BareNames.UNQUOTED)
                || function.equals(SingleDraws.SIMPLE_CASE);
    }

    /**
     * @param dialect of the query itself. Its views have their own
     * @param targets the types that its columns are inserted as, or none if it is shown
     */
    public Translation translate(
            Query query, SqlDialect dialect, Catalog catalog, List<String> targets, Deadline deadline) {
        Terms terms = new Terms(
                probe -> bind(probe, deadline),
                template -> parse(template, deadline),
                catalog.isDescribed(),
                catalog.featureLevel());
        if (catalog.isShown()) {
            terms.noteSecondPlan();
        }
        if (catalog.copiesOperands()) {
            terms.noteCopiedOperands();
        }
        if (hasJsonb(query, catalog)) {
            terms.noteJsonb();
        }
        terms = catalog.isStored() ? terms.ofStoredMaterializedView() : terms;
        terms.noteMarksIn(query);
        if (catalog.isDescribed()) {
            // Each parameter learns its type, which then holds for all its uses.
            new SelectTranslator(terms, catalog, dialect, new DigitColumns()).translate(query, null);
        }
        DigitColumns digitColumns = new DigitColumns();
        SelectTranslator blocks = new SelectTranslator(terms, catalog, dialect, digitColumns);
        SelectTranslator.Block block = blocks.translate(query, null);
        if (digitColumns.startAdding()) {
            block = blocks.translate(query, null);
        }
        Query translated = targets.isEmpty() && catalog.isShown()
                ? ShownNumerics.of(block.query(), block.items(), terms, targets)
                : blocks.beforeStoring(block, targets);
        if (terms.lacksType()) {
            catalog.requireValid(translated);
            throw SqlErrors.notAsInPostgres("An operand whose type is unclear", "cast it");
        }
        boolean isTyped = dialect == SqlDialect.POSTGRES && targets.isEmpty() && catalog.isShown();
        return new Translation(
                translated,
                isTyped
                        ? block.columns().list().stream()
                                .map(column -> typeOf(column.value()))
                                .toList()
                        : List.of(),
                terms.parameterTypes());
    }

    private static boolean hasJsonb(Query query, Catalog catalog) {
        return query.allNodes().anyMatch(JsonbRules::isNamedBy)
                || query.blocks()
                        .flatMap(block -> block.body() instanceof Select select
                                ? select.from().nodes(Relation.Table.class)
                                : Stream.empty())
                        .anyMatch(table -> switch (catalog.table(table.name()).orElse(null)) {
                            case null -> false;
                            case Defined view -> hasJsonb(view.query(), view.catalog());
                            case Stored stored -> !stored.jsonb().isEmpty();
                        });
    }

    private static String typeOf(Term value) {
        return switch (value.kind()) {
            case UNKNOWN -> ResultColumn.UNKNOWN_TYPE;
            case INVALID -> "";
            default -> Terms.typeOf(value);
        };
    }

    /**
     * In a template, {@code pg_error(message)} fails. DuckDB's own {@code error} is volatile, and so cannot stand in a window's keys or within
     * TRY. A node of an earlier release lacks this operation of {@code pg_numeric}, and so fails for the same rows.
     */
    private static Expr withFailures(Expr template) {
        return template.rewrite(node -> Exprs.isCall(node, "pg_error")
                ? Expr.Call.of(
                        "pg_numeric", Expr.Literal.of("error"), node.children().getFirst(), Expr.Literal.of("0"))
                : node);
    }

    /**
     * In a template, {@code pg_key($n)} is a JSON key. DuckDB puts a key into a path without escaping it, so one with a special
     * character becomes a JSON pointer. Not all do, since a pointer takes digits for a place in an array.
     */
    private static String withKeys(String template) {
        return KEY.matcher(template)
                .replaceAll(key -> Matcher.quoteReplacement(
                        "CASE WHEN regexp_matches(KEY, '(?s)^([^$/].*)?[*\"\\\\]') THEN '/' || replace(replace(KEY, '~', '~0'), '/', '~1') ELSE KEY END"
                                .replace("KEY", key.group(1))));
    }

    private Expr parse(String template, Deadline deadline) {
        return templates.get(
                template,
                deadline,
                () -> withFailures(((Select) parser.parse("SELECT " + withKeys(template), deadline)
                                .body())
                        .items()
                        .getFirst()
                        .value()));
    }

    private List<ResultColumn> bind(Query probe, Deadline deadline) {
        String sql = SqlPrinter.print(probe);
        Supplier<List<ResultColumn>> binding = () -> {
            try {
                return engine.describe(new EngineStatement(sql, List.of(), Map.of()), deadline)
                        .columns();
            } catch (TidewaterException e) {
                if (!QueryErrors.isDueToSql(e)) {
                    throw e;
                }
                return List.of();
            }
        };
        return sql.length() > MAX_CACHED_CHARS ? binding.get() : bindings.get(sql, deadline, binding);
    }
}
