package io.tidewater.log.protocol;

import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import java.util.concurrent.CompletableFuture;

/**
 * Where a request's answer goes.
 *
 * @param deadlineMillis on the clock of {@link Surroundings#nowMillis}
 */
public record Call<T>(CompletableFuture<T> answer, long deadlineMillis) {
    /** A call for a first step. Its refusal is this call's, and its answer starts the next step. */
    Call<Void> before(Runnable next) {
        CompletableFuture<Void> first = new CompletableFuture<>();
        first.thenRun(next).exceptionally(failure -> {
            answer.completeExceptionally(TidewaterException.from(failure));
            return null;
        });
        return new Call<>(first, deadlineMillis);
    }

    public void refuse(Problem problem) {
        answer.completeExceptionally(problem.toException());
    }
}
