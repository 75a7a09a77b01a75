package io.tidewater.sql.run;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.table.PrimaryKey;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.statement.TableDefinitions;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE as the query of its rows' new forms.
 *
 * @param values by column, the expressions that it sets
 * @param others what its FROM joins the table with
 */
record UpdateSource(
        TableDefinition table,
        Relation.Table own,
        Map<Column, Expr> values,
        Relation others,
        @Nullable Expr where) {
    /** @param written the tree of {@link ParsedCommand.Update#select} */
    static UpdateSource of(ParsedCommand.Update update, Query written, SqlDialect dialect, TableDefinition table) {
        requireKey(table);
        if (!(written.body() instanceof Select select)
                || !written.equals(Query.of(Select.of(select.items(), select.from(), select.where())))
                || select.items().size() != update.columns().size()
                || !select.items().stream().allMatch(item -> isOneValue(item, dialect))) {
            throw SqlErrors.invalid("UPDATE takes SET with one value for each column, and then only FROM and WHERE");
        }
        Map<Column, Expr> values = new LinkedHashMap<>();
        for (String name : update.columns()) {
            Expr value = select.items().get(values.size()).value();
            if (values.put(TableDefinitions.column(table.schema(), name), value) != null) {
                throw SqlErrors.invalid("UPDATE sets %s twice", name);
            }
        }
        return new UpdateSource(
                table, Relation.Table.of(update.table(), update.alias()), values, select.from(), select.where());
    }

    static void requireKey(TableDefinition table) {
        if (table.primaryKey() == null) {
            throw SqlErrors.invalid(
                    "UPDATE needs a primary key, and %1$s has none. Write INSERT INTO %1$s REPLACE WHERE condition SELECT ...",
                    table.name());
        }
    }

    /** The parser has refused any alias. PostgreSQL's {@code generate_series} gives rows, where DuckDB's gives a list. */
    private static boolean isOneValue(Item item, SqlDialect dialect) {
        return !item.value()
                .contains(node -> node instanceof Expr.Star
                        || Functions.is(node, Functions.Kind.EXPANDING)
                        || (dialect == SqlDialect.POSTGRES && Exprs.isCall(node, "generate_series")));
    }

    /** Gives the values of these columns for each row. They may be hidden ones. */
    Query selecting(List<Column> columns) {
        return Query.of(Select.of(
                columns.stream().map(this::valueOf).map(Item::of).toList(),
                isJoined() ? Relation.Join.cross(own, others) : own,
                where));
    }

    private Expr valueOf(Column column) {
        Expr old = Expr.Name.of(own.alias().name(), column.name());
        Expr value = values.get(column);
        if (value == null || !key().fieldIds().contains(column.fieldId())) {
            return Objects.requireNonNullElse(value, old);
        }
        String refusal =
                "UPDATE cannot change %s, which is part of the primary key; use REPLACE WHERE".formatted(column.name());
        return Operator.CASE.of(
                Operator.NOT_DISTINCT_FROM.of(old, value), old, Expr.Call.of("error", Expr.Literal.of(refusal)));
    }

    /** The query of the rows that it changes. Null if that takes a join. */
    @Nullable
    Query oldRows() {
        return isJoined() ? null : Query.of(Select.of(List.of(Item.of(Expr.Star.ALL)), own, where));
    }

    /** Whether its condition may depend on one of these fields. The table's own name stands for a whole row. */
    boolean mayTest(Set<Integer> fieldIds) {
        Stream<String> names = Stream.concat(
                Stream.of(own.alias().name()),
                table.schema().columns().stream()
                        .filter(column -> fieldIds.contains(column.fieldId()))
                        .map(Column::name));
        Set<String> folded = names.map(Identifiers::fold).collect(Collectors.toSet());
        return !fieldIds.isEmpty()
                && Query.of(Select.of(List.of(), others, where))
                        .allNodes()
                        .anyMatch(node -> node instanceof Expr.Star
                                || node instanceof Expr.Positional
                                || (node instanceof Expr.Name(List<String> path)
                                        && IntStream.range(
                                                        path.size() > 1
                                                                        && Identifiers.same(
                                                                                path.getFirst(),
                                                                                own.alias()
                                                                                        .name())
                                                                ? 1
                                                                : 0,
                                                        path.size())
                                                .anyMatch(
                                                        index -> folded.contains(Identifiers.fold(path.get(index))))));
    }

    /** If so, it can give a row two new forms. */
    boolean isJoined() {
        return !(others instanceof Relation.None);
    }

    /** If not, each new form outranks the old one. */
    boolean setsVersion() {
        return values.keySet().stream().anyMatch(column -> column.fieldId() == key().versionFieldId());
    }

    private PrimaryKey key() {
        return Objects.requireNonNull(table.primaryKey());
    }
}
