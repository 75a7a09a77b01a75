package io.tidewater.server.postgres.session;

import io.tidewater.server.format.TimeWords;
import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Lexer;
import io.tidewater.server.postgres.types.Parameters;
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
 * and two digits, {@code '0.0001'::numeric} as a decimal with three places, and the escape of a code point as plain letters.
 */
final class Casts {
    private static final Pattern DECIMAL =
            Pattern.compile("\\s*+[-+]?(\\d{1,38}(\\.\\d{0,38})?|\\.\\d{1,38})([eE][-+]?\\d\\d?)?\\s*+");

    /** The places of DuckDB's bare {@code numeric}. */
    static final int BARE_SCALE = 3;

    private static final int MAX_DIGITS = 38;
    private static final int MAX_OPERAND_LEXEMES = 2_000;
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
     * @param sign what a number has before it inside the cast, or empty
     */
    record Cast(int first, int last, String type, boolean isArray, String sign) {
        boolean isToNumeric() {
            return type.equals("numeric") || type.equals("decimal");
        }
    }

    private Casts() {}

    /** Null unless the lexeme at this index is all of a cast's operand, but for a sign and parentheses. */
    static @Nullable Cast of(List<Lexeme> lexemes, int at) {
        boolean isSigned = lexemes.get(at).kind() == Lexeme.Kind.NUMBER
                && (is(lexemes, at - 1, "-") || is(lexemes, at - 1, "+"))
                && is(lexemes, at - 2, "(")
                && !is(lexemes, at + 1, "::");
        int first = isSigned ? at - 1 : at;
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
            return new Cast(
                    isCall ? first - 2 : first,
                    isRepeated ? last + (isArray ? 4 : 2) : last,
                    type,
                    isArray,
                    isSigned ? lexemes.get(at - 1).value() : "");
        }
        boolean followsType = lexemes.get(at).kind() == Lexeme.Kind.STRING
                && List.of("bytea", "numeric", "decimal", "float").stream().anyMatch(type -> is(lexemes, at - 1, type));
        return followsType ? new Cast(at - 1, at, lexemes.get(at - 1).value(), false, "") : null;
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

    /** A cast from {@code first} to {@code last}, whose operand lies from {@code operand} to before {@code end}. */
    record Rounded(int first, int operand, int end, int last) {}

    /**
     * Null unless the lexeme is a bare {@code numeric} whose cast is all that {@code round} or {@code trunc} is given, as PostgreSQL
     * needs for a DOUBLE. Three places would round it twice.
     */
    static @Nullable Rounded rounded(List<Lexeme> lexemes, int at) {
        boolean isCall = is(lexemes, at - 1, "as") && is(lexemes, at + 1, ")");
        int last = isCall ? at + 1 : at;
        boolean endsArgument = is(lexemes, last + 1, ")") || is(lexemes, last + 1, ",");
        if (!(is(lexemes, at, "numeric") || is(lexemes, at, "decimal")) || !endsArgument) {
            return null;
        }
        int first = isCall
                ? opening(lexemes, last, "(", ")") - 1
                : is(lexemes, at - 1, "::") ? operandBefore(lexemes, at - 1) : 0;
        boolean isRounded = is(lexemes, first - 1, "(")
                && (is(lexemes, first - 2, "round") || is(lexemes, first - 2, "trunc"))
                && (!isCall || is(lexemes, first, "cast"));
        return isRounded ? new Rounded(first, isCall ? first + 2 : first, at - 1, last) : null;
    }

    /**
     * As in PostgreSQL, a DOUBLE keeps 15 digits and a REAL 6, which drops the noise of their arithmetic. A REAL that needs more keeps
     * 15, since what DuckDB computes as a REAL is mostly a DOUBLE there.
     */
    static String asNumeric(String operand) {
        return ("CASE typeof(%1$s) WHEN 'DOUBLE' THEN printf('%%.15g', %3$s)::%2$s WHEN 'FLOAT' THEN"
                        + " printf(CASE printf('%%.6g', %3$s)::REAL::DOUBLE WHEN %3$s THEN '%%.6g' ELSE '%%.15g' END, %3$s)::%2$s"
                        + " ELSE (%1$s)::%2$s END")
                .formatted(operand, "DECIMAL(38,18)", "(" + operand + ")::DOUBLE");
    }

