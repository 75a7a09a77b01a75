package io.tidewater.core;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A failure with a stable {@link ErrorCode}. */
public final class TidewaterException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient Problem problem;

    public TidewaterException(ErrorCode code, String message) {
        this(Problem.of(code, message), null);
    }

    public TidewaterException(ErrorCode code, String message, @Nullable Throwable cause) {
        this(Problem.of(code, message), cause);
    }

    public TidewaterException(Problem problem, @Nullable Throwable cause) {
        // Refusals come by the thousand under overload, and their stack says nothing.
        super(problem.message(), cause, true, !problem.code().isTransient());
        this.problem = problem;
    }

    /** Unwraps the failure of a future. Anything unforeseen becomes {@link ErrorCode#INTERNAL}. */
    public static TidewaterException from(Throwable failure) {
        Throwable cause = failure;
        while ((cause instanceof CompletionException || cause instanceof ExecutionException)
                && cause.getCause() != null) {
            cause = cause.getCause();
        }
        return switch (cause) {
            case TidewaterException known -> known;
            case TimeoutException _ -> new TidewaterException(ErrorCode.TIMEOUT, "No answer came in time", cause);
            case RejectedExecutionException _ ->
                new TidewaterException(ErrorCode.UNAVAILABLE, "The node is stopping", cause);
            default -> new TidewaterException(ErrorCode.INTERNAL, cause.toString(), cause);
        };
    }

    public Problem problem() {
        return problem;
    }

    public ErrorCode code() {
        return problem.code();
    }
}
