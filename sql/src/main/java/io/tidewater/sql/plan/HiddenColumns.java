package io.tidewater.sql.plan;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Order;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a block's tables {@code _partition}, {@code _position} and {@code _sign} if it names them. To DuckDB they are then columns like any other,
 * so whatever takes columns without naming them is rewritten to leave them out, or else is refused.
 */
final class HiddenColumns {
    private static final List<Column> HIDDEN = List.of(Column.PARTITION, Column.POSITION, Column.SIGN);
    private static final Expr.Name LAMBDA_COLUMN = Expr.Name.of("column_name");

    /** The last name in {@code COALESCE(l.k, r.k)}, and any other column's own. */
    private static final Expr MERGED_NAME = Expr.Call.of(
            "regexp_replace",
            LAMBDA_COLUMN,
            Expr.Literal.of("(?s)^COALESCE\\(.*\\.(?:\"(.*)\"|([^\".]*))\\)$"),
            Expr.Literal.of("\\1\\2"));

    /** A table of the block, with the names of its own columns and of those that it gains. */
    private record Exposed(String alias, List<String> own, List<String> gained) {}

    private final Map<String, Source> sources;
    private final Binder binder;
    private final List<Exposed> exposed = new ArrayList<>();
    /** Whether a regular expression in COLUMNS must stay one. */
    private boolean keepsPatterns;

    /** Whether a FULL join merges columns. A lambda in COLUMNS then gets the text of a COALESCE for their names. */
    private boolean coalesces;

    private HiddenColumns(Map<String, Source> sources, Binder binder) {
        this.binder = binder;
        this.sources = sources;
    }

    /** Replaces the entries in {@code sources}, and declares them to the binder. */
    static Query expose(Query query, Map<String, Source> sources, Binder binder) {
        sources.forEach((name, source) -> binder.declare(name, source.columns()));
        return query.rewriteWithCtes(List.of(), (block, ctes) -> exposeOwn(block, ctes, sources, binder));
    }

    /**
     * Makes a block's stars leave out these columns of one of its relations. Empty if a pattern cannot be made to.
     *
     * @param unmerged those of them that USING has not merged with a column that stays
     */
    static Optional<Query> hide(Query block, String alias, List<String> columns, List<String> unmerged, Binder binder) {
        HiddenColumns hiding = new HiddenColumns(Map.of(), binder);
        hiding.keepsPatterns = block.body() instanceof Select select && usesGroups(select);
        hiding.coalesces = block.body() instanceof Select select && coalesces(select);
        return hiding.keepsPatterns && hiding.hasPatternFor(block, unmerged)
                ? Optional.empty()
                : Optional.of(hiding.hide(block, List.of(new Exposed(alias, List.of(), columns)), true));
    }

    private static boolean coalesces(Select select) {
        return select.from()
                .nodes(Relation.Join.class)
                .anyMatch(join -> join.type() == Relation.Join.Type.FULL
                        && (join.match() == Relation.Join.Match.NATURAL
                                || !join.using().isEmpty()));
    }

    /** Whether an alias has the groups of a regular expression. */
    private static boolean usesGroups(Select select) {
        return select.items().stream()
                .anyMatch(item -> item.name().contains("\\") && item.value().contains(Expr.Star.class::isInstance));
    }

    private static Query exposeOwn(Query block, List<Query.Cte> ctes, Map<String, Source> sources, Binder binder) {
        if (!(block.body() instanceof Select select)
                || select.from()
                        .nodes(Relation.Table.class)
                        .allMatch(table -> hiddenOf(table, sources).isEmpty())) {
            return block;
        }
        ColumnMentions mentions = new ColumnMentions(block, select);
        return HIDDEN.stream().anyMatch(column -> mentions.spells(column.name()))
                ? new HiddenColumns(sources, binder).expose(block, select, ctes)
                : block;
    }

    private static List<Column> hiddenOf(Relation.Table table, Map<String, Source> sources) {
        Source source = sources.get(table.name());
        return source == null ? List.of() : source.hidden();
    }

