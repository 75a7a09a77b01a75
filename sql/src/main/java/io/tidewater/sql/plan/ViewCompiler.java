package io.tidewater.sql.plan;

import io.tidewater.core.Build;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.cache.Memo;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Checks that a SELECT can be kept up to date from partial rows, and splits it. Any thread may call, and it blocks. */
public final class ViewCompiler {
    /** What a plan calls the view's table. */
    static final String INPUT = "view_rows";

    private static final int JSON_LEVEL = 7;
    private static final int GUARDED_LEVEL = 7;
    private static final int NAMED_ONCE_LEVEL = 8;
    private static final int CACHED_PLANS = 1024;

    private final Engine engine;
    private final Dialects dialects;
    private final Memo<ViewDefinition, ViewPlan> plans = new Memo<>(CACHED_PLANS);

    public ViewCompiler(Engine engine) {
        this.engine = engine;
        this.dialects = new Dialects(engine);
    }

    /** The one table that a view's SELECT reads. */
    public static Relation.Table tableOf(Query query) {
        if (query.ctes().isEmpty()
                && query.body() instanceof Select select
                && select.from() instanceof Relation.Table table
                && table.alias().columns().isEmpty()
                && table.alias().sample().isEmpty()) {
            return table;
        }
        throw refusal("it must be one SELECT from one table, without joins, subqueries or WITH");
    }

    /** Plans are cached. The name in FROM is not looked at, since the table may have been renamed. */
    public ViewPlan compile(TableDefinition table, ViewDefinition view, Deadline deadline) {
        return plans.get(view, deadline, () -> {
            try {
                return split(table, view, deadline);
            } catch (NotPushable e) {
                String reason = String.valueOf(e.getMessage());
                throw table.views().contains(view) ? outdated(view, reason) : refusal(reason);
            } catch (TidewaterException e) {
                throw e.code() == ErrorCode.INVALID_SQL && table.views().contains(view)
                        ? outdated(view, e.problem().message())
                        : e;
            }
        });
    }

    /** For a view that an earlier release or feature level took, and this one does not. */
    private static RuntimeException outdated(ViewDefinition view, String reason) {
        return SqlErrors.invalid("The materialized view %s must be dropped and made again: %s", view.name(), reason);
    }

    /** The order of a view's states follows its translation's form, so an earlier view keeps that, unless it never compiled in it. */
    private ViewPlan split(TableDefinition table, ViewDefinition view, Deadline deadline) {
        if (levelOf(view) < NAMED_ONCE_LEVEL) {
            try {
                return split(table, view, true, deadline);
            } catch (NotPushable | TidewaterException e) {
                if (!table.views().contains(view)
                        || (e instanceof TidewaterException failure && failure.code() != ErrorCode.INVALID_SQL)) {
                    throw e;
                }
            }
        }
        return split(table, view, false, deadline);
    }

    private static int levelOf(ViewDefinition view) {
        return Objects.requireNonNullElse(view.featureLevel(), Build.FIRST_LEVEL);
    }

