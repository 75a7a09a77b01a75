package io.tidewater.sql.statement;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A cursor over a statement's tokens. It reads no further than it is asked to. */
public final class SqlTokenizer {
    enum Kind {
        WORD,
        QUOTED_NAME,
        STRING,
        NUMBER,
        SYMBOL,
        END
    }

    /** {@code text} is without its quotes. */
    record Token(Kind kind, String text, int start, int end) {}

    /** A part of a statement's text, up to but without its end. */
    public record Span(int start, int end) {}

    private static final Pattern NUMBER = Pattern.compile("\\d++(\\.\\d*+)?([eE][-+]?\\d++)?");

    private final String sql;
    private final Matcher number;
    private Token next;

    SqlTokenizer(String sql) {
        this.sql = sql;
        number = NUMBER.matcher(sql);
        next = scan(0);
    }

    /** The statement's first word after any comments, in capitals, or empty. */
    public static String firstKeyword(String sql) {
        return new SqlTokenizer(sql).keyword();
    }

    /** Where a name or string with this text first stands in a statement, or -1. */
    public static int indexOf(String sql, String text) {
        for (SqlTokenizer tokens = new SqlTokenizer(sql); tokens.next.kind != Kind.END; tokens.take()) {
            if (tokens.next.kind != Kind.SYMBOL && tokens.next.text.equalsIgnoreCase(text)) {
                return tokens.next.start;
            }
        }
        return -1;
    }

    /** How many parameters the text has that are written as {@code ?}. */
    public static int countQuestionMarks(String sql) {
        int count = 0;
        for (SqlTokenizer tokens = new SqlTokenizer(sql); tokens.next.kind != Kind.END; tokens.take()) {
            count += tokens.isAt("?") ? 1 : 0;
        }
        return count;
    }

    /** Each {@code *} and {@code t.*} that is a whole item of a SELECT. */
    public static List<Span> starsIn(String sql) {
        List<Span> stars = new ArrayList<>();
        SqlTokenizer tokens = new SqlTokenizer(sql);
        while (tokens.next.kind != Kind.END) {
            Token first = tokens.take();
            boolean isName = first.kind == Kind.WORD || first.kind == Kind.QUOTED_NAME;
            Token last = isName && tokens.accept(".") ? tokens.next : first;
            if (last.kind == Kind.SYMBOL && last.text.equals("*")) {
                tokens.next = tokens.scan(last.end);
                if (tokens.isAt(",") || tokens.isAt("FROM")) {
                    stars.add(new Span(first.start, last.end));
                }
            }
        }
        return stars;
    }

    /** For a log that keeps so many characters: a longer statement loses its comments and runs of spaces, which could hide it. */
    public static String condense(String sql, int maxChars) {
        if (sql.length() <= maxChars) {
            return sql;
        }
        StringBuilder text = new StringBuilder();
        SqlTokenizer tokens = new SqlTokenizer(sql);
        for (int end = tokens.next.start; tokens.next.kind != Kind.END && text.length() <= maxChars; ) {
            Token token = tokens.take();
            text.append(token.start > end ? " " : "").append(sql, token.start, token.end);
            end = token.end;
        }
        return text.toString();
    }

    /** Whether the second statement is the first, but for names that were changed. The map's keys are folded. */
    public static boolean differOnlyBy(String first, String second, Map<String, String> newNames) {
        SqlTokenizer left = new SqlTokenizer(first);
        SqlTokenizer right = new SqlTokenizer(second);
        while (left.next.kind == right.next.kind && left.next.kind != Kind.END) {
            Token old = left.take();
            String text = right.take().text;
            if (!text.equals(old.text)
                    && (old.kind == Kind.STRING || !text.equals(newNames.get(Identifiers.fold(old.text))))) {
                return false;
            }
        }
        return left.next.kind == right.next.kind;
    }

    Token peek() {
        return next;
    }

    Token take() {
        Token taken = next;
        next = scan(taken.end);
        return taken;
    }

    /** Whether the rest of the statement has this keyword outside all parentheses. */
    boolean hasAhead(String word) {
        Token before = next;
        int depth = 0;
        while (next.kind != Kind.END && (depth != 0 || !isAt(word))) {
            depth += isAt("(") ? 1 : isAt(")") ? -1 : 0;
            take();
        }
        boolean found = next.kind != Kind.END;
        next = before;
        return found;
    }

    /** Whether these keywords or symbols, given with spaces between them, come next. */
    boolean isAt(String words) {
        Token before = next;
        boolean found = accept(words);
        next = before;
        return found;
    }

    /** Takes these keywords or symbols, if they all come next. */
    boolean accept(String words) {
        Token before = next;
        for (String word : words.split(" ", -1)) {
            if ((next.kind != Kind.WORD && next.kind != Kind.SYMBOL) || !Identifiers.same(next.text, word)) {
                next = before;
                return false;
            }
            take();
        }
        return true;
    }

    void expect(String words) {
        if (!accept(words)) {
            throw expected(words);
        }
    }

