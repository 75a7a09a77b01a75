package io.tidewater.sql.tree;

import java.util.List;
import java.util.function.UnaryOperator;

/** One key of an ORDER BY. */
public record Order(Expr value, boolean descending, boolean nullsFirst) {
    public static List<Order> map(List<Order> keys, UnaryOperator<Expr> change) {
        return keys.stream()
                .map(key -> new Order(change.apply(key.value), key.descending, key.nullsFirst))
                .toList();
    }
}
