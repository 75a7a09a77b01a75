package io.tidewater.server.postgres.session;

import io.tidewater.server.format.TimeWords;
import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Lexer;
import io.tidewater.server.postgres.types.Parameters;
import io.tidewater.server.postgres.types.Spelling;
import io.tidewater.server.postgres.wire.SqlState;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The constants that DuckDB reads otherwise than PostgreSQL: <code>'{a}'::text[]</code> as no list, {@code '\x0102'::bytea} as one byte
 * and two digits, and the escape of a code point as plain letters.
 */
final class Casts {
    private static final Pattern DECIMAL =
            Pattern.compile("\\s*+[-+]?(\\d{1,38}(\\.\\d{0,38})?|\\.\\d{1,38})([eE][-+]?\\d\\d?)?\\s*+");

    private static final List<String> BEFORE_OPERAND = List.of(
            "select",
            "distinct",
            "all",
            "on",
            "from",
            "qualify",
            "limit",
            "offset",
            "case",
            "where",
            "and",
            "or",
            "not",
            "between",
            "when",
            "then",
            "else",
            "having",
            "by");

    private static final List<String> TIME_TYPES =
            List.of("date", "time", "timetz", "timestamp", "timestamptz", "datetime", "zone");

    private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\(?:u(\\p{XDigit}{4})|U(\\p{XDigit}{8})|.)");

    /**
     * A cast of one lexeme to a type without a precision, in any of its spellings.
     *
     * @param first the index of its first lexeme
     */
    record Cast(int first, int last, String type, boolean isArray) {
        boolean isToNumeric() {
            return type.equals("numeric") || type.equals("decimal");
        }
    }

    private Casts() {}

    /** Null unless the lexeme at this index is all of a cast's operand, but for parentheses. */
    static @Nullable Cast of(List<Lexeme> lexemes, int at) {
        int first = at;
        int end = at + 1;
        while (is(lexemes, first - 1, "(") && is(lexemes, end, ")") && startsOperand(lexemes, first - 1)) {
            first--;
            end++;
        }
        boolean isCall = is(lexemes, first - 2, "cast") && is(lexemes, first - 1, "(") && is(lexemes, end, "as");
        int name = is(lexemes, end + 1, "pg_catalog") && is(lexemes, end + 2, ".") ? end + 3 : end + 1;
        if ((isCall || is(lexemes, end, "::"))
                && name < lexemes.size()
                && lexemes.get(name).kind() == Lexeme.Kind.WORD) {
            boolean isArray = is(lexemes, name + 1, "[") && is(lexemes, name + 2, "]");
            int next = name + (isArray ? 3 : 1);
            if (isCall ? !is(lexemes, next, ")") : is(lexemes, next, "(") || is(lexemes, next, "[")) {
                return null;
            }
            String type = lexemes.get(name).value();
            int last = isCall ? next : next - 1;
            // A driver that writes a value with its cast may put it before the statement's own.
            boolean isRepeated = is(lexemes, last + 1, "::")
                    && is(lexemes, last + 2, type)
                    && !is(lexemes, last + 3, "(")
                    && is(lexemes, last + 3, "[") == isArray
                    && (!isArray || is(lexemes, last + 4, "]"));
            return new Cast(isCall ? first - 2 : first, isRepeated ? last + (isArray ? 4 : 2) : last, type, isArray);
        }
        boolean followsType = lexemes.get(at).kind() == Lexeme.Kind.STRING
                && List.of("bytea", "numeric", "decimal", "float").stream().anyMatch(type -> is(lexemes, at - 1, type));
        return followsType ? new Cast(at - 1, at, lexemes.get(at - 1).value(), false) : null;
    }

    /** Lexemes from {@code first} to {@code last}, and what stands for them. */
    record Span(int first, int last, String sql) {}

    /** Null unless the lexeme is an array's text without a cast, as in <code>= ANY('{1,2}')</code>. In a list, each element has the other side's type. */
    static @Nullable Span membership(List<Lexeme> lexemes, int at) {
        if (lexemes.get(at).kind() != Lexeme.Kind.STRING
                || !lexemes.get(at).value().startsWith("{")) {
            return null;
        }
        int depth = 0;
        while (is(lexemes, at - depth - 1, "(") && is(lexemes, at + depth + 1, ")")) {
            depth++;
        }
        int word = at - depth - 1;
        boolean any = is(lexemes, word, "any") && is(lexemes, word - 1, "=");
        boolean none = is(lexemes, word, "all") && (is(lexemes, word - 1, "<>") || is(lexemes, word - 1, "!="));
        if (depth == 0 || !(any || none)) {
            return null;
        }
        String elements = Parameters.elementsOf(lexemes.get(at).value()).stream()
                .map(element -> element == null ? "NULL" : Lexer.quote(element.toString()))
                .collect(Collectors.joining(", "));
        return new Span(
                word - 1,
                at + depth,
                "%s (%s)".formatted(any ? "IN" : "NOT IN", elements.isEmpty() ? "SELECT NULL WHERE false" : elements));
    }

