package io.tidewater.scan.engine;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** The ways in which running a query fails, wherever that happens. */
public final class QueryErrors {
    private static final long RETRY_MILLIS = 500;
    private static final String ENGINE_BUG = "The SQL engine has a bug. ";
    private static final String NO_MEMORY =
            "The query needs more memory than a node has for SQL. Narrow it, or raise node.memory";
    static final String NO_SPILL_SPACE = "The query needs more spill space than query.spill_bytes allows";
    private static final String NO_SPILL_SPACE_LEFT = "The query needs more spill space than others have left free";

    private QueryErrors() {}

    /** A failure with the retry hint that its code needs. */
    public static TidewaterException of(ErrorCode code, String message) {
        Problem problem = Problem.of(code, message);
        boolean hinted = code == ErrorCode.OVERLOADED || code == ErrorCode.UNAVAILABLE;
        return (hinted ? problem.withRetryAfterMillis(RETRY_MILLIS) : problem).toException();
    }

    /** DuckDB has failed a check of its own, which is no fault of the statement's writer. */
    public static TidewaterException engineBug(String message) {
        return of(ErrorCode.INTERNAL, ENGINE_BUG + message);
    }

    /** Whether DuckDB cannot take this SQL, so that other SQL for the same work may yet succeed. */
    public static boolean isDueToSql(TidewaterException failure) {
        return failure.code() == ErrorCode.INVALID_SQL
                || (failure.code() == ErrorCode.INTERNAL
                        && failure.problem().message().startsWith(ENGINE_BUG));
    }

    /** All of a node's queries share that space. */
    public static TidewaterException noSpillSpace(boolean isToBlame) {
        return isToBlame ? of(ErrorCode.TOO_LARGE, NO_SPILL_SPACE) : overloaded(NO_SPILL_SPACE_LEFT);
    }

    /** Whether the same work may succeed in smaller parts. */
    public static boolean isDueToSize(TidewaterException failure) {
        return failure.code() == ErrorCode.TOO_LARGE
                || (failure.code() == ErrorCode.OVERLOADED
                        && failure.problem().message().equals(NO_SPILL_SPACE_LEFT));
    }

    static TidewaterException noMemory() {
        return of(ErrorCode.TOO_LARGE, NO_MEMORY);
    }

    public static boolean neverFitsMemory(TidewaterException failure) {
        return failure.code() == ErrorCode.TOO_LARGE
                && failure.problem().message().contains(NO_MEMORY);
    }

    /** Whether an expression has failed on some row. */
    public static boolean isDueToValue(TidewaterException failure) {
        return failure.code() == ErrorCode.INVALID_SQL
                && Stream.of("Conversion Error", "Invalid Input Error", "Out of Range Error")
                        .anyMatch(failure.problem().message()::startsWith);
    }

    public static TidewaterException cancelled() {
        return of(ErrorCode.UNAVAILABLE, "The query was cancelled");
    }

    static TidewaterException stopping() {
        return of(ErrorCode.UNAVAILABLE, "This node is stopping");
    }

    /** Callers who were refused together are told to come back at different times. */
    public static TidewaterException overloaded(String message) {
        return overloaded(message, 0);
    }

    /** Its hint is from once to twice the backoff, and about a second more. */
    public static TidewaterException overloaded(String message, long backoffMillis) {
        return Problem.of(ErrorCode.OVERLOADED, message)
                .withRetryAfterMillis(
                        ThreadLocalRandom.current().nextLong(500 + backoffMillis, 1_500 + 2 * backoffMillis))
                .toException();
    }

    public static TidewaterException timedOut() {
        return of(ErrorCode.TIMEOUT, "The query did not finish in time");
    }
}
