package io.tidewater.server.postgres.session;

import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Lexer;
import io.tidewater.server.postgres.types.BindParameters;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Respells {@code #>}, {@code #>>} and {@code ?} before a string, since DuckDB's parser lacks them. The translator knows the marks that this leaves. */
final class JsonbOperators {
    private JsonbOperators() {}

    /** Null unless one of them starts at this lexeme. */
    static Casts.@Nullable Span at(List<Lexeme> lexemes, int at) {
        if (lexemes.get(at).kind() != Lexeme.Kind.SYMBOL) {
            return null;
        }
        StringBuilder symbol = new StringBuilder();
        int next = at;
        while (next < lexemes.size() && symbol.length() < 3 && lexemes.get(next).kind() == Lexeme.Kind.SYMBOL) {
            symbol.append(lexemes.get(next++).value());
        }
        if (next == lexemes.size() || lexemes.get(next).kind() != Lexeme.Kind.STRING) {
            return null;
        }
        String operand = lexemes.get(next).value();
        return switch (symbol.toString()) {
            case "?" -> new Casts.Span(at, next, "@> jsonb_key(%s)".formatted(Lexer.quote(operand)));
            case "#>", "#>>" ->
                new Casts.Span(
                        at,
                        next,
                        BindParameters.elementsOf(operand).stream()
                                .map(step -> step == null ? "NULL" : Lexer.quote(step.toString()))
                                .collect(Collectors.joining(", ", "-" + symbol.substring(1) + " jsonb_path(", ")")));
            default -> null;
        };
    }
}
