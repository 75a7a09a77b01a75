package io.tidewater.scan.engine.duck;

import java.util.stream.Stream;

/**
 * Macros that hide DuckDB's functions of the same names, and call them in a form on which it makes no mistake. So they serve
 * every statement, whichever node has planned it. See journal/duckdb-wrong-answers.md.
 */
final class MendingMacros {
    /**
     * A comparison of a DATE's hour becomes a range of dates, which loses the last day. Its hour is its day, for which that rule holds.
     * No parameter may have a type: DuckDB would cast to it any aggregate, window or alias, whose own type it does not know yet.
     */
    private static final String DATE_TRUNC = """
            CREATE MACRO NAME(part, "timestamp") AS system.main.NAME(
                CASE WHEN typeof("timestamp") = 'DATE'
                    AND regexp_full_match(part, '(?i)h|hrs?|hours?|m|mins?|minutes?|[mu]?s|(m|u|milli|micro)?sec(ond)?s?|epoch')
                THEN 'day' ELSE part END,
                "timestamp")""";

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

    /** The text would end at a zero byte. */
    private static final String STRIP_ACCENTS = """
            CREATE MACRO strip_accents(string) AS CASE WHEN contains(string, chr(0))
                THEN array_to_string(list_transform(string_split(string, chr(0)), lambda part: system.main.strip_accents(part)), chr(0))
                ELSE system.main.strip_accents(string) END""";

    /** The NULL for an index beyond the list's end would still have the fields of a struct. */
    private static final String LIST_SELECT = """
            CREATE MACRO NAME(value_list, picks) AS list_transform(
                system.main.NAME(value_list, picks), lambda element: CASE WHEN element IS NOT NULL THEN element END)""";

    private MendingMacros() {}

    static void create(DuckSession session) {
        Stream.of(
                        DATE_TRUNC.replace("NAME", "date_trunc"),
                        DATE_TRUNC.replace("NAME", "datetrunc"),
                        DATE_SUB.replace("NAME", "date_sub"),
                        DATE_SUB.replace("NAME", "datesub"),
                        REGEXP_MATCHES,
                        STRIP_ACCENTS)
                .forEach(session::command);
        Stream.of("list_select", "array_select", "list_where", "array_where")
                .forEach(name -> session.command(LIST_SELECT.replace("NAME", name)));
    }
}