    /** The first lexeme of the name, the call, the CASE, the cast or the parenthesis that ends before this one. */
    private static int operandBefore(List<Lexeme> lexemes, int end) {
        if (is(lexemes, end - 1, "end")) {
            return opening(lexemes, end - 1, "case", "end");
        }
        int first = is(lexemes, end - 1, ")") ? opening(lexemes, end - 1, "(", ")") : end - 1;
        while (is(lexemes, first - 2, ")") && (is(lexemes, first - 1, "filter") || is(lexemes, first - 1, "over"))) {
            first = opening(lexemes, first - 2, "(", ")");
        }
        if (is(lexemes, first - 3, ")") && is(lexemes, first - 2, "within") && is(lexemes, first - 1, "group")) {
            first = opening(lexemes, first - 3, "(", ")");
        }
        if (is(lexemes, first, "(") && first > 0 && lexemes.get(first - 1).isName()) {
            first--;
        }
        while (is(lexemes, first - 1, ".")) {
            first -= 2;
        }
        return is(lexemes, first - 1, "::") ? operandBefore(lexemes, first - 1) : first;
    }

    /** Negative if it opens too far back. */
    private static int opening(List<Lexeme> lexemes, int close, String opener, String closer) {
        int depth = 0;
        for (int at = close; at >= Math.max(0, close - MAX_OPERAND_LEXEMES); at--) {
            depth += is(lexemes, at, closer) ? 1 : is(lexemes, at, opener) ? -1 : 0;
            if (depth == 0) {
                return at;
            }
        }
        return -1;
    }

    /** False for the parenthesis of a function or a list. */
    static boolean startsOperand(List<Lexeme> lexemes, int open) {
        return open > 0
                && (lexemes.get(open - 1).kind() == Lexeme.Kind.SYMBOL
                        || BEFORE_OPERAND.stream().anyMatch(lexemes.get(open - 1)::is));
    }

    /** What stands for the whole cast of a string or a number, if DuckDB would misread it. */
    static Optional<String> respell(Lexeme operand, Cast cast) {
        String text = cast.sign() + operand.value();
        if (operand.kind() == Lexeme.Kind.NUMBER) {
            return cast.isArray()
                    ? Optional.empty()
                    : value(text, cast).filter(_ -> cast.isToNumeric() && scaleOf(text) > BARE_SCALE);
        }
        if (operand.kind() != Lexeme.Kind.STRING || (cast.isArray() && !text.startsWith("{"))) {
            return Optional.empty();
        }
        return cast.isArray() ? Optional.of(list(Parameters.elementsOf(text), cast)) : value(text, cast);
    }

    /** The string at this index without its word, if a time's type stands before it, as in {@code TIME '02:00 PM'}. */
    static Optional<String> typedTime(List<Lexeme> lexemes, int at) {
        return followsTimeType(lexemes, at)
                ? Optional.ofNullable(TimeWords.asInPostgres(lexemes.get(at).value()))
                        .map(Lexer::quote)
                : Optional.empty();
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

    private static Optional<String> value(String text, Cast cast) {
        if (cast.type().equals("bytea") && Parameters.isHex(text)) {
            return Optional.of("from_hex('%s')".formatted(text.substring(2)));
        }
        if (cast.type().equals("float")) {
            return Optional.of(Lexer.quote(text) + "::DOUBLE");
        }
        if (!cast.isToNumeric() || !DECIMAL.matcher(text).matches()) {
            return Optional.empty();
        }
        // Only digits with a point are a decimal by themselves.
        BigDecimal number = new BigDecimal(text.strip());
        int digits = number.precision() - number.scale();
        return Optional.of(
                number.scale() > 0 || digits > MAX_DIGITS
                        ? "(%s)".formatted(number.toPlainString())
                        : "CAST(%s AS DECIMAL(%d,0))".formatted(number.toPlainString(), digits));
    }

    /** Numbers bring their own scale, and need only some decimal type for when there are none. */
    private static String list(List<@Nullable Object> elements, Cast cast) {
        String list = elements.stream()
                .map(element -> element == null
                        ? "NULL"
                        : value(element.toString(), cast).orElse(Lexer.quote(element.toString())))
                .collect(Collectors.joining(", ", "[", "]"));
        return cast.isToNumeric()
                ? "coalesce(%s, NULL::DECIMAL(1,0)[])".formatted(list)
                : "%s::%s[]".formatted(list, cast.type().equals("float") ? "DOUBLE" : cast.type());
    }

    private static boolean is(List<Lexeme> lexemes, int index, String text) {
        return index >= 0 && index < lexemes.size() && lexemes.get(index).is(text);
    }
}
