package io.tidewater.server.postgres.wire;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Gives Tidewater's errors their SQLSTATE and position. */
public final class Errors {
    /** A message that ends in a line of the statement with a caret under it. */
    private static final Pattern WITH_CARET =
            Pattern.compile("(?s)(.*)\n\n(LINE (\\d{1,9}): (?:\\.\\.\\.)?)([^\n]*?)(?:\\.\\.\\.)?\n( *)\\^");

    /** INVALID_SQL is several of PostgreSQL's errors. The first match counts. */
    private static final List<Map.Entry<Pattern, SqlState>> BY_WORDS = List.of(
            words("^Conversion Error", SqlState.INVALID_TEXT),
            words("^(Invalid Input Error: )?Out of Range Error", SqlState.OUT_OF_RANGE),
            words("^Invalid Input Error", SqlState.DATA_EXCEPTION),
            words("Referenced column|not have a column|no column|no such column", SqlState.UNDEFINED_COLUMN),
            words("^The function|No function matches", SqlState.UNDEFINED_FUNCTION),
            words("already", SqlState.DUPLICATE_TABLE),
            words("not supported|does not support", SqlState.NOT_SUPPORTED),
            words("^Binder Error|^Catalog Error", SqlState.INVALID_STATEMENT));

    private static final Pattern NULL_REFUSED = Pattern.compile("(?i)not be null|not null|is required");

    private Errors() {}

    /** Explains a failure of the statement that starts at this index of the client's text. */
    public static PostgresException of(Problem problem, String sql, int start) {
        Matcher caret = WITH_CARET.matcher(problem.message());
        if (problem.code() != ErrorCode.INVALID_SQL || !caret.matches()) {
            return of(problem);
        }
        int index = indexOfCaret(caret, sql, start);
        return index < 0
                ? of(problem)
                : of(problem.withCode(problem.code(), caret.group(1))).at(sql, index);
    }

    public static PostgresException of(Problem problem) {
        PostgresException error = stateOf(problem).error(problem.message());
        if (problem.outcome() != null) {
            error = error.withDetail(
                    switch (problem.outcome()) {
                        case NOT_WRITTEN -> "This statement wrote nothing.";
                        case UNKNOWN -> "The rows may or may not have been written; check before sending them again.";
                        case WRITTEN -> "The rows are written; SHOW tidewater.token names them.";
                    });
        }
        Long millis = problem.withRetryHint().retryAfterMillis();
        return millis == null ? error : error.withDetail("Retry after %s ms.".formatted(millis));
    }

    /** A call between nodes that broke off has an unknown outcome, whatever it was for. Work that writes nothing must not pass that on. */
    public static <T extends @Nullable Object> T whileReading(Supplier<T> work) {
        try {
            return work.get();
        } catch (TidewaterException e) {
            throw e.problem().outcome() == null
                    ? e
                    : new TidewaterException(e.problem().withOutcome(Outcome.NOT_WRITTEN), e);
        }
    }

    private static SqlState stateOf(Problem problem) {
        // Pools and frameworks retry many other states by themselves, which here could write the rows twice.
        if (problem.outcome() == Outcome.UNKNOWN || problem.outcome() == Outcome.WRITTEN) {
            return SqlState.COMPLETION_UNKNOWN;
        }
        return switch (problem.code()) {
            case INVALID_SQL ->
                BY_WORDS.stream()
                        .filter(entry ->
                                entry.getKey().matcher(problem.message()).find())
                        .map(Map.Entry::getValue)
                        .findFirst()
                        .orElse(SqlState.SYNTAX_ERROR);
            case INVALID_ROW ->
                problem.message().contains("is too long for VARCHAR(")
                        ? SqlState.TEXT_TOO_LONG
                        : NULL_REFUSED.matcher(problem.message()).find()
                                ? SqlState.NOT_NULL_VIOLATION
                                : SqlState.INVALID_TEXT;
            case INVALID_TOKEN -> SqlState.INVALID_VALUE;
            case INVALID_REQUEST ->
                problem.message().endsWith("was cancelled") ? SqlState.CANCELLED : SqlState.INVALID_VALUE;
            case UNAUTHENTICATED -> SqlState.INVALID_AUTHORIZATION;
            case FORBIDDEN -> SqlState.INSUFFICIENT_PRIVILEGE;
            case NOT_FOUND -> SqlState.UNDEFINED_TABLE;
            case SEQUENCE_GAP, SEQUENCE_REUSED, ALREADY_WRITTEN, FENCED -> SqlState.WRONG_STATE;
            case POSITION_LOST -> SqlState.POSITION_LOST;
            case CUT_EXPIRED -> SqlState.SNAPSHOT_TOO_OLD;
            case TOO_LARGE -> SqlState.LIMIT_EXCEEDED;
            case OVERLOADED, UNAVAILABLE, NOT_LEADER -> SqlState.INSUFFICIENT_RESOURCES;
            case TIMEOUT -> SqlState.CANCELLED;
            case INTERNAL -> SqlState.INTERNAL_ERROR;
        };
    }

    /** Where the excerpt's caret stands in the client's text, or -1 if the excerpt is of rewritten SQL. */
    private static int indexOfCaret(Matcher caret, String sql, int start) {
        int lineStart = start;
        for (int line = Integer.parseInt(caret.group(3)); line > 1 && sql.indexOf('\n', lineStart) >= 0; line--) {
            lineStart = sql.indexOf('\n', lineStart) + 1;
        }
        String excerpt = caret.group(4);
        int found = sql.replace('\t', ' ').indexOf(excerpt, lineStart);
        int column = caret.group(5).length() - caret.group(2).length();
        return found < 0 || column < 0 || column > excerpt.codePointCount(0, excerpt.length())
                ? -1
                : found + excerpt.offsetByCodePoints(0, column);
    }

    private static Map.Entry<Pattern, SqlState> words(String pattern, SqlState state) {
        return Map.entry(Pattern.compile(pattern), state);
    }
}
