package io.tidewater.log.protocol;

import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import java.util.concurrent.CompletableFuture;

/**
 * A request that has yet to be answered, with its deadline.
 *
 * @param deadlineMillis on the clock of {@link LogEnvironment#nowMillis}
 */
public record PendingCall<T>(CompletableFuture<T> answer, long deadlineMillis) {
    /** A call for a first step. Its refusal is this call's, and its answer starts the next step. */
    PendingCall<Void> before(Runnable next) {
        CompletableFuture<Void> first = new CompletableFuture<>();
        first.thenRun(next).exceptionally(failure -> {
            answer.completeExceptionally(TidewaterException.from(failure));
            return null;
        });
        return new PendingCall<>(first, deadlineMillis);
    }

    public void refuse(Problem problem) {
        answer.completeExceptionally(problem.toException());
    }
}
