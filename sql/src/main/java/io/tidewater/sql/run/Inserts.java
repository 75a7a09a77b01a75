package io.tidewater.sql.run;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.protocol.Laggard;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.SqlType;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.node.RequestMemory;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.RowWriter;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.bulk.ConvertedRows;
import io.tidewater.sql.plan.ParsedSelect;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.statement.PlainValues;
import io.tidewater.sql.statement.TableDefinitions;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Parser;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import io.tidewater.sql.tree.SqlPrinter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads an INSERT's rows, for {@link SmallInserts} or {@link LargeInserts} to write. A value that DuckDB computes is read twice: converted to its column's type or else NULL,
 * and whether it was NULL to begin with. That tells a bad value's row and column, which DuckDB's own error would not.
 */
final class Inserts {
    /**
     * What to write, and the cut at which it was read.
     *
     * @param scans as in an {@link EditReading}
     * @param rest those that follow the batch, if there are any
     */
    record Rows(
            TableDefinition table,
            ColumnBatch batch,
            Token cut,
            List<Laggard> behind,
            List<List<ColumnFilter>> scans,
            @Nullable ConvertedRows rest) {
        /** Gives each batch once, and then null. */
        Supplier<@Nullable ColumnBatch> batches() {
            Queue<ColumnBatch> first = new ArrayDeque<>(batch.rowCount() == 0 ? List.of() : List.of(batch));
            return () -> !first.isEmpty() || rest == null ? first.poll() : rest.next();
        }
    }

    /** A query that is planned to give values for some of a table's columns. */
    record Source(Selects.Planned planned, List<Column> columns, boolean isValues) {
        ConvertedRows start() {
            return new ConvertedRows(
                    planned.startWithin(sql -> isValues ? sql : converting(sql, planned, columns)), columns);
        }

        ConvertedRows start(SpreadWrite spread) {
            return isValues ? start() : spread.start(planned, columns);
        }
    }

    private final NameResolver names;
    private final Parser parser;
    private final Selects selects;
    private final RowWriter writer;
    private final MemoryPool pool;

    Inserts(NameResolver names, Parser parser, Selects selects, RowWriter writer, MemoryPool pool) {
        this.pool = pool;
        this.names = names;
        this.parser = parser;
        this.selects = selects;
        this.writer = writer;
    }

    /** Rows that may be one batch must all come here. */
    static SpreadWrite spreadOf(RunningQuery query) {
        return query.once(
                SpreadWrite.class,
                () -> new SpreadWrite(
                        query.request().sequence() == null ? ColumnBatch.MAX_WRITE_BYTES : SpreadWrite.ONE_FILE_BYTES));
    }

    static TidewaterException tooLarge(String where) {
        return Problem.of(
                        ErrorCode.TOO_LARGE,
                        "An INSERT %s is one atomic batch of at most %s MiB; insert the rows in parts"
                                .formatted(where, ColumnBatch.MAX_WRITE_BYTES >> 20))
                .withOutcome(Outcome.NOT_WRITTEN)
                .toException();
    }

    /** For a transaction, which holds one batch. */
    Rows evaluate(ParsedCommand.Insert insert, RunningQuery query) {
        Rows rows = read(insert, query);
        if (rows.rest != null) {
            throw tooLarge("in a transaction");
        }
        return rows;
    }

    Rows read(ParsedCommand.Insert insert, RunningQuery query) {
        try {
            TableDefinition table = target(insert, query.access(), query.deadline());
            List<Column> columns = columns(insert, table);
            RequestMemory memory = query.holdMemory(pool);
            Rows rows = memory.fit(
                            query.deadline(),
                            () -> PlainValues.read(
                                    query.sql().substring(insert.start()),
                                    BatchBuilder.forWrite(columns, memory::growTo),
                                    query.request().params()))
                    .map(batch -> {
                        query.addTables(List.of(table));
                        return new Rows(table, batch, Token.of(List.of()), List.of(), List.of(), null);
                    })
                    .orElseGet(() -> compute(insert, table, columns, query, memory));
            if (rows.rest == null) {
                memory.shrinkTo(rows.batch().sizeBytes());
            }
            return rows;
        } catch (TidewaterException e) {
            throw new TidewaterException(e.problem().withOutcome(Outcome.NOT_WRITTEN), e);
        }
    }

