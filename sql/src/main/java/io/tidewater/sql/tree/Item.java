package io.tidewater.sql.tree;

import java.util.List;
import java.util.function.UnaryOperator;

/** An expression in a select list or among a call's arguments. The name is empty if it was given none. */
public record Item(Expr value, String name) {
    public static Item of(Expr value) {
        return new Item(value, "");
    }

    public static List<Item> map(List<Item> items, UnaryOperator<Expr> change) {
        return items.stream()
                .map(item -> new Item(change.apply(item.value), item.name))
                .toList();
    }

    /** DuckDB names a column after its expression, so one that this change would alter gets its name now. */
    public Item namedBefore(UnaryOperator<Expr> change) {
        if (!name.isEmpty()
                || value.contains(Expr.Star.class::isInstance)
                || change.apply(value).equals(value)) {
            return this;
        }
        return new Item(value, columnName().isEmpty() ? SqlPrinter.display(value) : columnName());
    }

    /** The name that a select item's column has, or empty if DuckDB makes one up. */
    public String columnName() {
        return name.isEmpty() && value instanceof Expr.Name column
                ? column.path().getLast()
                : name;
    }
}
