package io.tidewater.server.postgres.session;

import io.tidewater.server.postgres.statement.Lexeme;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Finds the result's columns that DuckDB would label with their SQL, which is long once that is rewritten. */
final class Labels {
    private static final List<String> AFTER_ITEMS = List.of(
            "from", "where", "group", "having", "order", "limit", "offset", "union", "except", "intersect", ";");

    /** These may make several columns, or give one a name. */
    private static final List<String> NAMING = List.of("*", "columns", "unnest", ":");

    /** The indexes of its first and last lexemes. */
    record Item(int first, int last) {}

    private Labels() {}

    /** The items of the outermost SELECTs that surely are one column without an alias. */
    static List<Item> unnamedItems(List<Lexeme> lexemes) {
        List<Item> items = new ArrayList<>();
        int depth = 0;
        int first = -1;
        for (int at = 0; at <= lexemes.size(); at++) {
            boolean endsItems = at == lexemes.size() || AFTER_ITEMS.stream().anyMatch(lexemes.get(at)::is);
            if (depth == 0 && first >= 0 && (endsItems || lexemes.get(at).is(","))) {
                if (isUnnamed(lexemes.subList(first, at))) {
                    items.add(new Item(first, at - 1));
                }
                first = endsItems ? -1 : at + 1;
            } else if (!endsItems) {
                Lexeme lexeme = lexemes.get(at);
                depth += Stream.of("(", "[", "{").anyMatch(lexeme::is) ? 1 : 0;
                depth -= Stream.of(")", "]", "}").anyMatch(lexeme::is) ? 1 : 0;
                first = depth == 0 && (lexeme.is("select") || (at == first && lexeme.is("distinct"))) ? at + 1 : first;
            }
        }
        return items;
    }

    private static boolean isUnnamed(List<Lexeme> item) {
        return item.size() > 1
                && (item.getLast().is(")") || item.get(item.size() - 2).is("::"))
                && item.stream().noneMatch(lexeme -> NAMING.stream().anyMatch(lexeme::is));
    }
}
