package io.tidewater.sql.plan;

import io.tidewater.spi.sql.SqlDialect;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A statement with parameters in the place of the literals that its WHERE compares with, so that statements which differ
 * only in those share a shape. A value acts as its literal would, so the meaning is the same.
 */
public record Literals(String sql, List<@Nullable Object> params) {
    private static final int MAX_DIGITS = 18;
    private static final Set<String> TYPES = Set.of("timestamp", "timestamptz", "date", "uuid");

    /** Anything unusual, such as a comment or an escape, leaves the statement as it is. */
    public static Literals extract(String marked, List<@Nullable Object> given) {
        Literals unchanged = new Literals(marked, given);
        String sql = SqlDialect.unmarked(marked);
        StringBuilder shape = new StringBuilder(marked.length() + 16);
        List<@Nullable Object> params = new ArrayList<>(given);
        boolean inWhere = false;
        boolean valueMayCome = false;
        int typeStart = -1;
        int typeEnd = -1;
        int copied = 0;
        for (int at = 0, end; at < sql.length(); at = end) {
            char first = sql.charAt(at);
            end = at + 1;
            if (first == ' ' || first == '\n' || first == '\t' || first == '\r') {
                continue;
            }
            char second = end < sql.length() ? sql.charAt(end) : ' ';
            Object value = null;
            boolean isType = false;
            boolean precedesValue = false;
            if (first == '\'' || first == '"') {
                end = endOfQuoted(sql, at);
                if (end < 0 || (at > 0 && isWordPart(sql.charAt(at - 1)))) {
                    return unchanged;
                }
                value = first == '"' ? null : sql.substring(at + 1, end - 1).replace("''", "'");
            } else if (isWordPart(first)
                    || (first == '-' && valueMayCome && isDigit(second) && !endsOperator(sql, at))) {
                while (end < sql.length() && isWordPart(sql.charAt(end))) {
                    end++;
                }
                // One that is numbered beyond those given must stay an error.
                if (first == '$' && !(wholeNumber(sql, at + 1, end) instanceof Long number && number <= given.size())) {
                    return unchanged;
                }
                value = wholeNumber(sql, at, end);
                inWhere = is(sql, at, end, "where")
                        || (inWhere && !is(sql, at, end, "order") && !is(sql, at, end, "group"));
                precedesValue = is(sql, at, end, "between") || is(sql, at, end, "and");
                isType = valueMayCome
                        && value == null
                        && TYPES.contains(sql.substring(at, end).toLowerCase(Locale.ROOT));
            } else if ((first == '-' && second == '-') || (first == '/' && second == '*') || first == '?') {
                return unchanged;
            } else {
                precedesValue = first == '=' || first == '<' || first == '>' || first == '(' || first == ',';
            }
            boolean isTyped = typeStart >= 0 && value instanceof String;
            // A cast comes before a sign, so -1::TEXT is no cast of -1.
            boolean isSplit = first == '-' && hasSuffix(sql, end);
            if (inWhere && value != null && (valueMayCome || isTyped) && !isSplit) {
                params.add(value);
                shape.append(sql, copied, isTyped ? typeStart : at).append('$').append(params.size());
                if (isTyped) {
                    shape.append("::").append(sql, typeStart, typeEnd);
                }
                copied = end;
            }
            valueMayCome = precedesValue;
            typeStart = isType ? at : -1;
            typeEnd = end;
        }
        return copied == 0
                ? unchanged
                : new Literals(shape.append(marked, copied, marked.length()).toString(), params);
    }

    /** Whether the minus here belongs to the symbols before it, as in {@code !=-}. */
    private static boolean endsOperator(String sql, int minus) {
        return minus >= 2 && "~!@#%^&|`".indexOf(sql.charAt(minus - 2)) >= 0;
    }

    /** Whether a cast, a subscript or a field comes next. */
    private static boolean hasSuffix(String sql, int start) {
        int at = start;
        while (at < sql.length() && sql.charAt(at) <= ' ') {
            at++;
        }
        return at < sql.length() && ":[.".indexOf(sql.charAt(at)) >= 0;
    }

    private static int endOfQuoted(String sql, int start) {
        char quote = sql.charAt(start);
        int end = sql.indexOf(quote, start + 1);
        while (end >= 0 && end + 1 < sql.length() && sql.charAt(end + 1) == quote) {
            end = sql.indexOf(quote, end + 2);
        }
        return end < 0 ? end : end + 1;
    }

    private static @Nullable Object wholeNumber(String sql, int start, int end) {
        int digits = start < end && sql.charAt(start) == '-' ? start + 1 : start;
        for (int at = digits; at < end; at++) {
            if (!isDigit(sql.charAt(at))) {
                return null;
            }
        }
        return end == digits || end - digits > MAX_DIGITS ? null : Long.parseLong(sql, start, end, 10);
    }

    private static boolean is(String sql, int start, int end, String word) {
        return end - start == word.length() && sql.regionMatches(true, start, word, 0, word.length());
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }

    private static boolean isWordPart(char character) {
        return Character.isLetterOrDigit(character)
                || character == '_'
                || character == '$'
                || character == '.'
                || character > 127;
    }
}
