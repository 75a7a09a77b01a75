package io.tidewater.server.postgres.catalog;

import io.tidewater.server.postgres.statement.Lexeme;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Finds the select item that has its label from a call, since it adds only parentheses and casts to it. */
final class WholeItems {
    private static final Set<String> AFTER_ITEMS = Set.of(",", "from", "union", "where", "order", "limit");

    /** Indexes of lexemes. The end is that of the first after it. */
    record Span(int start, int end) {}

    private WholeItems() {}

    /** The caller checks that an item begins at its start. */
    static Optional<Span> around(List<Lexeme> lexemes, int start, int end) {
        if (end >= lexemes.size() || AFTER_ITEMS.stream().anyMatch(lexemes.get(end)::is)) {
            return Optional.of(new Span(start, end));
        }
        if (is(lexemes, end, "::")) {
            int afterCasts = end;
            while (is(lexemes, afterCasts, "::") || is(lexemes, afterCasts, ".")) {
                afterCasts += 2;
            }
            return around(lexemes, start, afterCasts);
        }
        if (!is(lexemes, start - 1, "(")) {
            return Optional.empty();
        }
        if (is(lexemes, start - 2, "cast") && is(lexemes, end, "as") && is(lexemes, end + 2, ")")) {
            return around(lexemes, start - 2, end + 3);
        }
        return is(lexemes, end, ")") ? around(lexemes, start - 1, end + 1) : Optional.empty();
    }

    private static boolean is(List<Lexeme> lexemes, int index, String text) {
        return index >= 0 && index < lexemes.size() && lexemes.get(index).is(text);
    }
}
