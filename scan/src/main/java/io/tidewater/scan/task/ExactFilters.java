package io.tidewater.scan.task;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.spi.lake.ColumnFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A scan may give its fragment rows that fail its filters. That is wrong for one that counts on them to part its rows from others, or
 * whose SQL may fail on a dead row that they rule out. This makes a fragment leave such rows out first.
 */
public final class ExactFilters {

    /** No condition moves past a limit. This one is more than any table has. */
    private static final String BARRIER = " LIMIT " + (1L << 61);

    /** Of a longer list of values, only the least and the greatest are applied. */
    private static final int MAX_LISTED = 256;

    private ExactFilters() {}

    /**
     * The request's fragment must have no rollup and no top.
     *
     * @param filters some of the request's. Those on whole numbers, dates and times are applied
     * @param unlisted a column that they may name, though the request does not list it
     * @param guards whether the fragment's own conditions must not meet the other rows either, which is slower
     */
    public static ScanRequest apply(
            ScanRequest request, List<ColumnFilter> filters, @Nullable Column unlisted, boolean guards) {
        List<Column> columns = new ArrayList<>(request.columns());
        if (unlisted != null && columns.stream().noneMatch(column -> column.fieldId() == unlisted.fieldId())) {
            columns.add(new Column(unlisted.fieldId(), "_filtered", unlisted.type(), true));
        }
        List<String> conditions = new ArrayList<>();
        for (Column column : columns) {
            filters.stream()
                    .filter(filter -> filter.fieldId() == column.fieldId() && ColumnValues.isIntegral(column.type()))
                    .forEach(filter -> addConditions(filter, column, conditions));
        }
        if (conditions.isEmpty()) {
            return request;
        }
        ScanRequest.Fragment fragment = Objects.requireNonNull(request.fragment());
        EngineStatement statement = fragment.statement();
        String input = "unfiltered_" + fragment.inputName();
        String sql = "WITH %s AS NOT MATERIALIZED (SELECT %s FROM %s WHERE %s%s) FROM (%s)"
                .formatted(
                        Identifiers.quote(fragment.inputName()),
                        request.columns().stream()
                                .map(column -> Identifiers.quote(column.name()))
                                .collect(Collectors.joining(", ")),
                        input,
                        String.join(" AND ", conditions),
                        guards ? BARRIER : "",
                        statement.sql());
        return new ScanRequest(
                request.cut(),
                request.only(),
                columns,
                request.filters(),
                new ScanRequest.Fragment(
                        input,
                        new EngineStatement(sql, statement.parameters(), statement.inputs()),
                        null,
                        fragment.streams(),
                        null,
                        fragment.yields(),
                        fragment.enoughRows()),
                request.isLong(),
                request.mask(),
                request.keys(),
                request.isUrgent());
    }

    /** Those of the filters that are on one field. */
    public static List<ColumnFilter> on(int fieldId, List<ColumnFilter> filters) {
        return filters.stream().filter(filter -> filter.fieldId() == fieldId).toList();
    }

    private static void addConditions(ColumnFilter filter, Column column, List<String> conditions) {
        String name = Identifiers.quote(column.name());
        ColumnType type = column.type();
        conditions.add(name + (filter.onlyNulls() ? " IS NULL" : " IS NOT NULL"));
        if (filter.lower() instanceof Long lower && Part.canStartAt(lower, type)) {
            conditions.add(name + " >= " + Part.literal(lower, type));
        }
        if (filter.upper() instanceof Long upper && Part.canStartAt(upper, type)) {
            conditions.add(name + " <= " + Part.literal(upper, type));
        }
        List<Long> values = filter.anyOf().stream()
                .filter(value -> value instanceof Long one && Part.canStartAt(one, type))
                .map(Long.class::cast)
                .sorted()
                .toList();
        if (values.isEmpty() || values.size() < filter.anyOf().size()) {
            return;
        }
        conditions.add(
                values.size() > MAX_LISTED
                        ? "%s BETWEEN %s AND %s"
                                .formatted(
                                        name,
                                        Part.literal(values.getFirst(), type),
                                        Part.literal(values.getLast(), type))
                        : values.stream()
                                .map(value -> Part.literal(value, type))
                                .collect(Collectors.joining(", ", name + " IN (", ")")));
    }
}
