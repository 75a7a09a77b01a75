package io.tidewater.sql.run;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.StoredTypes;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.sql.plan.Arguments;
import io.tidewater.sql.plan.Conditions.Condition;
import io.tidewater.sql.plan.Constants;
import io.tidewater.sql.plan.ViewPlan;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Gives a plan's conditions their values for one statement. A condition whose value is in any doubt is left out. */
public final class Pruning {
    /** A longer list is worked out only if Java can do so alone. */
    private static final int MAX_ENGINE_VALUES = 500;

    /** If {@code exact}, the filters pass just the rows that meet the conditions. */
    record Result(List<ColumnFilter> filters, boolean exact) {}

    private final @Nullable Engine engine;
    private final Arguments arguments;
    private final Deadline deadline;

    Pruning(@Nullable Engine engine, Arguments arguments, Deadline deadline) {
        this.engine = engine;
        this.arguments = arguments;
        this.deadline = deadline;
    }

    /** One that never asks DuckDB, and so never blocks. */
    public static Pruning inJava(Arguments arguments) {
        return new Pruning(null, arguments, Deadline.afterMillis(0));
    }

    /** Filters that pass just the rows that meet the conditions, if there are such. */
    public Optional<List<ColumnFilter>> exactFilters(List<Condition> conditions) {
        Result result = filters(conditions);
        return result.exact() ? Optional.of(result.filters()) : Optional.empty();
    }

    Result filters(List<Condition> conditions) {
        List<ColumnFilter> filters = new ArrayList<>();
        boolean exact = true;
        for (Condition condition : conditions) {
            Bounds bounds = inJava(condition);
            bounds = bounds == null ? inEngine(condition) : bounds;
            if (bounds != null) {
                filters.add(filter(condition, bounds.values, bounds.exact ? 1 : 0));
            }
            exact &= bounds != null && bounds.exact;
        }
        return new Result(filters, exact);
    }

    /** A strict bound moves inward by {@code step}. */
    private static ColumnFilter filter(Condition condition, List<Object> values, int step) {
        int fieldId = condition.column().fieldId();
        Object first = values.getFirst();
        return switch (condition.kind()) {
            case AT_LEAST -> new ColumnFilter(fieldId, first, null, List.of());
            case ABOVE -> new ColumnFilter(fieldId, (Long) first + step, null, List.of());
            case AT_MOST -> new ColumnFilter(fieldId, null, first, List.of());
            case BELOW -> new ColumnFilter(fieldId, null, (Long) first - step, List.of());
            case BETWEEN -> new ColumnFilter(fieldId, first, values.getLast(), List.of());
            case ONE_OF -> new ColumnFilter(fieldId, null, null, values);
        };
    }

    /** What filters on a view's keys say about its table's rows. */
    public static List<ColumnFilter> rowFilters(ViewPlan view, List<ColumnFilter> keyFilters) {
        List<ColumnFilter> filters = new ArrayList<>();
        for (ColumnFilter filter : keyFilters) {
            int key = filter.fieldId() - Column.FIRST_USER_FIELD_ID;
            view.plainColumn(key)
                    .ifPresent(column -> filters.add(
                            new ColumnFilter(column.fieldId(), filter.lower(), filter.upper(), filter.anyOf())));
            // No row is earlier than the start of its interval, except that years before 1 round toward zero.
            if (filter.lower() instanceof Long lower && lower >= 0) {
                view.truncatedColumn(key)
                        .ifPresent(column -> filters.add(new ColumnFilter(column.fieldId(), lower, null, List.of())));
            }
        }
        return filters;
    }

    private @Nullable Bounds inJava(Condition condition) {
        Bounds bounds = new Bounds(condition.column().type());
        for (Expr value : condition.values()) {
            if (!bounds.add(Constants.evaluate(value, arguments).orElse(null))) {
                return null;
            }
        }
        return bounds;
    }

    /** A lone string is read as the column's type. One among several values takes the type that they all share. */
    private @Nullable Bounds inEngine(Condition condition) {
        if (engine == null || condition.values().size() > MAX_ENGINE_VALUES) {
            return null;
        }
        ColumnType type = condition.column().type();
        List<Item> items = new ArrayList<>();
        for (Expr value : condition.values()) {
            items.add(Item.of(value));
            items.add(Item.of(new Expr.Cast(value, type.toString(), true)));
        }
        String sql = arguments.print(Query.of(Select.of(items, new Relation.None(), null)));
        try (BatchStream result = engine.run(new EngineStatement(sql, arguments.values(), Map.of()), deadline)) {
            List<Optional<ColumnType>> types = result.columns().stream()
                    .map(column -> StoredTypes.named(column.sqlType()))
                    .toList();
            ColumnBatch row = result.drain().getFirst();
            Bounds bounds = new Bounds(type);
            for (int index = 0; index < items.size(); index += 2) {
                int own = index;
                if (!bounds.add(types.get(own)
                        .map(found -> row.column(found.equals(ColumnType.TEXT) && items.size() == 2 ? 1 : own)
                                .valueAt(0))
                        .orElse(null))) {
                    return null;
                }
            }
            return bounds;
        } catch (TidewaterException e) {
            if (!QueryErrors.isDueToSql(e)) {
                throw e;
            }
            // The query itself will report it, if it ever needs the value.
            return null;
        }
    }

    /** One condition's values, as a filter has them. */
    private static final class Bounds {
        final List<Object> values = new ArrayList<>(2);
        boolean exact = true;
        private final ColumnType type;

        Bounds(ColumnType type) {
            this.type = type;
        }

        /** False if the value is in doubt. */
        boolean add(@Nullable Object value) {
            Object bound =
                    value == null ? null : Constants.asFilterValue(value, type).orElse(null);
            if (value == null || bound == null) {
                return false;
            }
            exact &= !Constants.isRounded(value, type)
                    && !(bound instanceof Long end && (end == Long.MAX_VALUE || end == Long.MIN_VALUE));
            return values.add(bound);
        }
    }
}
