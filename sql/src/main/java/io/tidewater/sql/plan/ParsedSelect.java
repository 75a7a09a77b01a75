package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.sql.postgres.Translator;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A confined SELECT, before any catalog is asked. Every relation in it has a generated name, with the user's as its
 * alias. DuckDB would take an unknown name for a file or one of its own views, so it never sees one that a user chose.
 */
public final class ParsedSelect {
    /** Each is a scan of its own, across the cluster. */
    private static final int MAX_TABLE_REFERENCES = 100;

    private final Map<String, List<String>> references = new LinkedHashMap<>();
    private final Set<Integer> shapingParameters = new TreeSet<>();
    private final Set<String> sealedReferences = new HashSet<>();
    private final Query written;
    private final SqlDialect dialect;
    /** By the identity of their blocks. */
    private final IdentityHashMap<Query, SqlDialect> viewDialects = new IdentityHashMap<>();

    private final Views views;
    private final List<Query> writtenViews = new ArrayList<>();
    private final Map<String, Query> plainViews = new LinkedHashMap<>();
    private final List<Query.Cte> hoistedViews = new ArrayList<>();
    private final ClockWords clockWords;
    private final Query query;
    private final int parameterCount;
    private final boolean joins;
    private final boolean makesDates;
    private final boolean makesRows;
    private final boolean hasScaledText;
    private final IntervalCalls intervalCalls;
    private final boolean pivotsEstimate;
    private final boolean remembered;
    private final List<String> postgresTypes;
    private final Map<Integer, String> parameterTypes = new HashMap<>();
    private int cteCount;
    private boolean isWithinSealed;

    /** What a name in FROM stands for, if it is a view that becomes part of the statement. */
    public interface Views {
        Optional<View> find(List<String> path, boolean isWithinSealed);
    }

    /** @param isSealed whether the reader needs no right on what it names */
    public record View(ParsedSelect select, boolean isSealed) {}

    /** A statement that is run once. */
    public ParsedSelect(Query written, SqlDialect dialect) {
        this(written, dialect, false);
    }

    ParsedSelect(Query written, SqlDialect dialect, boolean remembered) {
        this(written, dialect, remembered, (_, _) -> Optional.empty(), 0);
    }

    /** One part of a statement that has so many parameters. It takes all their values. */
    public static ParsedSelect ofPart(Query written, SqlDialect dialect, int parameterCount) {
        return new ParsedSelect(written, dialect, false, (_, _) -> Optional.empty(), parameterCount);
    }

    /** The highest parameter's number. */
    public static int parameterCountOf(Query query) {
        return parameters(query.allNodes()).max(Integer::compare).orElse(0);
    }

    private ParsedSelect(Query written, SqlDialect dialect, boolean remembered, Views views, int leastParameterCount) {
        this.written = written;
        this.dialect = dialect;
        this.views = views;
        postgresTypes = List.of();
        this.remembered = remembered;
        Query renamed = rename(FunctionAllowlist.apply(written, dialect), Map.of(), true);
        query = renamed.withCtes(
                Stream.concat(hoistedViews.stream(), renamed.ctes().stream()).toList());
        clockWords = ClockWords.in(written, dialect, writtenViews);
        if (references.size() > MAX_TABLE_REFERENCES) {
            throw SqlErrors.invalid("A statement can name tables at most %s times", MAX_TABLE_REFERENCES);
        }
        parameterCount = Math.max(leastParameterCount, parameterCountOf(query));
        joins = query.blocks()
                .anyMatch(block -> block.body() instanceof Select select && select.from() instanceof Relation.Join);
        makesDates = query.allNodes().anyMatch(TextParameters::makesDate);
        makesRows = query.allNodes().anyMatch(TextParameters::makesRow);
        hasScaledText = query.allNodes().anyMatch(ScaledText::is);
        intervalCalls = IntervalCalls.in(query);
        pivotsEstimate = query.blocks()
                .flatMap(block -> block.body() instanceof Select select
                        ? select.from().nodes(Relation.Pivot.class)
                        : Stream.empty())
                .flatMap(pivot -> pivot.aggregates().stream())
                .anyMatch(value -> value.value().contains(node -> Exprs.isCall(node, "approx_quantile")));
        query.blocks().forEach(this::findShapingParameters);
    }