    private Query expose(Query block, Select select, List<Query.Cte> ctes) {
        List<Expr.Name> names = namesFor(block.withCtes(List.of())).toList();
        for (Relation.Table table : select.from().nodes(Relation.Table.class).toList()) {
            Source source = sources.get(table.name());
            if (source != null) {
                Relation.Pivot pivot = select.from()
                        .nodes(Relation.Pivot.class)
                        .filter(above -> above.nodes().anyMatch(table::equals))
                        .findFirst()
                        .orElse(null);
                List<Column> gained = source.hidden().stream()
                        .filter(column -> names.stream().anyMatch(name -> mayMean(name, table, pivot, column)))
                        .toList();
                if (!gained.isEmpty()) {
                    requireHideable(block, select, pivot, gained);
                    gain(
                            table,
                            source,
                            gained,
                            pivot == null && Scope.visible(select.from()).contains(table));
                }
            }
        }
        if (exposed.isEmpty()) {
            return block;
        }
        requireUnshifted(select);
        keepsPatterns = usesGroups(select);
        coalesces = coalesces(select);
        if (keepsPatterns
                && hasPatternFor(
                        block,
                        exposed.stream()
                                .flatMap(table -> table.gained().stream())
                                .toList())) {
            throw refusal("a COLUMNS that matches them and has groups in its alias");
        }
        Query hidden = hide(block, exposed, true);
        for (Exposed table : exposed) {
            hidden = new WholeRows(table.alias(), table.own(), binder).spellOut(hidden, ctes);
        }
        return hidden;
    }

    /** The hidden names that may reach this block's FROM. A subquery's own table takes a bare one for itself. */
    private Stream<Expr.Name> namesFor(Query block) {
        List<Expr.Name> names = new ArrayList<>();
        block.expressions().forEach(expr -> expr.nodes(Expr.Name.class).forEach(names::add));
        if (block.body() instanceof Select select) {
            select.from().nodes().forEach(relation -> {
                List<String> words = switch (relation) {
                    case Relation.Join join -> join.using();
                    case Relation.Pivot pivot -> pivot.groups();
                    default -> List.of();
                };
                words.forEach(word -> names.add(Expr.Name.of(word)));
            });
        }
        block.mapQueries(inner -> {
            namesFor(inner).filter(name -> !takes(inner, name)).forEach(names::add);
            return inner;
        });
        return names.stream().filter(name -> HIDDEN.stream().anyMatch(column -> isNamed(name, column.name())));
    }

    private boolean takes(Query block, Expr.Name name) {
        return block.body() instanceof Select select
                && select.from()
                        .nodes(Relation.Table.class)
                        .anyMatch(table -> hiddenOf(table, sources).stream()
                                .anyMatch(column -> mayMean(name, table, null, column)));
    }

    private static boolean mayMean(
            Expr.Name name, Relation.Table table, Relation.@Nullable Pivot pivot, Column column) {
        return isNamed(name, column.name()) && (isOf(name, table) || (pivot != null && isOf(name, pivot)));
    }

    private static boolean isNamed(Expr.Name name, String column) {
        return Identifiers.same(name.path().getLast(), column);
    }

    private static boolean isOf(Expr.Name name, Relation relation) {
        List<String> path = name.path();
        return path.size() == 1 || Identifiers.same(path.get(path.size() - 2), relation.aliasName());
    }

    private static void requireHideable(
            Query block, Select select, Relation.@Nullable Pivot pivot, List<Column> gained) {
        if (select.from().nodes(Relation.Join.class).anyMatch(join -> join.match() == Relation.Join.Match.NATURAL)) {
            throw SqlErrors.invalid(
                    "A NATURAL JOIN cannot be combined with _sign, _partition or _position; write USING");
        }
        if (pivot == null) {
            return;
        }
        // A PIVOT groups by the columns that it does not name, and an UNPIVOT passes them on.
        Query alone = Query.of(Select.of(List.of(), pivot, null));
        ColumnMentions inPivot = new ColumnMentions(alone, (Select) alone.body());
        boolean isUsedUp = gained.stream().allMatch(column -> inPivot.spells(column.name()))
                || !pivot.groups().isEmpty();
        boolean passesUnseen = pivot.aggregates().isEmpty()
                && block.allNodes()
                        .noneMatch(node -> node instanceof Expr.Star
                                || node instanceof Expr.Positional
                                || node.equals(Expr.Name.of(pivot.aliasName())));
        if (!isUsedUp && !passesUnseen) {
            throw refusal("PIVOT or UNPIVOT");
        }
    }

    /** {@code #n} counts through all of FROM, so it is safe only within the first table's own columns. */
    private void requireUnshifted(Select select) {
        Exposed first = exposed.getFirst();
        int safe = Scope.visible(select.from()).getFirst().aliasName().equals(first.alias())
                ? first.own().size()
                : 0;
        if (Query.of(select).expressions().stream()
                .flatMap(expr -> expr.nodes(Expr.Positional.class))
                .anyMatch(place -> place.index() > safe)) {
            throw refusal("#n");
        }
    }