    private ViewPlan split(TableDefinition table, ViewDefinition view, boolean copiesOperands, Deadline deadline) {
        Query written = dialects.definition(table, view, copiesOperands, deadline);
        Relation.Table named = tableOf(written);
        String alias = named.alias().orNamed(named.name()).name();
        Relation.Table rows = Relation.Table.of(INPUT, alias);
        List<Column> then = table.schema(view.schemaVersion()).columns();
        // No column that the view reads can be dropped or widened, but 0.3.0 did not count those of a star.
        List<Column> fields = new ArrayList<>();
        then.forEach(column -> table.schema()
                .find(column.fieldId())
                .ifPresent(now -> fields.add(column.readAs(column.name(), now.type(), column.nullable()))));
        Binder binder = new Binder(engine, 0, List.of(), deadline);
        binder.declare(INPUT, Results.columnsOf(fields));
        Select whole = (Select) written.body();
        Select select = whole.withFrom(rows)
                .withWhere(Exprs.mapNullable(whole.where(), new ViewStars(rows, then, binder)::expand));
        Query block = written.withBody(select);
        requireIncremental(block, select);

        fields.addAll(List.of(Column.PARTITION, Column.POSITION));
        Source source = new Source.Table(table, fields);
        binder.declare(INPUT, source.columns());
        requireDistinctNames(binder.describe(block).columns());
        BoundTypes types =
                new BoundTypes(engine, Map.of(INPUT, new Source.Internal(INPUT, source.columns())), deadline);
        NotPushable.unless(!types.dependsOnDay(block), "it " + BoundTypes.DEPENDS_ON_DAY);

        // An earlier view goes on as it began, since nodes of two releases may make its pieces.
        if (levelOf(view) >= GUARDED_LEVEL) {
            Arguments none = new Arguments(List.of(), 0, Instant.EPOCH);
            block = ScaledText.settle(block, List.of(), none, types, List.of());
            if (levelOf(view) >= NAMED_ONCE_LEVEL) {
                block = ValueGuards.apply(block, List.of(source), binder);
                TextCasts.judge(block, none, types);
            } else {
                block = ValueGuards.asAtLevel7(block, List.of(source), binder, UnaryOperator.identity());
            }
            select = (Select) block.body();
        }

        Scope scope = new Scope(List.of(select.from()), Map.of(INPUT, source));
        Aggregation aggregation = new Aggregation(block, select, scope, binder);
        NotPushable.unless(!aggregation.hasGroupingSets(), "it cannot have ROLLUP, CUBE or GROUPING SETS");
        Expr where =
                Exprs.mapNullable(select.where(), expr -> scope.resolveAll(expr).orElseThrow(NotPushable::new));
        if (levelOf(view) < JSON_LEVEL) {
            NotPushable.unless(
                    binder.describe(aggregation.partials().inOwnTypes(select.from())).columns().stream()
                            .noneMatch(ResultColumn::json),
                    "values of type JSON cannot be stored below feature level 7");
        }
        Set<String> used = aggregation
                .partials()
                .fromRows(select.from(), where)
                .allNodes()
                .filter(Expr.Name.class::isInstance)
                .map(name -> ((Expr.Name) name).path().getLast())
                .collect(Collectors.toSet());
        List<Column> read =
                fields.stream().filter(field -> used.contains(field.name())).toList();
        return new ViewPlan(block, aggregation, alias, where, read.isEmpty() ? List.of(Column.PARTITION) : read);
    }

    private static void requireIncremental(Query block, Select select) {
        NotPushable.unless(Aggregation.groups(block, select), "it must have a GROUP BY or an aggregate");
        NotPushable.unless(
                block.orderBy().isEmpty() && block.limit().equals(Query.Limit.NONE),
                "it cannot have ORDER BY or LIMIT; put them in the queries that read it");
        block.allNodes().forEach(node -> {
            NotPushable.unless(!(node instanceof Expr.Parameter), "it cannot have parameters or read the clock");
            NotPushable.unless(
                    !(node instanceof Expr.Star || node instanceof Expr.Positional),
                    "it must name its columns, and can use *, COLUMNS and #n only in WHERE");
            NotPushable.unless(
                    !(node instanceof Expr.Subquery || node instanceof Expr.Window),
                    "it cannot have subqueries or window functions");
            NotPushable.unless(
                    !Functions.is(node, Functions.Kind.VOLATILE) && !Exprs.isCall(node, "any_value"),
                    "the same rows must always give it the same values");
        });
    }

    private static void requireDistinctNames(List<ResultColumn> columns) {
        Set<String> names = new HashSet<>();
        for (ResultColumn column : columns) {
            NotPushable.unless(
                    names.add(column.name().toLowerCase(Locale.ROOT)), "two columns are named " + column.name());
        }
    }

    private static RuntimeException refusal(String reason) {
        return SqlErrors.invalid("This SELECT cannot be a materialized view: %s", reason);
    }
}