    private ParsedSelect(ParsedSelect original, Query changed, boolean remembered, List<String> postgresTypes) {
        this.postgresTypes = postgresTypes;
        references.putAll(original.references);
        sealedReferences.addAll(original.sealedReferences);
        shapingParameters.addAll(original.shapingParameters);
        written = original.written;
        dialect = SqlDialect.DUCKDB;
        views = original.views;
        clockWords = original.clockWords;
        query = changed;
        parameterCount = original.parameterCount;
        joins = original.joins;
        makesDates = original.makesDates;
        makesRows = original.makesRows;
        hasScaledText = original.hasScaledText;
        intervalCalls = IntervalCalls.NONE;
        pivotsEstimate = false;
        this.remembered = remembered;
    }

    /** The statement with a subquery or a CTE for each name that {@code plainViews} knows. */
    public ParsedSelect expand(Views plainViews) {
        return references.values().stream()
                        .anyMatch(path -> plainViews.find(path, false).isPresent())
                ? new ParsedSelect(written, dialect, false, plainViews, parameterCount)
                : this;
    }

    /** By generated name, the names in FROM that are not CTEs. Those of a WITH come first, then FROM from the left. */
    public Map<String, List<String>> references() {
        return Collections.unmodifiableMap(references);
    }

    /** The generated names of those that lie within a sealed view. */
    public Set<String> sealedReferences() {
        return Collections.unmodifiableSet(sealedReferences);
    }

    /** The highest parameter's number. */
    public int parameterCount() {
        return parameterCount;
    }

    /** Whether any block has a LIMIT or an OFFSET. */
    public boolean isLimited() {
        return query.blocks().anyMatch(block -> !block.limit().equals(Query.Limit.NONE));
    }

    public boolean hasJoins() {
        return joins;
    }

    boolean makesDates() {
        return makesDates;
    }

    boolean makesRows() {
        return makesRows;
    }

    /** See {@link TextBesideDecimals#parameters}. */
    public Set<Integer> parametersBesideText(Collection<Source> sources) {
        return new TextBesideDecimals(query, sources).parameters();
    }

    boolean hasScaledText() {
        return hasScaledText;
    }

    /** Whether the same text will give this same object again, so that its plans are worth keeping. */
    boolean isRemembered() {
        return remembered;
    }

    /** The same statement with literals for some uses of its parameters. */
    ParsedSelect with(Query changed) {
        return changed.equals(query) ? this : new ParsedSelect(this, changed, false, postgresTypes);
    }

    SqlDialect dialect() {
        return dialect;
    }

    /** The dialect of the plain view whose definition this very block is. */
    Optional<SqlDialect> dialectOfView(Query block) {
        return Optional.ofNullable(viewDialects.get(block));
    }

    /** By name, the plain views that were expanded, each as it stands in one of its places. A translation has none. */
    Map<String, Query> plainViews() {
        return plainViews;
    }

    /** Whether it or any of its plain views is in PostgreSQL's dialect, may have {@link IntervalCalls}, or pivots an estimate. */
    boolean needsTranslation(Collection<Source> sources) {
        return dialect == SqlDialect.POSTGRES
                || viewDialects.containsValue(SqlDialect.POSTGRES)
                || intervalCalls.arePossible(sources)
                || pivotsEstimate;
    }

    /** The same statement in DuckDB's dialect. */
    ParsedSelect translatedAs(Translator.Translation translation) {
        ParsedSelect translated = new ParsedSelect(this, translation.query(), remembered, translation.types());
        translated.parameterTypes.putAll(translation.parameterTypes());
        return translated;
    }