    /** False for the parenthesis of a function or a list. */
    static boolean startsOperand(List<Lexeme> lexemes, int open) {
        return open > 0
                && (lexemes.get(open - 1).kind() == Lexeme.Kind.SYMBOL
                        || BEFORE_OPERAND.stream().anyMatch(lexemes.get(open - 1)::is));
    }

    /** What stands for the whole cast of a string to bytes or to an array. */
    static Optional<String> respell(Lexeme operand, Cast cast) {
        String text = operand.value();
        if (operand.kind() != Lexeme.Kind.STRING || (cast.isArray() && !text.startsWith("{"))) {
            return Optional.empty();
        }
        return cast.isArray() ? Optional.of(list(Parameters.elementsOf(text), cast)) : bytes(text, cast);
    }

    /** The string at this index without its word, if a time's type stands before it, as in {@code TIME '02:00 PM'}. */
    static Optional<String> typedTime(List<Lexeme> lexemes, int at) {
        String text = lexemes.get(at).value();
        if (followsTimeType(lexemes, at) && !is(lexemes, at - 3, "at")) {
            Spelling.requireKnownWords(text);
        } else if (!is(lexemes, at - 1, "interval")) {
            return Optional.empty();
        }
        return Optional.ofNullable(TimeWords.asInPostgres(text)).map(Lexer::quote);
    }

    static boolean followsTimeType(List<Lexeme> lexemes, int at) {
        int name = is(lexemes, at - 1, ")") && is(lexemes, at - 3, "(") ? at - 4 : at - 1;
        return TIME_TYPES.stream().anyMatch(type -> is(lexemes, name, type));
    }

    /** 0 for text that is no number. */
    static int scaleOf(String text) {
        return DECIMAL.matcher(text).matches() ? new BigDecimal(text.strip()).scale() : 0;
    }

    /** A string as it was written, with the characters for its escapes of code points, if it has any. */
    static Optional<String> withCodePoints(String written) {
        if (Character.toLowerCase(written.charAt(0)) != 'e') {
            return Optional.empty();
        }
        String changed = ESCAPE.matcher(written).replaceAll(escape -> {
            if (escape.group(1) == null && escape.group(2) == null) {
                return "$0";
            }
            int code = Integer.parseUnsignedInt(escape.group().substring(2), 16);
            if (code == 0 || !Character.isValidCodePoint(code)) {
                throw badEscape();
            }
            // As itself, it could end the string or join an escape before it.
            return Matcher.quoteReplacement(code < 128 ? "\\%03o".formatted(code) : Character.toString(code));
        });
        if (changed.codePoints().anyMatch(code -> Character.getType(code) == Character.SURROGATE)) {
            throw badEscape();
        }
        return changed.equals(written) ? Optional.empty() : Optional.of(changed);
    }

    private static RuntimeException badEscape() {
        return SqlState.SYNTAX_ERROR.error("A string has an escape that stands for no character");
    }

    private static Optional<String> bytes(String text, Cast cast) {
        return cast.type().equals("bytea") && Parameters.isHex(text)
                ? Optional.of("from_hex('%s')".formatted(text.substring(2)))
                : Optional.empty();
    }

    /** Each number is cast by itself, and so keeps its scale. */
    private static String list(List<@Nullable Object> elements, Cast cast) {
        return elements.stream()
                .map(element -> element == null
                        ? "NULL"
                        : bytes(element.toString(), cast)
                                .orElse(Lexer.quote(element.toString()) + (cast.isToNumeric() ? "::numeric" : "")))
                .collect(Collectors.joining(", ", "[", "]::%s[]".formatted(cast.type())));
    }

    private static boolean is(List<Lexeme> lexemes, int index, String text) {
        return index >= 0 && index < lexemes.size() && lexemes.get(index).is(text);
    }
}