    List<ResultColumn> describeParameters(
            ParsedCommand.Insert insert, QueryRequest request, Access access, Deadline deadline) {
        return describeParameters(
                parser.parse(request.sql(), insert.start(), deadline),
                columns(insert, target(insert, access, deadline)),
                request,
                access,
                deadline);
    }

    List<ResultColumn> describeParameters(
            Query source, List<Column> columns, QueryRequest request, Access access, Deadline deadline) {
        String sql = request.sql();
        Query typed = mapValues(
                        source,
                        columns,
                        row -> pairs(row::get, columns, InsertCasts::plain).stream()
                                .filter(Expr.Cast.class::isInstance)
                                .toList())
                .orElseGet(() -> withTypedItems(source, columns));
        return selects.binder()
                .describeSource(new ParsedSelect(typed, SqlDialect.of(sql)), request, access, deadline)
                .parameters();
    }

    Selects.Typed sourceOf(ParsedCommand.Insert insert, String sql, Access access, Deadline deadline) {
        return sourceOf(
                parser.parse(sql, insert.start(), deadline),
                SqlDialect.of(sql),
                columns(insert, target(insert, access, deadline)),
                List.of(),
                0);
    }

    /** A bare VALUES converts its values itself, and so has no types. */
    static Selects.Typed sourceOf(
            Query source,
            SqlDialect dialect,
            List<Column> columns,
            List<@Nullable Object> parameters,
            int parameterCount) {
        // PostgreSQL's dialect has its own rules for floats.
        Optional<Query> values = mapValues(
                source,
                columns,
                row -> pairs(
                        index -> InsertCasts.typed(
                                row.get(index), columns.get(index).type(), parameters),
                        columns,
                        dialect == SqlDialect.POSTGRES ? InsertCasts::plain : InsertCasts::byDigits));
        return new Selects.Typed(
                ParsedSelect.ofPart(values.orElse(source), dialect, parameterCount),
                values.isPresent()
                        ? List.of()
                        : columns.stream()
                                .map(column -> column.syntax() == Column.Syntax.JSONB
                                        ? column.syntax().name()
                                        : column.type().toString())
                                .toList());
    }

    private Rows compute(
            ParsedCommand.Insert insert,
            TableDefinition table,
            List<Column> columns,
            RunningQuery query,
            RequestMemory memory) {
        memory.shrinkTo(0);
        Query written = parser.parse(query.sql(), insert.start(), query.deadline());
        Source source = plan(written, 0, table, columns, query);
        Selects.Planned planned = source.planned;
        if (!source.isValues) {
            requireSameLayout(insert, written, table, planned.snapshot().token(), query.deadline());
        }
        List<List<ColumnFilter>> scans = EditReading.scansOf(planned, table.id());
        ConvertedRows rows = source.start(spreadOf(query));
        ColumnBatch first =
                spreadOf(query).partsWrite(query) ? new BatchBuilder(columns).build() : rows.firstBatch(memory);
        return new Rows(
                table,
                first,
                planned.snapshot().token(),
                planned.snapshot().behind(),
                scans,
                rows.hasMore() ? rows : null);
    }

    /** @param parameterCount the statement's, if the query is only a part of it */
    Source plan(Query written, int parameterCount, TableDefinition table, List<Column> columns, RunningQuery query) {
        Selects.Typed source = sourceOf(
                written, SqlDialect.of(query.sql()), columns, query.request().params(), parameterCount);
        boolean isValues = source.types().isEmpty();
        Selects.Planned planned =
                selects.planSource(source.statement(), new Selects.Target(table, source.types()), query);
        if (!isValues) {
            requireWidth(planned.plan().columns().size(), columns);
        }
        return new Source(planned, columns, isValues);
    }