    /** Its parameters as DuckDB describes them, but with a translation's types for lists and for those of which DuckDB tells none. */
    List<ResultColumn> withParameterTypes(List<ResultColumn> found) {
        List<ResultColumn> parameters = new ArrayList<>(found.subList(0, Math.min(found.size(), parameterCount)));
        for (int index = 0; index < parameters.size(); index++) {
            String type = parameterTypes.get(index + 1);
            if (type != null
                    && (type.endsWith("]") || found.get(index).sqlType().equals(ResultColumn.UNKNOWN_TYPE))) {
                parameters.set(index, new ResultColumn(found.get(index).name(), type, ColumnType.TEXT, false));
            }
            if ("TEXT".equals(type) || "JSONB".equals(type)) {
                parameters.set(index, parameters.get(index).withPostgresType(type));
            }
        }
        return parameters;
    }

    /** Its result's columns, with the types that a translation has found for them. */
    List<ResultColumn> withPostgresTypes(List<ResultColumn> columns) {
        return postgresTypes.size() == columns.size()
                ? IntStream.range(0, columns.size())
                        .mapToObj(index -> columns.get(index).withPostgresType(postgresTypes.get(index)))
                        .toList()
                : columns;
    }

    /** Its result's columns for a new table. One that shows a JSONB column unchanged is JSONB in either dialect. */
    public List<ResultColumn> asStored(List<ResultColumn> columns, Map<String, Source> sources) {
        List<RelationFields.Field> shown = columns.stream().anyMatch(ResultColumn::json)
                ? new KeyFlow(query, sources).outputs().all()
                : List.of();
        return IntStream.range(0, columns.size())
                .mapToObj(index -> {
                    ColumnOrigin origin =
                            shown.size() == columns.size() ? shown.get(index).origin() : null;
                    return origin != null && origin.column().syntax() == Column.Syntax.JSONB
                            ? columns.get(index).withPostgresType(Column.Syntax.JSONB.name())
                            : columns.get(index);
                })
                .toList();
    }

    ClockWords clockWords() {
        return clockWords;
    }

    Query query() {
        return query;
    }

    /**
     * The parameters whose values can decide a type, as in {@code round(x, $1)}, and so are part of a plan. Those of
     * WHERE, ON and LIMIT cannot, and stay open in it.
     */
    Set<Integer> shapingParameters() {
        return shapingParameters;
    }

    private void findShapingParameters(Query block) {
        Query.Body body = block.body();
        List<Expr> keys = new ArrayList<>();
        block.orderBy().forEach(key -> keys.add(key.value()));
        if (body instanceof Select select) {
            keys.addAll(select.groupBy().keys());
            body = select.withWhere(null)
                    .withFrom(select.from()
                            .rewrite(from -> from instanceof Relation.Join join ? join.withOn(null) : from));
        }
        if (parameters(keys.stream()).findAny().isPresent()) {
            throw SqlErrors.invalid("A parameter alone cannot be a key of GROUP BY or ORDER BY");
        }
        Query shaping = new Query(List.of(), body, block.orderBy(), Query.Limit.NONE);
        parameters(shaping.expressions().stream().flatMap(Expr::nodes)).forEach(shapingParameters::add);
    }

    private static Stream<Integer> parameters(Stream<Expr> nodes) {
        return nodes.filter(node -> node instanceof Expr.Parameter && !node.equals(Expr.Parameter.NOW))
                .map(node -> ((Expr.Parameter) node).number());
    }

    /** @param isClosed whether the block can see no column of another, as those of expressions and later joins can */
    private Query rename(Query block, Map<String, String> outerCtes, boolean isClosed) {
        Map<String, String> visible = new HashMap<>(outerCtes);
        List<Query.Cte> ctes = new ArrayList<>();
        for (Query.Cte cte : block.ctes()) {
            String generated = nextCteName();
            Map<String, String> before = Map.copyOf(visible);
            visible.put(Identifiers.fold(cte.name()), generated);
            ctes.add(cte.with(generated, renameCte(cte, before, visible, isClosed)));
        }
        Query.Body body = switch (block.body()) {
            case Query.SetOperation(String operator, List<Query> parts) ->
                new Query.SetOperation(
                        operator,
                        parts.stream()
                                .map(part -> rename(part, visible, isClosed))
                                .toList());
            case Select select -> select.withFrom(renameFrom(select.from(), visible, isClosed));
        };
        return RepeatedSubqueries.map(
                new Query(ctes, body, block.orderBy(), block.limit()), inner -> rename(inner, visible, false));
    }