    private boolean hasPatternFor(Query block, List<String> columns) {
        List<Expr> patterns = block.expressions().stream()
                .flatMap(expr -> expr.nodes(Expr.Star.class))
                .flatMap(star -> Stream.ofNullable(star.pattern()))
                .filter(Expr.Literal.class::isInstance)
                .toList();
        Relation hidden = new Relation.Derived(
                Query.of(Select.of(
                        columns.stream()
                                .distinct()
                                .map(name -> new Item(Expr.Literal.NULL, name))
                                .toList(),
                        new Relation.None(),
                        null)),
                Relation.Alias.of("hidden"));
        for (Expr pattern : patterns) {
            // A pattern that matches no column does not bind.
            Item matches = Item.of(new Expr.Star("", List.of(), List.of(), List.of(), true, pattern));
            if (binder.columnsAlone(Query.of(Select.of(List.of(matches), hidden, null)))
                    .isPresent()) {
                return true;
            }
        }
        return false;
    }

    private void gain(Relation.Table table, Source source, List<Column> gained, boolean isVisible) {
        Source shown = source.showing(gained);
        sources.put(table.name(), shown);
        binder.declare(table.name(), shown.columns());
        if (isVisible) {
            List<String> own = new ArrayList<>(table.alias().columns());
            source.columns().stream().skip(own.size()).forEach(column -> own.add(column.name()));
            exposed.add(new Exposed(
                    table.alias().name(), own, gained.stream().map(Column::name).toList()));
        }
    }

    /** @param isOwn false for a subquery, which reaches the tables only by their names */
    private Query hide(Query block, List<Exposed> tables, boolean isOwn) {
        UnaryOperator<Expr> change = expr -> expr.rewrite(node ->
                node instanceof Expr.Star star && (isOwn || !star.relation().isEmpty()) ? exclude(star, tables) : node);
        Query.Body body = block.body() instanceof Select select ? select.mapExpressions(change) : block.body();
        List<Order> keys =
                Order.map(block.orderBy(), key -> key.equals(ColumnMentions.ORDER_BY_ALL) ? key : change.apply(key));
        Query hidden = new Query(isOwn ? List.of() : block.ctes(), body, keys, block.limit())
                .mapQueries(inner -> hide(inner, unshadowed(inner, tables), false));
        return isOwn ? hidden.withCtes(block.ctes()) : hidden;
    }

    private static List<Exposed> unshadowed(Query block, List<Exposed> tables) {
        List<Relation> own = block.body() instanceof Select select ? Scope.visible(select.from()) : List.of();
        return tables.stream()
                .filter(table -> own.stream().noneMatch(other -> Identifiers.same(other.aliasName(), table.alias())))
                .toList();
    }

    private Expr exclude(Expr.Star star, List<Exposed> tables) {
        Expr pattern = star.pattern();
        if (pattern != null) {
            return new Expr.Star("", List.of(), List.of(), List.of(), true, narrow(pattern, tables));
        }
        List<Expr.Name> excluded = new ArrayList<>(star.exclude());
        for (Exposed table : tables) {
            if (star.relation().isEmpty() || Identifiers.same(star.relation(), table.alias())) {
                table.gained().stream()
                        .filter(column -> star.exclude().stream()
                                .noneMatch(name -> isNamed(name, column)
                                        && (name.path().size() == 1
                                                || Identifiers.same(name.path().getFirst(), table.alias()))))
                        .forEach(column -> excluded.add(Expr.Name.of(table.alias(), column)));
            }
        }
        return star.withExclude(excluded);
    }

    /** What stands in COLUMNS. The parser has made a lambda into a filter of a star, which leaves the hidden columns out already. */
    private Expr narrow(Expr pattern, List<Exposed> tables) {
        if (pattern instanceof Expr.Literal && !keepsPatterns) {
            Expr matches = Expr.Call.of("regexp_matches", coalesces ? MERGED_NAME : LAMBDA_COLUMN, pattern);
            return Expr.Call.of(
                    "list_filter", exclude(Expr.Star.ALL, tables), Operator.LAMBDA.of(LAMBDA_COLUMN, matches));
        }
        if (pattern instanceof Expr.Literal
                || pattern.contains(Expr.Star.class::isInstance)
                || Exprs.isCall(pattern, "list_value")
                || Exprs.isOperation(pattern, Operator.ARRAY)) {
            return pattern;
        }
        throw refusal("a computed COLUMNS");
    }

    static TidewaterException refusal(String construct) {
        return SqlErrors.invalid(
                "_sign, _partition and _position cannot be combined with %s here; select them in a subquery",
                construct);
    }
}
