package io.tidewater.sql.postgres;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.postgres.Namespace.Column;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Order;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** In PostgreSQL a subquery may repeat a label, and {@code "N"} is not {@code n}. DuckDB adds a suffix to either. */
final class ColumnLabels {
    private ColumnLabels() {}

    static RuntimeException differOnlyInCase(String name) {
        return SqlErrors.notAsInPostgres(
                "A pair of names that differ only in case", "rename " + Identifiers.quote(name));
    }

    /** A subquery's columns under names that DuckDB tells apart. They keep their labels. */
    static List<Column> apart(List<Column> columns) {
        Set<String> taken = new HashSet<>();
        columns.forEach(column -> taken.add(Identifiers.fold(column.label())));
        if (taken.size() == columns.size() || taken.contains("")) {
            return columns;
        }
        Set<String> seen = new HashSet<>();
        List<Column> apart = new ArrayList<>();
        for (Column column : columns) {
            String name = column.label();
            if (!seen.add(Identifiers.fold(name))) {
                for (int suffix = 1; !taken.add(Identifiers.fold(name)); suffix++) {
                    name = column.label() + "_" + suffix;
                }
            }
            apart.add(new Column(column.relation(), name, column.label(), column.value(), column.isHidden()));
        }
        return apart;
    }

    /** The names to list after a subquery's alias. */
    static List<String> listed(List<Column> columns, List<String> written) {
        return columns.stream().anyMatch(Column::isRenamed)
                ? columns.stream().map(Column::name).toList()
                : written;
    }

    /** Spells out each star that would show a suffix. */
    static Select withStarsLabelled(Select select, Function<Expr, List<Column>> columnsOfStar) {
        return select.withItems(select.items().stream()
                .flatMap(item -> {
                    List<Column> columns = columnsOfStar.apply(item.value());
                    return columns.stream().anyMatch(Column::isRenamed)
                            ? columns.stream().map(Column::asItem)
                            : Stream.of(item);
                })
                .toList());
    }

    /** {@code GROUP BY "N"} means that label, where DuckDB would take a column {@code n}. */
    static Select withGroupsByLabel(Select select, List<Column> from) {
        Select.GroupBy groupBy = select.groupBy();
        List<Expr> keys = groupBy.keys().stream()
                .map(key -> bare(key)
                        .filter(name ->
                                from.stream().anyMatch(column -> column.isNamed(name)) && !hasExactly(from, name))
                        .flatMap(name -> select.items().stream()
                                .filter(item -> item.name().equals(name)))
                        .map(Item::value)
                        .findFirst()
                        .orElse(key))
                .toList();
        return select.withGroupBy(new Select.GroupBy(keys, groupBy.sets(), groupBy.all()));
    }

    /** A group key that HAVING repeats is computed from columns, where DuckDB would take the labels of their names. */
    static Select withColumnsInHaving(Select select, Namespace names, Terms terms) {
        Expr having = select.having();
        if (having == null) {
            return select;
        }
        Set<Expr> keys = new HashSet<>(select.groupBy().keys());
        select.items().stream().map(Item::value).filter(Functions::isPerRow).forEach(keys::add);
        keys.removeIf(Expr.Name.class::isInstance);
        return select.withHaving(replacing(having, keys, key -> {
            Expr qualified = key.rewrite(name -> asColumn(name, select, names));
            if (qualified
                    .nodes(Expr.Name.class)
                    .noneMatch(name -> name.path().getFirst().isEmpty())) {
                return qualified;
            }
            // Within an aggregate, a column comes before a label.
            if (select.groupBy().isPlain()) {
                return Expr.Call.of("min", key);
            }
            terms.refuse("A name in HAVING that is both a label and a column without a table", "rename the label");
            return key;
        }));
    }

    private static Expr replacing(Expr expr, Set<Expr> keys, UnaryOperator<Expr> change) {
        if (keys.contains(expr)) {
            return change.apply(expr);
        }
        return Functions.isAggregate(expr) ? expr : expr.mapChildren(child -> replacing(child, keys, change));
    }

    /** With COLLATE a sort key is an expression, and so names no label. */
    static Expr withCollatedColumn(Expr key, Select select, Namespace names) {
        return key instanceof Expr.Collate(Expr value, String collation)
                        && !asColumn(value, select, names).equals(value)
                ? new Expr.Collate(Expr.Cast.of(value, "TEXT"), collation)
                : key;
    }

    /** Adds its table to the name of a column that is a label too. */
    private static Expr asColumn(Expr expr, Select select, Namespace names) {
        return bare(expr)
                .filter(name -> select.items().stream()
                        .anyMatch(item -> Identifiers.same(item.name(), name)
                                && !item.value().equals(expr)))
                .flatMap(name -> names.inFrom(List.of(name)).stream())
                .<Expr>map(column -> Expr.Name.of(column.relation(), column.name()))
                .findFirst()
                .orElse(expr);
    }

    /** In ORDER BY and DISTINCT ON, DuckDB takes a label in any case, and PostgreSQL passes over all but the one that is spelled. */
    static void requireKeysAreMeant(List<Order> orderBy, Select select, List<Column> from) {
        Stream.concat(
                        orderBy.stream().map(Order::value),
                        Stream.ofNullable(select.distinctOn()).flatMap(List::stream))
                .flatMap(ColumnLabels::bare)
                .filter(key -> hasExactly(from, key)
                        || select.items().stream().anyMatch(item -> item.name().equals(key)))
                .forEach(key -> {
                    for (Item item : select.items()) {
                        String label = item.columnName();
                        boolean isKeysValue = select.items().stream()
                                .filter(other -> other.name().equals(key))
                                .findFirst()
                                .map(other -> other.value().equals(item.value()))
                                .orElseGet(() -> item.name().isEmpty()
                                        || Item.of(item.value()).columnName().equals(key));
                        if (Identifiers.same(label, key) && !label.equals(key) && !isKeysValue) {
                            throw differOnlyInCase(label);
                        }
                    }
                });
    }

    private static boolean hasExactly(List<Column> columns, String label) {
        return columns.stream().anyMatch(column -> column.label().equals(label));
    }

    private static Stream<String> bare(Expr expr) {
        return expr instanceof Expr.Name(List<String> path) && path.size() == 1 ? path.stream() : Stream.empty();
    }
}
