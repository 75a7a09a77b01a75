package io.tidewater.check.history;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What every request has: how and to whom it went, when it began, and how it failed if it did. */
public record Call(
        Via via, String node, long startMicros, @Nullable Failure failure) {
    public static final String NO_ANSWER = "NO_ANSWER";
    public static final String NOT_FOUND = "NOT_FOUND";
    public static final String UNAUTHENTICATED = "UNAUTHENTICATED";
    public static final String FORBIDDEN = "FORBIDDEN";
    public static final String FENCED = "FENCED";
    public static final String POSITION_LOST = "POSITION_LOST";
    public static final String CUT_EXPIRED = "CUT_EXPIRED";

    /** A history of format 1 does not say, since all its calls were HTTP. */
    public Call {
        via = Objects.requireNonNullElse(via, Via.HTTP);
    }

    /**
     * @param status of the HTTP answer or its like, or 0 if none came
     * @param outcome of a write, or empty
     * @param hinted whether it had both {@code retry_after_ms} and a {@code Retry-After} header
     */
    public record Failure(int status, String code, String message, String outcome, boolean hinted) {
        public static Failure noAnswer(String message) {
            return new Failure(0, NO_ANSWER, message, "", false);
        }
    }

    public boolean succeeded() {
        return failure == null;
    }

    public boolean failedWith(String code) {
        return failure != null && failure.code().equals(code);
    }

    /** Whether the answer promised that this request added nothing. */
    public boolean addedNothing() {
        return failure != null && failure.outcome().equals("not_written");
    }
}
