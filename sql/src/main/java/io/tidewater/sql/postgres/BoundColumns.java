package io.tidewater.sql.postgres;

import io.tidewater.sql.postgres.Namespace.Column;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlPrinter;
import java.util.ArrayList;
import java.util.List;

/** Asks DuckDB for the columns of what PostgreSQL lacks. There are none if it does not bind. */
record BoundColumns(Terms terms) {
    /** Whether it has COLUMNS. */
    static boolean expands(Expr expr) {
        return expr.nodes(Expr.Star.class).anyMatch(Expr.Star::columns);
    }

    /** DuckDB takes copies of one COLUMNS in an expression, unless a lambda chooses them. So this lists what each lambda chooses. */
    Expr withNamesForLambdas(Expr expr, List<Column> from) {
        return expr.rewrite(node -> {
            if (!(node instanceof Expr.Star star
                    && star.pattern() != null
                    && star.pattern().contains(part -> Exprs.isOperation(part, Operator.LAMBDA)))) {
                return node;
            }
            Expr[] chosen = of(Item.of(star), from).stream()
                    .map(column -> Expr.Literal.of(column.name()))
                    .toArray(Expr[]::new);
            return chosen.length == 0
                    ? star
                    : new Expr.Star(
                            star.relation(),
                            star.exclude(),
                            star.replace(),
                            star.rename(),
                            true,
                            Expr.Call.of("list_value", chosen));
        });
    }

    /** The name that DuckDB gives an item without an alias. Empty if it has one for each of several columns. */
    String labelOf(Expr item, List<Column> from) {
        if (item instanceof Expr.Star
                || (expands(item) && !item.contains(node -> Exprs.isOperation(node, Operator.UNPACK)))) {
            return "";
        }
        List<Column> found = item.contains(node -> node instanceof Expr.Subquery || node instanceof Expr.Parameter)
                ? List.of()
                : of(Item.of(item), from);
        return found.size() == 1 ? found.getFirst().name() : SqlPrinter.display(item);
    }

    List<Column> of(Item item, List<Column> from) {
        return of(Select.of(List.of(item), stub(from), null));
    }

    List<Column> of(Relation relation) {
        return of(Select.of(List.of(Item.of(Expr.Star.ALL)), relation, null));
    }

    private List<Column> of(Select select) {
        return terms.bind(Query.of(select)).stream()
                .map(column -> Column.of(column.name(), column.sqlType()))
                .toList();
    }

    /** A column of VALUES with one term for all its typed constants, so that their types take one binding. */
    List<Term> withConstantsAsOne(List<Term> values) {
        List<Term> others = new ArrayList<>();
        List<List<Expr>> rows = new ArrayList<>();
        for (Term value : values) {
            if (value.traits().isConstant()
                    && value.string() == null
                    && !value.expr().equals(Expr.Literal.NULL)) {
                rows.add(List.of(value.expr()));
            } else {
                others.add(value);
            }
        }
        if (!rows.isEmpty()) {
            others.add(new Term(
                    Expr.Name.of(""),
                    Term.Traits.VALUE,
                    () -> of(new Relation.Values(rows, Relation.Alias.of("constants"))).stream()
                            .map(column -> column.value().sqlType())
                            .findFirst()
                            .orElse(""),
                    null));
        }
        return others;
    }

    /** A row of nulls with these columns. */
    static Relation stub(List<Column> columns) {
        List<Item> items = columns.stream()
                .filter(column ->
                        !column.isHidden() && !column.value().sqlType().isEmpty())
                .map(column ->
                        new Item(Expr.Cast.of(Expr.Literal.NULL, column.value().sqlType()), column.name()))
                .toList();
        return Terms.row(items, columns.isEmpty() ? "" : columns.getFirst().relation());
    }
}