    void expectEnd() {
        while (isAt(";")) {
            take();
        }
        if (next.kind != Kind.END) {
            throw expected("the end of the statement");
        }
    }

    String name(String what) {
        if (next.kind != Kind.WORD && next.kind != Kind.QUOTED_NAME) {
            throw expected(what);
        }
        return take().text;
    }

    /** The next word in capitals, or empty. */
    String keyword() {
        String capitals = next.kind == Kind.WORD ? next.text.toUpperCase(Locale.ROOT) : "";
        return Identifiers.same(capitals, next.text) ? capitals : "";
    }

    TidewaterException expected(String what) {
        String found = next.kind == Kind.END
                ? "the end"
                : '"' + sql.substring(next.start, Math.min(next.end, next.start + 40)) + '"';
        return errorAt(next, "Expected %s, but found %s".formatted(what, found));
    }

    TidewaterException errorAt(Token token, String message) {
        return SqlErrors.at(sql, token.start, message);
    }

    private Token scan(int from) {
        int start = skipBlanks(from);
        if (start == sql.length()) {
            return new Token(Kind.END, "", start, start);
        }
        if (sql.startsWith("/*", start)) {
            // An open comment is a symbol, which whoever reads on will stumble over.
            return new Token(Kind.SYMBOL, "/*", start, sql.length());
        }
        char first = sql.charAt(start);
        if (first == '\'' || first == '"') {
            return quoted(start, first);
        }
        Token special = first == '$' ? dollarQuoted(start) : "eE".indexOf(first) >= 0 ? escaped(start) : null;
        if (special != null) {
            return special;
        }
        if (first >= '0' && first <= '9' && number.region(start, sql.length()).lookingAt()) {
            return new Token(Kind.NUMBER, number.group(), start, number.end());
        }
        int end = start + 1;
        while (isWordPart(first) && end < sql.length() && isWordPart(sql.charAt(end))) {
            end++;
        }
        Kind kind = isWordPart(first) ? Kind.WORD : Kind.SYMBOL;
        return new Token(kind, sql.substring(start, end), start, end);
    }

    /** An open quote is a lone symbol, which whoever reads on will stumble over. */
    private Token quoted(int start, char quote) {
        int close = sql.indexOf(quote, start + 1);
        while (close >= 0 && close + 1 < sql.length() && sql.charAt(close + 1) == quote) {
            close = sql.indexOf(quote, close + 2);
        }
        if (close < 0) {
            return new Token(Kind.SYMBOL, String.valueOf(quote), start, start + 1);
        }
        String text = sql.substring(start + 1, close).replace("" + quote + quote, String.valueOf(quote));
        return new Token(quote == '"' ? Kind.QUOTED_NAME : Kind.STRING, text, start, close + 1);
    }

    /** Null unless a whole string such as {@code $tag$text$tag$} starts here. */
    private @Nullable Token dollarQuoted(int start) {
        int end = start + 1;
        while (end < sql.length() && isWordPart(sql.charAt(end))) {
            end++;
        }
        if (!sql.startsWith("$", end)
                || Character.isDigit(sql.charAt(start + 1))
                || (start > 0 && isWordPart(sql.charAt(start - 1)))) {
            return null;
        }
        String tag = sql.substring(start, end + 1);
        int close = sql.indexOf(tag, end + 1);
        return close < 0 ? null : new Token(Kind.STRING, sql.substring(end + 1, close), start, close + tag.length());
    }

    /** Null unless a whole string such as {@code E'it\'s'} starts here. Its text keeps the backslashes. */
    private @Nullable Token escaped(int start) {
        int index = start + 2;
        while (sql.startsWith("'", start + 1) && index < sql.length()) {
            if (sql.charAt(index) == '\\' || sql.startsWith("''", index)) {
                index += 2;
            } else if (sql.charAt(index++) == '\'') {
                return new Token(Kind.STRING, sql.substring(start + 2, index - 1), start, index);
            }
        }
        return null;
    }

    private int skipBlanks(int from) {
        int index = from;
        while (index < sql.length()) {
            int after = Identifiers.isSpace(sql.charAt(index)) ? index + 1 : afterComment(index);
            if (after == index) {
                break;
            }
            index = after;
        }
        return index;
    }

    /** The same index unless a whole comment starts there. As in DuckDB, a carriage return ends a line, and comments nest. */
    private int afterComment(int start) {
        int index = start;
        if (sql.startsWith("--", start)) {
            while (index < sql.length() && sql.charAt(index) != '\n' && sql.charAt(index) != '\r') {
                index++;
            }
        } else if (sql.startsWith("/*", start)) {
            int depth = 0;
            do {
                if (index >= sql.length()) {
                    return start;
                }
                int change = sql.startsWith("/*", index) ? 1 : sql.startsWith("*/", index) ? -1 : 0;
                depth += change;
                index += change == 0 ? 1 : 2;
            } while (depth > 0);
        }
        return index;
    }

    private static boolean isWordPart(char c) {
        return c > 127 ? !Identifiers.isSpace(c) : c == '_' || Character.isLetterOrDigit(c);
    }
}
