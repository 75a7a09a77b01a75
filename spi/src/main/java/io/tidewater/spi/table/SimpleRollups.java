package io.tidewater.spi.table;

import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * A closed list of the views whose pieces involve no expression but one bucket of time: plain columns as keys, and counts, sums,
 * averages and extremes of plain columns. It goes by the text, because the controller has no SQL engine. Any comment fails it, and so
 * does the one that marks PostgreSQL's dialect.
 *
 * <p>The store's record and the controller's state must agree on the outcome, whichever builds write them, so the list never changes.
 */
final class SimpleRollups {
    /** Matching takes stack for each item. */
    private static final int MAX_CHARACTERS = 2_000;

    private static final String NAME = "(?:[a-z_][a-z0-9_]*+|\"[a-z0-9_ ]++\")";
    private static final String COLUMN = "%1$s(?:\\.%1$s)?".formatted(NAME);
    private static final String BUCKET = ("(?:date_trunc ?\\( ?'(?:second|minute|hour|day|week|month|quarter|year)'"
                    + "|time_bucket ?\\( ?interval (?:'\\d++ %2$s'|\\d++ %2$s)) ?, ?%1$s ?\\)")
            .formatted(COLUMN, "(?:second|minute|hour)s?");
    private static final String AGGREGATE =
            "(?:count ?\\( ?\\* ?\\)|(?:count|sum|avg|min|max) ?\\( ?%s ?\\))".formatted(COLUMN);
    private static final String ITEM = "(?:%s|%s|%s)(?: as %s)?".formatted(BUCKET, AGGREGATE, COLUMN, NAME);
    private static final String KEY = "(?:%s|%s|\\d++)".formatted(BUCKET, COLUMN);

    private static final Pattern BUCKETS = Pattern.compile(BUCKET, Pattern.CASE_INSENSITIVE);
    private static final Pattern SELECT = Pattern.compile(
            "select %1$s(?: ?, ?%1$s)* from %2$s(?: (?:as )?%3$s)?(?: group by %4$s(?: ?, ?%4$s)*)? ?;?"
                    .formatted(ITEM, COLUMN, NAME, KEY),
            Pattern.CASE_INSENSITIVE);

    private SimpleRollups() {}

    static boolean includes(String sql) {
        String text = sql.strip().replaceAll("\\s++", " ");
        return text.length() <= MAX_CHARACTERS
                && SELECT.matcher(text).matches()
                && BUCKETS.matcher(text)
                                .results()
                                .map(MatchResult::group)
                                .distinct()
                                .count()
                        <= 1;
    }
}