    private String nextCteName() {
        return "cte_" + ++cteCount;
    }

    private Relation renameFrom(Relation from, Map<String, String> ctes, boolean isClosed) {
        int[] passed = {0};
        return from.rewrite(relation -> {
            boolean isFirst = passed[0]++ == 0;
            return switch (relation) {
                case Relation.Table table -> renameTable(table, ctes, isClosed && isFirst);
                case Relation.Derived(Query inner, Relation.Alias alias) ->
                    new Relation.Derived(rename(inner, ctes, isClosed && isFirst), alias);
                default -> relation;
            };
        });
    }

    /** Only the second part of a recursive CTE sees the CTE itself. */
    private Query renameCte(Query.Cte cte, Map<String, String> without, Map<String, String> with, boolean isClosed) {
        if (cte.recursive() && cte.query().body() instanceof Query.SetOperation union) {
            if (cte.query().ctes().isEmpty()) {
                return cte.query()
                        .withBody(new Query.SetOperation(
                                union.operator(),
                                List.of(
                                        rename(union.parts().getFirst(), without, isClosed),
                                        rename(union.parts().getLast(), with, isClosed))))
                        .mapExpressions(ParsedSelect::refuseSubquery);
            }
            return rename(cte.query(), with, isClosed);
        }
        return rename(cte.query(), without, isClosed);
    }

    private static Expr refuseSubquery(Expr expr) {
        if (expr.contains(Expr.Subquery.class::isInstance)) {
            throw SqlErrors.invalid("A recursive CTE cannot have a subquery in its own ORDER BY or LIMIT");
        }
        return expr;
    }

    private Relation renameTable(Relation.Table table, Map<String, String> ctes, boolean isClosed) {
        Relation.Alias alias = table.alias().orNamed(table.name());
        String generated = table.path().size() == 1 ? ctes.get(Identifiers.fold(table.name())) : null;
        if (generated == null) {
            View view = views.find(table.path(), isWithinSealed).orElse(null);
            if (view != null) {
                boolean wasWithinSealed = isWithinSealed;
                isWithinSealed |= view.isSealed();
                Relation rows = expandView(view.select(), table.name(), alias, isClosed);
                isWithinSealed = wasWithinSealed;
                return rows;
            }
            generated = "source_" + (references.size() + 1);
            references.put(generated, table.path());
            if (isWithinSealed) {
                sealedReferences.add(generated);
            }
        }
        return new Relation.Table(List.of(generated), alias);
    }

    /**
     * A view sees none of its reader's CTEs or columns. Where a subquery would see columns, it becomes a CTE of the outermost block.
     * Elsewhere it is a subquery, into which the reader's conditions can move.
     */
    private Relation expandView(ParsedSelect view, String name, Relation.Alias alias, boolean isClosed) {
        writtenViews.add(view.written);
        if (writtenViews.size() > MAX_TABLE_REFERENCES) {
            throw SqlErrors.invalid(
                    "Views are named over %s times here, or %s reads itself", MAX_TABLE_REFERENCES, name);
        }
        Query rows = rename(FunctionAllowlist.apply(view.written, view.dialect), Map.of(), true);
        viewDialects.put(rows, view.dialect);
        plainViews.put(name, rows);
        if (isClosed) {
            return new Relation.Derived(rows, alias);
        }
        String generated = nextCteName();
        hoistedViews.add(new Query.Cte(generated, List.of(), rows, false, ""));
        return new Relation.Table(List.of(generated), alias);
    }
}
