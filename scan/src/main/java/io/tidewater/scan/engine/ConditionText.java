package io.tidewater.scan.engine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The SQL that a DELETE or an ERASE has stored, or an operand of it. Every name in it is quoted, every operation is in parentheses,
 * and the whole stands in a TRY, as does each operand of its ANDs and ORs.
 */
record ConditionText(String sql) {
    private static final Pattern TOKEN = Pattern.compile("'[^']*+'|\"[^\"]*+\"|[\\w.]++|[-+*/%&|^~!@<>=]++|\\S");
    private static final Pattern VALUE = Pattern.compile("'.*|\"f\\d+\"|[\\d.].*", Pattern.DOTALL);

    /** How the value before IN starts if it has been guarded. DuckDB computes that value for every row, outside any TRY. */
    private static final String GUARDED_VALUE = "(CASE WHEN (TRY((TRY(";

    private static final String WHOLE_START = "TRY(CAST((";
    private static final String OPERAND_START = "TRY((";

    /** TRY catches every error of these. It passes on some of other functions, such as that of an unknown time zone. */
    private static final Set<String> PLAIN = Set.of("""
            ( ) , = != < <= > >= + - * / // % || ~~ !~~ ~~* !~~*
            TRY CAST TRY_CAST AS AND OR NOT IS NULL DISTINCT FROM BETWEEN CASE WHEN THEN ELSE END COALESCE true false
            BOOLEAN TINYINT SMALLINT INTEGER BIGINT HUGEINT REAL FLOAT DOUBLE DECIMAL TEXT VARCHAR JSON BLOB UUID
            DATE TIMESTAMP TIMESTAMPTZ WITH TIME ZONE INTERVAL
            "abs" "trunc" "lower" "upper" "length" "starts_with" "from_hex" "row" "year" "month" "day" "hour" "minute"
            "to_years" "to_months" "to_weeks" "to_days" "to_hours" "to_minutes" "to_seconds"
            """.strip().split("\\s+", -1));

    static ConditionText allOf(List<ConditionText> operands) {
        return new ConditionText(
                operands.stream().map(ConditionText::sql).collect(Collectors.joining(" AND ", OPERAND_START, "))")));
    }

    /** Whether it is made only of forms that fail on no row. */
    boolean isPlain() {
        Deque<Integer> open = new ArrayDeque<>();
        for (Matcher tokens = TOKEN.matcher(sql); tokens.find(); ) {
            String token = tokens.group();
            if (token.equals("(")) {
                open.push(tokens.start());
            } else if (token.equals(")")) {
                open.poll();
            }
            boolean isPlain = token.equals("IN")
                    ? !open.isEmpty() && sql.startsWith(GUARDED_VALUE, open.element())
                    : PLAIN.contains(token) || VALUE.matcher(token).matches();
            if (!isPlain) {
                return false;
            }
        }
        return true;
    }

    /** Those that AND or OR joins at its top, if each has a TRY of its own. Otherwise none. */
    List<ConditionText> operands(String keyword) {
        boolean isWhole = sql.startsWith(WHOLE_START);
        if (!isWhole && !sql.startsWith(OPERAND_START)) {
            return List.of();
        }
        List<ConditionText> operands = new ArrayList<>();
        String separator = " " + keyword + " ";
        int start = (isWhole ? WHOLE_START : OPERAND_START).length();
        while (sql.startsWith("TRY(", start)) {
            int end = endOfCall(start);
            operands.add(new ConditionText(sql.substring(start, end)));
            if (!sql.startsWith(separator, end)) {
                return sql.substring(end).equals(isWhole ? ") AS BOOLEAN))" : "))") ? operands : List.of();
            }
            start = end + separator.length();
        }
        return List.of();
    }

    private int endOfCall(int start) {
        int depth = 0;
        for (Matcher tokens = TOKEN.matcher(sql).region(start, sql.length()); tokens.find(); ) {
            char first = sql.charAt(tokens.start());
            if (first == '(') {
                depth++;
            } else if (first == ')' && --depth == 0) {
                return tokens.end();
            }
        }
        return sql.length();
    }
}
