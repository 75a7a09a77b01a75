package io.tidewater.sql.plan;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import io.tidewater.sql.tree.SqlPrinter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Replaces the subqueries of one DELETE or ERASE by constants that have their values, types and collations. */
final class SubqueryConstants {
    private static final Set<String> IN_ANY_ORDER = Set.of("min", "max", "count", "count_star");
    private static final Expr VALUE = Expr.Name.of("value");

    private record Run(Query query, Set<Long> seesDeleted) {}

    private final ParsedSelect statement;
    private final Arguments arguments;
    private final BoundTypes types;
    private final DeletePlan.Subqueries subqueries;
    private final Map<Run, Set<Expr>> known = new HashMap<>();

    SubqueryConstants(ParsedSelect statement, Arguments arguments, BoundTypes types, DeletePlan.Subqueries subqueries) {
        this.statement = statement;
        this.arguments = arguments;
        this.types = types;
        this.subqueries = subqueries;
    }

    /**
     * Each subquery is run once, however often it is replaced.
     *
     * @param seesDeleted the IDs of the tables in which deleted rows count as live
     */
    Expr replace(Expr.Subquery subquery, Set<Long> seesDeleted) {
        Expr value = subquery.value();
        Operator comparison = subquery.comparison();
        if (value == null || comparison == null) {
            return valuesOf(select(new Relation.None(), subquery), seesDeleted).getFirst();
        }
        return any(value, comparison, valuesOf(subquery.query(), seesDeleted));
    }

    /** Whether the deleted rows of these tables give the query other values. */
    boolean differs(Query query, Set<Long> seesDeleted) {
        return !Collections.disjoint(tablesWithDeletions(query), seesDeleted)
                && !run(query, seesDeleted).equals(run(query, Set.of()));
    }

    Set<Long> tablesWithDeletions(Query query) {
        return definitionsIn(query)
                .filter(TableDefinition::mayHaveDeletedRows)
                .map(TableDefinition::id)
                .collect(Collectors.toSet());
    }

    /** The tables that it reads, also through their views. */
    Stream<TableDefinition> definitionsIn(Query query) {
        return tablesOf(withViews(query))
                .flatMap(name -> switch (types.sources().get(name)) {
                    case Source.Table table -> Stream.of(table.definition());
                    case Source.View view -> Stream.of(view.table());
                    case null, default -> Stream.<TableDefinition>empty();
                });
    }

    boolean goesByChance(Query query) {
        Query whole = withViews(query);
        return whole.blocks().anyMatch(SubqueryConstants::samples)
                || whole.allNodes().anyMatch(Functions::isVolatile);
    }

    /** Whether a second run at the same cut could give other values. */
    boolean mayVary(Query query) {
        Query whole = withViews(query);
        return goesByChance(query)
                || whole.blocks().anyMatch(SubqueryConstants::choosesRows)
                || tablesOf(whole).anyMatch(name -> types.sources().get(name) instanceof Source.Internal)
                || whole.allNodes()
                        .anyMatch(node -> node instanceof Expr.Window
                                || (Functions.isAggregate(node) && !IN_ANY_ORDER.contains(((Expr.Call) node).name())));
    }

    /** The query with the plain views that it reads, which are CTEs of the statement. */
    Query withViews(Query query) {
        Query whole = query;
        for (Query.Cte view : statement.query().ctes().reversed()) {
            if (tablesOf(whole).anyMatch(view.name()::equals)) {
                whole = whole.withCtes(
                        Stream.concat(Stream.of(view), whole.ctes().stream()).toList());
            }
        }
        return whole;
    }

    static Stream<String> tablesOf(Query query) {
        return query.blocks()
                .flatMap(block -> block.body() instanceof Select select
                        ? select.from().nodes(Relation.Table.class)
                        : Stream.empty())
                .map(Relation.Table::name);
    }