    /** A star over the target has the columns of the cut that was read, and without a list of names they fill today's in order. */
    private void requireSameLayout(
            ParsedCommand.Insert insert, Query source, TableDefinition table, Token read, Deadline deadline) {
        if (!insert.columns().isEmpty() || source.allNodes().noneMatch(Expr.Star.class::isInstance)) {
            return;
        }
        List<Column> now = table.schema().columns();
        boolean haveMoved = read.cuts().stream()
                .filter(cut -> cut.tableId() == table.id())
                .map(cut -> names.withSchema(table, cut.schemaVersion(), deadline)
                        .schema(cut.schemaVersion())
                        .columns())
                .anyMatch(then -> IntStream.range(0, Math.min(then.size(), now.size()))
                        .anyMatch(index ->
                                then.get(index).fieldId() != now.get(index).fieldId()
                                        && !then.get(index)
                                                .name()
                                                .equalsIgnoreCase(now.get(index).name())));
        if (haveMoved) {
            throw new TidewaterException(
                    ErrorCode.INVALID_TOKEN,
                    "%s had other columns at the cut that this INSERT reads; name the columns".formatted(table.name()));
        }
    }

    WriteAck write(TableDefinition table, ColumnBatch batch, RunningQuery query) {
        try {
            CompletableFuture<WriteAck> written = query.once(WriteAck.class, () -> {
                query.beforeSendingChange();
                return writer.write(table, batch, query.request().level(), query.deadline());
            });
            query.pauseFor(written);
            return query.await(written);
        } catch (TidewaterException e) {
            throw e.problem().outcome() == null
                    ? new TidewaterException(
                            e.problem()
                                    .withOutcome(
                                            e.code() == ErrorCode.INVALID_ROW ? Outcome.NOT_WRITTEN : Outcome.UNKNOWN),
                            e)
                    : e;
        }
    }

    private TableDefinition target(ParsedCommand.Insert insert, Access access, Deadline deadline) {
        return names.require(insert.table(), access, Access.Right.WRITE, deadline)
                .require(ParsedCommand.ObjectKind.TABLE)
                .table();
    }

    static List<Column> columns(ParsedCommand.Insert insert, TableDefinition table) {
        List<Column> columns = insert.columns().stream()
                .map(name -> TableDefinitions.column(table.schema(), name))
                .toList();
        if (Set.copyOf(columns).size() != columns.size()) {
            throw SqlErrors.invalid("INSERT names a column twice");
        }
        return columns.isEmpty() ? table.schema().columns() : columns;
    }

    /** A bare VALUES is converted value by value, before DuckDB looks for one type for all of a column. */
    private static Optional<Query> mapValues(Query source, List<Column> columns, UnaryOperator<List<Expr>> change) {
        if (source.body() instanceof Select select
                && select.from() instanceof Relation.Values values
                && source.equals(Query.of(Select.of(List.of(Item.of(Expr.Star.ALL)), values, null)))) {
            values.rows().forEach(row -> requireWidth(row.size(), columns));
            return Optional.of(source.withBody(select.withFrom(
                    new Relation.Values(values.rows().stream().map(change).toList(), values.alias()))));
        }
        return Optional.empty();
    }

    /** A parameter that is a whole item has its column's type, unless a star hides which column that is. */
    private static Query withTypedItems(Query source, List<Column> columns) {
        if (!(source.body() instanceof Select select)
                || select.items().size() != columns.size()
                || select.items().stream().anyMatch(item -> item.value().contains(Expr.Star.class::isInstance))) {
            return source;
        }
        List<Item> items = new ArrayList<>();
        for (Item item : select.items()) {
            String type = columns.get(items.size()).type().toString();
            items.add(
                    item.value() instanceof Expr.Parameter
                            ? new Item(Expr.Cast.of(item.value(), type), item.name())
                            : item);
        }
        return source.withBody(select.withItems(items));
    }

