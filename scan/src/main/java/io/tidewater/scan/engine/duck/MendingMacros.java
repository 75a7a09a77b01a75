package io.tidewater.scan.engine.duck;

import java.util.stream.Stream;

/**
 * Macros that hide DuckDB's functions of the same names, and call them in a form on which its optimizer makes no mistake. So they serve
 * every statement, whichever node has planned it. See journal/duckdb-wrong-answers.md.
 */
final class MendingMacros {
    /** A comparison of a DATE's hour becomes a range of dates, which loses the last day. Longer parts keep that rule. */
    private static final String DATE_TRUNC = """
            CREATE MACRO NAME(part, "timestamp" DATE) AS CASE
                WHEN lower(part) IN ('day', 'week', 'month', 'quarter', 'year') THEN system.main.NAME(part, "timestamp")
                ELSE system.main.NAME(part, CAST("timestamp" AS TIMESTAMP)) END,
              (part, "timestamp") AS system.main.NAME(part, "timestamp")""";

    /** Whole months are taken to rise with the time, which they do not at a month's end. The list hides the bounds of the result. */
    private static final String DATE_SUB = """
            CREATE MACRO NAME(part, startdate, enddate) AS list_last([system.main.NAME(part, startdate, enddate)])""";

    /** An empty group is taken for an anchor. A pattern that captures is left as it is, and the option l makes a pattern plain text. */
    private static final String REGEXP_MATCHES = """
            CREATE MACRO regexp_matches(string, regex) AS system.main.regexp_matches(
                string, CASE WHEN system.main.regexp_matches(regex, '[:|]\\)') THEN '()' ELSE '' END || regex),
              (string, regex, options) AS system.main.regexp_matches(
                string,
                CASE WHEN system.main.regexp_matches(regex, '[:|]\\)') AND options NOT LIKE '%l%' THEN '()' ELSE '' END || regex,
                options)""";

    private MendingMacros() {}

    static void create(DuckSession session) {
        Stream.of(
                        DATE_TRUNC.replace("NAME", "date_trunc"),
                        DATE_TRUNC.replace("NAME", "datetrunc"),
                        DATE_SUB.replace("NAME", "date_sub"),
                        DATE_SUB.replace("NAME", "datesub"),
                        REGEXP_MATCHES)
                .forEach(session::command);
    }
}
