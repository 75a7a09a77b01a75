package io.tidewater.server.postgres.session;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Lexer;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** DuckDB's parser forgets whether a name was quoted, so {@code N} and {@code "N"} must differ in their letters before it sees them. */
final class QuotedNames {
    private QuotedNames() {}

    /** Puts each bare word in lower case that the statement also has in quotes with a capital. */
    static String setApart(String sql) {
        if (sql.indexOf('"') < 0) {
            return sql;
        }
        List<Lexeme> lexemes = Lexer.all(sql);
        Set<String> quoted = lexemes.stream()
                .filter(lexeme -> lexeme.kind() == Lexeme.Kind.QUOTED_NAME)
                .map(Lexeme::value)
                .filter(name -> !name.equals(Identifiers.fold(name)))
                .map(Identifiers::fold)
                .collect(Collectors.toSet());
        StringBuilder result = new StringBuilder(sql);
        for (Lexeme word : lexemes) {
            if (word.kind() == Lexeme.Kind.WORD && quoted.contains(word.value())) {
                result.replace(word.start(), word.end(), Identifiers.fold(sql.substring(word.start(), word.end())));
            }
        }
        return result.toString();
    }
}