    static String converting(String sql, Selects.Planned planned, List<Column> columns) {
        return pairs(index -> new Expr.Positional(index + 1), columns, InsertCasts::byDigits).stream()
                .map(SqlPrinter::print)
                .collect(Collectors.joining(", ", "SELECT ", " FROM (" + withExactJson(sql, planned, columns) + ")"));
    }

    /** A cast to JSON would round the numbers of any JSON that a list or struct holds. */
    private static String withExactJson(String sql, Selects.Planned planned, List<Column> columns) {
        List<String> items = new ArrayList<>();
        boolean isNeeded = false;
        for (int index = 0; index < columns.size(); index++) {
            SqlType type = SqlType.parse(planned.plan().columns().get(index).sqlType());
            String value = "#" + (index + 1);
            boolean spells = columns.get(index).syntax() != null && type.nestsJson();
            items.add(spells ? type.jsonOf(value) : value);
            isNeeded |= spells;
        }
        return isNeeded ? "SELECT %s FROM (%s)".formatted(String.join(", ", items), sql) : sql;
    }

    private static List<Expr> pairs(
            IntFunction<Expr> values, List<Column> columns, BiFunction<Expr, ColumnType, Expr> cast) {
        List<Expr> pairs = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            ColumnType type = columns.get(index).type();
            pairs.add(
                    columns.get(index).syntax() == null
                            ? cast.apply(values.apply(index), type)
                            : InsertCasts.json(values.apply(index)));
            pairs.add(isNull(values.apply(index), type.toString()));
        }
        return pairs;
    }

    private static Expr isNull(Expr value, String type) {
        // DuckDB is slow over a long VALUES, so it is spared what is known already.
        if (value instanceof Expr.Literal literal) {
            return Expr.Literal.of(literal.equals(Expr.Literal.NULL));
        }
        if (!value.contains(Inserts::mayMakeJson)) {
            return Operator.IS_NULL.of(value);
        }
        // DuckDB takes neither in TRY, so the value is computed outside it.
        if (value.contains(node -> node instanceof Expr.Subquery || Functions.isVolatile(node))) {
            Query row = Query.of(Select.of(List.of(new Item(value, "inserted")), new Relation.None(), null));
            Item test = Item.of(isNullOrJsonNull(Expr.Name.of("inserted"), type));
            Relation from = new Relation.Derived(row, Relation.Alias.of("computed"));
            return new Expr.Subquery(
                    Expr.Subquery.Form.SCALAR, Query.of(Select.of(List.of(test), from, null)), null, null);
        }
        return isNullOrJsonNull(value, type);
    }

    /** JSON's null is a value, which a cast rightly makes NULL. */
    private static Expr isNullOrJsonNull(Expr value, String type) {
        return Operator.CASE.of(
                Operator.EQUAL.of(Expr.Call.of("typeof", value), Expr.Literal.of("JSON")),
                Operator.COALESCE.of(
                        Operator.TRY.of(Operator.IS_NULL.of(Expr.Cast.of(value, type))), Expr.Literal.of(false)),
                Operator.IS_NULL.of(value));
    }

    private static boolean mayMakeJson(Expr node) {
        return switch (node) {
            case Expr.Positional _, Expr.Subquery _ -> true;
            case Expr.Cast cast -> cast.type().toLowerCase(Locale.ROOT).contains("json");
            case Expr.Call call -> call.name().contains("json");
            default -> Exprs.isOperation(node, Operator.ARROW);
        };
    }

    private static void requireWidth(int width, List<Column> columns) {
        if (width != columns.size()) {
            throw SqlErrors.invalid("INSERT has %s values for %s columns", width, columns.size());
        }
    }
}
