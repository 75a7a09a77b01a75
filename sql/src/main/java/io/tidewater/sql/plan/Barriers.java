package io.tidewater.sql.plan;

import io.tidewater.core.Deadline;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.core.schema.StoredTypes;
import io.tidewater.scan.engine.Engine;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a reader's expressions from the rows that a view leaves out, since whether one fails would tell of those. The view is read under a
 * limit, which no condition moves past. Only filters are put beneath it: comparisons of a stored column with values that were computed
 * beforehand, and are spelled anew in that column's type. The reader's own conditions stay where they are.
 */
public final class Barriers {
    private static final long ROWS = 1L << 61;
    private static final Query.Limit LIMIT = new Query.Limit(Expr.Literal.of(ROWS), null, false);

    private final Binder binder;
    private final Map<String, Source> sources;
    private final Function<List<Conditions.Condition>, List<ColumnFilter>> computing;

    private Barriers(
            Binder binder,
            Map<String, Source> sources,
            Function<List<Conditions.Condition>, List<ColumnFilter>> computing) {
        this.binder = binder;
        this.sources = sources;
        this.computing = computing;
    }

    /** The text of a SELECT of the view's rows. */
    public static String around(String view) {
        return "SELECT * FROM %s LIMIT %s".formatted(Identifiers.quote(view), ROWS);
    }

    /**
     * Lets a read skip what it could skip without the barriers. The result holds for these arguments alone.
     *
     * @param statement in DuckDB's dialect
     * @param computing gives filters that every row passes which meets the conditions
     */
    public static ParsedSelect withFilters(
            ParsedSelect statement,
            Map<String, Source> sources,
            Arguments arguments,
            Function<List<Conditions.Condition>, List<ColumnFilter>> computing,
            Engine engine,
            Deadline deadline) {
        Binder binder = new Binder(engine, statement.parameterCount(), arguments.values(), deadline);
        return statement.with(statement.query().rewrite(new Barriers(binder, sources, computing)::filtered));
    }

    private Query filtered(Query block) {
        if (!(block.body() instanceof Select reader
                && reader.where() != null
                && reader.sample().isEmpty()
                && reader.from() instanceof Relation.Derived(Query barrier, Relation.Alias alias)
                && alias.columns().isEmpty()
                && alias.sample().isEmpty()
                && barrier.limit().equals(LIMIT)
                && barrier.body() instanceof Select rows
                && rows.equals(Select.of(List.of(Item.of(Expr.Star.ALL)), rows.from(), null)))) {
            return block;
        }
        List<Column> columns = comparableColumns(barrier);
        List<Conditions.Condition> conditions = Conditions.find(
                Exprs.conjuncts(reader.where()),
                name -> columns.stream()
                        .filter(column -> names(name, alias, column))
                        .findFirst());
        List<Expr> filters = computing.apply(conditions).stream()
                .flatMap(filter -> comparisons(columns.get(filter.fieldId() - Column.FIRST_USER_FIELD_ID), filter))
                .toList();
        Query narrowed = barrier.withBody(rows.withWhere(Exprs.allOf(filters)));
        return block.withBody(reader.withFrom(new Relation.Derived(narrowed, alias)));
    }

    /** Those that show a stored value in a stored type. A filter on a computed one could have it computed for a hidden row. */
    private List<Column> comparableColumns(Query barrier) {
        List<ResultColumn> all = Binder.unlessInvalid(
                        () -> binder.describe(Planner.declare(barrier, new HashMap<>(sources), binder))
                                .columns())
                .orElse(List.of());
        Set<String> stored = StoredNames.in(barrier, sources);
        List<Column> columns = new ArrayList<>();
        for (ResultColumn column : all) {
            StoredTypes.named(column.sqlType())
                    .filter(_ -> stored.contains(Identifiers.fold(column.name())))
                    .ifPresent(type -> columns.add(
                            new Column(Column.FIRST_USER_FIELD_ID + columns.size(), column.name(), type, true)));
        }
        return columns;
    }

    private static boolean names(Expr.Name name, Relation.Alias alias, Column column) {
        List<String> path = name.path();
        return Identifiers.same(path.getLast(), column.name())
                && (path.size() == 1 || (path.size() == 2 && Identifiers.same(path.getFirst(), alias.name())));
    }

    private static Stream<Expr> comparisons(Column column, ColumnFilter filter) {
        return Stream.of(
                        comparison(column, Operator.AT_LEAST, listOf(filter.lower())),
                        comparison(column, Operator.AT_MOST, listOf(filter.upper())),
                        comparison(column, Operator.IN, filter.anyOf()))
                .flatMap(Optional::stream);
    }

    private static List<Object> listOf(@Nullable Object bound) {
        return bound == null ? List.of() : List.of(bound);
    }

    private static Optional<Expr> comparison(Column column, Operator operator, List<Object> values) {
        List<Expr> literals = values.stream()
                .flatMap(value -> literal(value, column.type()).stream())
                .toList();
        return values.isEmpty() || literals.size() < values.size()
                ? Optional.empty()
                : Optional.of(new Expr.Operation(
                        operator,
                        Stream.concat(Stream.of(Expr.Name.of(column.name())), literals.stream())
                                .toList()));
    }

    /** Empty unless DuckDB is sure to read it. A constant that fails does so only once a row has reached it. */
    private static Optional<Expr> literal(Object value, ColumnType type) {
        return switch (type.kind()) {
            case INTEGER, BIGINT -> Optional.of(Expr.Literal.of((Long) value));
            case TEXT -> Optional.of(Expr.Literal.of((String) value));
            case UUID -> Optional.of(Expr.Cast.of(Expr.Literal.of((String) value), type.toString()));
            case DATE -> time(Instant.EPOCH.plus((Long) value, ChronoUnit.DAYS), type);
            case TIMESTAMP, TIMESTAMPTZ -> time(Instant.EPOCH.plus((Long) value, ChronoUnit.MICROS), type);
            case BOOLEAN, REAL, DOUBLE, DECIMAL, BLOB -> Optional.empty();
        };
    }

    private static Optional<Expr> time(Instant time, ColumnType type) {
        LocalDate day = LocalDate.ofInstant(time, ZoneOffset.UTC);
        Object spelled = type.equals(ColumnType.DATE) ? day : time;
        return day.getYear() < 1 || day.getYear() > 9999
                ? Optional.empty()
                : Optional.of(Expr.Cast.of(Expr.Literal.of(spelled.toString()), type.toString()));
    }
}
