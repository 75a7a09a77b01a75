package io.tidewater.log.protocol;

import io.tidewater.core.Problem;
import java.util.concurrent.CompletableFuture;

/**
 * Where a request's answer goes.
 *
 * @param deadlineMillis on the clock of {@link Surroundings#nowMillis}
 */
public record Call<T>(CompletableFuture<T> answer, long deadlineMillis) {
    public void refuse(Problem problem) {
        answer.completeExceptionally(problem.toException());
    }
}
