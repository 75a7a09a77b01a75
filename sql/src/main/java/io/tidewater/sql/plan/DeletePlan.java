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
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A DELETE or an ERASE, and the queries that find its rows. */
public final class DeletePlan {
    /** A closed condition is sent with every task that tests it. */
    private static final int MAX_PREDICATE_CHARS = 256 << 10;

    /** So that 200 fit in a table's definition. */
    private static final int MAX_KEPT_CHARS = 1 << 10;

    /** Runs SELECTs at the statement's cuts. */
    public interface Subqueries {
        /** It also fails if the SELECT does not bind alone. */
        void requireOneColumn(ParsedSelect select);

        /** @param seesDeleted the IDs of the tables in which deleted rows count as live */
        void run(ParsedSelect select, Set<Long> seesDeleted, Consumer<ColumnBatch> reader);
    }

    private final ParsedSelect statement;
    private final Arguments arguments;
    private final Map<String, Source> sources;
    private final Relation.Table table;
    private final Source.Table source;
    private final SubqueryConstants constants;
    private final Expr written;
    private final BoundTypes types;

    /** @param statement the query of the rows to delete, in DuckDB's dialect, which is known to bind */
    public DeletePlan(
            ParsedSelect statement,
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
        this.types = new BoundTypes(engine, sources, deadline);
        this.statement = statement;
        this.arguments = arguments;
        this.sources = sources;
        this.table = from;
        Source own = Objects.requireNonNull(sources.get(from.name()));
        this.source = (Source.Table) own.showing(own.hidden());
        this.constants = new SubqueryConstants(statement, arguments, types, subqueries);
        this.written = Objects.requireNonNullElse(select.where(), Expr.Literal.of(true));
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

    /** Gives the partition, the position and any time of each row that meets the condition as it was written. */
    public ParsedSelect positions() {
        return positionsWith(List.of());
    }

    /** The same, followed by these columns. */
    public ParsedSelect positionsWith(List<Column> others) {
        return select(
                Stream.of(Stream.of(Column.PARTITION, Column.POSITION), timeColumn().stream(), others.stream())
                        .flatMap(columns -> columns)
                        .map(this::nameOf),
                written);
    }

    /**
     * Gives one row about the rows that meet the condition as it was written: their count, the sum of the hashes of their partitions
     * and positions, and their last time or NULL. Only what could differ in a second run has become a constant.
     */
    public ParsedSelect survey() {
        Expr lastTime = timeColumn()
                .<Expr>map(time -> Expr.Call.of("max", nameOf(time)))
                .orElse(Expr.Literal.NULL);
        Expr hash = Expr.Call.of("hash", nameOf(Column.PARTITION), nameOf(Column.POSITION));
        return select(
                Stream.of(Expr.Call.of("count_star"), Expr.Call.of("sum", hash), lastTime),
                written.rewrite(node -> node instanceof Expr.Subquery subquery && constants.mayVary(subquery.query())
                        ? constants.replace(subquery, Set.of())
                        : node));
    }

    private ParsedSelect select(Stream<Expr> items, Expr where) {
        return statement.with(constants
                .withViews(Query.of(Select.of(items.map(Item::of).toList(), table, where)))
                .rewriteExpressions(
                        node -> node.equals(Expr.Parameter.NOW) ? arguments.literal(Expr.Parameter.NOW) : node));
    }

    /** Whether a subquery reads the table whose rows are to go. */
    public boolean readsOwnTable() {
        return written.nodes(Expr.Subquery.class)
                .flatMap(subquery -> constants.definitionsIn(subquery.query()))
                .anyMatch(read -> read.id() == source.definition().id());
    }

    /** That of the condition as it was written. One that is too long to keep for good counts as not plain. */
    public ConditionForm form() {
        return resolved(written)
                .filter(condition -> predicateOf(condition).length() <= MAX_KEPT_CHARS)
                .map(this::formOf)
                .orElse(ConditionForm.OTHER);
    }

    private ConditionForm formOf(Expr resolved) {
        return ConditionForm.of(resolved, this::fieldOf, source.definition().timeFieldId());
    }

    /** Its subqueries have seen what a SELECT sees. */
    public ClosedCondition closed() {
        return close(withConstants(written, Set.of()));
    }

    /**
     * What else an ERASE may mean, since a customer can have been deleted first: its subqueries have seen the deleted rows of each of
     * their tables, or of all. They differ from {@link #closed} and from each other.
     */
    public List<ClosedCondition> closedWithDeleted() {
        Set<Long> all = written.nodes(Expr.Subquery.class)
                .flatMap(subquery -> constants.tablesWithDeletions(subquery.query()).stream())
                .collect(Collectors.toSet());
        Expr ofLiveRows = withConstants(written, Set.of());
        return Stream.concat(all.stream().map(Set::of), Stream.of(all))
                .map(tables -> withConstants(written, tables))
                .distinct()
                .filter(condition -> !condition.equals(ofLiveRows))
                .map(this::close)
                .toList();
    }

    public void requireSameOnEveryDay(ClosedCondition condition) {
        if (types.dependsOnDay(condition.rows().query())) {
            throw SqlErrors.invalid("The condition %s", BoundTypes.DEPENDS_ON_DAY);
        }
    }

    private ClosedCondition close(Expr withoutSubqueries) {
        Expr condition = resolved(withoutSubqueries)
                .orElseThrow(() -> SqlErrors.invalid(
                        "The condition must name its columns, and cannot have random functions or lambdas"));
        Expr guarded = guarded(condition);
        String predicate = predicateOf(guarded);
        requireRoomFor(predicate.length());
        return new ClosedCondition(
                statement.with(allOf(table, condition)),
                predicate,
                SqlPrinter.print(Guards.trueIfUndecided(overFields(guarded))),
                condition
                        .nodes(Expr.Name.class)
                        .map(name -> fieldOf(name).fieldId())
                        .distinct()
                        .toList(),
                formOf(condition));
    }

    private Expr guarded(Expr condition) {
        Binder binder = new Binder(types.engine(), 0, List.of(), types.deadline());
        binder.declare(table.name(), source.columns());
        Query rows = ValueGuards.apply(allOf(table, condition), List.of(source), binder);
        return Objects.requireNonNull(((Select) rows.body()).where());
    }

    private String predicateOf(Expr condition) {
        return SqlPrinter.print(Guards.neverFailing(overFields(condition)));
    }

    /** Each column has the type that a SELECT sees. Any other name is a guard's own. */
    private Expr overFields(Expr condition) {
        return condition.rewrite(node ->
                node instanceof Expr.Name name && name.path().size() == 2
                        ? Expr.Cast.of(
                                Expr.Name.of(Deletion.nameOf(fieldOf(name).fieldId())),
                                fieldOf(name).sqlType())
                        : node);
    }

    /** Empty unless it depends on its row alone, once it has the parameters' values. */
    private Optional<Expr> resolved(Expr condition) {
        return new Scope(List.of(table), Map.of(table.name(), source))
                .resolveAll(condition.rewrite(
                        node -> node instanceof Expr.Parameter parameter ? arguments.literal(parameter) : node))
                .filter(Functions::isPerRow);
    }

    private Expr withConstants(Expr given, Set<Long> seesDeleted) {
        return withConstants(given, seesDeleted, Set.of());
    }

    /** @param ifNegated what is seen under one more NOT. Under an odd number, a deleted row could only spare rows */
    private Expr withConstants(Expr given, Set<Long> seesDeleted, Set<Long> ifNegated) {
        for (int side = 0; side < 2 && Exprs.isOperation(given, Operator.EQUAL); side++) {
            // With deleted rows and their versions, it may give more than one value.
            if (given.children().get(side) instanceof Expr.Subquery one
                    && one.form() == Expr.Subquery.Form.SCALAR
                    && constants.differs(one.query(), shownTo(one.query(), seesDeleted))) {
                return withConstants(
                        new Expr.Subquery(
                                Expr.Subquery.Form.ANY,
                                one.query(),
                                given.children().get(1 - side),
                                Operator.EQUAL),
                        seesDeleted,
                        ifNegated);
            }
        }
        Expr node = given.mapChildren(child -> isTestForTrue(given)
                ? withConstants(child, Set.of())
                : Exprs.isOperation(given, Operator.NOT)
                        ? withConstants(child, /* seesDeleted= */ ifNegated, /* ifNegated= */ seesDeleted)
                        : withConstants(child, seesDeleted, ifNegated));
        return node instanceof Expr.Subquery subquery
                ? constants.replace(subquery, shownTo(subquery.query(), seesDeleted))
                : node;
    }

    private static boolean isTestForTrue(Expr node) {
        return Exprs.isOperation(node, Operator.NOT_DISTINCT_FROM)
                && node.children().getLast().equals(Expr.Literal.of(true));
    }

    /** No customer is looked up by a query that picks by chance, or that just lists another table. */
    private Set<Long> shownTo(Query query, Set<Long> seesDeleted) {
        boolean isList = query.body() instanceof Select select
                && select.from() instanceof Relation.Table from
                && sources.get(from.name()) instanceof Source.Table other
                && other.definition().id() != source.definition().id()
                && select.where() == null
                && query.allNodes()
                        .noneMatch(node -> node instanceof Expr.Subquery
                                || node instanceof Expr.Window
                                || Functions.isAggregate(node));
        return isList || constants.goesByChance(query) ? Set.of() : seesDeleted;
    }

    private Optional<Column> timeColumn() {
        return source.fields().stream()
                .filter(field -> field.fieldId() == source.definition().timeFieldId())
                .findFirst();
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
}
