package io.tidewater.core;

import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** An error as it travels: a code, a message, and whichever details tell the caller what to do next. */
public record Problem(
        ErrorCode code,
        String message,
        @Nullable Long retryAfterMillis,
        @Nullable Outcome outcome,
        @Nullable Level level,
        @Nullable Token token,
        @Nullable Long nextSequence,
        @Nullable Integer generation) {

    public static Problem of(ErrorCode code, String message) {
        return new Problem(code, message, null, null, null, null, null, null);
    }

    public Problem withRetryAfterMillis(long millis) {
        return new Problem(code, message, millis, outcome, level, token, nextSequence, generation);
    }

    /** As a client gets it, on any port. A refusal whose cause has no estimate of its own gets a short one, with jitter. */
    public Problem withRetryHint() {
        boolean isRefusal = code == ErrorCode.OVERLOADED || code == ErrorCode.UNAVAILABLE;
        return isRefusal && retryAfterMillis == null
                ? withRetryAfterMillis(ThreadLocalRandom.current().nextLong(100, 400))
                : this;
    }

    public Problem withOutcome(Outcome value) {
        return new Problem(code, message, retryAfterMillis, value, level, token, nextSequence, generation);
    }

    /** Says that the rows are there, and how far they have got. */
    public Problem withWritten(Level reached, Token position) {
        return new Problem(
                code, message, retryAfterMillis, Outcome.WRITTEN, reached, position, nextSequence, generation);
    }

    public Problem withToken(Token value) {
        return new Problem(code, message, retryAfterMillis, outcome, level, value, nextSequence, generation);
    }

    public Problem withNextSequence(long value) {
        return new Problem(code, message, retryAfterMillis, outcome, level, token, value, generation);
    }

    public Problem withGeneration(int value) {
        return new Problem(code, message, retryAfterMillis, outcome, level, token, nextSequence, value);
    }

    public Problem withCode(ErrorCode value, String newMessage) {
        return new Problem(value, newMessage, retryAfterMillis, outcome, level, token, nextSequence, generation);
    }

    public TidewaterException toException() {
        return new TidewaterException(this, null);
    }
}