    private static boolean choosesRows(Query block) {
        return !block.limit().equals(Query.Limit.NONE)
                || (block.body() instanceof Select select
                        && select.distinctOn() != null
                        && !select.distinctOn().isEmpty());
    }

    private static boolean samples(Query block) {
        return block.body() instanceof Select select
                && (!select.sample().isEmpty() || select.from().nodes().anyMatch(SubqueryConstants::isSampled));
    }

    private static boolean isSampled(Relation relation) {
        return switch (relation) {
            case Relation.Table table -> !table.alias().sample().isEmpty();
            case Relation.Derived derived -> !derived.alias().sample().isEmpty();
            default -> false;
        };
    }

    private static Expr any(Expr value, Operator comparison, List<Expr> constants) {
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

    private List<Expr> valuesOf(Query query, Set<Long> seesDeleted) {
        return List.copyOf(run(query, differs(query, seesDeleted) ? seesDeleted : Set.of()));
    }

    private Set<Expr> run(Query query, Set<Long> seesDeleted) {
        Set<Long> own = tablesWithDeletions(query).stream()
                .filter(seesDeleted::contains)
                .collect(Collectors.toSet());
        return known.computeIfAbsent(new Run(query, own), _ -> read(query, own));
    }

    /** One for each distinct row. DuckDB spells each value, and says whether it reads that text as the same value. */
    private Set<Expr> read(Query query, Set<Long> seesDeleted) {
        Query whole = withViews(query)
                .rewriteExpressions(
                        node -> node instanceof Expr.Parameter parameter ? arguments.literal(parameter) : node);
        subqueries.requireOneColumn(statement.with(whole));
        Relation rows = new Relation.Derived(whole, new Relation.Alias("subquery", List.of("value"), ""));
        Expr text = Expr.Cast.of(VALUE, "VARCHAR");
        // It has the value's type, unless that is a bare NULL, to which nothing can be cast.
        Expr typed = Operator.COALESCE.of(VALUE, Expr.Literal.of(""));
        Expr readsBack =
                Operator.NOT_DISTINCT_FROM.of(Operator.TRY.of(Expr.Call.of("cast_to_type", text, typed)), VALUE);
        Distinct values = new Distinct();
        subqueries.run(
                statement.with(select(rows, text, Expr.Call.of("typeof", VALUE), readsBack)), seesDeleted, values::add);
        List<Expr> constants = new ArrayList<>(values.constants);
        if (whole.allNodes().anyMatch(Expr.Collate.class::isInstance)) {
            JsonNode type = types.typeOfItem(select(rows, VALUE));
            constants.replaceAll(constant -> BoundTypes.withCollations(constant, type));
        }
        return new LinkedHashSet<>(constants);
    }

    private static Query select(Relation from, Expr... items) {
        return Query.of(Select.of(Stream.of(items).map(Item::of).toList(), from, null));
    }

    /** It holds no more than fits in a condition. */
    private static final class Distinct {
        final Set<Expr> constants = new LinkedHashSet<>();
        private long chars;

        void add(ColumnBatch rows) {
            for (int row = 0; row < rows.rowCount(); row++) {
                String type = rows.column(1).textAt(row);
                if (!rows.column(2).booleanAt(row)) {
                    throw SqlErrors.invalid("A subquery's value of type %s cannot be kept exactly; cast it", type);
                }
                Expr.Cast constant = Expr.Cast.of(
                        rows.column(0).isNull(row)
                                ? Expr.Literal.NULL
                                : new Expr.Literal(
                                        type.equals("INTEGER") || type.equals("BIGINT")
                                                ? Expr.Literal.Kind.INTEGER
                                                : Expr.Literal.Kind.STRING,
                                        rows.column(0).textAt(row)),
                        type);
                if (constants.add(constant)) {
                    chars += SqlPrinter.print(constant).length();
                    DeletePlan.requireRoomFor(chars);
                }
            }
        }
    }
}
