package io.tidewater.sql.tree;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** DuckDB lets a set operation's ORDER BY repeat an item of one of its parts, which it no longer finds once that part is rewritten. */
public final class SetOperationKeys {
    private static final int UNKNOWN = -1;

    private SetOperationKeys() {}

    /** The query with its column's number for each such key that is wanted. */
    public static Query numbered(Query query, Predicate<Expr> wanted) {
        if (query.body() instanceof Select) {
            return query;
        }
        List<Order> keys = Order.map(query.orderBy(), key -> {
            List<Integer> places =
                    wanted.test(key) ? placesOf(key, query).distinct().toList() : List.of();
            return places.size() == 1 && places.getFirst() != UNKNOWN ? Expr.Literal.of(places.getFirst() + 1L) : key;
        });
        return new Query(query.ctes(), query.body(), keys, query.limit());
    }

    private static Stream<Integer> placesOf(Expr key, Query query) {
        return switch (query.body()) {
            case Query.SetOperation(String operator, List<Query> parts) ->
                operator.endsWith("BY NAME")
                        ? Stream.of(UNKNOWN)
                        : parts.stream().flatMap(part -> placesOf(key, part));
            case Select select ->
                IntStream.range(0, select.items().size())
                        .takeWhile(place -> !select.items().get(place).value().contains(Expr.Star.class::isInstance))
                        .filter(place -> select.items().get(place).value().equals(key))
                        .boxed();
        };
    }
}
