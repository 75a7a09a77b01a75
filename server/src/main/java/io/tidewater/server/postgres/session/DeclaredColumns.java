package io.tidewater.server.postgres.session;

import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Lexer;
import io.tidewater.server.postgres.wire.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The names and types in CREATE and ALTER that would give other columns than they do in PostgreSQL. */
final class DeclaredColumns {
    private static final Pattern DEFINITION = Pattern.compile("(?i)create|alter");
    private static final Pattern CAPITAL = Pattern.compile("[A-Z]");

    private DeclaredColumns() {}

    /** With the names that it declares in lower case, unless they have quotes. PostgreSQL folds only ASCII's letters. */
    static String withFoldedNames(String sql) {
        if (!DEFINITION.matcher(sql).lookingAt()) {
            return sql;
        }
        List<Lexeme> lexemes = Lexer.all(sql);
        StringBuilder folded = new StringBuilder(sql);
        for (int at = 2; at < lexemes.size() && !lexemes.get(at).is("as"); at++) {
            Lexeme word = lexemes.get(at);
            if (word.kind() == Lexeme.Kind.WORD
                    && is(lexemes, at - 1, "(", ",", "table", "view", "index", "exists", "column", "add", "to", ".")
                    && !is(lexemes, at, "if", "column", "primary", "constraint")) {
                folded.replace(
                        word.start(),
                        word.end(),
                        CAPITAL.matcher(sql.substring(word.start(), word.end()))
                                .replaceAll(letter -> letter.group().toLowerCase(Locale.ROOT)));
            }
        }
        return folded.toString();
    }

    /** What stands for the lexeme at this index, if it names such a type. One for which nothing can stand is refused. */
    static Optional<String> respell(List<Lexeme> lexemes, int at) {
        if (!isType(lexemes, at)) {
            return Optional.empty();
        }
        String size = is(lexemes, at + 1, "(") && at + 2 < lexemes.size()
                ? lexemes.get(at + 2).value()
                : "";
        // It may have quotes.
        String name = lexemes.get(at).isName() ? lexemes.get(at).value().toLowerCase(Locale.ROOT) : "";
        if (size.isEmpty() && name.matches("numeric|decimal|dec")) {
            throw refusal("numeric without a scale", "give it one, as in numeric(18,6)");
        }
        if (name.matches("timestamp(tz)?") && size.matches("[0-5]")) {
            throw refusal("times that are rounded", "leave out the precision");
        }
        if (name.matches("char|character|bpchar") && !size.matches("1?")) {
            throw refusal("text that is padded", "use text or varchar");
        }
        // It has 64 bits in PostgreSQL, and 32 in DuckDB.
        return size.isEmpty() && is(lexemes, at, "float") ? Optional.of("DOUBLE") : Optional.empty();
    }

    private static RuntimeException refusal(String what, String advice) {
        return SqlState.NOT_SUPPORTED.error("A column of %s is not supported; %s".formatted(what, advice));
    }

    private static boolean isType(List<Lexeme> lexemes, int at) {
        if (!is(lexemes, 1, "table") || !is(lexemes, 0, "create", "alter")) {
            return false;
        }
        boolean followsName = is(lexemes, at - 2, "(", ",", "column", "exists") || is(lexemes, at - 1, "type");
        boolean isAdded = is(lexemes, at - 2, "add") && !is(lexemes, at - 1, "column");
        return (followsName || isAdded)
                && lexemes.get(at - 1).isName()
                && !is(lexemes, at - 1, "to")
                && lexemes.stream().takeWhile(lexeme -> !lexeme.is("(")).noneMatch(lexeme -> lexeme.is("as"));
    }

    private static boolean is(List<Lexeme> lexemes, int index, String... texts) {
        return index >= 0 && index < lexemes.size() && Stream.of(texts).anyMatch(lexemes.get(index)::is);
    }
}
