package io.tidewater.server.postgres.statement;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.server.postgres.statement.Lexeme.Kind;
import io.tidewater.server.postgres.wire.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Cuts text by PostgreSQL's rules, with its escape strings, dollar quotes and nested comments. */
public final class Lexer {
    private static final Pattern NUMBER = Pattern.compile("\\d[\\d_]*+(?:\\.\\d*+)?(?:[eE][-+]?\\d++)?");
    private static final Pattern PARAMETER = Pattern.compile("\\$\\d{1,5}+(?!\\d)");
    private static final Pattern DOLLAR_QUOTE = Pattern.compile("\\$(?:[A-Za-z_]\\w{0,62}+)?\\$");
    private static final Pattern NUMERIC_ESCAPE = Pattern.compile("[0-7]{1,3}|x\\p{XDigit}{1,2}|u\\p{XDigit}{4}");
    private static final Pattern OPERATOR = Pattern.compile("::|!?~~?\\*?|[<>!=]=|<>");

    private final String sql;
    private final Matcher matcher;
    private int next;

    Lexer(String sql) {
        this.sql = sql;
        matcher = NUMBER.matcher(sql);
    }

    public static List<Lexeme> all(String sql) {
        Lexer lexer = new Lexer(sql);
        List<Lexeme> lexemes = new ArrayList<>();
        for (Lexeme lexeme = lexer.next(); lexeme.kind() != Kind.END; lexeme = lexer.next()) {
            lexemes.add(lexeme);
        }
        return lexemes;
    }

    /** A string literal. */
    public static String quote(String text) {
        return "'" + text.replace("'", "''") + "'";
    }

    Lexeme next() {
        skipBlanks();
        int start = next;
        if (start == sql.length()) {
            return new Lexeme(Kind.END, "", start, start);
        }
        char first = sql.charAt(start);
        if (first == '\'' || first == '"') {
            return quoted(start, first, false);
        }
        if ((first == 'e' || first == 'E') && sql.startsWith("'", start + 1)) {
            next++;
            return quoted(start, '\'', true);
        }
        if (first >= '0' && first <= '9' && take(NUMBER)) {
            return asWritten(Kind.NUMBER, start);
        }
        if (first == '$' && take(PARAMETER)) {
            return asWritten(Kind.PARAMETER, start);
        }
        if (first == '$' && take(DOLLAR_QUOTE)) {
            return dollarQuoted(start);
        }
        if (isWordPart(first)) {
            while (next < sql.length() && (isWordPart(sql.charAt(next)) || sql.charAt(next) == '$')) {
                next++;
            }
            return new Lexeme(Kind.WORD, sql.substring(start, next).toLowerCase(Locale.ROOT), start, next);
        }
        if (":!~<>=".indexOf(first) < 0 || !take(OPERATOR)) {
            next++;
        }
        return asWritten(Kind.SYMBOL, start);
    }

    private Lexeme asWritten(Kind kind, int start) {
        return new Lexeme(kind, sql.substring(start, next), start, next);
    }

    private boolean take(Pattern pattern) {
        boolean found = matcher.usePattern(pattern).region(next, sql.length()).lookingAt();
        next = found ? matcher.end() : next;
        return found;
    }

    private Lexeme quoted(int start, char quote, boolean escapes) {
        StringBuilder value = new StringBuilder();
        next++;
        while (next < sql.length()) {
            char c = sql.charAt(next++);
            boolean more = next < sql.length();
            if (c == quote && !(more && sql.charAt(next) == quote)) {
                return new Lexeme(quote == '"' ? Kind.QUOTED_NAME : Kind.STRING, value.toString(), start, next);
            }
            if (c == '\\' && escapes && take(NUMERIC_ESCAPE)) {
                String code = matcher.group();
                value.append((char)
                        (Character.isDigit(code.charAt(0))
                                ? Integer.parseInt(code, 8)
                                : Integer.parseInt(code.substring(1), 16)));
            } else if (c == quote || (c == '\\' && escapes && more)) {
                value.append(unescape(sql.charAt(next++)));
            } else {
                value.append(c);
            }
        }
        throw unclosed("quote", start);
    }

    /** The character that a backslash and this one stand for. */
    public static char unescape(char escaped) {
        int index = "bfnrtv".indexOf(escaped);
        return index < 0 ? escaped : "\b\f\n\r\t\u000B".charAt(index);
    }

    private Lexeme dollarQuoted(int start) {
        String tag = sql.substring(start, next);
        int close = sql.indexOf(tag, next);
        if (close < 0) {
            throw unclosed("quote", start);
        }
        next = close + tag.length();
        return new Lexeme(Kind.STRING, sql.substring(start + tag.length(), close), start, next);
    }

    private void skipBlanks() {
        while (next < sql.length()) {
            if (Identifiers.isSpace(sql.charAt(next))) {
                next++;
            } else if (sql.startsWith("--", next)) {
                while (next < sql.length() && sql.charAt(next) != '\n' && sql.charAt(next) != '\r') {
                    next++;
                }
            } else if (sql.startsWith("/*", next)) {
                skipComment();
            } else {
                return;
            }
        }
    }

    private void skipComment() {
        int start = next;
        int depth = 0;
        do {
            if (next >= sql.length()) {
                throw unclosed("comment", start);
            }
            int change = sql.startsWith("/*", next) ? 1 : sql.startsWith("*/", next) ? -1 : 0;
            depth += change;
            next += change == 0 ? 1 : 2;
        } while (depth > 0);
    }

    private RuntimeException unclosed(String what, int start) {
        return SqlState.SYNTAX_ERROR
                .error("This %s is never closed".formatted(what))
                .at(sql, start);
    }

    private static boolean isWordPart(char c) {
        return c > 127 ? !Identifiers.isSpace(c) : c == '_' || Character.isLetterOrDigit(c);
    }
}
